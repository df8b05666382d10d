package metadata

import (
	"context"
	"errors"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/kv"
)

// holdKey is written by the first step of a restore, before any record of the snapshot, and is never deleted. A cluster is
// restored at most once, so the record is absent, then holdActive, then holdConfirmed.
const holdKey = "hold"

// holdState tells whether robots and pull tokens may have tags and downloads.
type holdState uint8

const (
	holdActive holdState = iota + 1
	holdConfirmed
)

var errHoldStarted = protocol.Errorf(protocol.CodeUnavailable, "%s", protocol.RestoreHoldReason)

func (s *BackupStore) startHold() kv.Operation {
	return s.restores.Put(holdKey, restoreState{Hold: holdActive})
}

// ConfirmRestore implements protocol.ConfirmRestore. It fails while the restore is unfinished.
func (s *BackupStore) ConfirmRestore(ctx context.Context, request protocol.ConfirmRestoreRequest) (protocol.ConfirmRestoreResponse, error) {
	return kv.RetryOnConflict(func() (response protocol.ConfirmRestoreResponse, err error) {
		fenced, err := s.ExcludeRestore(ctx)
		if errors.Is(err, ErrRestoring) {
			// A client would repeat the request after that error, and confirm a snapshot that nobody has reviewed.
			return response, protocol.Errorf(protocol.CodeConflict, "%s", ErrRestoring.Error())
		} else if err != nil {
			return response, err
		}

		var transaction kv.Transaction
		hold, err := kv.GetForUpdate(fenced, &transaction, s.restores, holdKey)
		response.WasHeld = hold.Value.Hold == holdActive
		if err != nil || !response.WasHeld || request.IsDryRun {
			return response, err
		}
		transaction.Then = []kv.Operation{s.restores.Put(holdKey, restoreState{Hold: holdConfirmed})}
		_, err = s.db.Commit(fenced, transaction)
		return response, err
	})
}

// IsHeld reports whether a restore awaits its confirmation. The result is as current as the latest AuthenticateToken.
func (s *BackupStore) IsHeld(ctx context.Context) (bool, error) {
	err := s.restoreMirror.WaitForRevision(ctx, s.store.Tokens.tokenMirror.Revision())
	return s.IsHeldInCache(), err
}

// IsHeldInCache is IsHeld on this node's possibly stale state.
func (s *BackupStore) IsHeldInCache() bool { return s.getCachedHold() == holdActive }

func (s *BackupStore) getCachedHold() holdState { return s.restoreMirror.Get(holdKey).Value.Hold }

// SubscribeToHold wakes watcher whenever IsHeldInCache may have changed.
func (s *BackupStore) SubscribeToHold(watcher *notify.Watcher) {
	s.restoreMirror.WatchRecord(watcher, holdKey)
}

// NewHoldCheck returns nil while a restore awaits its confirmation. Start a watch of tags only afterward, so that it has
// the operator's corrections. Call checkHold before publishing each result of that watch: it fails
// if the result may be a record of a later restore.
func (s *BackupStore) NewHoldCheck() (checkHold func(context.Context) error) {
	initial := s.getCachedHold()
	if initial == holdActive {
		return nil
	}
	return func(ctx context.Context) error {
		if err := s.restoreMirror.WaitForRevision(ctx, s.store.Tags.tagMirror.Revision()); err != nil {
			return err
		}
		if s.getCachedHold() != initial {
			return errHoldStarted
		}
		return nil
	}
}
