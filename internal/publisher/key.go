package publisher

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/sha256"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"regexp"
	"slices"
)

// Key is an ECDSA P-256 public key, as a SubjectPublicKeyInfo in DER.
type Key []byte

func trimByteOrderMark(text []byte) []byte { return bytes.TrimPrefix(text, []byte("\uFEFF")) }

// boundaryPattern matches the first and the last line of a PEM block, even a damaged one, unless it is commented out.
var boundaryPattern = regexp.MustCompile(`(?m)^[ \t\x{FEFF}]*-+ ?(BEGIN|END) `)

// DecodeKeys parses one or more PEM blocks of type "PUBLIC KEY".
func DecodeKeys(content []byte) (keys []Key, err error) {
	for block, rest := pem.Decode(trimByteOrderMark(content)); block != nil; block, rest = pem.Decode(rest) {
		if block.Type != "PUBLIC KEY" {
			return nil, fmt.Errorf(`expected a PEM block of type "PUBLIC KEY", actual type %.60q`, block.Type)
		}
		if _, err := Key(block.Bytes).parse(); err != nil {
			return nil, err
		}
		keys = append(keys, block.Bytes)
	}
	if len(keys) == 0 {
		return nil, errors.New(`expected a PEM block of type "PUBLIC KEY", found none`)
	}
	// pem.Decode skips a malformed block.
	if blockCount := (len(boundaryPattern.FindAll(content, -1)) + 1) / 2; blockCount > len(keys) {
		return nil, fmt.Errorf("only %d of the %d PEM blocks are well-formed", len(keys), blockCount)
	}
	return keys, nil
}

func (k Key) parse() (*ecdsa.PublicKey, error) {
	parsed, err := x509.ParsePKIXPublicKey(k)
	if err != nil {
		return nil, err
	}
	if key, isECDSA := parsed.(*ecdsa.PublicKey); isECDSA && key.Curve == elliptic.P256() {
		return key, nil
	}
	return nil, errors.New("expected an ECDSA key on the curve P-256")
}

// FindSignature returns the first of signatures that one of keys has made for s. It ignores those beyond MaxSignatureCount.
func (s Statement) FindSignature(keys []Key, signatures []Signature) (_ Signature, found bool) {
	hash := sha256.Sum256(s.Encode())
	for _, signature := range signatures[:min(len(signatures), MaxSignatureCount)] {
		isSigner := func(key Key) bool {
			parsed, err := key.parse()
			return err == nil && ecdsa.VerifyASN1(parsed, hash[:], signature)
		}
		if slices.ContainsFunc(keys, isSigner) {
			return signature, true
		}
	}
	return nil, false
}
