package agent

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/wisp-registry/wisp/internal/base/durable"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/wire"
)

const (
	identityFormatVersion = 1
	// identityCopySuffix names the second copy of the identity file, which replaces a damaged one.
	identityCopySuffix = ".copy"
)

// identity is the content of the identity file.
type identity struct {
	FormatVersion int    `cbor:"1,keyasint"`
	KeySeed       []byte `cbor:"2,keyasint"`
	// Enrollment is zero until the robot has enrolled.
	Enrollment protocol.Enrollment `cbor:"3,keyasint"`
	// SettingsDigest covers the site token and requested name that produced Enrollment.
	SettingsDigest object.Digest `cbor:"4,keyasint"`
	// RevokedKeys is the union of all revocation lists that the robot has verified.
	RevokedKeys []object.Digest `cbor:"5,keyasint,omitempty"`
	// RevokedNames has the highest values of their protocol.RevocationList.Names.
	RevokedNames map[string]uint64 `cbor:"30,keyasint,omitempty"`
	// Installation is where the file was last used.
	Installation installation `cbor:"6,keyasint,omitzero"`
	// NextKeySeed is set while another robot has KeySeed too. It is the key of the next enrollment.
	NextKeySeed []byte `cbor:"7,keyasint,omitempty"`
	// ConfirmedFloor is the latest protocol.Renewal.CounterFloor.
	ConfirmedFloor uint64 `cbor:"8,keyasint,omitempty"`
	// EarlierRevocations are the last lists from before restores, until the registry has received them.
	EarlierRevocations []protocol.Signed[protocol.RevocationList] `cbor:"9,keyasint,omitempty"`
	// StoreLocation is the latest that the registry has stored for the robot.
	StoreLocation object.Digest `cbor:"20,keyasint,omitzero"`
	// IsKeyChangeOptional reports that the other robot with KeySeed knows that it is a copy. NextKeySeed is then
	// discarded if the site token is refused.
	IsKeyChangeOptional bool `cbor:"21,keyasint,omitempty"`
	// Machine is the latest that the registry has stored for the robot.
	Machine protocol.Machine `cbor:"22,keyasint,omitzero"`
	// RevokedNodeKeys and EnrolledKeys are the unions of those of all verified revocation lists. Enrollment.Trust has none of
	// the former as a signing key.
	RevokedNodeKeys []protocol.NodeKey        `cbor:"60,keyasint,omitempty"`
	EnrolledKeys    []protocol.RobotKeyPrefix `cbor:"61,keyasint,omitempty"`
	// UnlistedKeyNumbers are the revoked numbers that only a protocol.RevokedNodes has reported. The robot still accepts their
	// endorsements, because it has no EnrolledKeys for the peers that those nodes have certified.
	UnlistedKeyNumbers []int `cbor:"62,keyasint,omitempty"`
	// RevokedCertificateNumbers is the union of the CertificateNumbers of all verified revocation lists.
	RevokedCertificateNumbers []int `cbor:"63,keyasint,omitempty"`
	// Padding is set only in a file that was overwritten on a full disk.
	Padding []byte `cbor:"64,keyasint,omitempty"`

	// isUnsaved reports that the identity has changed since it was read.
	isUnsaved bool
}

func getIdentityPath(dataDirectory string) string {
	return filepath.Join(getStateDirectory(dataDirectory), identityFile)
}

func generateKeySeed() []byte {
	seed := make([]byte, ed25519.SeedSize)
	rand.Read(seed)
	return seed
}

func (i *identity) getKey() ed25519.PrivateKey { return ed25519.NewKeyFromSeed(i.KeySeed) }

func (i *identity) getRobotKey() protocol.RobotKey {
	publicKey, _ := x509.MarshalPKIXPublicKey(i.getKey().Public()) // It supports every Ed25519 key.
	return protocol.ComputeRobotKey(publicKey)
}

func (i *identity) isRevoked(key object.Digest) bool { return slices.Contains(i.RevokedKeys, key) }

func (i *identity) isEnrolled() bool { return i.Enrollment.Robot != "" }

func (i *identity) isDuplicate() bool { return len(i.NextKeySeed) > 0 }

