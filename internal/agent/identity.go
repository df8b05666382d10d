package agent

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/durable"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/wire"
)

const identityFormatVersion = 1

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
}

func getIdentityPath(dataDirectory string) string {
	return filepath.Join(getStateDirectory(dataDirectory), identityFile)
}

func (i *identity) isRevoked(key object.Digest) bool { return slices.Contains(i.RevokedKeys, key) }

func (i *identity) isEnrolled() bool { return i.Enrollment.Robot != "" }

func (i *identity) buildCertificate() tls.Certificate {
	return tls.Certificate{Certificate: [][]byte{i.Enrollment.Certificate}, PrivateKey: ed25519.NewKeyFromSeed(i.KeySeed)}
}

// loadIdentity creates the key on first use, and persists it before it is enrolled, so an interrupted
// enrollment is repeated with the same key.
func loadIdentity(path string) (*identity, error) {
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		created := &identity{FormatVersion: identityFormatVersion, KeySeed: make([]byte, ed25519.SeedSize)}
		rand.Read(created.KeySeed)
		return created, created.writeFile(path)
	}
	if err != nil {
		return nil, err
	}
	loaded, err := decodeIdentity(data)
	if errors.Is(err, wire.ErrUnsupportedVersion) {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	if err != nil {
		return nil, fmt.Errorf("read %s (delete it to enroll again): %w", path, err)
	}
	return loaded, nil
}

func decodeIdentity(data []byte) (*identity, error) {
	var decoded identity
	err := protocol.Unmarshal(data, &decoded)
	if err := wire.CheckFormatVersion(identityFormatVersion, decoded.FormatVersion, err); err != nil {
		return nil, err
	}
	if len(decoded.KeySeed) != ed25519.SeedSize {
		return nil, fmt.Errorf("expected key size %d, actual key size %d", ed25519.SeedSize, len(decoded.KeySeed))
	}
	return &decoded, nil
}

func (i *identity) writeFile(path string) error {
	return durable.WriteFile(path, protocol.Marshal(i), 0o600)
}

// establishIdentity returns an enrolled identity. It contacts the registry only at the first start and after
// a change of the token or name. The error has CodeForbidden if the token is not a site token.
func establishIdentity(ctx context.Context, config Config) (*identity, error) {
	path := getIdentityPath(config.DataDirectory)
	current, err := loadIdentity(path)
	if err != nil {
		return nil, err
	}
	settingsDigest := object.ComputeDigest(protocol.Marshal([]string{config.Registry.Token, config.Name}))
	if current.SettingsDigest == settingsDigest {
		return current, nil
	}
	enrollment, err := current.requestEnrollment(ctx, config)
	if protocol.IsRetryable(err) && current.isEnrolled() {
		config.Logger.Warn("the token or name has changed, but the previous enrollment applies until the next start", "error", err)
		return current, nil
	}
	if err != nil {
		return nil, err
	}
	if expected, actual := current.Enrollment.Trust.ClusterID, enrollment.Trust.ClusterID; current.isEnrolled() && expected != actual {
		return nil, fmt.Errorf("data directory %s belongs to registry cluster %s, not to cluster %s", config.DataDirectory, expected, actual)
	}
	current.Enrollment, current.SettingsDigest = enrollment, settingsDigest
	current.applyUpdate(enrollment.Update, true)
	return current, current.writeFile(path)
}

func (i *identity) requestEnrollment(ctx context.Context, config Config) (protocol.Enrollment, error) {
	publicKey, err := x509.MarshalPKIXPublicKey(ed25519.NewKeyFromSeed(i.KeySeed).Public())
	if err != nil {
		return protocol.Enrollment{}, err
	}
	request := protocol.EnrollRequest{Robot: cmp.Or(config.Name, i.Enrollment.Robot, getDefaultName()), PublicKey: publicKey}
	if address, err := netip.ParseAddrPort(config.ListenAddress); err == nil && address.Port() != 0 && !address.Addr().IsUnspecified() {
		request.Address = address.String()
	}
	request.StoreLocation = computeStoreLocation(config)
	request.TokenSeed = object.ComputeDigest(append([]byte("wisp.token-seed.v1"), i.KeySeed...))
	config.Registry.Roots = i.selectRegistryRoots(config.Registry.Roots)
	registry, err := client.New(config.Registry)
	if err != nil {
		return protocol.Enrollment{}, err
	}
	defer registry.Close()
	return client.Call(ctx, registry, protocol.Enroll, request)
}

// computeStoreLocation returns protocol.EnrollRequest.StoreLocation, or zero if it is unknown. Cloned system images
// share host names and machine IDs, so it uses the globally unique MAC addresses or, without any, the boot ID.
func computeStoreLocation(config Config) object.Digest {
	directory, pathError := filepath.Abs(config.DataDirectory)
	interfaces, listError := net.Interfaces()
	bootID, readError := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if cmp.Or(pathError, listError, readError) != nil {
		return object.Digest{}
	}
	const macSize, locallyAdministeredBit = 6, 2
	var addresses []string
	for _, adapter := range interfaces {
		if address := adapter.HardwareAddr; len(address) == macSize && address[0]&locallyAdministeredBit == 0 {
			addresses = append(addresses, address.String())
		}
	}
	slices.Sort(addresses)
	machine := cmp.Or(strings.Join(addresses, ","), string(bootID))
	return object.ComputeDigest(protocol.Marshal([]string{machine, getDefaultName(), config.Name, directory}))
}

// getDefaultName returns the host name. The registry appends a suffix to a name that another robot holds.
func getDefaultName() string {
	if name, err := os.Hostname(); err == nil && protocol.ValidateName("robot", name) == nil {
		return name
	}
	return "robot"
}
