package metadata

import (
	"context"
	"encoding/hex"
	"slices"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/kv"
)

// RecoverRevocations repeats the revocations of those verified lists that precede the cluster's latest loss of writes.
// It returns the counter floor of that loss, or 0 if there is none or its restore is unfinished.
func (s *RobotStore) RecoverRevocations(ctx context.Context, lists []protocol.RevocationList) (counterFloor uint64, err error) {
	if hasLostWrites, err := s.store.Backups.hasLostWrites(ctx); err != nil || !hasLostWrites {
		return 0, err
	}
	if counterFloor, err = s.store.Counters.GetCounterFloor(ctx); err == nil {
		err = s.store.Tokens.tokenMirror.Sync(ctx)
	}

	for _, list := range lists {
		if err == nil && list.CounterFloor < counterFloor {
			err = s.recoverRevocationList(ctx, list)
		}
	}
	return counterFloor, err
}

func (s *RobotStore) recoverRevocationList(ctx context.Context, list protocol.RevocationList) error {
	var revocations []tokenState
	for _, id := range list.TokenIDs {
		revocations = append(revocations, tokenState{Info: protocol.TokenInfo{ID: hex.EncodeToString(id[:])}})
	}

	known := s.identities.buildRevocationList(list.Site).Keys
	for _, key := range slices.DeleteFunc(list.Keys, func(key object.Digest) bool { return slices.Contains(known, key) }) {
		id := getTokenID(object.ComputeDigest([]byte(list.Site + "/" + key.Hex())))
		for _, token := range s.store.Tokens.tokenMirror.List() {
			if token.Value.RobotKey == key {
				revocations = append(revocations, token.Value)
			}
		}
		revocations = append(revocations, tokenState{Info: protocol.TokenInfo{ID: id, Site: list.Site}, RobotKey: key})
	}

	for _, revocation := range revocations {
		if err := s.repeatRevocation(ctx, revocation); err != nil {
			return err
		}
	}
	if err := s.store.Nodes.recoverRevokedKeys(ctx, list); err != nil {
		return err
	}
	if err := s.store.Sites.recoverAccess(ctx, list); err != nil {
		return err
	}
	return s.recoverNameRevocations(ctx, list)
}

// repeatRevocation revokes a token, or records its revocation if the restored backup lacks it. The last admin token
// stays valid, because its successor was lost.
func (s *RobotStore) repeatRevocation(ctx context.Context, token tokenState) error {
	if s.store.Tokens.isRevoked(token.Info.ID) {
		return nil
	}

	token.Info.IsRevoked = true
	_, err := kv.RetryOnConflict(func() (int64, error) {
		var transaction kv.Transaction
		if err := s.store.Tokens.prepareRevocation(ctx, &transaction, token.Info.ID); protocol.HasCode(err, protocol.CodeNotFound) {
			transaction.Then = append(transaction.Then, s.store.Tokens.tokens.Put(token.Info.ID, token))
		} else if err != nil {
			return 0, err
		}
		return s.db.Commit(ctx, transaction)
	})
	if protocol.HasCode(err, protocol.CodeConflict) {
		s.logger.Warn("a revoked admin token is valid again because there is no other: confirm one, or create one and revoke this one", "token_id", token.Info.ID)
		_, err = s.store.Tokens.tokens.Update(ctx, token.Info.ID, func(stored tokenState) tokenState {
			stored.HasDeferredRevocation = true
			return stored
		})
	}
	return err
}
