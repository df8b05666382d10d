package metadata

import (
	"context"
	"slices"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// RevokeRobot implements protocol.RevokeRobot. Repeating it is safe: site tokens are revoked only together with
// the robot, so those that were created afterwards stay valid.
func (s *Store) RevokeRobot(ctx context.Context, request protocol.RevokeRobotRequest) ([]protocol.TokenInfo, error) {
	robot, err := s.robots.Get(ctx, request.Site+"/"+request.Robot)
	if err != nil {
		return nil, err
	}
	if !robot.Exists() {
		return nil, protocol.Errorf(protocol.CodeNotFound, "robot %q of site %q not found", request.Robot, request.Site)
	}
	tokens, err := listValues(ctx, s.tokens, "")
	if err != nil {
		return nil, err
	}
	revoked := selectTokensToRevoke(tokens, robot.Value)
	for index, token := range revoked {
		if err := s.RevokeToken(ctx, protocol.RevokeTokenRequest{ID: token.ID}); err != nil {
			return nil, err
		}
		revoked[index].IsRevoked = true
	}
	return revoked, nil
}

// selectTokensToRevoke puts the robot's own tokens last, so that an interrupted revocation is completed by a retry.
func selectTokensToRevoke(tokens []tokenState, robot Robot) []protocol.TokenInfo {
	var siteTokens, robotTokens []protocol.TokenInfo
	for _, token := range tokens {
		switch {
		case token.Info.IsRevoked || token.Info.Site != robot.Site:
		case token.Info.Robot == "":
			siteTokens = append(siteTokens, token.Info)
		case token.RobotKey == object.ComputeDigest(robot.PublicKey):
			robotTokens = append(robotTokens, token.Info)
		}
	}
	if len(robotTokens) == 0 {
		return []protocol.TokenInfo{}
	}
	return append(siteTokens, robotTokens...)
}

// prepareRobotToken adds the writes that register robot with a token to transaction, unless its key is revoked.
func (s *Store) prepareRobotToken(ctx context.Context, transaction *Transaction, robot *Robot, tokenHash object.Digest) error {
	state := newTokenState(tokenHash, protocol.TokenInfo{Scope: protocol.ScopeSite, Site: robot.Site, Robot: robot.Name})
	state.RobotKey, robot.TokenID = object.ComputeDigest(robot.PublicKey), state.Info.ID
	existing, err := getForUpdate(ctx, transaction, s.tokens, state.Info.ID)
	if err == nil {
		err = s.tokenMirror.Sync(ctx)
	}
	switch {
	case err != nil:
		return err
	case existing.Value.Info.IsRevoked || slices.Contains(s.trust.listRevokedKeys(robot.Site), state.RobotKey):
		return protocol.Errorf(protocol.CodeForbidden, "robot %s of site %s is revoked", robot.Name, robot.Site)
	case !existing.Exists():
		transaction.Then = append(transaction.Then, s.tokens.Put(state.Info.ID, state))
	case existing.Value.RobotKey != state.RobotKey || existing.Value.Info.Site != robot.Site || existing.Value.Info.Robot != robot.Name:
		return protocol.Errorf(protocol.CodeForbidden, "token %s does not belong to robot %s of site %s", state.Info.ID, robot.Name, robot.Site)
	}
	return nil
}

// ConfirmRobot succeeds if the token is registered for robot and is not revoked. If isCertified, meaning that a
// trusted robot CA has certified robot, and the cluster has lost writes, it registers a token that is unknown.
func (s *Store) ConfirmRobot(ctx context.Context, robot Robot, tokenHash object.Digest, isCertified bool) error {
	_, err := RetryOnConflict(func() (int64, error) {
		// This read comes first, so that the following ones see all restored revocations.
		hasLostWrites, err := s.hasLostWrites(ctx)
		if err != nil {
			return 0, err
		}
		var transaction Transaction
		if err := s.prepareRobotToken(ctx, &transaction, &robot, tokenHash); err != nil || len(transaction.Then) == 0 {
			return 0, err
		}
		if !isCertified || !hasLostWrites {
			return 0, protocol.Errorf(protocol.CodeForbidden, "robot %s of site %s is not enrolled in this registry", robot.Name, robot.Site)
		}
		holder, err := getForUpdate(ctx, &transaction, s.robots, robot.Site+"/"+robot.Name)
		if err != nil {
			return 0, err
		}
		if holder.Exists() && !slices.Equal(holder.Value.PublicKey, robot.PublicKey) && !s.isRevoked(holder.Value.TokenID) {
			return 0, protocol.Errorf(protocol.CodeConflict, "another robot of site %s has the name %s: revoke that one", robot.Site, robot.Name)
		}
		transaction.Then = append(transaction.Then, s.robots.Put(holder.Key, robot))
		return s.Commit(ctx, transaction)
	})
	return err
}
