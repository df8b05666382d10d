package metadata

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/kv"
)

const (
	// maxInlineEntrySize leaves room in etcd's request of 1.5 MiB for two entries and three versions.
	maxInlineEntrySize = 128 << 10
	logChunkSize       = 512 << 10
	logPageSize        = 10_000
)

// errLogDiverged reports that the entries of a log do not lead from one position to another. A cluster that has lost
// writes can cause that for a position that a node has cached.
var errLogDiverged = errors.New("the stored entries do not have the recorded digest")

// logPosition identifies the first Length entries of a log by their content.
type logPosition struct {
	_      struct{} `cbor:",toarray"`
	Length uint64
	Digest object.Digest
}

func (p logPosition) appendEntry(content []byte) logPosition {
	return logPosition{Length: p.Length + 1, Digest: object.ComputeDigest(slices.Concat(p.Digest[:], content))}
}

// logEntry has its content, or the digests of its chunks. It is never rewritten.
type logEntry struct {
	Content []byte          `cbor:"1,keyasint,omitempty"`
	Chunks  []object.Digest `cbor:"2,keyasint,omitempty"`
}

// logTable holds named, append-only logs whose entries have any size. The record that holds a log's position is elsewhere.
type logTable struct {
	db      *kv.Store
	entries *kv.Table[logEntry]
	// chunks is keyed by hexadecimal digest.
	chunks *kv.Table[[]byte]
}

func newLogTable(db *kv.Store) logTable {
	return logTable{db: db, entries: kv.NewTable[logEntry](db, "tag-log"), chunks: kv.NewTable[[]byte](db, "tag-log-chunks")}
}

func formatEntryKey(name string, index uint64) string { return fmt.Sprintf("%s/%010d", name, index) }

// prepareAppend adds the write of the entry after end to transaction, which must be conditional on the record that holds
// end. It stores the chunks of a large entry at once. They have no effect without the transaction.
func (t logTable) prepareAppend(ctx context.Context, transaction *kv.Transaction, name string, end logPosition, value any) (logPosition, error) {
	content := protocol.Marshal(value)
	entry := logEntry{Content: content}
	var writes errgroup.Group
	if len(content) > maxInlineEntrySize {
		entry.Content = nil
		for chunk := range slices.Chunk(content, logChunkSize) {
			digest := object.ComputeDigest(chunk)
			entry.Chunks = append(entry.Chunks, digest)
			writes.Go(func() error { return t.storeChunk(ctx, digest, chunk) })
		}
	}
	transaction.Then = append(transaction.Then, t.entries.Put(formatEntryKey(name, end.Length), entry))
	return end.appendEntry(content), writes.Wait()
}

func (t logTable) storeChunk(ctx context.Context, digest object.Digest, chunk []byte) error {
	_, err := t.chunks.CompareAndPut(ctx, digest.Hex(), 0, chunk)
	if errors.Is(err, kv.ErrConflict) {
		return nil // An earlier attempt has stored it.
	}
	return err
}

// readEntries returns the decoded entries between two positions, and the position after each. The digest of end verifies
// them, so it needs no round trip to the Raft leader unless this node's copy lags.
func readEntries[Value any](ctx context.Context, t logTable, name string, start, end logPosition) (values []Value, positions []logPosition, err error) {
	values, positions, err = readVerifiedEntries[Value](kv.WithStaleReads(ctx), t, name, start, end)
	if errors.Is(err, errLogDiverged) {
		return readVerifiedEntries[Value](ctx, t, name, start, end)
	}
	return values, positions, err
}

func readVerifiedEntries[Value any](ctx context.Context, t logTable, name string, start, end logPosition) (values []Value, positions []logPosition, err error) {
	position := start
	for position.Length < end.Length {
		remainingCount := end.Length - position.Length
		page, err := t.entries.ReadPage(ctx, name+"/", formatEntryKey(name, position.Length), int64(min(logPageSize, remainingCount)))
		if err != nil {
			return nil, nil, err
		}
		if len(page.Records) == 0 {
			break
		}
		for _, record := range page.Records[:min(uint64(len(page.Records)), remainingCount)] {
			content, err := t.readContent(ctx, record.Value)
			if err != nil {
				return nil, nil, err
			}
			var value Value
			if protocol.Unmarshal(content, &value) != nil {
				return nil, nil, fmt.Errorf("decode log entry %s: %w", record.Key, errLogDiverged)
			}
			position = position.appendEntry(content)
			values, positions = append(values, value), append(positions, position)
		}
	}
	if position != end {
		return nil, nil, fmt.Errorf("read entries %d to %d of the log of %s: %w", start.Length, end.Length, name, errLogDiverged)
	}
	return values, positions, nil
}

func (t logTable) readContent(ctx context.Context, entry logEntry) ([]byte, error) {
	content := entry.Content
	for _, digest := range entry.Chunks {
		chunk, err := t.chunks.Get(ctx, digest.Hex())
		if err != nil {
			return nil, err
		}
		content = append(content, chunk.Value...)
	}
	return content, nil
}
