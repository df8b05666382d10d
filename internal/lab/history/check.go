package history

import (
	"fmt"
	"slices"
	"time"
)

// Verdict is the result of one checker.
type Verdict struct {
	Checker string `json:"checker"`
	// CheckedCount is the number of operations that the checker examined.
	CheckedCount int      `json:"checked_count"`
	Violations   []string `json:"violations,omitempty"`
}

// requireCondition counts one check, and records a violation unless isSatisfied.
func (v *Verdict) requireCondition(isSatisfied bool, format string, arguments ...any) {
	v.CheckedCount++
	if !isSatisfied {
		v.Violations = append(v.Violations, fmt.Sprintf(format, arguments...))
	}
}

// The names of the checkers.
const (
	DurablePush      = "durable-push"
	LinearizableTags = "linearizable-tags"
	AtomicImage      = "atomic-image"
	SingleTransfer   = "single-transfer"
	PartitionSafety  = "partition-safety"
	MonotonicRobots  = "monotonic-robots"
	LeaseFencing     = "lease-fencing"
	BoundedStall     = "bounded-stall"
	Convergence      = "convergence"
	ContainedDamage  = "contained-damage"
	TruthfulFleet    = "truthful-fleet"
	RestorableBackup = "restorable-backup"
	SelectedRobots   = "selected-robots"
	RobotViews       = "robot-views"
	SoakedStages     = "soaked-stages"
	RestartLimit     = "restart-limit"
	SignedImages     = "signed-images"
)

var checkers = []struct {
	name  string
	check func(History, *Verdict)
}{
	{DurablePush, checkDurablePush},
	{LinearizableTags, checkLinearizableTags},
	{AtomicImage, checkAtomicImage},
	{SingleTransfer, checkSingleTransfer},
	{PartitionSafety, checkPartitionSafety},
	{MonotonicRobots, checkMonotonicRobots},
	{LeaseFencing, checkLeaseFencing},
	{BoundedStall, checkBoundedStall},
	{Convergence, checkConvergence},
	{ContainedDamage, checkContainedDamage},
	{TruthfulFleet, checkTruthfulFleet},
	{RestorableBackup, checkRestorableBackup},
	{SelectedRobots, checkSelectedRobots},
	{RobotViews, checkRobotViews},
	{SoakedStages, checkSoakedStages},
	{RestartLimit, checkRestartLimit},
	{SignedImages, checkSignedImages},
}

// RunCheckers returns the verdict of every checker, always in the same order. clockSkew bounds the difference
// between the clocks of a robot and of the registry's clients. Only pulls are ordered across those clocks.
func (h History) RunCheckers(clockSkew time.Duration) []Verdict {
	h = slices.Clone(h)
	for index, operation := range h {
		if operation.Kind == KindPull {
			h[index].Start, h[index].End = operation.Start.Add(-clockSkew), operation.End.Add(clockSkew)
		}
	}
	h.sortByStart()
	verdicts := make([]Verdict, len(checkers))
	for index, checker := range checkers {
		verdicts[index].Checker = checker.name
		checker.check(h, &verdicts[index])
	}
	return verdicts
}
