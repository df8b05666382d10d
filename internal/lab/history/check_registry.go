package history

import (
	"slices"
	"strings"
	"time"
)

// VersionReference returns the reference under which the image of a successful push must stay retrievable.
func (o Operation) VersionReference() string {
	if o.Kind != KindPush {
		return o.Reference
	}
	repository, _, _ := strings.Cut(o.Reference, ":")
	return repository + "@" + o.Digest
}

// checkDurablePush requires that an acknowledged version has the pushed content, and is never reported as
// absent, until a client asks to delete it. A fetch may fail during a fault, but an audit may not.
func checkDurablePush(h History, verdict *Verdict) {
	for _, audit := range h.selectKinds(KindAudit).selectUninterrupted() {
		verdict.requireCondition(audit.Outcome == OutcomeOK, "acknowledged content is not retrievable: %s", audit)
	}
	for _, push := range h.selectKinds(KindOCIPush) {
		verdict.requireCondition(push.Outcome != OutcomeNotFound, "a blob that the registry had acknowledged is absent: %s", push)
	}
	for _, operations := range groupOperations(h.selectKinds(KindPush, KindOCIPush, KindDeleteVersion, KindFetch), Operation.VersionReference) {
		deletions := operations.selectKinds(KindDeleteVersion)
		for _, push := range operations.selectKinds(KindPush, KindOCIPush).selectSuccessful() {
			for _, fetch := range operations.selectKinds(KindFetch) {
				switch fetch.Outcome {
				case OutcomeOK:
					verdict.requireCondition(fetch.Content == push.Content, "fetch %s differs in content from push %s", fetch, push)
				case OutcomeNotFound:
					verdict.requireCondition(isAbsenceAllowed(push, fetch, deletions), "fetch %s did not find push %s", fetch, push)
				}
			}
		}
	}
}

func isAbsenceAllowed(push, fetch Operation, deletions History) bool {
	return !push.End.Before(fetch.Start) || slices.ContainsFunc(deletions, func(deletion Operation) bool {
		succeedsAfterPushStart := deletion.Outcome == OutcomeOK && deletion.End.After(push.Start)
		mayFollowPush := deletion.isIndeterminate() || succeedsAfterPushStart
		return mayFollowPush && deletion.Start.Before(fetch.End)
	})
}

// checkLeaseFencing requires that each epoch of a site has one holder, and that the registry neither grants
// nor serves an epoch after it has granted a higher one.
func checkLeaseFencing(h History, verdict *Verdict) {
	accepted := h.selectKinds(KindAcquireLease, KindRequestPlan).selectSuccessful()
	for _, operations := range groupOperations(accepted, func(operation Operation) string { return operation.Site }) {
		holders := map[uint64]string{}
		for operation, predecessor := range operations.pairWithPredecessors() {
			if holders[operation.Sequence] == "" {
				holders[operation.Sequence] = operation.Client
			}
			holder := holders[operation.Sequence]
			verdict.requireCondition(operation.Client == holder && operation.Sequence >= predecessor.Sequence,
				"the registry accepted %s for the epoch of %s after %s", operation, holder, predecessor)
		}
	}
}

// stall is a push or fetch that overlaps a fault with a StallLimit.
type stall struct {
	operation, fault Operation
	// delay is the operation's duration minus the median duration of its kind.
	delay time.Duration
}

func (h History) listStalls() (stalls []stall) {
	faults := h.selectWhere(func(operation Operation) bool { return operation.Fault.StallLimit > 0 })
	for _, operations := range groupOperations(h.selectKinds(KindPush, KindFetch).selectUninterrupted(), func(operation Operation) Kind { return operation.Kind }) {
		var durations []time.Duration
		for _, operation := range operations {
			durations = append(durations, operation.Duration())
		}
		slices.Sort(durations)
		for _, fault := range faults {
			for _, operation := range operations.selectWhere(fault.overlapsOperation) {
				stalls = append(stalls, stall{operation, fault, operation.Duration() - durations[(len(durations)-1)/2]})
			}
		}
	}
	return stalls
}

// checkBoundedStall requires that the failure of one node of a healthy cluster fails no push or fetch, and
// delays none by more than the fault's StallLimit.
func checkBoundedStall(h History, verdict *Verdict) {
	for _, stall := range h.listStalls() {
		verdict.requireCondition(stall.operation.Outcome == OutcomeOK && stall.delay <= stall.fault.Fault.StallLimit,
			"expected success within %s, actual delay %s of %s during %s", stall.fault.Fault.StallLimit, stall.delay, stall.operation, stall.fault)
	}
}
