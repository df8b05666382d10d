package metadata

import (
	"bytes"
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"slices"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/kv"
)

const (
	// A disambiguated robot name is a prefix of the requested name, a hyphen and digits of the key's digest.
	robotNamePrefixLength = 55
	robotNameSuffixLength = 8
	// maxPredecessorCount and maxLinkedDiskCount keep an enrollment within MaxTransactionSize.
	maxPredecessorCount = 32
	maxLinkedDiskCount  = 8
)

// Robot is the enrollment record of a robot. Its identity is PublicKey; its site and name may change.
type Robot struct {
	Site string `cbor:"1,keyasint"`
	Name string `cbor:"2,keyasint"`
	// PublicKey is in PKIX DER form.
	PublicKey []byte `cbor:"3,keyasint"`
	// Address is the LAN host:port of the latest enrollment, or empty.
	Address string `cbor:"4,keyasint,omitempty"`
	TokenID string `cbor:"5,keyasint"`
	// StoreLocation is as in protocol.EnrollRequest.
	StoreLocation object.Digest `cbor:"6,keyasint,omitzero"`
	// IsRemoved is set by RemoveRobot, until the robot returns.
	IsRemoved bool `cbor:"7,keyasint,omitempty"`
	// FollowedTags is as in protocol.EnrollRequest. It is nil in a record of release 1, whose robot may follow any tag.
	FollowedTags *[]protocol.Reference `cbor:"8,keyasint,omitempty"`
	// FormerNames is as in protocol.Enrollment.
	FormerNames []string `cbor:"9,keyasint,omitempty"`
	// Repositories are those of the site at the latest enrollment. They apply only while the site has no record in SiteStore.
	Repositories protocol.RepositoryPatterns `cbor:"10,keyasint,omitempty"`
	// PatternsVersion increases with each enrollment that changes the Repositories of the key, and is at least the counter
	// floor of the latest enrollment. Certificates state it too.
	PatternsVersion uint64 `cbor:"11,keyasint,omitempty"`
	// IsDisplaced qualifies IsRemoved: the enrollment of another key has set it, or has changed Name.
	IsDisplaced bool `cbor:"12,keyasint,omitempty"`
	// SuccessorKey qualifies IsRemoved: it is the PublicKey of the next enrollment with the same StoreLocation.
	SuccessorKey []byte `cbor:"20,keyasint,omitempty"`
	// NameSuccessorKey qualifies IsRemoved: it is the PublicKey of the enrollment that has taken the robot's name.
	NameSuccessorKey []byte `cbor:"21,keyasint,omitempty"`

	// KeyID and IsRevoked are set only by ListRobots.
	KeyID     protocol.KeyID `cbor:"-"`
	IsRevoked bool           `cbor:"-"`
}

// NewRobot returns the record that request asks for at site.
func NewRobot(site string, request protocol.EnrollRequest) Robot {
	return Robot{
		Site: site, Name: request.Robot, PublicKey: request.PublicKey, Address: request.Address, StoreLocation: request.StoreLocation,
		FollowedTags: new(append([]protocol.Reference{}, request.FollowedTags...)),
	}
}

// IsActive reports whether a result of ListRobots is a member of the fleet.
func (r Robot) IsActive() bool { return !r.IsRemoved && !r.IsRevoked }

func (r Robot) hasKeyOf(other Robot) bool { return bytes.Equal(r.PublicKey, other.PublicKey) }

func (r Robot) formatSuffixedName() string {
	return r.Name[:min(len(r.Name), robotNamePrefixLength)] + "-" + object.ComputeDigest(r.PublicKey).Hex()[:robotNameSuffixLength]
}

func formatRobotKey(site, name string) string { return site + "/" + name }

// RobotStore holds the enrollments of robots and their revocations.
type RobotStore struct {
	subject
	robots      *kv.Table[Robot]
	robotMirror *kv.Mirror[Robot]
	identities  *identityIndex
}

// EnrollRobot records a robot and returns it with its token. The same request yields the same result. The record
// replaces those with the same key and, for a new store, displaces those with the same store location. If another active
// robot holds the name, the name gets a suffix.
func (s *RobotStore) EnrollRobot(ctx context.Context, siteToken protocol.TokenInfo, request protocol.EnrollRequest) (robot Robot, token string, err error) {
	token, err = kv.RetryOnConflict(func() (string, error) {
		var transaction kv.Transaction
		robot = NewRobot(siteToken.Site, request)
		robot.Repositories = siteToken.Repositories
		predecessors, err := s.listPredecessors(ctx, robot, request.IsNewStore)
		if err != nil {
			return "", err
		}
		if robot.Name, err = s.chooseRobotName(ctx, &transaction, robot, predecessors); err != nil {
			return "", err
		}
		if err := s.derivePatternsVersion(ctx, &robot, predecessors); err != nil {
			return "", err
		}
		if request.IsNewStore {
			s.linkRemovedDisks(&transaction, robot, robot.StoreLocation)
		}

		token := s.deriveRobotToken(robot, request.TokenSeed)
		state, err := s.getRobotToken(ctx, &transaction, robot, protocol.HashToken(token))
		if err != nil {
			return "", err
		}
		isDuplicate, err := s.commitEnrollment(ctx, transaction, &robot, state.Value, predecessors)
		if isDuplicate && (!state.Exists() || state.Value.IsRetired) {
			// The enrollment was replaced, or a node with another signing key derived its token, or it followed the reads above.
			return "", protocol.Errorf(protocol.CodeUnavailable, "another attempt of this request has enrolled robot %s", robot.Name)
		}
		return token, err
	})
	return robot, token, err
}

