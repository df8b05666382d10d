package metadata

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/wisp-registry/wisp/internal/registry/access"
	"github.com/wisp-registry/wisp/internal/registry/kv"
)

// interceptCommit adds to every transaction the restore fence, the validity of the caller's token and an audit entry.
// Work that callers share therefore needs a context without a principal.
func (s *Store) interceptCommit(ctx context.Context, transaction kv.Transaction, send kv.CommitFunc) (int64, error) {
	if err := s.Backups.refuseWhileRestoreIsAwaited(ctx, transaction); err != nil {
		return 0, err
	}
	sendAudited := func(ctx context.Context, transaction kv.Transaction) (int64, error) {
		transaction.Then = slices.Concat(transaction.Then, s.Audit.buildAuditWrites(ctx, transaction))
		return send(ctx, transaction)
	}
	sendAuthorized := func(ctx context.Context, transaction kv.Transaction) (int64, error) {
		return s.Tokens.commitAuthorized(ctx, transaction, sendAudited)
	}
	if fence, isFenced := selectRestoreFence(ctx, transaction); isFenced && !transaction.IgnoresRestore {
		return s.Backups.commitFenced(ctx, transaction, fence, sendAuthorized)
	}
	return sendAuthorized(ctx, transaction)
}

// commitAuthorized makes the caller's token a condition, so that no delay lets a write commit after its revocation.
func (s *TokenStore) commitAuthorized(ctx context.Context, transaction kv.Transaction, send kv.CommitFunc) (int64, error) {
	caller, checkToken := access.GetPrincipal(ctx), s.checkToken
	if caller.TokenID == "" {
		return send(ctx, transaction)
	}
	if !caller.Identity.IsZero() {
		send = s.store.Logins.requireGrant(caller.Identity, send)
	}
	if caller.OutlivesToken {
		checkToken = tokenState.checkRevocation
	}
	return commitWhileValid(ctx, transaction, send, s.tokens, s.tokenMirror, caller.TokenID, checkToken)
}

// commitWhileValid commits transaction only if check accepts the record of key as it is at the commit.
func commitWhileValid[V any](ctx context.Context, transaction kv.Transaction, send kv.CommitFunc, table *kv.Table[V], mirror *kv.Mirror[V], key string, check func(V) error) (int64, error) {
	for {
		record, authorized := mirror.Get(key), transaction
		if err := check(record.Value); err != nil {
			return 0, err
		}
		authorized.If = append(slices.Clip(transaction.If), table.IfUnchanged(record))
		revision, err := send(ctx, authorized)
		if !errors.Is(err, kv.ErrConflict) {
			return revision, err
		}
		// Enrollments, renewals and restores rewrite valid records, which is no conflict for the caller.
		if err := mirror.Sync(kv.AtRevision(ctx, 0)); err != nil || mirror.Get(key).Revision == record.Revision {
			return 0, cmp.Or(err, kv.ErrConflict)
		}
	}
}
