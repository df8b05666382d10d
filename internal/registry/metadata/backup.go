package metadata

import (
	"context"
	"slices"
	"strings"

	"github.com/fxamacker/cbor/v2"

	"github.com/wisp-registry/wisp/internal/protocol"
)

const restoreStateKey = "state"

// clusterLocalTables describe one set of nodes, their disks or their caches. A backup has every other table.
var clusterLocalTables = []string{"nodes", "trust", "restore", "packs", "collection", "artifacts", "latest-plan", "leases"}

// restoreState orders the steps of a restore, so that a delayed duplicate of a step has no effect.
type restoreState struct {
	ID         string `cbor:"1,keyasint"`
	NextStep   int    `cbor:"2,keyasint"`
	IsFinished bool   `cbor:"3,keyasint,omitempty"`
}

type revisionKey struct{}

// AtRevision returns a context in which Table.Get and Table.List read the given revision, until it is compacted.
func AtRevision(ctx context.Context, revision int64) context.Context {
	return context.WithValue(ctx, revisionKey{}, revision)
}

// getReadRevision returns 0 for the current revision.
func getReadRevision(ctx context.Context) int64 {
	revision, _ := ctx.Value(revisionKey{}).(int64)
	return revision
}

// getAllTables returns a view of every table, keyed by "table/key".
func (s *Store) getAllTables() *Table[cbor.RawMessage] {
	return &Table[cbor.RawMessage]{store: s, keyPrefix: s.keyPrefix + "tables/"}
}

func isClusterLocal(key string) bool {
	table, _, _ := strings.Cut(key, "/")
	return slices.Contains(clusterLocalTables, table)
}

// ExportRecords returns the records that a backup needs.
func (s *Store) ExportRecords(ctx context.Context) (exported []protocol.MetadataRecord, err error) {
	records, _, err := s.getAllTables().List(ctx, "")
	for _, record := range records {
		if !isClusterLocal(record.Key) {
			exported = append(exported, protocol.MetadataRecord{Key: record.Key, Value: record.Value})
		}
	}
	return exported, err
}

// SplitTokenRecords separates the tokens, which a restore writes last because they admit clients. The record of
// callerToken is the very last, because the backup may revoke it.
func SplitTokenRecords(records []protocol.MetadataRecord, callerToken string) (others, tokens []protocol.MetadataRecord) {
	var caller []protocol.MetadataRecord
	for _, record := range records {
		switch id, isToken := strings.CutPrefix(record.Key, "tokens/"); {
		case !isToken:
			others = append(others, record)
		case id == getTokenID(protocol.HashToken(callerToken)):
			caller = append(caller, record)
		default:
			tokens = append(tokens, record)
		}
	}
	return others, append(tokens, caller...)
}

// ApplyRestoreStep implements protocol.ApplyRestoreStep.
func (s *Store) ApplyRestoreStep(ctx context.Context, step protocol.RestoreStep) error {
	var writes []Operation
	for _, record := range step.Records {
		if err := cbor.Wellformed(record.Value); err != nil || isClusterLocal(record.Key) {
			return protocol.Errorf(protocol.CodeInvalid, "metadata record %.200q cannot be restored", record.Key)
		}
		writes = append(writes, s.getAllTables().Put(record.Key, record.Value))
	}
	writes = append(writes, s.restores.Put(restoreStateKey, restoreState{ID: step.RestoreID, NextStep: step.Index + 1, IsFinished: step.IsLast}))
	_, err := RetryOnConflict(func() (int64, error) {
		transaction := Transaction{Then: writes}
		state, err := getForUpdate(ctx, &transaction, s.restores, restoreStateKey)
		if err != nil || state.Value.ID == step.RestoreID && step.Index < state.Value.NextStep {
			return 0, err
		}
		if err := s.checkRestoreStep(ctx, state, step); err != nil {
			return 0, err
		}
		if step.CounterFloor != 0 {
			if err := s.AdvanceCounters(ctx, step.CounterFloor); err != nil {
				return 0, err
			}
		}
		return s.Commit(ctx, transaction)
	})
	return err
}

func (s *Store) checkRestoreStep(ctx context.Context, state Record[restoreState], step protocol.RestoreStep) error {
	switch {
	case state.Value.IsFinished:
		return protocol.Errorf(protocol.CodeConflict, "this cluster has already been restored: a restore needs nodes with empty data directories")
	case step.Index != 0 && (state.Value.ID != step.RestoreID || state.Value.NextStep != step.Index):
		return protocol.Errorf(protocol.CodeConflict, "another restore of this cluster has started")
	case state.Exists():
		return nil
	}
	versions, _, err := s.versions.List(ctx, "")
	if len(versions) > 0 {
		return protocol.Errorf(protocol.CodeConflict, "this cluster holds %d versions: a restore needs nodes with empty data directories", len(versions))
	}
	return err
}

// hasLostWrites reports whether the cluster results from a finished restore or an override of the start-up gate.
func (s *Store) hasLostWrites(ctx context.Context) (bool, error) {
	floor, err := s.GetCounterFloor(ctx)
	if err != nil {
		return false, err
	}
	state, err := s.restores.Get(ctx, restoreStateKey)
	return floor != 0 && (!state.Exists() || state.Value.IsFinished), err
}