// listPredecessors returns the records that an enrollment of robot replaces. It fails if the key of robot is revoked.
func (s *RobotStore) listPredecessors(ctx context.Context, robot Robot, isNewStore bool) ([]kv.Record[Robot], error) {
	if err := s.SyncRobots(ctx); err != nil {
		return nil, err
	}
	if s.isKeyRevoked(robot) {
		return nil, newRevokedError(robot)
	}
	records := s.identities.listPredecessors(robot, isNewStore)
	return records[:min(len(records), maxPredecessorCount)], nil
}

func newRevokedError(robot Robot) error {
	return protocol.Errorf(protocol.CodeForbidden, "robot %s of site %s is revoked", robot.Name, robot.Site)
}

// chooseRobotName returns the name that the key of robot already holds, or else the first available one.
func (s *RobotStore) chooseRobotName(ctx context.Context, transaction *kv.Transaction, robot Robot, predecessors []kv.Record[Robot]) (string, error) {
	suffixedName := robot.formatSuffixedName()
	var availableName string
	for _, name := range []string{robot.Name, suffixedName} {
		holder, err := kv.GetForUpdate(ctx, transaction, s.robots, formatRobotKey(robot.Site, name))
		if err != nil || holder.Value.hasKeyOf(robot) && !holder.Value.IsRemoved {
			return name, err
		}
		if s.isNameAvailable(holder) || slices.ContainsFunc(predecessors, func(record kv.Record[Robot]) bool { return record.Key == holder.Key }) {
			availableName = cmp.Or(availableName, name)
		}
	}

	if availableName == "" {
		return "", protocol.Errorf(protocol.CodeConflict, "robot names %s and %s are in use at site %s", robot.Name, suffixedName, robot.Site)
	}
	return availableName, nil
}

func (s *RobotStore) isNameAvailable(holder kv.Record[Robot]) bool {
	return !holder.Exists() || holder.Value.IsRemoved || s.store.Tokens.isRevoked(holder.Value.TokenID)
}

// deriveRobotToken is deterministic, so that a repeated enrollment returns a token that is not stored.
func (s *RobotStore) deriveRobotToken(robot Robot, seed object.Digest) string {
	mac := hmac.New(sha256.New, s.signer.Key.Seed())
	mac.Write(protocol.Marshal([]any{"wisp.robot-token.v1", robot.Site, robot.Name, robot.PublicKey, seed}))
	return protocol.TokenPrefix + hex.EncodeToString(mac.Sum(nil)[:16])
}

