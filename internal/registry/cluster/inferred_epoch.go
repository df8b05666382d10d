package cluster

// Logs that a force-quorum of release 1 or 2 has stored.
//
// Those releases installed a forced log at once and kept no previous one, so its epoch does not show that the command succeeded.
// The counter floor does: the command raised it before it returned. Such a log supersedes no other until its epoch is confirmed.

import (
	"errors"
	"fmt"
	"slices"

	"github.com/wisp-registry/wisp/internal/registry/cluster/checksum"
	"github.com/wisp-registry/wisp/internal/registry/cluster/raftlog"
)

var errFailedForcedQuorum = errors.New("the log is from a failed force-quorum of release 1 or 2")

func isFloorRaised(forced, previous checksum.CounterFloor) bool {
	return forced != "" && forced != previous // Robots of a forced quorum can raise previous beyond forced.
}

// selectEarlierLogs returns the states whose logs the epoch of log would supersede.
func selectEarlierLogs(log raftlog.Log, states []memberState) []memberState {
	return slices.DeleteFunc(slices.Clone(states), func(state memberState) bool {
		return state.Position.Generation == 0 || state.Position.Epoch >= log.Position.Epoch
	})
}

// hasForcedQuorumFailed reports whether states show that the forced quorum of log has not raised the floor.
func hasForcedQuorumFailed(log raftlog.Log, states []memberState) bool {
	return slices.ContainsFunc(selectEarlierLogs(log, states), func(state memberState) bool { return !isFloorRaised(log.CounterFloor, state.CounterFloor) })
}

// hasForcedQuorumFinished reports whether states show the opposite.
func hasForcedQuorumFinished(log raftlog.Log, states []memberState) bool {
	return len(selectEarlierLogs(log, states)) > 0 && !hasForcedQuorumFailed(log, states)
}

// checkUnconfirmedLog returns nil if log, whose epoch is unconfirmed, may start a generation, and errFailedForcedQuorum if it
// must count as an empty disk. That needs another copy of its revisions, because another disk may still be rolled back.
func (r recoveryRule) checkUnconfirmedLog(log raftlog.Log, states []memberState) error {
	var revision int64
	earlier := selectEarlierLogs(log, states)
	for _, state := range earlier {
		revision = max(revision, state.CommittedRevision)
	}
	switch {
	case !hasForcedQuorumFailed(log, states), len(r.forcedNodeNames) > 0 && revision <= log.MaxRevision:
		return nil
	case revision < log.AppliedRevision:
		return fmt.Errorf("this node's log is from a failed force-quorum of release 1 or 2, and no other can replace it (expected metadata revision %d, actual revision %d): "+
			"start the other nodes, or run \"wisp registry force-quorum\" to continue from this log", log.AppliedRevision, revision)
	}
	return errFailedForcedQuorum
}

// hasUnconfirmedEpoch reports whether own, the lineage of this node's log, may be that of a failed forced quorum. It needs m.mutex.
func (m *Member) hasUnconfirmedEpoch(own raftlog.Lineage) bool {
	if own.Epoch <= m.stored.KnownEpochs[own.HistoryID] || m.instance.Load() != nil {
		return false
	}
	log, _ := m.getStoppedLog() // An unreadable log starts no generation.
	return log.IsEpochInferred && len(log.VoterNames) == 1
}

// confirmEpoch needs m.mutex.
func (m *Member) confirmEpoch(log raftlog.Log) {
	m.stored.KnownEpochs = m.stored.KnownEpochs.addLineage(log.Lineage)
	m.saveState()
}

// confirmFinishedForcedQuorum needs m.mutex.
func (m *Member) confirmFinishedForcedQuorum(log raftlog.Log, states []memberState) {
	if m.hasUnconfirmedEpoch(log.Lineage) && hasForcedQuorumFinished(log, states) {
		m.confirmEpoch(log)
	}
}

// resolveUnconfirmedEpoch hands over log or confirms its epoch, before log starts a generation. It needs m.mutex.
func (m *Member) resolveUnconfirmedEpoch(rule recoveryRule, log raftlog.Log, fenced []memberState) error {
	if !m.hasUnconfirmedEpoch(log.Lineage) {
		return nil
	}
	err := rule.checkUnconfirmedLog(log, fenced)
	if errors.Is(err, errFailedForcedQuorum) {
		m.handOverLog(err, log, findNewestState(selectEarlierLogs(log, fenced)).Position)
	} else if err == nil && len(rule.forcedNodeNames) == 0 { // A forced quorum has its own epoch, and may fail too.
		m.confirmEpoch(log)
	}
	return err
}

// confirmForcedQuorumByCopy compares the floors of this node's log and of staged, the copy that would replace it. It needs m.mutex.
func (m *Member) confirmForcedQuorumByCopy(staged raftlog.StagedMember) {
	own, _ := m.getLineage() // An unreadable log has no floor.
	if own.Epoch == staged.Lineage.Epoch || !own.AcceptsHistory(staged.Lineage) {
		return
	}
	log, _ := m.getStoppedLog()
	position := raftlog.Position{Epoch: staged.Lineage.Epoch, Generation: staged.Lineage.Generation}
	m.confirmFinishedForcedQuorum(log, []memberState{{Position: position, CounterFloor: staged.History.GetCounterFloor()}})
}
