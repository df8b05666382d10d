package protocol

// The keys of nodes.
//
// Each directory that is written for a new machine gets a key number that is higher than all earlier ones. The number is in
// the node's certificate, and selects its own signing key among Trust.SigningKeys. A rotation replaces the keys and keeps
// the number. Removing or replacing a node revokes its number. journal/node-keys.md has the alternatives.

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/wisp-registry/wisp/internal/object"
)

// SharedKeyNumber is the number of the certificates of release 3, and of the signing key that all its nodes hold.
// That key cannot be revoked, only retired.
const SharedKeyNumber = 0

// RegistryAuthorityPrefix starts the common name of each CA that certifies nodes.
const RegistryAuthorityPrefix = "Wisp registry "

const (
	keyNumberPrefix   = "key-"
	endorsementScheme = "wisp-endorsement"
)

// FormatKeyNumber returns the serial number attribute of the subject of a node's certificate.
func FormatKeyNumber(number int) string { return keyNumberPrefix + strconv.Itoa(number) }

// ParseKeyNumber returns the key number of a node's certificate, or SharedKeyNumber if it has none.
func ParseKeyNumber(certificate *x509.Certificate) int {
	digits, hasPrefix := strings.CutPrefix(certificate.Subject.SerialNumber, keyNumberPrefix)
	number, err := strconv.Atoi(digits)
	if !hasPrefix || err != nil {
		return SharedKeyNumber
	}
	return number
}

// ComputeCertificateNumber returns the number that revokes the certificate of a node. That is keyNumber, except for the
// certificates of release 3, which differ only in their names and get negative numbers.
func ComputeCertificateNumber(nodeName string, keyNumber int) int {
	if keyNumber != SharedKeyNumber {
		return keyNumber
	}
	digest := object.ComputeDigest([]byte(nodeName))
	return -1 - int(binary.BigEndian.Uint64(digest[:])>>16)
}

// ParseCertificateNumber is ComputeCertificateNumber for a node's certificate, and SharedKeyNumber for that of a load balancer.
func ParseCertificateNumber(certificate *x509.Certificate) int {
	if !strings.HasPrefix(certificate.Issuer.CommonName, RegistryAuthorityPrefix) {
		return ParseKeyNumber(certificate)
	}
	return ComputeCertificateNumber(certificate.Subject.CommonName, ParseKeyNumber(certificate))
}

// NodeKey is a signing key with its key number.
type NodeKey struct {
	Number int               `cbor:"1,keyasint"`
	Key    ed25519.PublicKey `cbor:"2,keyasint"`
}

// ListNodeKeys returns t.SigningKeys with their numbers.
func (t Trust) ListNodeKeys() []NodeKey {
	keys := make([]NodeKey, len(t.SigningKeys))
	for index, key := range t.SigningKeys {
		keys[index].Key = key
		if index < len(t.KeyNumbers) {
			keys[index].Number = t.KeyNumbers[index]
		}
	}
	return keys
}

// WithNodeKeys returns t with keys as its signing keys.
func (t Trust) WithNodeKeys(keys []NodeKey) Trust {
	t.SigningKeys, t.KeyNumbers = nil, nil
	for _, key := range keys {
		t.SigningKeys, t.KeyNumbers = append(t.SigningKeys, key.Key), append(t.KeyNumbers, key.Number)
	}
	if !slices.ContainsFunc(t.KeyNumbers, func(number int) bool { return number != SharedKeyNumber }) {
		t.KeyNumbers = nil
	}
	return t
}

// HasSharedKey reports whether t accepts a key that all nodes hold or have held.
func (t Trust) HasSharedKey() bool {
	return len(t.KeyNumbers) == 0 || slices.Contains(t.KeyNumbers, SharedKeyNumber)
}

// RetireKeys returns t with those of keys that it accepts as retired keys. It does not modify the slices of t.
func (t Trust) RetireKeys(keys []NodeKey) Trust {
	var kept []NodeKey
	var retired []ed25519.PublicKey
	for _, candidate := range t.ListNodeKeys() {
		if ContainsKey(keys, candidate.Key) {
			retired = append(retired, candidate.Key)
		} else {
			kept = append(kept, candidate)
		}
	}
	t.RetiredSigningKeys = slices.Concat(retired, t.RetiredSigningKeys)
	return t.WithNodeKeys(kept)
}

// ContainsKey reports whether keys has key, with any number.
func ContainsKey(keys []NodeKey, key ed25519.PublicKey) bool {
	return slices.ContainsFunc(keys, func(other NodeKey) bool { return other.Key.Equal(key) })
}

// CountChanges returns a number that rises whenever a robot's signing keys change: by a rotation, a retirement or a revocation.
func (t Trust) CountChanges() int { return t.Number + len(t.RetiredSigningKeys) }

// RevokedNodesHeader in a request asks a core node for the same header with the revoked key numbers, separated by commas.
const RevokedNodesHeader = "Wisp-Revoked-Nodes"

// RevokedNodes has the NodeKeys of every site's RevocationList. An archive carries it, because it is for no particular site.
type RevokedNodes struct {
	Keys []NodeKey `cbor:"1,keyasint"`
}

// SignatureDomain implements Signable.
func (RevokedNodes) SignatureDomain() string { return "wisp.revoked-nodes.v1" }

// RobotKeyPrefix is a prefix of the digest of a robot's public key. It is long enough to authenticate the key.
type RobotKeyPrefix [16]byte

// ComputeRobotKeyPrefix takes a public key in PKIX DER form.
func ComputeRobotKeyPrefix(publicKey []byte) RobotKeyPrefix {
	digest := object.ComputeDigest(publicKey)
	return RobotKeyPrefix(digest[:])
}

// Endorsement is what a node signs into a robot's certificate. All nodes share the robot CA, so only this signature
// shows that a certificate is not the work of a removed node.
type Endorsement struct {
	// Subject and PublicKey are in DER form.
	Subject   []byte `cbor:"1,keyasint"`
	PublicKey []byte `cbor:"2,keyasint"`
}

// SignatureDomain implements Signable.
func (Endorsement) SignatureDomain() string { return "wisp.endorsement.v1" }

// Sign returns the subject alternative name that carries the signature of e.
func (e Endorsement) Sign(signer Signer) *url.URL {
	return &url.URL{Scheme: endorsementScheme, Opaque: base64.RawURLEncoding.EncodeToString(Sign(signer, e).Signature)}
}

// VerifyEndorsement checks that one of the signing keys of trust has endorsed a robot's certificate.
func VerifyEndorsement(certificate *x509.Certificate, trust Trust) error {
	signed := Signed[Endorsement]{Payload: Marshal(Endorsement{Subject: certificate.RawSubject, PublicKey: certificate.RawSubjectPublicKeyInfo})}
	for _, name := range certificate.URIs {
		if name.Scheme == endorsementScheme {
			signed.Signature, _ = base64.RawURLEncoding.DecodeString(name.Opaque) // On failure, Verify fails.
		}
	}
	if _, err := signed.Verify(trust); err != nil {
		return fmt.Errorf("no current node has issued the certificate of robot %q: %w", certificate.Subject.CommonName, err)
	}
	return nil
}