// getRobotToken reads the record of a token of robot for transaction. If the record is absent, its value is a new one.
func (s *RobotStore) getRobotToken(ctx context.Context, transaction *kv.Transaction, robot Robot, hash object.Digest) (kv.Record[tokenState], error) {
	key := object.ComputeDigest(robot.PublicKey)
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

// commitEnrollment commits transaction with the writes that make robot and token replace predecessors and the holder of
// the name, unless the request of ctx is a duplicate.
func (s *RobotStore) commitEnrollment(ctx context.Context, transaction kv.Transaction, robot *Robot, token tokenState, predecessors []kv.Record[Robot]) (isDuplicate bool, err error) {
	holder, err := kv.GetForUpdate(ctx, &transaction, s.robots, formatRobotKey(robot.Site, robot.Name))
	if err != nil {
		return false, err
	}
	if holder.Exists() && !slices.ContainsFunc(predecessors, func(record kv.Record[Robot]) bool { return record.Key == holder.Key }) {
		predecessors = append(predecessors, holder)
	}
	robot.TokenID, token.IsRetired, token.Info.Robot, token.Info.Repositories = token.Info.ID, false, robot.Name, robot.Repositories
	robot.FormerNames = listFormerNames(*robot, predecessors)

	latest := findLatestEnrollment(predecessors, *robot)
	if previous := latest.Value.StoreLocation; !previous.IsZero() && previous != robot.StoreLocation {
		s.linkRemovedDisks(&transaction, *robot, previous) // A node of release 2 has linked none.
	}
	for _, predecessor := range predecessors {
		transaction.If = append(transaction.If, s.robots.IfUnchanged(predecessor))
		var isRevoked bool
		if predecessor.Value.TokenID != robot.TokenID {
			isRevoked, err = s.retireToken(ctx, &transaction, predecessor.Value.TokenID)
		}
		switch {
		case err != nil:
		case isRevoked && predecessor.Key == latest.Key: // The revocation followed listPredecessors.
			err = newRevokedError(*robot)
		case !isRevoked && !robot.hasKeyOf(predecessor.Value):
			err = s.displaceRobot(ctx, &transaction, predecessor.Value, *robot)
		case predecessor.Key != holder.Key:
			transaction.Then = append(transaction.Then, s.robots.Delete(predecessor.Key))
		}
		if err != nil {
			return false, err
		}
	}

	transaction.Then = append(transaction.Then, s.store.Tokens.tokens.Put(robot.TokenID, token), s.robots.Put(holder.Key, *robot))
	return s.commitRobotRequest(ctx, transaction, *robot)
}

func listFormerNames(robot Robot, predecessors []kv.Record[Robot]) (names []string) {
	for _, predecessor := range predecessors {
		switch previous := predecessor.Value; {
		case previous.Site != robot.Site:
		case previous.Name == robot.Name: // A repeated request returns the same names.
			names = append(names, previous.FormerNames...)
		default:
			names = append(names, previous.Name)
		}
	}
	return names
}

// findLatestEnrollment returns the last written of the records with the key of robot, or zero.
func findLatestEnrollment(records []kv.Record[Robot], robot Robot) (latest kv.Record[Robot]) {
	for _, record := range records {
		if record.Value.hasKeyOf(robot) && record.Revision > latest.Revision {
			latest = record
		}
	}
	return latest
}

// displaceRobot keeps robot as a removed one, because it may still exist, and must be able to return without a site token.
func (s *RobotStore) displaceRobot(ctx context.Context, transaction *kv.Transaction, robot, successor Robot) error {
	robot.IsRemoved, robot.IsDisplaced = true, true
	if robot.hasLocationOf(successor) {
		robot.SuccessorKey = successor.PublicKey
	}
	if robot.Site == successor.Site && robot.Name == successor.Name {
		robot.Name, robot.NameSuccessorKey = robot.formatSuffixedName(), successor.PublicKey
		if holder, err := kv.GetForUpdate(ctx, transaction, s.robots, formatRobotKey(robot.Site, robot.Name)); err != nil || holder.Exists() {
			return err
		}
	}
	transaction.Then = append(transaction.Then, s.robots.Put(formatRobotKey(robot.Site, robot.Name), robot))
	return nil
}

func (s *RobotStore) retireToken(ctx context.Context, transaction *kv.Transaction, id string) (isRevoked bool, err error) {
	token, err := kv.GetForUpdate(ctx, transaction, s.store.Tokens.tokens, id)
	if token.Exists() && !token.Value.isDisabled() {
		token.Value.IsRetired = true
		transaction.Then = append(transaction.Then, s.store.Tokens.tokens.Put(id, token.Value))
	}
	return token.Value.Info.IsRevoked, err
}

// RemoveRobot implements protocol.RemoveRobot.
func (s *RobotStore) RemoveRobot(ctx context.Context, request protocol.RobotRequest) error {
	return s.setRobotRemoved(ctx, request, true)
}

// ReadmitRobot lists a removed robot again, because its site has reported it. The robot renews its token itself.
func (s *RobotStore) ReadmitRobot(ctx context.Context, request protocol.RobotRequest) error {
	return s.setRobotRemoved(ctx, request, false)
}

func (s *RobotStore) setRobotRemoved(ctx context.Context, request protocol.RobotRequest, isRemoved bool) error {
	_, err := kv.ApplyRequest(ctx, s.db, func(transaction *kv.Transaction) (protocol.Empty, error) {
		robot, err := s.getRobotForUpdate(ctx, transaction, request)
		if err != nil || robot.Value.IsRemoved == isRemoved {
			return protocol.Empty{}, err
		}
		if isRemoved {
			_, err = s.retireToken(ctx, transaction, robot.Value.TokenID)
		}

		robot.Value.IsRemoved, robot.Value.IsDisplaced, robot.Value.SuccessorKey, robot.Value.NameSuccessorKey = isRemoved, false, nil, nil
		transaction.Then = append(transaction.Then, s.robots.Put(robot.Key, robot.Value))
		return protocol.Empty{}, err
	})
	return err
}

// getRobotForUpdate fails with protocol.CodeNotFound unless request names the latest enrollment of a key.
func (s *RobotStore) getRobotForUpdate(ctx context.Context, transaction *kv.Transaction, request protocol.RobotRequest) (kv.Record[Robot], error) {
	robot, err := kv.GetForUpdate(ctx, transaction, s.robots, formatRobotKey(request.Site, request.Robot))
	if err == nil {
		err = s.SyncRobots(ctx)
	}
	if err == nil && !(robot.Exists() && slices.ContainsFunc(s.ListRobots(request.Site), func(other Robot) bool { return other.Name == request.Robot })) {
		err = protocol.Errorf(protocol.CodeNotFound, "robot %q of site %q not found", request.Robot, request.Site)
	}
	return robot, err
}
