package ociimage

import (
	"bytes"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
)

// listingHeader starts an encoded Listing and is part of every cache key. Increment its version when the
// encoding or the result of a scan changes.
const listingHeader = "wisp layer listing 2\n"

// Operation is the effect of a Change. Its values are part of the stored format.
type Operation uint8

const (
	// OperationCreate creates Entry, or updates the metadata of a directory.
	OperationCreate Operation = iota
	// OperationLink makes Entry.Path a hardlink to the inode at the path Entry.LinkTarget. Unless Entry.Type is zero,
	// the inode gets the attributes of Entry.
	OperationLink
	// OperationWhiteout removes what lower layers put at and below Entry.Path.
	OperationWhiteout
	// OperationOpaque removes what lower layers put below the directory Entry.Path.
	OperationOpaque
)

// Change is one member of a layer. Its paths are clean and relative, and may lead through symlinks.
type Change struct {
	Operation Operation
	Entry     manifest.Entry
}

// Listing describes a layer completely, except for file content. It does not depend on other layers.
type Listing struct {
	// Changes is in archive order.
	Changes []Change
	// gzipIndex is set by the scan of a large, local gzip layer. It is not encoded.
	gzipIndex *gzipIndex
}

// changeRecord is the stored form of a Change.
type changeRecord struct {
	_                        struct{} `cbor:",toarray"`
	Operation                Operation
	Path, LinkTarget         []byte
	Type                     manifest.Type
	Mode, UID, GID           uint32
	Seconds, Nanoseconds     int64
	Xattrs                   [][2][]byte
	Content                  object.Info
	DeviceMajor, DeviceMinor uint32
}

// Encode returns listingHeader followed by one CBOR array for each change.
func (l *Listing) Encode() ([]byte, error) {
	output := bytes.NewBufferString(listingHeader)
	for _, change := range l.Changes {
		entry := &change.Entry
		record := changeRecord{
			Operation: change.Operation, Path: []byte(entry.Path), LinkTarget: []byte(entry.LinkTarget),
			Type: entry.Type, Mode: entry.Mode, UID: entry.UID, GID: entry.GID,
			Seconds: entry.ModTime.Unix(), Nanoseconds: int64(entry.ModTime.Nanosecond()),
			Content: entry.Object(), DeviceMajor: entry.DeviceMajor, DeviceMinor: entry.DeviceMinor,
		}
		for _, xattr := range entry.Xattrs {
			record.Xattrs = append(record.Xattrs, [2][]byte{[]byte(xattr.Name), []byte(xattr.Value)})
		}
		if err := cbor.MarshalToBuffer(&record, output); err != nil {
			return nil, fmt.Errorf("encode layer listing: %w", err)
		}
	}
	return output.Bytes(), nil
}

// DecodeListing parses the result of Listing.Encode. The store that holds data must verify its integrity.
func DecodeListing(data []byte) (*Listing, error) {
	data, hasHeader := bytes.CutPrefix(data, []byte(listingHeader))
	if !hasHeader {
		return nil, fmt.Errorf("decode layer listing: expected header %q", listingHeader)
	}
	const typicalRecordSize = 80
	listing := &Listing{Changes: slices.Grow([]Change(nil), min(len(data)/typicalRecordSize, manifest.MaxEntryCount))}
	var record changeRecord // It escapes to the heap, so all iterations share it.
	for len(data) > 0 {
		record = changeRecord{}
		var err error
		if data, err = cbor.UnmarshalFirst(data, &record); err != nil {
			return nil, fmt.Errorf("decode layer listing: %w", err)
		}
		entry := manifest.Entry{
			Path: string(record.Path), LinkTarget: string(record.LinkTarget),
			Type: record.Type, Mode: record.Mode, UID: record.UID, GID: record.GID,
			ModTime: time.Unix(record.Seconds, record.Nanoseconds).UTC(),
			Size:    record.Content.Size, Digest: record.Content.Digest,
			DeviceMajor: record.DeviceMajor, DeviceMinor: record.DeviceMinor,
		}
		for _, pair := range record.Xattrs {
			entry.Xattrs = append(entry.Xattrs, manifest.Xattr{Name: string(pair[0]), Value: string(pair[1])})
		}
		listing.Changes = append(listing.Changes, Change{record.Operation, entry})
	}
	return listing, nil
}

// listingBuilder collects the changes of a layer. It keeps all but the latest in their encoding, which is a third of the
// size, so that a layer with too many members is refused in little memory.
type listingBuilder struct {
	latest        Listing
	encodedChunks [][]byte
	changeCount   int
}

func (b *listingBuilder) addChange(change Change) error {
	const chunkLength = 1 << 18
	if b.changeCount++; b.changeCount > manifest.MaxEntryCount {
		return ErrTooManyMembers
	}
	if b.latest.Changes = append(b.latest.Changes, change); len(b.latest.Changes) < chunkLength {
		return nil
	}

	encoded, err := b.latest.Encode()
	b.encodedChunks, b.latest.Changes = append(b.encodedChunks, bytes.Clone(encoded)), b.latest.Changes[:0]
	return err
}

func (b *listingBuilder) buildListing() (*Listing, error) {
	if len(b.encodedChunks) == 0 {
		return &b.latest, nil
	}

	changes := make([]Change, 0, b.changeCount)
	for index, encoded := range b.encodedChunks {
		chunk, err := DecodeListing(encoded)
		if err != nil {
			return nil, err
		}
		changes, b.encodedChunks[index] = append(changes, chunk.Changes...), nil
	}
	return &Listing{Changes: append(changes, b.latest.Changes...)}, nil
}

// metadataBudget bounds the memory that a small compressed input can claim. It is safe for concurrent use.
type metadataBudget struct{ entryCount, size atomic.Int64 }

// addEntry counts entry as if its path had pathLength bytes.
func (b *metadataBudget) addEntry(entry *manifest.Entry, pathLength int) error {
	const xattrOverhead = 32
	size := pathLength + len(entry.LinkTarget)
	for _, xattr := range entry.Xattrs {
		size += xattrOverhead + len(xattr.Name) + len(xattr.Value)
	}

	switch entryCount := b.entryCount.Add(1); {
	case max(pathLength, len(entry.LinkTarget)) > manifest.MaxPathLength:
		return newInvalidError("path or link target exceeds the limit of %d bytes", manifest.MaxPathLength)
	case entryCount > maxChangeCount:
		return newInvalidError("layers exceed the limit of %d entries", maxChangeCount)
	case b.size.Add(int64(size)) > min(metadataAllowance+maxMetadataPerEntry*entryCount, maxMetadataSize):
		return newInvalidError("paths, link targets and xattrs exceed the limit of %d bytes plus %d for each entry, or %d in total",
			metadataAllowance, maxMetadataPerEntry, maxMetadataSize)
	}
	return nil
}
