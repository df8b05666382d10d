// Package credentials creates, rotates and loads a registry's keys and certificates.
//
// There are two unrelated certificate authorities. The registry CA, which clients and nodes trust, signs
// only nodes. The robot CA signs only robots. A robot certificate therefore never passes as a node. No node
// holds the key of the registry CA, or the update key, which announces new keys to robots.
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
	"path/filepath"
	"slices"
	"strings"

	"github.com/wisp-registry/wisp/internal/durable"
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
	RegistryCA   encodedKeyPair         `cbor:"2,keyasint"`
	RobotCA      encodedKeyPair         `cbor:"3,keyasint"`
	SigningSeed  [ed25519.SeedSize]byte `cbor:"4,keyasint"`
	UpdateSeed   [ed25519.SeedSize]byte `cbor:"5,keyasint"`
	// CrossCertificates has, in PEM form and newest first, each registry CA as signed by its predecessor. Nodes
	// present them, so a client that trusts any earlier CA still connects.
	CrossCertificates []byte `cbor:"6,keyasint,omitempty"`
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
	return generateKeys(protocol.Trust{ClusterID: strings.ToLower(rand.Text()[:clusterIDLength])})
}

// generateKeys returns a Cluster with new keys, whose Trust also has those of previous.
func generateKeys(previous protocol.Trust) (*Cluster, error) {
	c := &Cluster{TrustHistory: TrustHistory{Trust: previous}}
	rand.Read(c.SigningSeed[:])
	rand.Read(c.UpdateSeed[:])
	// Distinct subjects let every verifier build a path through the cross-certificates.
	suffix := previous.ClusterID + " " + rand.Text()[:8]
	var registryErr, robotErr error
	c.RegistryCA, registryErr = generateKeyPair(newAuthorityTemplate("Wisp registry "+suffix), nil)
	c.RobotCA, robotErr = generateKeyPair(newAuthorityTemplate("Wisp robots "+suffix), nil)
	c.Trust.UpdateKey = derivePublicKey(c.UpdateSeed)
	c.Trust.SigningKeys = append([]ed25519.PublicKey{derivePublicKey(c.SigningSeed)}, previous.SigningKeys...)
	c.Trust.Authorities = slices.Concat(previous.Authorities, c.RobotCA.Certificate)
	c.Trust.RegistryAuthorities = slices.Concat(previous.RegistryAuthorities, c.RegistryCA.Certificate)
	return c, errors.Join(registryErr, robotErr)
}

func derivePublicKey(seed [ed25519.SeedSize]byte) ed25519.PublicKey {
	return ed25519.NewKeyFromSeed(seed[:]).Public().(ed25519.PublicKey)
}

// RotateKeys replaces every key. The previous public keys stay trusted until RetireKeys.
func (c *Cluster) RotateKeys() error {
	next, err := generateKeys(c.Trust)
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

// RetireKeys ends the trust in all keys but the current ones. It does nothing if there are no others.
func (c *Cluster) RetireKeys() {
	next := c.Trust
	if bytes.Equal(next.Authorities, c.RobotCA.Certificate) {
		return
	}
	next.SigningKeys, next.RetiredSigningKeys = next.SigningKeys[:1], slices.Concat(next.SigningKeys[1:], next.RetiredSigningKeys)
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
// which are DNS names or IP addresses.
func (c *Cluster) WriteNode(directory, name string, hosts []string) error {
	issuer, err := c.RegistryCA.decodeKeyPair()
	if err != nil {
		return err
	}
	node, nodeErr := generateKeyPair(newLeafTemplate(pkix.Name{CommonName: name}, hosts), &issuer)
	signingKey, signingErr := encodeKey(ed25519.NewKeyFromSeed(c.SigningSeed[:]))
	if err := errors.Join(nodeErr, signingErr); err != nil {
		return err
	}
	return errors.Join(
		c.WriteAuthority(directory),
		durable.WriteFile(filepath.Join(directory, NodeCertificateFileName), append(node.Certificate, c.CrossCertificates...), 0o644),
		durable.WriteFile(filepath.Join(directory, NodeKeyFileName), node.Key, 0o600),
		durable.WriteFile(filepath.Join(directory, robotCAFileName), c.RobotCA.Certificate, 0o644),
		durable.WriteFile(filepath.Join(directory, robotCAKeyFileName), c.RobotCA.Key, 0o600),
		durable.WriteFile(filepath.Join(directory, signingKeyFileName), signingKey, 0o600),
		durable.WriteFile(filepath.Join(directory, trustFileName), protocol.Marshal(c.TrustHistory), 0o644))
}

func encodeKey(key crypto.PrivateKey) ([]byte, error) {
	encoded, err := x509.MarshalPKCS8PrivateKey(key)
	return pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encoded}), err
}
