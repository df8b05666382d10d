package metadata

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/kv"
)

// deriveRobotToken is deterministic, so that a repeated enrollment returns a token that is not stored.
func (s *RobotStore) deriveRobotToken(robot Robot, seed object.Digest) string {
	mac := hmac.New(sha256.New, s.tokenKey)
	mac.Write(protocol.Marshal([]any{"wisp.robot-token.v1", robot.Site, robot.Name, robot.PublicKey, seed}))
	return protocol.TokenPrefix + hex.EncodeToString(mac.Sum(nil)[:16])
}

// getRobotToken reads the record of a token of robot for transaction. If the record is absent, its value is a new one.
func (s *RobotStore) getRobotToken(ctx context.Context, transaction *kv.Transaction, robot Robot, hash object.Digest) (kv.Record[tokenState], error) {
	key := robot.KeyDigest()
	record, err := kv.GetForUpdate(ctx, transaction, s.store.Tokens.tokens, getTokenID(hash))
	switch info := record.Value.Info; {
	case err != nil:
		return record, err
	case !record.Exists():
		record.Value = newTokenState(hash, protocol.TokenInfo{Scope: protocol.ScopeSite, Site: robot.Site, Robot: robot.Name})
		record.Value.RobotKey = key
	case info.IsRevoked:
		return record, newRevokedError(robot)
	case record.Value.RobotKey != key || info.Site != robot.Site:
		return record, protocol.Errorf(protocol.CodeForbidden, "token %s does not belong to robot %s of site %s", info.ID, robot.Name, robot.Site)
	}
	return record, nil
}

func (s *RobotStore) retireToken(ctx context.Context, transaction *kv.Transaction, id string) (isRevoked bool, err error) {
	token, err := kv.GetForUpdate(ctx, transaction, s.store.Tokens.tokens, id)
	if token.Exists() && !token.Value.isDisabled() {
		token.Value.IsRetired = true
		transaction.Then = append(transaction.Then, s.store.Tokens.tokens.Put(id, token.Value))
	}
	return token.Value.Info.IsRevoked, err
}

func newRevokedError(robot Robot) error {
	return protocol.Errorf(protocol.CodeForbidden, "robot %s of site %s is revoked", robot.Name, robot.Site)
}
