package workload

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/wisp-registry/wisp/internal/lab/history"
	"github.com/wisp-registry/wisp/internal/lab/testbed"
	"github.com/wisp-registry/wisp/internal/protocol"
)

const rolloutWaitTimeout = time.Second

// Operator releases small builds under one tag, and asks the registry what the robots hold.
type Operator struct {
	*worker
	Tag protocol.Reference
	// Version is what Tag names.
	Version protocol.Reference
	// ReadRobots returns what the robots' own stores hold.
	ReadRobots   func(context.Context) ([]history.RobotState, error)
	restoreCount int
}

// NewOperator returns an operator of a tag that nothing else writes. It first sets all shared tags, so that
// every backup has them.
func (r *Registry) NewOperator(ctx context.Context, name string) (*Operator, error) {
	operator := &Operator{worker: r.newWorker(name, 0), Tag: GetFollowedTag(name)}
	return operator, operator.finalizeTags(ctx)
}

// ReleaseBuild pushes a new version to the tag.
func (o *Operator) ReleaseBuild(ctx context.Context) (err error) {
	o.Version, err = o.pushUntilAcknowledged(ctx, o.drawImage(), nil, o.Tag)
	return err
}

// AuditVersion requires that version can be fetched.
func (o *Operator) AuditVersion(ctx context.Context, version protocol.Reference) error {
	return o.auditVersion(ctx, version)
}

// CreateTag creates a tag that must not exist. Call it between a backup and its restore.
func (o *Operator) CreateTag(ctx context.Context) error {
	tag := protocol.Reference{Repository: sharedRepository, Tag: fmt.Sprintf("created%d", o.restoreCount)}
	// After a restore, the first sequence of a tag is not 1.
	write := history.Operation{RolloutAction: "create", IfSequence: new(uint64(0))}
	return requireSuccess(o.recordTagWrite(ctx, write, o.anchors[0], tag))
}

// RecordRestoredTags records the sequences with which a restore has published the tags again. It then repeats
// CreateTag, whose sequence must exceed the one that the restore has lost.
func (o *Operator) RecordRestoredTags(ctx context.Context, version protocol.Reference) error {
	o.Version = version
	expected := map[protocol.Reference]protocol.Reference{o.Tag: version}
	for index := range sharedTagCount {
		expected[getSharedTag(index)] = o.anchors[index%anchorCount]
	}

	for tag, version := range expected {
		write := history.Operation{Kind: history.KindSetTag, Reference: tag.String(), RolloutAction: "restore"}
		if err := requireSuccess(o.recordCall(write, func(write *history.Operation) error {
			err := runTagCommand(ctx, o.Admin, write, "tag", "get", write.Reference)
			if err == nil && write.Digest != version.Digest.String() {
				return fmt.Errorf("expected the restored version %s", version.Digest)
			}
			return err
		})); err != nil {
			return err
		}
	}
	defer func() { o.restoreCount++ }()
	return o.CreateTag(ctx)
}

// ObserveFleet records one "wisp fleet status" and one short "wisp rollout wait".
func (o *Operator) ObserveFleet(ctx context.Context) {
	o.recordFleetStatus(ctx)
	o.recordRolloutWait(ctx)
}

// WaitForFleet records a recovery that ends when every robot has the version, is listed exactly once, and the
// rollout is complete.
func (o *Operator) WaitForFleet(ctx context.Context) error {
	return RecordWait(ctx, o.Recorder, history.Operation{Kind: history.KindRecovery, Client: o.name}, func(ctx context.Context) error {
		status := o.recordFleetStatus(ctx)
		if err := getFailure(status); err != nil {
			return err
		}
		// A clone's name is that of its original with a suffix.
		isEqual := func(listed, actual history.RobotState) bool {
			return strings.HasPrefix(listed.Name, actual.Name) && listed.Site == actual.Site && listed.Digest == status.Digest && actual.Digest == status.Digest
		}
		if !slices.EqualFunc(status.Listed, status.Actual, isEqual) {
			return fmt.Errorf("expected %s on all robots; listed %v, actual %v", status.Digest, status.Listed, status.Actual)
		}
		return getFailure(o.recordRolloutWait(ctx))
	})
}

func (o *Operator) recordFleetStatus(ctx context.Context) history.Operation {
	type listedRobot struct {
		testbed.Status
		Name, Site string
		Reason     string `json:"behind_reason"`
	}
	return o.recordComparison(ctx, history.KindFleetStatus, func(ctx context.Context) (listed []history.RobotState, err error) {
		fleet, err := testbed.RunJSON[struct{ Robots []listedRobot }](ctx, o.Admin, "fleet", "status")
		for _, robot := range fleet.Robots {
			listed = append(listed, history.RobotState{Name: robot.Name, Site: robot.Site, Reason: robot.Reason, Digest: robot.GetDigest(o.Tag.String())})
		}
		return listed, err
	})
}

func (o *Operator) recordRolloutWait(ctx context.Context) history.Operation {
	return o.recordComparison(ctx, history.KindRolloutWait, func(ctx context.Context) ([]history.RobotState, error) {
		_, err := o.Admin.RunCommand(ctx, "rollout", "wait", o.Tag.String(), "--timeout", rolloutWaitTimeout.String())
		return nil, err
	})
}

// recordComparison reads the robots after the registry, so a truthful report is never ahead of them.
func (o *Operator) recordComparison(ctx context.Context, kind history.Kind, query func(context.Context) ([]history.RobotState, error)) history.Operation {
	ctx, cancel := context.WithTimeout(ctx, commandTimeout)
	defer cancel()
	return o.recordCall(history.Operation{Kind: kind, Reference: o.Tag.String(), Digest: o.Version.Digest.String()}, func(operation *history.Operation) (err error) {
		if operation.Listed, err = query(ctx); err != nil {
			return err
		}
		operation.Actual, err = o.ReadRobots(ctx)
		for _, robots := range [][]history.RobotState{operation.Listed, operation.Actual} {
			slices.SortFunc(robots, func(left, right history.RobotState) int {
				return strings.Compare(left.Site+"/"+left.Name, right.Site+"/"+right.Name)
			})
		}
		return err
	})
}
