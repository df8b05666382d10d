package metadata

import (
	"context"
	"encoding/hex"
	"slices"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// RevokeRobot implements protocol.RevokeRobot. Repeating it is safe: site tokens are revoked only together with
// the robot, so those that were created afterwards stay valid.
func (s *Store) RevokeRobot(ctx context.Context, request protocol.RobotRequest) ([]protocol.TokenInfo, error) {
	robot, err := s.getRobotForUpdate(ctx, &Transaction{}, request)
	if err != nil {
		return nil, err
	}

	revoked := selectTokensToRevoke(s.tokenMirror.List(), robot.Value)
	for index, token := range revoked {
		if err := s.RevokeToken(ctx, protocol.RevokeTokenRequest{ID: token.ID}); err != nil {
			return nil, err
		}
		revoked[index].IsRevoked = true
	}
	return revoked, nil
}

// selectTokensToRevoke puts the robot's own tokens last, so that an interrupted revocation is completed by a retry.
// They include retired ones, so that the robot's former sites refuse its certificates too.
func selectTokensToRevoke(tokens []Record[tokenState], robot Robot) []protocol.TokenInfo {
	var siteTokens, robotTokens []protocol.TokenInfo
	key := object.ComputeDigest(robot.PublicKey)
	for _, record := range tokens {
		switch token := record.Value; {
		case token.Info.IsRevoked:
		case token.RobotKey == key:
			robotTokens = append(robotTokens, token.Info)
		case token.RobotKey.IsZero() && token.Info.Site == robot.Site:
			siteTokens = append(siteTokens, token.Info)
		}
	}

	if len(robotTokens) == 0 {
		return []protocol.TokenInfo{}
	}
	return append(siteTokens, robotTokens...)
}

// RecoverRevocations repeats the revocations of those verified lists that precede the cluster's latest loss of writes.
// It returns the counter floor of that loss, or 0 if there is none or its restore is unfinished.
func (s *Store) RecoverRevocations(ctx context.Context, lists []protocol.RevocationList) (counterFloor uint64, err error) {
	if hasLostWrites, err := s.hasLostWrites(ctx); err != nil || !hasLostWrites {
		return 0, err
	}
	if counterFloor, err = s.GetCounterFloor(ctx); err == nil {
		err = s.tokenMirror.Sync(ctx)
	}

	for _, list := range lists {
		if err == nil && list.CounterFloor < counterFloor {
			err = s.recoverRevocationList(ctx, list)
		}
	}
	return counterFloor, err
}

func (s *Store) recoverRevocationList(ctx context.Context, list protocol.RevocationList) error {
	var revocations []tokenState
	for _, id := range list.TokenIDs {
		revocations = append(revocations, tokenState{Info: protocol.TokenInfo{ID: hex.EncodeToString(id[:])}})
	}

	known := s.identities.buildRevocationList(list.Site).Keys
	for _, key := range slices.DeleteFunc(list.Keys, func(key object.Digest) bool { return slices.Contains(known, key) }) {
		id := getTokenID(object.ComputeDigest([]byte(list.Site + "/" + key.Hex())))
		for _, token := range s.tokenMirror.List() {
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
	return nil
}

// repeatRevocation revokes a token, or records its revocation if the restored backup lacks it. The last admin token
// stays valid, because its successor was lost.
func (s *Store) repeatRevocation(ctx context.Context, token tokenState) error {
	if s.isRevoked(token.Info.ID) {
		return nil
	}

	token.Info.IsRevoked = true
	_, err := RetryOnConflict(func() (int64, error) {
		if err := s.RevokeToken(ctx, protocol.RevokeTokenRequest{ID: token.Info.ID}); !protocol.HasCode(err, protocol.CodeNotFound) {
			return 0, err
		}
		return s.tokens.CompareAndPut(ctx, token.Info.ID, 0, token)
	})
	if protocol.HasCode(err, protocol.CodeConflict) {
		s.logger.Warn("a revoked admin token is valid again because the backup has no other: create one, and revoke this one", "token_id", token.Info.ID)
		return nil
	}
	return err
}
