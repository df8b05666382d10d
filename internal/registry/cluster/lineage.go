package cluster

// Which log may replace which.
//
// Generations order only the logs of one history. A disk from before a restore, or the directory below a missing mount,
// has another history: it counts as empty for the other nodes, and neither replaces their logs nor is replaced by them.
//
// A forced recovery starts a new epoch once its generation is established; an interrupted one leaves the logs as they were.
// Nodes pass on the highest epoch that they know with every report and comparison.
// A log of a lower epoch is not served, and only another forced recovery starts a generation from it.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/cluster/checksum"
	"github.com/wisp-registry/wisp/internal/registry/cluster/raftlog"
)

var errOtherHistory = errors.New("metadata of another history")

var getKnownEpochs = protocol.NewRoute[protocol.Empty, knownEpochs]("members/epochs", protocol.ScopeNode)

// IsOpenToRemovedNodes reports whether path is the route from which a removed node learns of a forced quorum. It changes nothing.
func IsOpenToRemovedNodes(path string) bool { return path == getKnownEpochs.Path }

// knownEpochs has the highest epoch of each history that had a forced recovery. It is never modified in place.
type knownEpochs map[checksum.HistoryID]uint64

func (k knownEpochs) mergeWith(other knownEpochs) knownEpochs {
	merged := knownEpochs{}
	maps.Copy(merged, k)
	for id, epoch := range other {
		if epoch > merged[id] {
			merged[id] = epoch
		}
	}
	return merged
}

func (k knownEpochs) addLineage(lineage raftlog.Lineage) knownEpochs {
	return k.mergeWith(knownEpochs{lineage.HistoryID: lineage.Epoch})
}

func (k knownEpochs) checkEpoch(lineage raftlog.Lineage) error {
	if expected := k[lineage.HistoryID]; lineage.Epoch < expected {
		return fmt.Errorf("a forced quorum has superseded this metadata (expected epoch %d, actual epoch %d): start the nodes of that quorum, "+
			"or run \"wisp registry force-quorum\" to discard their writes", expected, lineage.Epoch)
	}
	return nil
}

func (m *Member) getKnownEpochs() knownEpochs { return m.publishedState.Load().KnownEpochs }

