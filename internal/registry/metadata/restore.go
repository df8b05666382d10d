package metadata

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
	"github.com/wisp-registry/wisp/internal/registry/kv"
)

const (
	restoreStateKey = "state"
	// activeRestoreKey exists from the first step of a restore to its last.
	activeRestoreKey = "active"
)

// restoreState orders the steps of a restore, so that a delayed duplicate of a step has no effect.
type restoreState struct {
	ID         string `cbor:"1,keyasint"`
	NextStep   int    `cbor:"2,keyasint"`
	IsFinished bool   `cbor:"3,keyasint,omitempty"`
	// StartRevision precedes every record that this restore, or one that it superseded, has written.
	StartRevision int64 `cbor:"4,keyasint,omitempty"`
	// Uptime is the cluster's at the last step, which is at least the snapshot's. Releases 1 and 2 omit it.
	Uptime time.Duration `cbor:"5,keyasint,omitempty"`
	// Hold is set only in the record of holdKey, which has no other field.
	Hold holdState `cbor:"6,keyasint,omitempty"`
}

func (r restoreState) isActive() bool { return r != restoreState{} && !r.IsFinished }

// getRestoreState returns the zero value for an unfinished restore of release 1. That has no activeRestoreKey and
// excluded no other write, so the cluster's records are not its to replace.
func (s *BackupStore) getRestoreState(ctx context.Context) (state kv.Record[restoreState], err error) {
	records, _, err := s.restores.List(ctx, "")
	hasActiveKey := false
	for _, record := range records {
		switch record.Key {
		case activeRestoreKey:
			hasActiveKey = true
		case restoreStateKey:
			state = record
		}
	}
	if !hasActiveKey && !state.Value.IsFinished {
		state.Value = restoreState{}
	}
	return state, err
}

// ApplyRestoreStep implements protocol.ApplyRestoreStep.
func (s *BackupStore) ApplyRestoreStep(ctx context.Context, step protocol.RestoreStep) (protocol.RestoreStepResponse, error) {
	if err := s.applyRestoreStepOnce(ctx, step); err != nil {
		return protocol.RestoreStepResponse{}, err
	}
	if step.IsLast {
		if err := s.store.Format.convertRecords(access.WithPrincipal(ctx, access.Principal{})); err != nil {
			return protocol.RestoreStepResponse{}, err
		}
	}
	floor, err := s.store.Counters.GetCounterFloor(ctx)
	return protocol.RestoreStepResponse{MinCounterFloor: max(ComputeCounterFloor(floor), convertToCounterFloor(s.store.Clock.getTime()))}, err
}

func (s *BackupStore) applyRestoreStepOnce(ctx context.Context, step protocol.RestoreStep) error {
	writes, err := s.buildRestoreWrites(ctx, step.Records)
	if err != nil {
		return err
	}
	for {
		state, err := s.getRestoreState(ctx)
		if err != nil || (state.Value.ID == step.RestoreID && step.Index < state.Value.NextStep) {
			return err
		}

		// Each write of the step requires this state, so a superseded restore writes nothing more.
		fenced := withRestoreFence(ctx, state.Revision)
		switch {
		case state.Value.IsFinished:
			return protocol.Errorf(protocol.CodeConflict, "this cluster has already been restored: a restore needs nodes with empty data directories")
		case state.Value.ID == step.RestoreID && state.Value.NextStep == step.Index:
			err = s.executeRestoreStep(fenced, state.Value, step, writes)
		case step.Index == 0:
			err = s.beginRestore(fenced, state, step.RestoreID)
		default:
			return protocol.Errorf(protocol.CodeConflict, "another restore of this cluster has started")
		}
		if err != nil && !errors.Is(err, ErrRestoring) && !errors.Is(err, kv.ErrConflict) {
			return err
		}
	}
}

// buildRestoreWrites omits the format version, which describes the nodes, and cluster-local records, which a node
// exports if a later release has added their table. It leaves former keys to restoreFormerKeys.
func (s *BackupStore) buildRestoreWrites(ctx context.Context, records []protocol.MetadataRecord) (writes []kv.Operation, err error) {
	if err := errors.Join(CheckRestorable(records), CheckRestoringToken(records, access.GetPrincipal(ctx).TokenID), s.store.Tokens.tokenMirror.Sync(ctx)); err != nil {
		return nil, err
	}
	if !access.GetPrincipal(ctx).Identity.IsZero() {
		return nil, protocol.Errorf(protocol.CodeForbidden, "a restore replaces the OIDC rules, so it needs an admin token that is not from a login")
	}
	// Earlier releases ignore the hold.
	if err := s.store.Format.RequireUpgradedNodes(ctx, max(Release4FormatVersion, kv.FindValue[int](records, formatVersionRecordKey))); err != nil {
		return nil, err
	}
	for _, record := range records {
		if isTokenRecord(record.Key) {
			record = kv.EditRecord(record, s.adjustRestoredToken)
		}
		if !isClusterLocal(record.Key) && record.Key != formatVersionRecordKey && !isFormerKeyRecord(record.Key) {
			writes = append(writes, s.db.AllTables().Put(record.Key, record.Value))
		}
	}
	return writes, nil
}

