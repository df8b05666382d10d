package backup

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"os"
	"slices"
	"sync/atomic"

	"github.com/google/uuid"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/gc"
	packindex "github.com/wisp-registry/wisp/internal/registry/packstore/index"
	"github.com/wisp-registry/wisp/internal/registry/packstore/pack"
)

// packSource is the object.Source of a snapshot in format 2. Its index is in a temporary directory, and has only intact
// entries. An object that is not intact is an error of packstore.IsDataLoss.
type packSource struct {
	storage   packStorage
	index     *packindex.Index
	directory string
	// packs is indexed by the first bytes of each packindex.Location.PackID.
	packs []protocol.PackInfo
	// isUsed reports for each of packs whether a lookup has relied on it. Lookups prefer the first packs.
	isUsed []atomic.Bool
	// complete has objects that findMissing has recently found with all their chunks.
	complete object.RecentSet
	// cause describes one damaged pack, or is nil.
	cause error
}

// openSource indexes the tables of packs. The caller must call Close.
func (c *packCheck) openSource(ctx context.Context, packs []protocol.PackInfo) (_ *packSource, err error) {
	s := &packSource{storage: c.storage, packs: packs, isUsed: make([]atomic.Bool, len(packs)), complete: object.RecentSet{Capacity: gc.DefaultLimits.CachedObjectCount}}
	if s.directory, err = os.MkdirTemp("", "wisp-backup-index-"); err != nil {
		return nil, err
	}
	if s.index, err = packindex.Open(s.directory, slog.Default(), nil); err != nil {
		return nil, errors.Join(err, os.RemoveAll(s.directory))
	}

	packIDs := map[protocol.PackInfo]uuid.UUID{}
	for position, info := range s.packs {
		var packID uuid.UUID
		binary.BigEndian.PutUint64(packID[:], uint64(position))
		packIDs[info] = packID
	}
	err = visitPacks(ctx, "indexing packs", s.packs, func(ctx context.Context, info protocol.PackInfo) error {
		return s.index.AddPack(packIDs[info], c.listEntries(ctx, info))
	})
	if err != nil {
		return nil, errors.Join(fmt.Errorf("index the backup in %s: %w", s.directory, err), s.Close())
	}
	if len(c.damaged) > 0 {
		s.cause = c.damaged[slices.Min(slices.Collect(maps.Keys(c.damaged)))].cause
	}
	return s, nil
}

// listEntries returns the entries of a pack, without those that are known to be damaged.
func (c *packCheck) listEntries(ctx context.Context, info protocol.PackInfo) []pack.Entry {
	c.mutex.Lock()
	known, isDamaged := c.damaged[getPackName(info)]
	c.mutex.Unlock()
	if isDamaged {
		return known.intactEntries
	}
	summary := getSummary(info)
	entries, err := readVerifiedRange(ctx, c.storage, info, summary.TableOffset, summary.TableSize(), summary.DecodeTable)
	if err != nil && ctx.Err() == nil {
		c.recordDamage(info, nil, err)
	}
	return entries
}

// readVerifiedRange returns the result of decode, which verifies its input. It tries twice, because a read error may be temporary.
func readVerifiedRange[T any](ctx context.Context, storage packStorage, info protocol.PackInfo, offset, length int64, decode func([]byte) (T, error)) (result T, err error) {
	for range 2 {
		var content []byte
		if content, err = storage.ReadRange(ctx, getPackName(info), offset, length); err == nil {
			result, err = decode(content)
		}
		if err == nil {
			break
		}
	}
	return result, err
}

// Close deletes the index.
func (s *packSource) Close() error { return errors.Join(s.index.Close(), os.RemoveAll(s.directory)) }

func (s *packSource) newMissingError(digest object.Digest) error {
	if s.cause != nil {
		return fmt.Errorf("%w: the backup has no intact copy of object %s; %v", object.ErrNotFound, digest, s.cause) //nolint:errorlint // The cause may concern another object.
	}
	return fmt.Errorf("%w: the registry had lost object %s", object.ErrNotFound, digest)
}

// OpenObject implements object.Source.
func (s *packSource) OpenObject(ctx context.Context, digest object.Digest) (object.Reader, error) {
	entry, content, err := s.loadObject(ctx, digest)
	if err != nil || entry.Chunks == nil {
		return object.NewBytesReader(content), err
	}
	return pack.NewChunkListReader(entry, func(chunk object.Digest) ([]byte, error) {
		_, content, err := s.loadObject(ctx, chunk)
		return content, err
	}), nil
}

func (s *packSource) usePack(location packindex.Location) protocol.PackInfo {
	position := binary.BigEndian.Uint64(location.PackID[:])
	s.isUsed[position].Store(true)
	return s.packs[position]
}

// loadObject returns no content for a chunk list.
func (s *packSource) loadObject(ctx context.Context, digest object.Digest) (entry pack.Entry, content []byte, err error) {
	locations, err := s.index.FindLocations(digest)
	if err != nil {
		return entry, nil, err
	}
	failure := s.newMissingError(digest)
	for _, location := range locations {
		info := s.usePack(location)
		if location.Chunks != nil {
			return location.Entry, nil, nil
		}
		if content, err = readVerifiedRange(ctx, s.storage, info, location.Offset, location.StoredSize, location.DecodeChunk); err == nil {
			return location.Entry, content, nil
		}
		failure = fmt.Errorf("%w: object %s in %s: %w", object.ErrCorrupt, digest, getPackName(info), err)
	}
	return entry, nil, cmp.Or(ctx.Err(), failure)
}

// findMissing returns those of digests that the index lacks, or of which it lacks a chunk. It is not safe for concurrent use.
func (s *packSource) findMissing(digests []object.Digest) (missing []object.Digest, err error) {
	digests = slices.DeleteFunc(slices.Clone(digests), s.complete.Contains)
	locations, err := s.index.FindLocations(digests...)
	if err != nil {
		return nil, err
	}
	isComplete := map[object.Digest]bool{}
	for _, location := range slices.CompactFunc(locations, func(left, right packindex.Location) bool { return left.Digest == right.Digest }) {
		s.usePack(location)
		if isComplete[location.Digest] = true; location.Chunks != nil {
			missingChunks, err := s.findMissing(location.Chunks)
			if err != nil {
				return nil, err
			}
			isComplete[location.Digest] = len(missingChunks) == 0
		}
	}
	for _, digest := range digests {
		if isComplete[digest] {
			s.complete.Add(digest)
		} else {
			missing = append(missing, digest)
		}
	}
	return missing, nil
}

// ObjectSource reads the objects of a snapshot.
type ObjectSource interface {
	object.Source
	io.Closer
}

// OpenLatestObjects opens the latest snapshot, which must have format 2.
func (b Backup) OpenLatestObjects(ctx context.Context) (ObjectSource, error) {
	loaded, err := b.readSnapshot(ctx, 0)
	if err != nil {
		return nil, err
	}
	return newPackCheck(b.storage).openSource(ctx, listPackInfos(loaded.inventory))
}
