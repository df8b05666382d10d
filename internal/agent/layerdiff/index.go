// Package layerdiff computes the overlay layer that turns one tree into another. It needs only a compact index of
// the lower tree, whose manifest the store may have collected.
package layerdiff

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"

	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/wire"
)

const (
	formatVersion = 1
	signatureSize = 20
)

// Index has one record for each entry of a tree, in manifest order.
type Index []record

type record struct {
	path        string
	isDirectory bool
	// signature covers the entry's content and attributes, and the paths of its other hardlinks.
	signature [signatureSize]byte
}

// NewIndex returns the index of entries, which are in manifest order.
func NewIndex(entries []manifest.Entry) Index {
	groupDigests := computeGroupDigests(entries)
	index := make(Index, len(entries))
	var fields wire.Writer
	for position := range entries {
		entry := &entries[position]
		fields = fields[:0]
		writeFields(&fields, entry)
		if entry.HardlinkGroup != "" {
			fields.WriteDigest(groupDigests[entry.HardlinkGroup])
		}

		sum := sha256.Sum256(fields)
		index[position] = record{entry.Path, entry.Type == manifest.TypeDirectory, [signatureSize]byte(sum[:])}
	}
	return index
}

// computeGroupDigests hashes the paths of each hardlink group. A layer cannot link to a lower one, and cannot
// change a link count there, so any change of a group repeats all of its paths.
func computeGroupDigests(entries []manifest.Entry) map[string]object.Digest {
	digests := map[string]object.Digest{}
	for position := range entries {
		if entry := &entries[position]; entry.HardlinkGroup != "" {
			previous := digests[entry.HardlinkGroup]
			digests[entry.HardlinkGroup] = object.ComputeDigest(append(previous[:], entry.Path...))
		}
	}
	return digests
}

func writeFields(fields *wire.Writer, entry *manifest.Entry) {
	for _, number := range [...]int64{
		int64(entry.Type), int64(entry.Mode), int64(entry.UID), int64(entry.GID), entry.ModTime.Unix(), int64(entry.ModTime.Nanosecond()),
		int64(entry.DeviceMajor), int64(entry.DeviceMinor), int64(len(entry.Xattrs)),
	} {
		fields.WriteSigned(number)
	}
	fields.WriteDigest(entry.Digest)
	fields.WriteString(entry.LinkTarget)
	for _, xattr := range entry.Xattrs {
		fields.WriteString(xattr.Name)
		fields.WriteString(xattr.Value)
	}
}

// Encode returns the records of x, followed by their digest.
func (x Index) Encode() []byte {
	var output wire.Writer
	output.WriteCount(formatVersion)
	output.WriteCount(len(x))
	for _, current := range x {
		output.WriteString(current.path)
		output.WriteRaw(current.signature[:])
		if current.isDirectory {
			output.WriteCount(1)
		} else {
			output.WriteCount(0)
		}
	}
	output.WriteDigest(object.ComputeDigest(output))
	return output
}

// ReadIndex returns the index in the file at path.
func ReadIndex(path string) (Index, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return DecodeIndex(data)
}

// DecodeIndex verifies and parses the result of Index.Encode.
func DecodeIndex(data []byte) (Index, error) {
	bodySize := len(data) - sha256.Size
	if bodySize < 0 || object.ComputeDigest(data[:bodySize]) != object.Digest(data[bodySize:]) {
		return nil, errors.New("decode layer index: the content does not match its digest")
	}

	body := wire.NewReader(data[:bodySize])
	body.ReadFormatVersion(formatVersion)
	index := make(Index, body.ReadCount(body.Len()/signatureSize))
	for position := range index {
		index[position].path = body.ReadString(manifest.MaxPathLength)
		copy(index[position].signature[:], body.ReadRaw(signatureSize))
		index[position].isDirectory = body.ReadCount(1) == 1
	}
	if err := body.CheckEnd(); err != nil {
		return nil, fmt.Errorf("decode layer index: %w", err)
	}
	return index, nil
}
