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
	tokenID := access.GetPrincipal(ctx).TokenID
	if tokenID == "" {
		return send(ctx, transaction)
	}
	for {
		token, authorized := s.tokenMirror.Get(tokenID), transaction
		if err := s.checkToken(token.Value); err != nil {
			return 0, err
		}
		authorized.If = append(slices.Clip(transaction.If), s.tokens.IfRevision(tokenID, token.Revision))
		revision, err := send(ctx, authorized)
		if !errors.Is(err, kv.ErrConflict) {
			return revision, err
		}
		// Enrollments and restores rewrite valid tokens, which is no conflict for the caller.
		if err := s.tokenMirror.Sync(kv.AtRevision(ctx, 0)); err != nil || s.tokenMirror.Get(tokenID).Revision == token.Revision {
			return 0, cmp.Or(err, kv.ErrConflict)
		}
	}
}
