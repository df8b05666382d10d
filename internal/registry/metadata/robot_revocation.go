package metadata

import (
	"context"
	"maps"
	"slices"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/kv"
)

// revocationBatchSize allows a condition on each token and on its robot, beside those on the request, the robot and its name.
const revocationBatchSize = (kv.MaxTransactionSize - 3) / 2

// RevokeRobot revokes the robot that request names, otherDisks, and the inactive keys that preceded any of them. Any of these
// disks may hold a token of its last site, so it revokes that site's tokens too, but only once for each key: those that were created
// afterwards stay valid if it is repeated. After a loss of writes, the name may stand for another robot.
func (s *RobotStore) RevokeRobot(ctx context.Context, request protocol.RobotRequest, otherDisks ...Robot) ([]protocol.TokenInfo, error) {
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

		// With these conditions, no enrollment gives one of the disks a token that the following listing lacks.
		diskConditions, diskSites := map[object.Digest]kv.Condition{}, map[object.Digest]string{}
		for _, disk := range s.listEarlierDisks(robot.Value, otherDisks) {
			key := disk.Value.KeyDigest()
			diskConditions[key], diskSites[key] = s.robots.IfUnchanged(disk), disk.Value.Site
		}
		if err := s.store.Tokens.tokenMirror.Sync(ctx); err != nil {
			return nil, err
		}

		tokens := selectTokensToRevoke(s.store.Tokens.tokenMirror.List(), robot.Value, diskSites, isNameNew)
		for ; len(tokens) > revocationBatchSize; tokens = tokens[revocationBatchSize:] {
			batch := kv.Transaction{If: slices.Clone(transaction.If)}
			revoked := s.appendRobotRevocations(&batch, tokens[:revocationBatchSize], diskConditions)
			if _, err := s.db.Commit(ctx, batch); err != nil {
				return nil, err
			}
			committed = append(committed, revoked...)
		}
		return append(committed, s.appendRobotRevocations(transaction, tokens, diskConditions)...), nil
	})
	if err == nil && result == nil { // The name may be misspelled, so this is no success.
		err = protocol.Errorf(protocol.CodeNotFound, "robot %q of site %q not found; in case the registry has lost its enrollment, it will be revoked when it returns: "+
			"check the name, and revoke the site's tokens with 'wisp token revoke'", request.Robot, request.Site)
	}
	return result, err
}

// listEarlierDisks returns the records of otherDisks, and of the inactive keys that preceded robot or one of the results: in
// its store at any site, or under its name at the site of robot. A spare machine takes the names of robots at many sites.
func (s *RobotStore) listEarlierDisks(robot Robot, otherDisks []Robot) (disks []kv.Record[Robot]) {
	candidates := s.identities.listInactiveRecords()
	selectDisks := func(isSelected func(Robot) bool) {
		candidates = slices.DeleteFunc(candidates, func(candidate kv.Record[Robot]) bool {
			isDisk := !candidate.Value.hasKeyOf(robot) && isSelected(candidate.Value)
			if isDisk {
				disks = append(disks, candidate)
			}
			return isDisk
		})
	}
	for _, disk := range otherDisks {
		if record := s.identities.findRecord(disk.PublicKey); record.Exists() && !disk.hasKeyOf(robot) {
			disks = append(disks, record)
		}
	}

	// The operator's name and the robot's current store also cover the keys that had them later. A token keeps the name
	// that release 3 has replaced with a suffixed one.
	holdsName := s.identities.findNameHolder(robot.Site, robot.Name).Value.hasKeyOf(robot)
	selectDisks(func(candidate Robot) bool {
		hadName := holdsName && candidate.Site == robot.Site && s.store.Tokens.tokenMirror.Get(candidate.TokenID).Value.Info.Robot == robot.Name
		return hadName || candidate.hasStoreOf(robot) || candidate.precedes(robot, robot.Site)
	})
	for index := 0; index < len(disks); index++ {
		successor := disks[index].Value
		selectDisks(func(candidate Robot) bool { return candidate.precedes(successor, robot.Site) })
	}
	return disks
}

// precedes reports whether successor has had the store of r or, if r is at site, its name, and did not have it first.
func (r Robot) precedes(successor Robot, site string) bool {
	if generation, found := successor.findStoreGeneration(r); found && r.StoreGeneration <= generation {
		return true
	}
	if generation, found := successor.findNameGeneration(r); found && r.Site == site && r.NameGeneration < generation {
		return true
	}
	return r.isLinkedTo(successor, r.Site == site)
}

func (x *identityIndex) listInactiveRecords() (records []kv.Record[Robot]) {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	for _, entries := range x.robots.bySite {
		for _, entry := range entries {
			if record := x.describeRecordLocked(entry); record.Value.IsRemoved || record.Value.IsSuperseded {
				records = append(records, record)
			}
		}
	}
	return records
}

// appendRobotRevocations adds the revocation of a batch of the result of selectTokensToRevoke to transaction.
func (s *RobotStore) appendRobotRevocations(transaction *kv.Transaction, tokens []kv.Record[tokenState], diskConditions map[object.Digest]kv.Condition,
) (revoked []protocol.TokenInfo) {
	for _, token := range tokens {
		token.Value.Info.IsRevoked = true
		token.Value.AreSiteTokensRevoked = !token.Value.RobotKey.IsZero() // The site tokens precede it.
		transaction.If = append(transaction.If, s.store.Tokens.tokens.IfUnchanged(token))
		if condition, isOfDisk := diskConditions[token.Value.RobotKey]; isOfDisk {
			transaction.If = append(transaction.If, condition)
		}
		transaction.Then = append(transaction.Then, s.store.Tokens.tokens.Put(token.Key, token.Value))

		info := token.Value.Info
		info.RobotKey = token.Value.RobotKey
		revoked = append(revoked, info)
	}
	return revoked
}

// selectTokensToRevoke returns the site tokens, then those of the keys of diskSites, which has the last site of each, and then those
// of robot, so that a retry completes an interrupted revocation. They include retired ones, so that a key's former sites refuse its
// certificates too, and those that RevokeToken has revoked without the site's tokens. isNameNew repeats the revocation of robot.
func selectTokensToRevoke(tokens []kv.Record[tokenState], robot Robot, diskSites map[object.Digest]string, isNameNew bool) []kv.Record[tokenState] {
	robotKey := robot.KeyDigest()
	// pendingSites has the last site of each key whose site tokens are still to be revoked.
	pendingSites := maps.Clone(diskSites)
	pendingSites[robotKey] = robot.Site
	for _, token := range tokens {
		isRepeated := isNameNew && token.Value.RobotKey == robotKey
		if token.Value.AreSiteTokensRevoked && !isRepeated {
			delete(pendingSites, token.Value.RobotKey)
		}
	}

	sites := slices.Collect(maps.Values(pendingSites))
	var siteTokens, diskTokens, robotTokens []kv.Record[tokenState]
	for _, record := range tokens {
		token := record.Value
		_, isPending := pendingSites[token.RobotKey]
		_, isOfDisk := diskSites[token.RobotKey]
		switch {
		case token.Info.IsRevoked && !isPending:
		case token.RobotKey == robotKey:
			robotTokens = append(robotTokens, record)
		case isOfDisk:
			diskTokens = append(diskTokens, record)
		case token.RobotKey.IsZero() && slices.Contains(sites, token.Info.Site):
			siteTokens = append(siteTokens, record)
		}
	}
	return slices.Concat(siteTokens, diskTokens, robotTokens)
}
