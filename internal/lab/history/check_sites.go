package history

import (
	"cmp"
	"slices"
	"strings"
)

const (
	// faultAllowanceBytes is the download window: the payload that one fault may cause to be sent again.
	faultAllowanceBytes = 1 << 20
	// framingPercent and controlAllowanceBytes cover TLS, HTTP/2, descriptors, manifests and the session.
	framingPercent        = 2
	controlAllowanceBytes = 128 << 10
)

// imageStart is an export or a container start on a robot that had reported an image.
type imageStart struct {
	Operation
	isIntact bool
}

// newContentCheck returns a function that reports whether a start yields exactly the files of one pushed image and,
// if it names a digest, the files that were pushed with that digest.
func (h History) newContentCheck() (isIntact func(start Operation) bool) {
	isPushed, contentByDigest := map[string]bool{}, map[string]string{}
	for _, push := range h.selectKinds(KindPush) {
		isPushed[push.Content] = true
		if push.Outcome == OutcomeOK {
			contentByDigest[push.Digest] = push.Content
		}
	}
	return func(start Operation) bool {
		expected, isKnown := contentByDigest[start.Digest]
		return start.Outcome == OutcomeOK && isPushed[start.Content] && (!isKnown || start.Content == expected)
	}
}

func (h History) listImageStarts() (starts []imageStart) {
	isIntact := h.newContentCheck()
	fullDisks := h.selectWhere(func(operation Operation) bool { return operation.Fault.IsDiskFull })
	for _, operations := range h.groupRobotOperations() {
		for operation, predecessor := range operations.pairWithPredecessors() {
			if operation.Kind == KindRun && strings.Contains(operation.Error, "space") && slices.ContainsFunc(fullDisks, operation.isAffectedBy) {
				continue // A container needs disk space, and the error must say so.
			}
			isStart := operation.Kind == KindExport || operation.Kind == KindRun
			if isStart && (predecessor.Sequence > 0 || operation.Outcome == OutcomeOK) {
				starts = append(starts, imageStart{operation, isIntact(operation)})
			}
		}
	}
	return starts
}

// checkAtomicImage requires that a robot starts only intact images, and always has one after its first.
func checkAtomicImage(h History, verdict *Verdict) {
	for _, start := range h.listImageStarts() {
		verdict.requireCondition(start.isIntact, "expected the files of one pushed image, actual result %s", start.Operation)
	}
	for _, operations := range h.groupRobotOperations() {
		for operation, predecessor := range operations.pairWithPredecessors() {
			if operation.Kind == KindStatus && predecessor.Sequence > 0 {
				verdict.requireCondition(operation.Sequence > 0, "no image is ready in %s after %s", operation, predecessor)
			}
		}
	}
}

// checkMonotonicRobots requires that the sequence on a robot never decreases, also across restarts, and
// that it names the digest that was written with it.
func checkMonotonicRobots(h History, verdict *Verdict) {
	type tagVersion struct {
		reference string
		sequence  uint64
	}
	digests := map[tagVersion]string{}
	for _, write := range h.selectKinds(KindPush, KindSetTag).selectSuccessful() {
		digests[tagVersion{write.Reference, write.Sequence}] = write.Digest
	}
	sites := h.mapRobotsToSites()
	for _, operations := range h.translateKeptCandidates().groupRobotOperations() {
		reports := operations.selectSuccessful().selectWhere(func(operation Operation) bool {
			// An enrolled robot has hooks, so the active image, which it exports, can precede the ready one.
			_, hasHooks := sites[operation.Client]
			return operation.Sequence > 0 && (operation.Kind != KindExport || !hasHooks)
		})
		for report, predecessor := range reports.pairWithPredecessors() {
			expected, isKnown := digests[tagVersion{report.Reference, report.Sequence}]
			verdict.requireCondition(report.Sequence >= predecessor.Sequence && (!isKnown || report.Digest == expected),
				"expected sequence %d or higher and digest %q, actual result %s", predecessor.Sequence, expected, report)
		}
	}
}

// checkSingleTransfer bounds the payload of each update by the size of the missing files, which are
// incompressible, plus one download window for each fault of the site or the registry that can have interrupted it.
func checkSingleTransfer(h History, verdict *Verdict) {
	faults := h.selectKinds(KindFault)
	for _, update := range h.selectKinds(KindUpdate) {
		faultCount := len(faults.selectWhere(update.isInterruptedBy))
		limit := update.MissingBytes*(100+framingPercent)/100 + controlAllowanceBytes + int64(faultCount)*faultAllowanceBytes
		verdict.requireCondition(update.PayloadBytes <= limit, "the payload exceeds the limit of %d bytes for %d faults: %s", limit, faultCount, update)
	}
}

// isInterruptedBy reports whether fault can have cost the update o bytes in flight. The registry has sent everything
// once one robot is ready, and the site has shared everything once all are. A repair after damage does not wait for peers.
func (o Operation) isInterruptedBy(fault Operation) bool {
	end := o.End
	switch {
	case fault.Fault.IsDelay, fault.Site != "" && fault.Site != o.Site:
		return false
	case fault.Site == "":
		end = cmp.Or(o.FirstReady, end)
	case !fault.Fault.IsDamage:
		end = cmp.Or(o.AllReady, end)
	}
	return !fault.Start.Before(o.Start) && fault.Start.Before(end)
}

// checkPartitionSafety requires that robots start intact images during every partition, and that a registry
// node without a quorum answers no request for a tag.
func checkPartitionSafety(h History, verdict *Verdict) {
	partitions := h.selectWhere(func(operation Operation) bool { return operation.Fault.IsPartition })
	for _, start := range h.listImageStarts() {
		if slices.ContainsFunc(partitions, start.overlapsOperation) {
			verdict.requireCondition(start.isIntact, "no intact image started during a partition: %s", start.Operation)
		}
	}
	requests := h.selectKinds(KindGetTag, KindSetTag, KindDeleteTag)
	for _, partition := range partitions {
		for _, request := range requests {
			fault := partition.Fault
			if fault.IsIsolation && slices.Contains(fault.Targets, request.Node) && request.Start.After(fault.ActiveStart) && request.End.Before(fault.ActiveEnd) {
				verdict.requireCondition(request.isIndeterminate(), "an isolated node answered %s during %s", request, partition)
			}
		}
	}
}

// checkConvergence requires that no daemon exits by itself, that every update and recovery finishes within
// the recovery timeout, and that the last status of each robot shows the last acknowledged write of its tag.
func checkConvergence(h History, verdict *Verdict) {
	for _, operation := range h.selectKinds(KindUpdate, KindRecovery, KindCrash).selectUninterrupted() {
		verdict.requireCondition(operation.Outcome == OutcomeOK, "no recovery: %s", operation)
	}
	if len(verdict.Violations) > 0 || len(h.selectKinds(KindAudit).selectWhere(Operation.isIndeterminate).selectUninterrupted()) > 0 {
		return // The run was aborted, so it has no final state.
	}
	finalSequences := map[string]uint64{}
	for _, write := range h.selectKinds(KindPush, KindSetTag).selectSuccessful() {
		finalSequences[write.Reference] = max(finalSequences[write.Reference], write.Sequence)
	}
	for _, statuses := range groupOperations(h.selectKinds(KindStatus).selectUninterrupted(), func(operation Operation) string { return operation.Client }) {
		last := statuses[len(statuses)-1]
		verdict.requireCondition(last.Sequence >= finalSequences[last.Reference], "expected final sequence %d, actual status %s", finalSequences[last.Reference], last)
	}
}
