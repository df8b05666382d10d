package metadata

import (
	"cmp"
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

// ErrUnconfirmed refuses work that would act on the outdated state of a snapshot.
var ErrUnconfirmed = protocol.Errorf(protocol.CodeConflict, "%s", protocol.RestoreHoldReason)

func (s *BackupStore) startHold() kv.Operation {
	return s.restores.Put(holdKey, restoreState{Hold: holdActive})
}

// ConfirmRestore implements protocol.ConfirmRestore. It fails while the restore is unfinished. prepare completes the
// restored state. It also precedes a dry run, so that the operator reviews what the confirmation releases.
func (s *BackupStore) ConfirmRestore(ctx context.Context, request protocol.ConfirmRestoreRequest, prepare func(context.Context) error) (protocol.ConfirmRestoreResponse, error) {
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
		if err != nil || !response.WasHeld {
			return response, err
		}
		if err := prepare(ctx); err != nil || request.IsDryRun {
			return response, err
		}
		transaction.Then = []kv.Operation{s.restores.Put(holdKey, restoreState{Hold: holdConfirmed})}
		_, err = s.db.Commit(fenced, transaction)
		return response, err
	})
}

// IsHeld reports whether a restore awaits its confirmation. The result is as current as the latest AuthenticateToken.
func (s *BackupStore) IsHeld(ctx context.Context) (bool, error) {
	err := s.restoreMirror.WaitForRevision(ctx, s.store.Tokens.getAuthenticationRevision(ctx))
	return s.IsHeldInCache(), err
}

// CheckConfirmed fails with ErrUnconfirmed while a restore is awaited, unfinished or unconfirmed. Its read is linearizable.
// Whatever the registry decides by itself from tags, reports or settings must pass it after reading them.
func (s *BackupStore) CheckConfirmed(ctx context.Context) error {
	if err := s.restoreMirror.Sync(ctx); err != nil {
		return err
	}
	return s.CheckConfirmedInCache()
}

// CheckConfirmedInCache is CheckConfirmed on this node's possibly stale state.
func (s *BackupStore) CheckConfirmedInCache() error {
	if s.isRestoreAwaitedInCache() || s.IsHeldInCache() {
		return ErrUnconfirmed
	}
	return nil
}

// IsHeldInCache is IsHeld on this node's possibly stale state.
func (s *BackupStore) IsHeldInCache() bool { return s.getCachedHold() == holdActive }

func (s *BackupStore) getCachedHold() holdState { return s.restoreMirror.Get(holdKey).Value.Hold }

// SubscribeToHold wakes watcher whenever IsHeldInCache or CheckConfirmedInCache may have changed.
func (s *BackupStore) SubscribeToHold(watcher *notify.Watcher) {
	s.restoreMirror.WatchRecord(watcher, holdKey)
	s.restoreMirror.WatchRecord(watcher, awaitedKey)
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
		if err := s.restoreMirror.WaitForRevision(ctx, cmp.Or(kv.GetPinnedRevision(ctx), s.store.Tags.tagMirror.Revision())); err != nil {
			return err
		}
		if s.getCachedHold() != initial {
			return errHoldStarted
		}
		return nil
	}
}
