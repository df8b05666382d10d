package protocol

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
)

// ErrBadSignature reports a record that no trusted key signed.
var ErrBadSignature = errors.New("signature does not match a trusted registry key")

// Signable is a record type that the registry signs.
type Signable interface {
	// SignatureDomain names the type and its format version, so that no signature is valid for two types.
	SignatureDomain() string
}

// Signed is an encoded record with the registry's signature over (domain, cluster ID, payload). Relays keep
// Payload byte for byte, so fields that they do not know stay covered.
type Signed[Record Signable] struct {
	Payload   []byte `cbor:"1,keyasint"`
	Signature []byte `cbor:"2,keyasint"`
}

// Signer holds the signing key of one node.
type Signer struct {
	ClusterID string
	Key       ed25519.PrivateKey
}

// Trust is what a robot needs to verify records. It is obtained over TLS and persisted.
type Trust struct {
	ClusterID string `cbor:"1,keyasint"`
	// SigningKeys has the keys of the latest rotation first. It includes spare keys, which no node holds yet.
	SigningKeys []ed25519.PublicKey `cbor:"2,keyasint"`
	// Authorities holds the PEM certificates of the CAs that issue robot certificates, oldest first.
	Authorities []byte `cbor:"3,keyasint"`
	// Number counts the changes of the cluster's keys.
	Number int `cbor:"4,keyasint,omitempty"`
	// UpdateKey verifies the Trust with the next Number.
	UpdateKey ed25519.PublicKey `cbor:"5,keyasint,omitempty"`
	// RegistryAuthorities holds the PEM certificates of the CAs that issue node certificates.
	RegistryAuthorities []byte              `cbor:"6,keyasint,omitempty"`
	RetiredSigningKeys  []ed25519.PublicKey `cbor:"7,keyasint,omitempty"`
	// KeyNumbers has the key number (see node_key.go) of each of SigningKeys, or is empty if all are SharedKeyNumber.
	// Only the registry reads it: an agent of release 3 stores a Trust without it.
	KeyNumbers []int `cbor:"8,keyasint,omitempty"`
}

// Sign signs record.
func Sign[Record Signable](signer Signer, record Record) Signed[Record] {
	signed := Signed[Record]{Payload: Marshal(record)}
	signed.Signature = signMessage(signer.Key, signed.buildMessage(signer.ClusterID))
	return signed
}

// Verify returns the record if one of the keys of source signed it.
func (s Signed[Record]) Verify(source TrustSource) (Record, error) {
	trust := source.GetTrust()
	if s.FindSigningKey(trust) < len(trust.SigningKeys) {
		return s.DecodeUnverified()
	}
	var record Record
	return record, fmt.Errorf("verify %s: %w", record.SignatureDomain(), ErrBadSignature)
}

// FindSigningKey returns the index of the key of trust.SigningKeys that signed s, or their count if none did.
func (s Signed[Record]) FindSigningKey(trust Trust) int {
	message := s.buildMessage(trust.ClusterID)
	for index, key := range trust.SigningKeys {
		if len(key) == ed25519.PublicKeySize && ed25519.Verify(key, message, s.Signature) {
			return index
		}
	}
	return len(trust.SigningKeys)
}

// DecodeUnverified returns the record without checking the signature. Use it only for a record that came
// from the registry over TLS or was verified before it was stored.
func (s Signed[Record]) DecodeUnverified() (Record, error) {
	var record Record
	err := Unmarshal(s.Payload, &record)
	return record, err
}

// IsZero reports whether s holds no record.
func (s Signed[Record]) IsZero() bool { return len(s.Payload) == 0 }

func (s Signed[Record]) buildMessage(clusterID string) []byte {
	var record Record
	return slices.Concat([]byte(record.SignatureDomain()+"\x00"+clusterID+"\x00"), s.Payload)
}