func (i *identity) buildCertificate() tls.Certificate {
	return tls.Certificate{Certificate: [][]byte{i.Enrollment.Certificate}, PrivateKey: i.getKey()}
}

// loadIdentity returns the stored identity, or a new one if it is absent or both of its copies are damaged.
// isStored is false if the result differs from the file.
func loadIdentity(path string, logger *slog.Logger) (loaded *identity, isStored bool, err error) {
	loaded, err = readIdentity(path)
	if err == nil || errors.Is(err, wire.ErrUnsupportedVersion) {
		return loaded, true, err
	}

	if !errors.Is(err, fs.ErrNotExist) {
		if loaded, copyErr := readIdentity(path + identityCopySuffix); copyErr == nil {
			logger.Warn("using the second copy of the robot's identity", "error", err)
			return loaded, false, nil
		}
		if !errors.Is(err, durable.ErrDamaged) {
			return nil, false, err
		}
		logger.Warn("enrolling again, because the robot's identity is damaged", "error", err)
	}
	return &identity{FormatVersion: identityFormatVersion, KeySeed: generateKeySeed()}, false, nil
}

func readIdentity(path string) (loaded *identity, err error) {
	err = durable.ReadChecksummed(path, func(content []byte) (err error) {
		loaded, err = decodeIdentity(content)
		return err
	})
	return loaded, err
}

func decodeIdentity(data []byte) (*identity, error) {
	var decoded identity
	err := protocol.Unmarshal(data, &decoded)
	if err := wire.CheckFormatVersion(identityFormatVersion, decoded.FormatVersion, err); err != nil {
		return nil, err
	}
	hasInvalidNextKey := decoded.isDuplicate() && len(decoded.NextKeySeed) != ed25519.SeedSize
	if len(decoded.KeySeed) != ed25519.SeedSize || hasInvalidNextKey {
		return nil, fmt.Errorf("expected key size %d, actual key sizes %d and %d", ed25519.SeedSize, len(decoded.KeySeed), len(decoded.NextKeySeed))
	}

	// A file of release 1 has no checksum.
	if decoded.isEnrolled() {
		leaf, err := x509.ParseCertificate(decoded.Enrollment.Certificate)
		if err != nil || !slices.Equal(leaf.RawSubjectPublicKeyInfo, protocol.EncodeRobotKey(decoded.getKey())) {
			return nil, errors.New("the certificate does not match the key")
		}
	}
	decoded.Padding = nil
	decoded.revokeNodeKeys(decoded.getRevocationList()) // An agent of release 3 stores the list, but does not apply this part.
	return &decoded, nil
}

// writeFile replaces both copies. After a crash the second may be outdated, but never holds an earlier key.
func (i *identity) writeFile(path string) error {
	copyPath := path + identityCopySuffix
	if previous, err := readIdentity(copyPath); err == nil && !slices.Equal(previous.KeySeed, i.KeySeed) {
		if err := os.Remove(copyPath); err != nil {
			return err
		}
	}

	if err := i.writeCopy(path, copyPath); err != nil {
		return err
	}
	return i.writeCopy(copyPath, path)
}

// writeCopy overwrites path on a full disk, if otherPath would outlast a crash meanwhile.
func (i *identity) writeCopy(path, otherPath string) error {
	err := durable.WriteChecksummed(path, protocol.Marshal(i), 0o600)
	if err == nil {
		reserveIdentityGrowth(path)
	} else if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
		if _, otherErr := readIdentity(otherPath); otherErr == nil {
			return durable.OverwriteChecksummed(path, i.encodeWithPadding)
		}
	}
	return err
}

func (i *identity) encodeWithPadding(minLength int) []byte {
	const minFieldOverhead = 3
	padded := *i
	if missingLength := minLength - len(protocol.Marshal(i)); missingLength > 0 {
		padded.Padding = make([]byte, max(1, missingLength-minFieldOverhead))
	}
	return protocol.Marshal(&padded)
}

// reserveIdentityGrowth allows for several key changes, without which a robot with a full disk would refuse even a rollback.
func reserveIdentityGrowth(path string) {
	const growthBytes = 64 << 10
	_ = durable.ReserveGrowth(path, growthBytes) // The disk may be full already.
}