func (s *BackupStore) beginRestore(ctx context.Context, previous kv.Record[restoreState], restoreID string) error {
	state := restoreState{ID: restoreID, StartRevision: previous.Value.StartRevision}
	var conditions []kv.Condition
	if !previous.Value.isActive() {
		versions, revision, err := s.store.Versions.versions.List(ctx, "")
		if err != nil {
			return err
		}
		if len(versions) > 0 {
			return protocol.Errorf(protocol.CodeConflict, "this cluster holds %d versions: a restore needs nodes with empty data directories", len(versions))
		}
		// The first step would delete a version that a push commits after the listing.
		state.StartRevision, conditions = revision, []kv.Condition{s.store.Versions.versions.IfEmpty()}
	}

	transaction := kv.Transaction{If: conditions, Then: []kv.Operation{s.restores.Put(restoreStateKey, state), s.restores.Put(activeRestoreKey, state), s.startHold()}}
	_, err := s.db.Commit(ctx, transaction)
	return err
}

func (s *BackupStore) executeRestoreStep(ctx context.Context, state restoreState, step protocol.RestoreStep, writes []kv.Operation) error {
	if step.Index == 0 {
		if err := s.deleteRestoredRecords(ctx, state.StartRevision, step.CallerKey); err != nil {
			return err
		}
	}
	if step.CounterFloor != 0 {
		if err := s.store.Counters.AdvanceCounters(access.WithPrincipal(ctx, access.Principal{}), step.CounterFloor); err != nil { // An entry for each tag would fill the audit log.
			return err
		}
	}
	if err := s.store.Nodes.restoreFormerKeys(access.WithPrincipal(ctx, access.Principal{}), step.Records); err != nil {
		return err
	}
	if err := s.deleteUnusedVersions(ctx, step.DamagedVersions); err != nil {
		return err
	}

	state.NextStep, state.IsFinished = step.Index+1, step.IsLast
	writes = slices.Clip(writes)
	if step.IsLast {
		uptime, err := s.store.Clock.GetUptime(ctx)
		if err != nil {
			return err
		}
		state.Uptime = max(uptime, kv.FindValue[time.Duration](step.Records, "uptime/"+uptimeKey))
		writes = append(writes, s.restores.Delete(activeRestoreKey), s.startHold()) // A node of release 3 may have begun the restore.
		writes = append(writes, s.store.Format.resetConversions())                  // The snapshot may have any earlier format.
	}
	_, err := s.db.Commit(ctx, kv.Transaction{Then: append(writes, s.restores.Put(restoreStateKey, state))})
	return err
}

// deleteRestoredRecords undoes an unfinished restore, which may have been of another snapshot.
func (s *BackupStore) deleteRestoredRecords(ctx context.Context, startRevision int64, keptKey string) error {
	table := s.db.AllTables()
	records, _, err := table.List(ctx, "")
	var deletions []kv.Operation
	for _, record := range records {
		if record.Revision > startRevision && record.Key != keptKey && !isClusterLocal(record.Key) && !outlastsRestore(protocol.MetadataRecord{Key: record.Key, Value: record.Value}) {
			deletions = append(deletions, table.Delete(record.Key))
		}
	}

	for batch := range slices.Chunk(deletions, kv.MaxTransactionSize) {
		if _, err := s.db.Commit(ctx, kv.Transaction{Then: batch}); err != nil {
			return err
		}
	}
	return err
}

func (s *BackupStore) deleteUnusedVersions(ctx context.Context, references []protocol.Reference) error {
	for _, reference := range references {
		err := s.store.Versions.DeleteVersion(ctx, protocol.DeleteRequest{RequestID: protocol.GenerateRequestID(), Reference: reference})
		if err != nil && !protocol.HasCode(err, protocol.CodeConflict) && !protocol.HasCode(err, protocol.CodeNotFound) {
			return err
		}
	}
	return nil
}

// hasLostWrites reports whether the cluster results from a finished restore or from a forced quorum.
func (s *BackupStore) hasLostWrites(ctx context.Context) (bool, error) {
	floor, err := s.store.Counters.GetCounterFloor(ctx)
	if err != nil {
		return false, err
	}
	state, err := s.getRestoreState(ctx)
	return floor != 0 && !state.Value.isActive(), err
}