// learnEpochs stores epochs, and stops the member if they supersede its log.
func (m *Member) learnEpochs(epochs knownEpochs) {
	if known := m.getKnownEpochs(); maps.Equal(known, known.mergeWith(epochs)) {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.stored.KnownEpochs = m.stored.KnownEpochs.mergeWith(epochs)
	if instance := m.instance.Load(); instance != nil {
		if err := m.stored.KnownEpochs.checkEpoch(instance.getLineage()); err != nil {
			m.config.Logger.Warn("this node stops serving its metadata", "reason", err)
			instance.skipsTransfer.Store(true)
			m.stopInstance()
		}
	}
	m.saveState()
}

// GetEpoch returns the epoch of the log that the member ran last.
func (m *Member) GetEpoch() uint64 { return m.epoch.Load() }

// WaitForEpochChange returns nil once GetEpoch differs from epoch. Everything that was read before is then invalid.
func (m *Member) WaitForEpochChange(ctx context.Context, epoch uint64) error {
	return m.epochChanged.WaitUntil(ctx, func() bool { return m.GetEpoch() != epoch })
}

func (i *etcdInstance) getLineage() raftlog.Lineage {
	return i.staged.Lineage.AdoptHistory(i.checksums.GetHistoryID())
}

// saveLineage records the lineage of instance once it is final.
func (m *Member) saveLineage(instance *etcdInstance) {
	lineage := instance.getLineage()
	m.learnEpochs(knownEpochs{}.addLineage(lineage))
	if lineage.HistoryID.IsFinal() && !instance.isLineageSaved.Swap(true) {
		_ = raftlog.SaveLineage(instance.path, lineage) // Without the file, getLineage reads the log.
	}
}

// getLineage returns the lineage of this node's log, and fails if that is unknown. It needs m.mutex.
func (m *Member) getLineage() (raftlog.Lineage, error) {
	if instance := m.instance.Load(); instance != nil {
		return instance.getLineage(), nil
	}
	if lineage, isSaved := m.directory.ReadSavedLineage(); isSaved {
		return lineage, nil
	}
	log, err := m.getStoppedLog()
	return log.Lineage, err
}

// checkSource returns nil if a log of source may replace this node's. It needs m.mutex.
func (m *Member) checkSource(source raftlog.Lineage) error {
	own, _ := m.getLineage() // keepUnrelatedLog preserves a log of unknown lineage.
	if !own.AcceptsHistory(source) {
		return fmt.Errorf("it has %w (expected ID %q, actual ID %q), so a disk is not mounted or is from before a restore; "+
			"to discard this node's data, stop it and move its data directory away", errOtherHistory, own.HistoryID, source.HistoryID)
	}
	return m.listEpochs(own).checkEpoch(source)
}

// listEpochs returns the known epochs with that of this node's log, which the stored state may have lost. It needs m.mutex.
func (m *Member) listEpochs(own raftlog.Lineage) knownEpochs {
	instance := m.instance.Load()
	isProvisional := instance != nil && instance.isProvisional.Load()
	if isProvisional || m.hasUnconfirmedEpoch(own) {
		return m.stored.KnownEpochs
	}
	return m.stored.KnownEpochs.addLineage(own)
}

// keepUnrelatedLog preserves this node's log for the operator if it may have commits that source lacks. It needs m.mutex.
func (m *Member) keepUnrelatedLog(source raftlog.Lineage) error {
	own, err := m.getLineage()
	isSameEpoch := own.HistoryID.IsFinal() && own.Epoch == source.Epoch
	isAncestor := own.Generation == source.Generation || isSameEpoch
	if err == nil && (own.HistoryID == "" || isAncestor) {
		return nil
	}
	m.config.Logger.Warn("keeping the replaced metadata, which may have writes that the cluster lacks", "directory", m.directory.GetArchivePath())
	return m.directory.KeepCurrent()
}

func (s memberState) getLineage() raftlog.Lineage {
	return raftlog.Lineage{HistoryID: s.HistoryID, Epoch: s.Position.Epoch, Generation: s.Position.Generation}
}

// normalizeStates returns states as the node selfName must count them: a log of another history is an empty disk.
// A serving node stays one, so that no second cluster starts beside it.
func normalizeStates(states []memberState, selfName string) []memberState {
	normalized := slices.Clone(states)
	for index := range normalized {
		normalized[index].inferHistoryID(states)
	}

	historyID := chooseHistory(normalized, selfName)
	for index, state := range normalized {
		if state.HistoryID == historyID || state.isServing() {
			continue
		}
		empty := memberState{Node: state.Node, HasForcedQuorum: state.HasForcedQuorum, isForeign: state.HistoryID.IsFinal(), relay: state.relay}
		if !empty.isForeign {
			empty.PromisedGeneration, empty.PreviousPromise = max(state.PromisedGeneration, state.Position.Generation), state.PreviousPromise
			empty.HandedOverPosition = state.HandedOverPosition // A withheld log has no history unless its lineage was saved.
		}
		normalized[index] = empty
	}
	return normalized
}

// inferHistoryID completes the report of a log that has not applied its history's ID yet.
func (s *memberState) inferHistoryID(states []memberState) {
	for _, other := range states {
		if s.Position.Generation != 0 && other.Position.Generation == s.Position.Generation {
			s.HistoryID = s.getLineage().AdoptHistory(other.HistoryID).HistoryID
		}
	}
}

// chooseHistory returns the history of the node selfName if that is final. Otherwise it prefers one with a quorum.
func chooseHistory(states []memberState, selfName string) checksum.HistoryID {
	own, _ := findState(states, selfName)
	lineage := own.getLineage()
	for _, state := range slices.SortedFunc(slices.Values(states), func(a, b memberState) int { return cmp.Compare(len(b.MemberIDs), len(a.MemberIDs)) }) {
		lineage = lineage.AdoptHistory(state.HistoryID)
	}
	return lineage.HistoryID
}
