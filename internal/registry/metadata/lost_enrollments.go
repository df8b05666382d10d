package metadata

import (
	"cmp"
	"context"
	"slices"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/kv"
)

// This file handles robots whose latest enrollment the cluster has lost, through a restore or a forced quorum.

// derivePatternsVersion sets the PatternsVersion of robot, which follows previous, the record of the same key.
func (s *RobotStore) derivePatternsVersion(ctx context.Context, robot *Robot, previous kv.Record[Robot]) error {
	floor, err := s.store.Counters.GetCounterFloor(ctx)
	robot.PatternsVersion = max(floor, previous.Value.PatternsVersion)
	if previous.Exists() && !slices.Equal(robot.Repositories, previous.Value.Repositories) {
		robot.PatternsVersion++
	}
	return err
}

// hasLaterPatterns reports whether the patterns of r, which come from a trusted certificate, must replace those of
// stored. Without an order, as with certificates of release 2, they may only narrow them.
func (r Robot) hasLaterPatterns(stored Robot) bool {
	if r.PatternsVersion != stored.PatternsVersion {
		return r.PatternsVersion > stored.PatternsVersion
	}
	return !slices.Equal(r.Repositories, stored.Repositories) && stored.Repositories.Includes(r.Repositories)
}

const nameRevocationTableName = "revoked-robot-names"

// nameRevocation excludes every unregistered key that presents an earlier certificate for a robot's name.
type nameRevocation struct {
	// CounterFloor is the one at the revocation. It exceeds the Robot.PatternsVersion of each enrollment that was lost by
	// then, but not that of a replacement.
	CounterFloor uint64 `cbor:"1,keyasint"`
	// PeerFloor is the value in protocol.RevocationList.Names. It is below CounterFloor if the name was revoked while a
	// node of release 2 ran, because the certificate that such a node gave a replacement has no version.
	PeerFloor uint64 `cbor:"2,keyasint,omitempty"`
}

func (r nameRevocation) mergeWith(other nameRevocation) nameRevocation {
	return nameRevocation{CounterFloor: max(r.CounterFloor, other.CounterFloor), PeerFloor: max(r.PeerFloor, other.PeerFloor)}
}

func (nameRevocation) describeWrite() string {
	return "revoked, if it registers with an earlier certificate"
}

func (s *RobotStore) getNameRevocationTable() *kv.Table[nameRevocation] {
	return kv.NewTable[nameRevocation](s.db, nameRevocationTableName)
}

// prepareNameRevocation adds a nameRevocation to transaction if the cluster has lost writes. isNew reports that it is
// the first for the name since the latest loss.
func (s *RobotStore) prepareNameRevocation(ctx context.Context, transaction *kv.Transaction, request protocol.RobotRequest) (isAdded, isNew bool, err error) {
	floor, err := s.store.Counters.GetCounterFloor(ctx)
	if err != nil || floor == 0 {
		return false, false, err
	}
	if err := cmp.Or(protocol.ValidateName("site", request.Site), protocol.ValidateName("robot", request.Robot)); err != nil {
		return false, false, err
	}
	table, key := s.getNameRevocationTable(), formatRobotName(request.Site, request.Robot)
	stored, err := kv.GetForUpdate(ctx, transaction, table, key)
	revocation := nameRevocation{CounterFloor: floor, PeerFloor: floor}
	transaction.Then = append(transaction.Then, table.Put(key, revocation.mergeWith(stored.Value)))
	return true, stored.Value.CounterFloor < floor, err
}

// recoverNameRevocations repeats those of list that the cluster has lost.
func (s *RobotStore) recoverNameRevocations(ctx context.Context, list protocol.RevocationList) error {
	known := s.identities.buildRevocationList(list.Site).Names
	for name, floor := range list.Names {
		if floor <= known[name] {
			continue
		}
		if _, err := s.getNameRevocationTable().Update(ctx, formatRobotName(list.Site, name), nameRevocation{CounterFloor: floor, PeerFloor: floor}.mergeWith); err != nil {
			return err
		}
	}
	return nil
}

// mergeNameRevocations is the part of MergeRevocations for names.
func mergeNameRevocations(restored, other []protocol.MetadataRecord) []protocol.MetadataRecord {
	for _, revocation := range kv.DecodeRecords[nameRevocation](other, nameRevocationTableName) {
		key := nameRevocationTableName + "/" + revocation.Key
		merged := protocol.MetadataRecord{Key: key, Value: protocol.Marshal(revocation.Value.mergeWith(kv.FindValue[nameRevocation](restored, key)))}
		restored = append(slices.DeleteFunc(restored, func(record protocol.MetadataRecord) bool { return record.Key == key }), merged)
	}
	return restored
}

// checkNameRevocation fails if the name of robot, whose key is not registered under it, is revoked. It then revokes token
// and thereby the key, so that peers refuse it too. Otherwise it makes that a condition of transaction.
func (s *RobotStore) checkNameRevocation(ctx context.Context, transaction *kv.Transaction, robot Robot, token kv.Record[tokenState]) error {
	revocation, err := kv.GetForUpdate(ctx, transaction, s.getNameRevocationTable(), formatRobotName(robot.Site, robot.Name))
	if err != nil || robot.PatternsVersion >= revocation.Value.CounterFloor {
		return err
	}
	token.Value.Info.IsRevoked = true
	_, err = s.store.Tokens.tokens.CompareAndPut(ctx, token.Key, token.Revision, token.Value)
	return cmp.Or(err, s.store.Tokens.tokenMirror.Sync(ctx), newRevokedError(robot))
}
