package history

import (
	"slices"
	"strings"
	"time"
)

// maxPeerDelay is how much later than the uplink allows the peers of a damaged robot may be ready.
const maxPeerDelay = 15 * time.Second

// checkContainedDamage requires that a damaged robot exports a right image or none, and hardly delays its peers.
// The other checkers cover damaged nodes, and the time until the repair.
func checkContainedDamage(h History, verdict *Verdict) {
	faults := h.selectWhere(func(operation Operation) bool { return operation.Fault.IsDamage })
	isIntact := h.newContentCheck()
	for _, export := range h.selectKinds(KindExport).selectSuccessful() {
		if slices.ContainsFunc(faults, export.isAffectedBy) {
			verdict.requireCondition(isIntact(export), "a damaged robot exported wrong files: %s", export)
		}
	}

	for _, update := range h.selectKinds(KindPeerUpdate).selectUninterrupted() {
		limit := update.TransferTime + maxPeerDelay
		verdict.requireCondition(update.Outcome == OutcomeOK && update.Duration() <= limit, "expected the peers to be ready within %s, actual result %s", limit, update)
	}
}

// checkRestorableBackup requires that only damage after a backup loses versions, that "wisp backup verify" predicts
// each loss, and that the restore then fails and names every lost version.
func checkRestorableBackup(h History, verdict *Verdict) {
	for _, operation := range h.selectKinds(KindRestore).selectUninterrupted() {
		restore := operation.Restore
		if !restore.IsDamaged || restore.IsVerified || operation.Outcome == OutcomeOK {
			verdict.requireCondition(operation.Outcome == OutcomeOK && len(restore.LostVersions) == 0, "expected a complete restore, actual result %s", operation)
			continue
		}
		isUnnamed := func(digest string) bool { return !strings.Contains(restore.Output, digest) }
		verdict.requireCondition(!slices.ContainsFunc(restore.LostVersions, isUnnamed) && len(restore.MisreportedVersions) == 0,
			"expected the restore to name exactly the damaged versions and restore the others, actual result %s", operation)
	}
}
