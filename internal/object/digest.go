// Package object defines content-addressed objects: their names, the interfaces that read and write
// them, and the stream format that carries many of them.
package object

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"strings"
)

const digestPrefix = "sha256:"

// Digest is the SHA-256 of an object's content. The zero value names no object.
type Digest [sha256.Size]byte

// ComputeDigest returns the digest of content.
func ComputeDigest(content []byte) Digest { return sha256.Sum256(content) }

// ParseDigest parses "sha256:" followed by 64 lowercase hexadecimal digits.
func ParseDigest(text string) (Digest, error) {
	encoded, hasPrefix := strings.CutPrefix(text, digestPrefix)
	decoded, err := hex.DecodeString(encoded)
	if !hasPrefix || err != nil || len(decoded) != sha256.Size || encoded != strings.ToLower(encoded) {
		return Digest{}, fmt.Errorf("invalid digest %q: expected sha256: and 64 lowercase hexadecimal digits", text)
	}
	return Digest(decoded), nil
}

// Hex returns the 64 hexadecimal digits of d.
func (d Digest) Hex() string { return hex.EncodeToString(d[:]) }

// String returns d in the form that ParseDigest accepts.
func (d Digest) String() string { return digestPrefix + d.Hex() }

// IsZero reports whether d names no object.
func (d Digest) IsZero() bool { return d == Digest{} }

// Compare orders digests bytewise.
func (d Digest) Compare(other Digest) int { return bytes.Compare(d[:], other[:]) }

// MarshalText implements encoding.TextMarshaler.
func (d Digest) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Digest) UnmarshalText(text []byte) (err error) {
	*d, err = ParseDigest(string(text))
	return err
}
