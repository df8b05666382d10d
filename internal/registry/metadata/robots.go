package metadata

import (
	"bytes"
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// A disambiguated robot name is a prefix of the requested name, a hyphen and digits of the key's digest.
const (
	robotNamePrefixLength = 55
	robotNameSuffixLength = 8
)

// Robot is the enrollment record of a robot.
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
}

// ListRobots returns the robots of site, or of all sites if it is empty, whose tokens are not revoked.
func (s *Store) ListRobots(ctx context.Context, site string) ([]Robot, error) {
	if site != "" {
		site += "/"
	}
	robots, revision, err := s.robots.List(ctx, site)
	if err == nil {
		err = s.tokenMirror.WaitForRevision(ctx, revision)
	}
	var active []Robot
	for _, robot := range robots {
		if !s.isRevoked(robot.Value.TokenID) {
			active = append(active, robot.Value)
		}
	}
	return active, err
}

// EnrollRobot records a robot and returns it with its token. The same name and public key yield the same
// result. If a robot with another key holds the name and is not revoked, the name gets a suffix, so two
// robots never share an identity.
func (s *Store) EnrollRobot(ctx context.Context, site string, request protocol.EnrollRequest) (robot Robot, token string, err error) {
	_, err = RetryOnConflict(func() (int64, error) {
		var transaction Transaction
		name, err := s.chooseRobotName(ctx, &transaction, site, request)
		if err != nil {
			return 0, err
		}
		token = s.deriveRobotToken(site, name, request)
		robot = Robot{Site: site, Name: name, PublicKey: request.PublicKey, Address: request.Address, StoreLocation: request.StoreLocation}
		if err := s.prepareRobotToken(ctx, &transaction, &robot, protocol.HashToken(token)); err != nil {
			return 0, err
		}
		transaction.Then = append(transaction.Then, s.robots.Put(site+"/"+name, robot))
		return s.Commit(ctx, transaction)
	})
	return robot, token, err
}

// chooseRobotName returns the name that the public key already holds, or else the first available one.
func (s *Store) chooseRobotName(ctx context.Context, transaction *Transaction, site string, request protocol.EnrollRequest) (string, error) {
	suffixedName := request.Robot[:min(len(request.Robot), robotNamePrefixLength)] + "-" +
		object.ComputeDigest(request.PublicKey).Hex()[:robotNameSuffixLength]
	var availableName string
	for _, name := range []string{request.Robot, suffixedName} {
		holder, err := getForUpdate(ctx, transaction, s.robots, site+"/"+name)
		if err != nil || bytes.Equal(holder.Value.PublicKey, request.PublicKey) {
			return name, err
		}
		if !holder.Exists() || s.isRevoked(holder.Value.TokenID) {
			availableName = cmp.Or(availableName, name)
		}
	}
	if availableName == "" {
		return "", protocol.Errorf(protocol.CodeConflict, "robot names %s and %s are in use at site %s", request.Robot, suffixedName, site)
	}
	return availableName, nil
}

// deriveRobotToken is deterministic, so that a repeated enrollment returns a token that is not stored.
func (s *Store) deriveRobotToken(site, name string, request protocol.EnrollRequest) string {
	mac := hmac.New(sha256.New, s.signer.Key.Seed())
	mac.Write(protocol.Marshal([]any{"wisp.robot-token.v1", site, name, request.PublicKey, request.TokenSeed}))
	return protocol.TokenPrefix + hex.EncodeToString(mac.Sum(nil)[:16])
}
