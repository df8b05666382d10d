// Package credentials creates, rotates and loads a registry's keys and certificates.
//
// There are two unrelated certificate authorities. The registry CA, which clients and nodes trust, signs
// only nodes. The robot CA signs only robots. A robot certificate therefore never passes as a node. No node
// holds the key of the registry CA, the update key, which announces new keys to robots, or another node's signing key.
package credentials

import (
	"bytes"
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/wisp-registry/wisp/internal/base/durable"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// The files of a credentials directory.
const (
	CAFileName              = "ca.pem"
	NodeCertificateFileName = "node.pem"
	NodeKeyFileName         = "node-key.pem"
	robotCAFileName         = "robot-ca.pem"
	robotCAKeyFileName      = "robot-ca-key.pem"
	signingKeyFileName      = "signing-key.pem"
	trustFileName           = "trust.v1"
)

const clusterIDLength = 16

// Cluster holds the current secrets of a cluster. It is stored in CBOR form.
type Cluster struct {
	TrustHistory `cbor:"1,keyasint"`
	RegistryCA   encodedKeyPair `cbor:"2,keyasint"`
	RobotCA      encodedKeyPair `cbor:"3,keyasint"`
	// SigningSeed yields the signing key of each key number. If release 3 generated it, it is itself the key of all nodes.
	SigningSeed [ed25519.SeedSize]byte `cbor:"4,keyasint"`
	UpdateSeed  [ed25519.SeedSize]byte `cbor:"5,keyasint"`
	// CrossCertificates has, in PEM form and newest first, each registry CA as signed by its predecessor. Nodes
	// present them, so a client that trusts any earlier CA still connects.
	CrossCertificates []byte `cbor:"6,keyasint,omitempty"`
	// KeyNumbers maps the names of nodes to the key numbers of their directories. None exceeds MaxKeyNumber.
	KeyNumbers map[string]int `cbor:"7,keyasint,omitempty"`
	// MaxKeyNumber is the highest key number that is known to be used.
	MaxKeyNumber int `cbor:"8,keyasint,omitempty"`
}

// nodeTrust is the content of trustFileName.
type nodeTrust struct {
	TrustHistory
	KeyNumbers map[string]int `cbor:"3,keyasint,omitempty"`
}

// TrustHistory is the current Trust, and the chain that leads to it from the first one.
type TrustHistory struct {
	Trust protocol.Trust      `cbor:"1,keyasint"`
	Chain protocol.TrustChain `cbor:"2,keyasint,omitempty"`
}

// encodedKeyPair is in PEM form.
type encodedKeyPair struct {
	Certificate []byte `cbor:"1,keyasint"`
	Key         []byte `cbor:"2,keyasint"`
}

func (p encodedKeyPair) decodeKeyPair() (tls.Certificate, error) {
	return tls.X509KeyPair(p.Certificate, p.Key)
}

// GenerateCluster returns the secrets of a cluster with a new ID.
func GenerateCluster() (*Cluster, error) {
	c := &Cluster{TrustHistory: TrustHistory{Trust: protocol.Trust{ClusterID: strings.ToLower(rand.Text()[:clusterIDLength])}}}
	return generateKeys(c)
}

// generateKeys returns a Cluster with the key numbers of current and new keys. Its Trust also has the keys of current.
func generateKeys(current *Cluster) (*Cluster, error) {
	previous := current.Trust
	c := &Cluster{TrustHistory: TrustHistory{Trust: previous}, KeyNumbers: current.KeyNumbers, MaxKeyNumber: current.MaxKeyNumber}
	rand.Read(c.SigningSeed[:])
	rand.Read(c.UpdateSeed[:])
	// Distinct subjects let every verifier build a path through the cross-certificates.
	suffix := previous.ClusterID + " " + rand.Text()[:8]
	var registryErr, robotErr error
	c.RegistryCA, registryErr = generateKeyPair(newAuthorityTemplate(protocol.RegistryAuthorityPrefix+suffix), nil)
	c.RobotCA, robotErr = generateKeyPair(newAuthorityTemplate("Wisp robots "+suffix), nil)
	c.Trust.UpdateKey = derivePublicKey(c.UpdateSeed)
	// A verifier tries the keys in order, so those in use come first.
	numbers := append(slices.Sorted(maps.Values(c.KeyNumbers)), listSpareNumbers(c.MaxKeyNumber+1)...)
	c.Trust = c.Trust.WithNodeKeys(append(c.deriveNodeKeys(numbers), previous.ListNodeKeys()...))
	c.Trust.Authorities = slices.Concat(previous.Authorities, c.RobotCA.Certificate)
	c.Trust.RegistryAuthorities = slices.Concat(previous.RegistryAuthorities, c.RegistryCA.Certificate)
	return c, errors.Join(registryErr, robotErr)
}

func derivePublicKey(seed [ed25519.SeedSize]byte) ed25519.PublicKey {
	return ed25519.NewKeyFromSeed(seed[:]).Public().(ed25519.PublicKey)
}

// RotateKeys replaces every key, and gives each node of KeyNumbers its own signing key. The previous public keys stay trusted
// until RetireKeys.
func (c *Cluster) RotateKeys() error {
	for _, name := range slices.Sorted(maps.Keys(c.KeyNumbers)) {
		if c.KeyNumbers[name] == protocol.SharedKeyNumber {
			c.MaxKeyNumber++
			c.KeyNumbers[name] = c.MaxKeyNumber
		}
	}
	next, err := generateKeys(c)
	if err != nil {
		return err
	}
	issuer, issuerErr := c.RegistryCA.decodeKeyPair()
	subject, subjectErr := next.RegistryCA.decodeKeyPair()
	if err := errors.Join(issuerErr, subjectErr); err != nil {
		return err
	}
	crossCertificate, err := issueCertificate(newAuthorityTemplate(subject.Leaf.Subject.CommonName), subject.Leaf.PublicKey, &issuer)
	if err != nil {
		return err
	}
	c.appendTrust(next.Trust)
	next.TrustHistory, next.CrossCertificates = c.TrustHistory, append(encodeCertificate(crossCertificate), c.CrossCertificates...)
	*c = *next
	return nil
}

// HasPreviousKeys reports whether the keys from before a rotation are still trusted.
func (c *Cluster) HasPreviousKeys() bool {
	return !bytes.Equal(c.Trust.Authorities, c.RobotCA.Certificate)
}

// RetireKeys ends the trust in all keys but the current ones. It does nothing if there are no others. The result does not
// depend on the nodes, so a retirement can be repeated in an outdated copy of c.
func (c *Cluster) RetireKeys() {
	if !c.HasPreviousKeys() {
		return
	}
	next := c.Trust.RetireKeys(slices.DeleteFunc(c.Trust.ListNodeKeys(), c.isCurrentKey))
	next.Authorities, next.RegistryAuthorities = c.RobotCA.Certificate, c.RegistryCA.Certificate
	c.appendTrust(next)
}

func (c *Cluster) appendTrust(next protocol.Trust) {
	next.Number = c.Trust.Number + 1
	signer := protocol.Signer{ClusterID: next.ClusterID, Key: ed25519.NewKeyFromSeed(c.UpdateSeed[:])}
	c.Trust, c.Chain = next, append(c.Chain, protocol.Sign(signer, next))
}

// WriteAuthority durably writes the trusted registry CAs to an existing directory.
func (c *Cluster) WriteAuthority(directory string) error {
	return durable.WriteFile(filepath.Join(directory, CAFileName), c.Trust.RegistryAuthorities, 0o644)
}

// WriteNode durably writes what LoadNode reads to an existing directory, with a new certificate for hosts,
// which are DNS names or IP addresses. The node must have an entry in KeyNumbers.
func (c *Cluster) WriteNode(directory, name string, hosts []string) error {
	number := c.KeyNumbers[name]
	if !c.hasSigningKey(number) {
		return fmt.Errorf("node %s: the keys of trust number %d do not include key number %d: rotate the keys first", name, c.Trust.Number, number)
	}
	signingKey, err := encodeKey(c.getSigningKey(number))
	if err != nil {
		return err
	}
	return errors.Join(
		c.writeCertificate(directory, pkix.Name{CommonName: name}, hosts),
		durable.WriteFile(filepath.Join(directory, robotCAFileName), c.RobotCA.Certificate, 0o644),
		durable.WriteFile(filepath.Join(directory, robotCAKeyFileName), c.RobotCA.Key, 0o600),
		durable.WriteFile(filepath.Join(directory, signingKeyFileName), signingKey, 0o600))
}

// WriteEdge is WriteNode for LoadEdge. It writes no signing key and no robot CA, and deletes those of a former core node.
func (c *Cluster) WriteEdge(directory, name string, hosts []string) error {
	for _, fileName := range []string{signingKeyFileName, robotCAKeyFileName, robotCAFileName} {
		if err := os.Remove(filepath.Join(directory, fileName)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return c.writeCertificate(directory, pkix.Name{CommonName: name, OrganizationalUnit: []string{protocol.EdgeOrganizationalUnit}}, hosts)
}

// writeCertificate writes the files that nodes of both roles have. It adds the node's key number to subject.
func (c *Cluster) writeCertificate(directory string, subject pkix.Name, hosts []string) error {
	issuer, err := c.RegistryCA.decodeKeyPair()
	if err != nil {
		return err
	}
	subject.SerialNumber = protocol.FormatKeyNumber(c.KeyNumbers[subject.CommonName])
	node, err := generateKeyPair(newLeafTemplate(subject, hosts), &issuer)
	if err != nil {
		return err
	}
	return errors.Join(
		c.WriteAuthority(directory),
		durable.WriteFile(filepath.Join(directory, NodeCertificateFileName), append(node.Certificate, c.CrossCertificates...), 0o644),
		durable.WriteFile(filepath.Join(directory, NodeKeyFileName), node.Key, 0o600),
		durable.WriteFile(filepath.Join(directory, trustFileName), protocol.Marshal(nodeTrust{c.TrustHistory, c.KeyNumbers}), 0o644))
}

func encodeKey(key crypto.PrivateKey) ([]byte, error) {
	encoded, err := x509.MarshalPKCS8PrivateKey(key)
	return pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encoded}), err
}
