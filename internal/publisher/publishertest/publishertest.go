// Package publishertest signs statements in tests.
package publishertest

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/publisher"
)

// Signer has a key pair.
type Signer struct {
	Key        publisher.Key
	t          testing.TB
	privateKey *ecdsa.PrivateKey
}

// NewSigner generates a key pair.
func NewSigner(t testing.TB) Signer {
	privateKey, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(t, err)
	key, err := x509.MarshalPKIXPublicKey(privateKey.Public())
	require.NoError(t, err)
	return Signer{Key: key, t: t, privateKey: privateKey}
}

// SignStatement returns another signature in each call.
func (s Signer) SignStatement(statement publisher.Statement) publisher.Signature {
	hash := sha256.Sum256(statement.Encode())
	signature, err := ecdsa.SignASN1(rand.Reader, s.privateKey, hash[:])
	require.NoError(s.t, err)
	return signature
}
