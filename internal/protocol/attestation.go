package protocol

// A client without an enrollment learns the registry's keys from a response, and can check only the CA. An edge has a certificate
// of that CA too, so a core node attests each such response that passes an edge, with the key of its own certificate.

import (
	"crypto"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"errors"
	"fmt"
	"slices"
)

const (
	// AttestationNonceHeader requests an AttestationHeader.
	AttestationNonceHeader = "Wisp-Attestation-Nonce"
	// AttestationHeader is the result of AttestedResponse.Sign.
	AttestationHeader = "Wisp-Attestation"
)

// NeedsAttestation reports whether the route at path returns keys that no earlier key has signed, or decides what an edge may see.
func NeedsAttestation(path string) bool {
	return path == Enroll.Path || path == GetTrust.Path || path == ClassifyCredential.Path
}

// AttestedResponse is a successful response to the request with Path and Nonce.
type AttestedResponse struct {
	Path  string `cbor:"1,keyasint"`
	Nonce string `cbor:"2,keyasint"`
	Body  []byte `cbor:"3,keyasint"`
}

type attestation struct {
	// Chain has DER certificates, the leaf first.
	Chain     [][]byte `cbor:"1,keyasint"`
	Signature []byte   `cbor:"2,keyasint"`
}

// encodeForSigning starts with other bytes than the content that TLS signs with the same key.
func (r AttestedResponse) encodeForSigning() []byte {
	return append([]byte("wisp.attestation.v1"), Marshal(r)...)
}

// Sign takes a node's certificate, which has an ECDSA key.
func (r AttestedResponse) Sign(certificate tls.Certificate) (header string, err error) {
	digest := sha256.Sum256(r.encodeForSigning())
	signature, err := certificate.PrivateKey.(crypto.Signer).Sign(rand.Reader, digest[:], crypto.SHA256)
	return base64.RawStdEncoding.EncodeToString(Marshal(attestation{certificate.Certificate, signature})), err
}

// Verify checks that header is the signature of r by a core node whose certificates verifyChain accepts.
func (r AttestedResponse) Verify(header string, verifyChain func([]*x509.Certificate) error) error {
	var decoded attestation
	encoded, err := base64.RawStdEncoding.DecodeString(header)
	if err != nil || Unmarshal(encoded, &decoded) != nil || len(decoded.Chain) == 0 {
		return errors.New("no core node has attested it, which needs the current release on all core nodes")
	}
	chain, err := x509.ParseCertificates(slices.Concat(decoded.Chain...))
	if err == nil {
		err = verifyChain(chain)
	}
	if err != nil {
		return err
	}
	if ParseNodeRole(chain[0]) != RoleCore {
		return fmt.Errorf("edge %q has attested it: expected a core node", chain[0].Subject.CommonName)
	}
	return chain[0].CheckSignature(x509.ECDSAWithSHA256, r.encodeForSigning(), decoded.Signature)
}
