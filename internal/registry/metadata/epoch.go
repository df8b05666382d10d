package metadata

import (
	"context"
	"errors"

	"github.com/wisp-registry/wisp/internal/registry/kv"
)

const (
	// Release 2 also omits epochTableName from backups.
	epochTableName  = "pack-history"
	epochKey        = "epoch"
	epochNodePrefix = "epoch-node/"
)

// epochState records the progress of BeginEpoch.
type epochState struct {
	Epoch        uint64 `cbor:"1,keyasint"`
	CounterFloor uint64 `cbor:"2,keyasint"`
	IsFinished   bool   `cbor:"3,keyasint,omitempty"`
	// PreviousFloor is the counter floor from before the epoch. Release 4 omits it.
	PreviousFloor *uint64 `cbor:"4,keyasint,omitempty"`
}

// BeginEpoch advances the counters once for each epoch, past those that the forced recovery of that epoch may have lost.
// Every node calls it before it serves, and finishes an interrupted call. Epoch 0 had no forced recovery.
func (s *CounterStore) BeginEpoch(ctx context.Context, epoch uint64) error {
	if epoch == 0 {
		return nil
	}
	if _, err := s.store.Nodes.getEpochNodeTable().Update(ctx, epochNodePrefix+s.db.GetNodeName(), func(uint64) uint64 { return epoch }); err != nil {
		return err
	}
	floor, err := s.GetCounterFloor(ctx)
	if err != nil {
		return err
	}

	table := kv.NewTable[epochState](s.db, epochTableName)
	state, err := table.Update(ctx, epochKey, func(state epochState) epochState {
		if state.Epoch == epoch {
			return state
		}
		return epochState{Epoch: epoch, CounterFloor: ComputeCounterFloor(floor), PreviousFloor: &floor}
	})
	if err != nil || state.IsFinished {
		return err
	}

	// Another node may finish the epoch, serve and remove a node meanwhile. That revocation follows the unfinished record.
	begun, err := table.Get(ctx, epochKey)
	if err == nil && !begun.Value.IsFinished && state.PreviousFloor != nil {
		err = s.store.Nodes.markSurvivingRevocations(ctx, *state.PreviousFloor, begun.Revision)
	}
	if err == nil {
		err = s.AdvanceCounters(ctx, state.CounterFloor)
	}
	if errors.Is(err, ErrRestoring) {
		return nil // The restore advances the counters itself.
	} else if err != nil {
		return err
	}
	state.IsFinished = true
	_, err = table.Update(ctx, epochKey, func(epochState) epochState { return state })
	return err
}

// getEpochNodeTable has, under epochNodePrefix and a node's name, the latest epoch in which that node has served.
func (s *NodeStore) getEpochNodeTable() *kv.Table[uint64] {
	return kv.NewTable[uint64](s.db, epochTableName)
}

// ListLostNodes returns the nodes that the latest forced quorum has left out, and that have not returned. It omits those of
// releases before format version 5, which do not record their epochs.
func (s *NodeStore) ListLostNodes(ctx context.Context) (names []string, err error) {
	state, err := kv.NewTable[epochState](s.db, epochTableName).Get(ctx, epochKey)
	if err != nil || !state.Exists() {
		return nil, err
	}
	nodes, err := s.ListNodes(ctx)
	if err != nil {
		return nil, err
	}
	for _, node := range nodes.ListCoreNodes() {
		recorded, err := s.getEpochNodeTable().Get(ctx, epochNodePrefix+node.Name)
		if err != nil {
			return nil, err
		}
		if node.FormatVersion >= Release5FormatVersion && recorded.Value != state.Value.Epoch {
			names = append(names, node.Name)
		}
	}
	return names, nil
}
