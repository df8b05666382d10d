package publisher

import (
	"bytes"
	"crypto/sha256"
	"encoding/asn1"
	"encoding/json"
	"errors"
	"fmt"
	"math/big"
)

// MaxSignatureCount limits the signatures of one version in one repository.
const MaxSignatureCount = 16

// Signature is an ECDSA P-256 signature of the SHA-256 hash of an encoded Statement, in ASN.1 DER.
type Signature []byte

// Validate checks the form of s, which needs no key.
func (s Signature) Validate() error {
	var values struct{ R, S *big.Int }
	_, err := asn1.Unmarshal(s, &values)
	if err == nil {
		canonical, _ := asn1.Marshal(values) // Parsed integers can be encoded.
		if bytes.Equal(canonical, s) && isScalar(values.R) && isScalar(values.S) {
			return nil
		}
	}
	return fmt.Errorf("expected an ECDSA P-256 signature in DER, actual %d bytes of another form; RSA and Ed25519 keys are not supported", len(s))
}

func isScalar(value *big.Int) bool { return value.Sign() > 0 && value.BitLen() <= 256 }

// cosignBundle has the fields of both formats of "cosign sign-blob --bundle".
type cosignBundle struct {
	MessageSignature struct {
		MessageDigest struct {
			Digest []byte `json:"digest"`
		} `json:"messageDigest"`
		Signature Signature `json:"signature"`
	} `json:"messageSignature"`
	LegacySignature Signature `json:"base64Signature"`
}

// DecodeSignatureFile parses a bundle of "cosign sign-blob", or the output of "openssl dgst -sha256 -sign". It fails if a
// bundle states that it is for another file than statement.
func DecodeSignatureFile(content []byte, statement Statement) (Signature, error) {
	content = trimByteOrderMark(content)
	if !bytes.HasPrefix(bytes.TrimSpace(content), []byte("{")) {
		return content, Signature(content).Validate()
	}

	var bundle cosignBundle
	if err := json.Unmarshal(content, &bundle); err != nil {
		return nil, fmt.Errorf("invalid cosign bundle: %w", err)
	}
	if len(bundle.LegacySignature) > 0 {
		return bundle.LegacySignature, bundle.LegacySignature.Validate()
	}
	message := bundle.MessageSignature
	if len(message.Signature) == 0 {
		return nil, errors.New(`expected a bundle of "cosign sign-blob", with the field messageSignature or base64Signature`)
	}
	if err := message.Signature.Validate(); err != nil {
		return nil, err
	}
	if expected := sha256.Sum256(statement.Encode()); !bytes.Equal(message.MessageDigest.Digest, expected[:]) {
		return nil, fmt.Errorf("the bundle signs another file than the statement: expected SHA-256 %x, actual %.64x", expected, message.MessageDigest.Digest)
	}
	return message.Signature, nil
}
