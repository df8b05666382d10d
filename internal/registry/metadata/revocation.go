package metadata

import (
	"context"
	"encoding/hex"
	"slices"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/kv"
)

// revocationBatchSize leaves room for the conditions on the request, the robot and its name.
const revocationBatchSize = kv.MaxTransactionSize - 3

// RevokeRobot implements protocol.RevokeRobot. It revokes the site's tokens once for each robot, so that those which
// were created afterwards stay valid if it is repeated. After a loss of writes, the name may stand for another robot.
func (s *RobotStore) RevokeRobot(ctx context.Context, request protocol.RobotRequest) ([]protocol.TokenInfo, error) {
	ctx, err := s.store.Backups.ExcludeRestore(ctx) // A restore writes the tokens after the robots.
	if err != nil {
		return nil, err
	}
	committed := []protocol.TokenInfo{}
	// The result is nil if only the name was revoked.
	result, err := kv.ApplyRequest(ctx, s.db, func(transaction *kv.Transaction) ([]protocol.TokenInfo, error) {
		isNameRevoked, isNameNew, err := s.prepareNameRevocation(ctx, transaction, request)
		if err != nil {
			return nil, err
		}
		robot, err := s.getRobotForUpdate(ctx, transaction, request)
		if isNameRevoked && protocol.HasCode(err, protocol.CodeNotFound) {
			return nil, nil
		} else if err != nil {
			return nil, err
		}

		tokens := append(s.listDisplacedTokens(robot.Value), selectTokensToRevoke(s.store.Tokens.tokenMirror.List(), robot.Value, isNameNew)...)
		for ; len(tokens) > revocationBatchSize; tokens = tokens[revocationBatchSize:] {
			batch := kv.Transaction{If: slices.Clone(transaction.If)}
			revoked := s.appendRobotRevocations(&batch, tokens[:revocationBatchSize], object.Digest{})
			if _, err := s.db.Commit(ctx, batch); err != nil {
				return nil, err
			}
			committed = append(committed, revoked...)
		}
		return append(committed, s.appendRobotRevocations(transaction, tokens, object.ComputeDigest(robot.Value.PublicKey))...), nil
	})
	if err == nil && result == nil { // The name may be misspelled, so this is no success.
		err = protocol.Errorf(protocol.CodeNotFound, "robot %q of site %q not found; in case the registry has lost its enrollment, it will be revoked when it returns: "+
			"check the name, and revoke the site's tokens with 'wisp token revoke'", request.Robot, request.Site)
	}
	return result, err
}

// listDisplacedTokens returns the unrevoked tokens of the earlier disks of robot, and of the unlisted robots that had its name.
func (s *RobotStore) listDisplacedTokens(robot Robot) []kv.Record[tokenState] {
	isDisplaced := map[object.Digest]bool{}
	for _, disk := range s.identities.listEarlierDisks(robot) {
		isDisplaced[object.ComputeDigest(disk.PublicKey)] = true
	}
	for _, other := range s.ListRobots(robot.Site) {
		if other.IsRemoved && other.Name != robot.Name && s.store.Tokens.tokenMirror.Get(other.TokenID).Value.Info.Robot == robot.Name {
			isDisplaced[object.ComputeDigest(other.PublicKey)] = true
		}
	}
	return slices.DeleteFunc(s.store.Tokens.tokenMirror.List(), func(token kv.Record[tokenState]) bool {
		return !isDisplaced[token.Value.RobotKey] || token.Value.Info.IsRevoked
	})
}

// appendRobotRevocations adds the revocation of a batch of selectTokensToRevoke to transaction. finishedKey is the robot's
// key in the last batch, and otherwise zero.
func (s *RobotStore) appendRobotRevocations(transaction *kv.Transaction, tokens []kv.Record[tokenState], finishedKey object.Digest) (revoked []protocol.TokenInfo) {
	for _, token := range tokens {
		token.Value.Info.IsRevoked, token.Value.AreSiteTokensRevoked = true, !finishedKey.IsZero() && token.Value.RobotKey == finishedKey
		transaction.If, transaction.Then = append(transaction.If, s.store.Tokens.tokens.IfUnchanged(token)), append(transaction.Then, s.store.Tokens.tokens.Put(token.Key, token.Value))
		revoked = append(revoked, token.Value.Info)
	}
	return revoked
}

// selectTokensToRevoke puts the robot's own tokens last, so that an interrupted revocation is completed by a retry.
// They include retired ones, so that the robot's former sites refuse its certificates too, and those that RevokeToken
// has revoked without the site's tokens.
func selectTokensToRevoke(tokens []kv.Record[tokenState], robot Robot, includesSiteTokens bool) []kv.Record[tokenState] {
	var siteTokens, robotTokens []kv.Record[tokenState]
	key := object.ComputeDigest(robot.PublicKey)
	for _, record := range tokens {
		switch token := record.Value; {
		case token.RobotKey == key:
			robotTokens = append(robotTokens, record)
		case token.RobotKey.IsZero() && token.Info.Site == robot.Site && !token.Info.IsRevoked:
			siteTokens = append(siteTokens, record)
		}
	}

	if !includesSiteTokens && slices.ContainsFunc(robotTokens, func(token kv.Record[tokenState]) bool { return token.Value.AreSiteTokensRevoked }) {
		return slices.DeleteFunc(robotTokens, func(token kv.Record[tokenState]) bool { return token.Value.Info.IsRevoked })
	}
	return append(siteTokens, robotTokens...)
}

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
