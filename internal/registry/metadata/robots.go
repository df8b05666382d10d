package metadata

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/kv"
)

const (
	// A suffixed robot name is a prefix of the requested name, a hyphen and digits of a digest of the key.
	robotNamePrefixLength = 55
	robotNameSuffixLength = 8
	// robotRecordKeyLength is the number of hexadecimal digits of a key's digest under which its record is stored.
	robotRecordKeyLength = 32
)

// Robot is the enrollment of one key. Only requests that are signed with that key, and commands of an operator, change it.
// Whether another key has taken over its name or store is derived from the generations of both records.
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
	// Repositories are those of the site at the latest enrollment. They apply only until an operator states those of the site.
	Repositories protocol.RepositoryPatterns `cbor:"10,keyasint,omitempty"`
	// PatternsVersion increases with each enrollment that changes the Repositories of the key, and is at least the counter
	// floor of the latest enrollment. Certificates state it too.
	PatternsVersion uint64 `cbor:"11,keyasint,omitempty"`

	// Of the keys with one site and name, the one with the highest NameGeneration holds the name.
	NameGeneration uint32 `cbor:"13,keyasint,omitempty"`
	// StoreGeneration is higher than that of the keys whose store at StoreLocation this one has replaced.
	StoreGeneration uint32 `cbor:"14,keyasint,omitempty"`
	// FormerClaims has the earlier values of getClaim that concern other keys, oldest first.
	FormerClaims []robotClaim `cbor:"15,keyasint,omitempty"`
	// Machine is the latest that the robot has reported, but with the first hardware ID of each source. It is zero for an agent of release 3.
	Machine protocol.Machine `cbor:"16,keyasint,omitzero"`
	// CreationTime is the Unix time of the key's first enrollment, or 0 if that is unknown.
	CreationTime int64 `cbor:"17,keyasint,omitempty"`
	// WasAbsentAtRemoval reports that the removal had protocol.RobotRequest.RequiresAbsence. It applies only with IsRemoved.
	WasAbsentAtRemoval bool `cbor:"18,keyasint,omitempty"`
	// FeatureLevel is as in protocol.EnrollRequest.
	FeatureLevel int `cbor:"60,keyasint,omitempty"`

	release3Links

	// The following fields are set only in listings.
	KeyID     protocol.KeyID `cbor:"-"`
	IsRevoked bool           `cbor:"-"`
	// IsSuperseded reports that another key has taken over the robot's store or name. In the second case, Name has a suffix.
	// The robot keeps its credentials, and is listed again when it renews them.
	IsSuperseded bool `cbor:"-"`
}

// NewRobot returns the record that request asks for at site.
func NewRobot(site string, request protocol.EnrollRequest) Robot {
	return Robot{
		Site: site, Name: request.Robot, PublicKey: request.PublicKey, Address: request.Address, StoreLocation: request.StoreLocation,
		FollowedTags: new(append([]protocol.Reference{}, request.FollowedTags...)), Machine: request.Machine, FeatureLevel: request.FeatureLevel,
	}
}

// KeyDigest identifies the robot in revocations and in the records of other subjects.
func (r Robot) KeyDigest() object.Digest { return object.ComputeDigest(r.PublicKey) }

// GetID returns the robot's scope in rollouts.
func (r Robot) GetID() string {
	return protocol.FormatRobotID(r.Site, protocol.ComputeRobotKey(r.PublicKey))
}

// IsActive reports whether a result of ListRobots is a member of the fleet.
func (r Robot) IsActive() bool { return !r.IsRemoved && !r.IsRevoked && !r.IsSuperseded }

func (r Robot) hasKeyOf(other Robot) bool { return bytes.Equal(r.PublicKey, other.PublicKey) }

func (r Robot) getRecordKey() string { return r.KeyDigest().Hex()[:robotRecordKeyLength] }

// findSuffixedName returns the first name that isAvailable accepts, of a sequence that depends only on the robot's name
// and key. The sequence is unbounded, so no other robot can exhaust it.
func (r Robot) findSuffixedName(isAvailable func(name string) bool) string {
	for digest := r.KeyDigest(); ; digest = object.ComputeDigest(digest[:]) {
		if name := fmt.Sprintf("%.*s-%.*s", robotNamePrefixLength, r.Name, robotNameSuffixLength, digest.Hex()); isAvailable(name) {
			return name
		}
	}
}

func formatRobotName(site, name string) string { return site + "/" + name }

// RobotStore holds the enrollments of robots and their revocations.
type RobotStore struct {
	subject
	tokenKey []byte
	robots   *kv.Table[Robot]
	// robotMirror shares its values with identities.
	robotMirror *kv.Mirror[*Robot]
	identities  *identityIndex
}

// RefuseRemoval answers protocol.RemoveRobot for a running robot, unless a duplicate of the request has an outcome already.
func (s *RobotStore) RefuseRemoval(ctx context.Context, request protocol.RobotRequest) error {
	_, err := kv.ApplyRequest(ctx, s.db, func(*kv.Transaction) (protocol.Empty, error) {
		return protocol.Empty{}, protocol.Errorf(protocol.CodeConflict, "robot %q of site %q is running, so its next report would list it again", request.Robot, request.Site)
	})
	return err
}

// RemoveRobot excludes a robot from the fleet until it returns, even if it is running.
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
			err = cmp.Or(err, s.store.Labels.prepareRobotRemoval(ctx, transaction, robot.Value))
		}

		robot.Value.IsRemoved, robot.Value.release3Links = isRemoved, release3Links{}
		robot.Value.WasAbsentAtRemoval = isRemoved && request.RequiresAbsence
		transaction.Then = append(transaction.Then, s.robots.Put(robot.Key, robot.Value))
		return protocol.Empty{}, err
	})
	return err
}

// FindRobot returns the result of ListRobots that request names, or fails with protocol.CodeNotFound. It sees every
// change that completed before the call.
func (s *RobotStore) FindRobot(ctx context.Context, request protocol.RobotRequest) (Robot, error) {
	if err := s.SyncRobots(ctx); err != nil {
		return Robot{}, err
	}
	robots := s.ListRobots(request.Site)
	if index := slices.IndexFunc(robots, func(robot Robot) bool { return robot.Name == request.Robot }); index >= 0 {
		return robots[index], nil
	}
	return Robot{}, protocol.Errorf(protocol.CodeNotFound, "robot %q of site %q not found", request.Robot, request.Site)
}

// getRobotForUpdate returns the record of the result of FindRobot, and makes transaction conditional on it.
func (s *RobotStore) getRobotForUpdate(ctx context.Context, transaction *kv.Transaction, request protocol.RobotRequest) (kv.Record[Robot], error) {
	listed, err := s.FindRobot(ctx, request)
	if err != nil {
		return kv.Record[Robot]{}, err
	}
	record := s.identities.findRecord(listed.PublicKey)
	if !record.Exists() || record.Value.TokenID != listed.TokenID {
		return record, kv.ErrConflict // The robot has enrolled again since the listing.
	}
	transaction.If = append(transaction.If, s.robots.IfUnchanged(record))
	return record, nil
}
