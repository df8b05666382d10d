// Package index maps digests to pack entries in a local Pebble database. The index is derived from pack
// tables and may be stale: the catalog decides whether a pack counts.
package index

import (
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/google/uuid"
	"golang.org/x/sync/errgroup"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/registry/packstore/pack"
)

const (
	// entryPrefix, a digest and a pack ID map to an encoded pack.Entry.
	entryPrefix = 'e'
	// packPrefix and a pack ID map to the concatenated digests of the pack.
	packPrefix = 'p'

	// A lookup of at least minParallelDigestCount digests seeks in partitionCount key ranges concurrently.
	minParallelDigestCount = 4096
	partitionCount         = 16
)

// Location is one copy of an object.
type Location struct {
	PackID uuid.UUID
	pack.Entry
}

// AddPack indexes all entries of a pack atomically. A crash may undo it.
func (x *Index) AddPack(packID uuid.UUID, entries []pack.Entry) error {
	return x.writeBatch(func(_ *pebble.DB, batch *pebble.Batch) error {
		var digests, value []byte
		for _, entry := range entries {
			digests = append(digests, entry.Digest[:]...)
			value = pack.AppendEntry(value[:0], entry)
			if err := batch.Set(makeEntryKey(entry.Digest, packID), value, nil); err != nil {
				return err
			}
		}
		return batch.Set(makePackKey(packID), digests, nil)
	})
}

// RemovePack atomically removes the entries of a pack, if it is indexed.
func (x *Index) RemovePack(packID uuid.UUID) error {
	return x.writeBatch(func(database *pebble.DB, batch *pebble.Batch) error {
		digests, err := readDigests(database, packID)
		if err != nil {
			return err
		}
		for _, digest := range digests {
			if err := batch.Delete(makeEntryKey(digest, packID), nil); err != nil {
				return err
			}
		}
		return batch.Delete(makePackKey(packID), nil)
	})
}

// HasPack reports whether a pack is indexed.
func (x *Index) HasPack(packID uuid.UUID) (isIndexed bool, err error) {
	err = x.useDatabase(func(database *pebble.DB) error {
		digests, err := readDigests(database, packID)
		isIndexed = len(digests) > 0
		return err
	})
	return isIndexed, err
}

// ListPacks returns the IDs of the indexed packs.
func (x *Index) ListPacks() (packIDs []uuid.UUID, err error) {
	err = x.iterateKeys(packPrefix, func(iterator *pebble.Iterator) error {
		for iterator.First(); iterator.Valid(); iterator.Next() {
			packIDs = append(packIDs, uuid.UUID(iterator.Key()[1:]))
		}
		return nil
	})
	return packIDs, err
}

// FindLocations returns every indexed copy of digests once, ordered by digest and then by pack ID.
func (x *Index) FindLocations(digests ...object.Digest) ([]Location, error) {
	if len(digests) < minParallelDigestCount {
		return x.seekLocations(slices.Clone(digests))
	}
	var partitions [partitionCount][]object.Digest
	for _, digest := range digests {
		partition := &partitions[int(digest[0])*partitionCount/256]
		*partition = append(*partition, digest)
	}
	var results [partitionCount][]Location
	var seeks errgroup.Group
	for index, partition := range partitions {
		seeks.Go(func() (err error) {
			results[index], err = x.seekLocations(partition)
			return err
		})
	}
	err := seeks.Wait()
	return slices.Concat(results[:]...), err
}

// seekLocations is FindLocations on one iterator. It modifies digests.
func (x *Index) seekLocations(digests []object.Digest) (locations []Location, err error) {
	// Seeking in key order reads each block at most once.
	slices.SortFunc(digests, object.Digest.Compare)
	digests = slices.Compact(digests)
	locations = make([]Location, 0, len(digests))
	err = x.iterateKeys(entryPrefix, func(iterator *pebble.Iterator) error {
		prefix := []byte{entryPrefix}
		for _, digest := range digests {
			prefix = append(prefix[:1], digest[:]...)
			for iterator.SeekPrefixGE(prefix); iterator.Valid(); iterator.Next() {
				entry, _, err := pack.DecodeEntry(digest, iterator.Value())
				if err != nil {
					return err
				}
				if len(locations) == cap(locations) { // append would grow by only a quarter, and objects may have many copies.
					locations = slices.Grow(locations, 2*len(locations))
				}
				locations = append(locations, Location{PackID: uuid.UUID(iterator.Key()[len(prefix):]), Entry: entry})
			}
			// The next seek would clear the error.
			if err := iterator.Error(); err != nil {
				return err
			}
		}
		return nil
	})
	return locations, err
}

func (x *Index) iterateKeys(prefix byte, visit func(*pebble.Iterator) error) error {
	return x.useDatabase(func(database *pebble.DB) error {
		iterator, err := database.NewIter(&pebble.IterOptions{LowerBound: []byte{prefix}, UpperBound: []byte{prefix + 1}})
		if err != nil {
			return err
		}
		return errors.Join(visit(iterator), iterator.Close())
	})
}

func (x *Index) writeBatch(fill func(*pebble.DB, *pebble.Batch) error) error {
	return x.useDatabase(func(database *pebble.DB) error {
		batch := database.NewBatch()
		defer batch.Close()
		if err := fill(database, batch); err != nil {
			return err
		}
		return batch.Commit(pebble.NoSync)
	})
}

func readDigests(database *pebble.DB, packID uuid.UUID) (digests []object.Digest, err error) {
	value, closer, err := database.Get(makePackKey(packID))
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	for digest := range slices.Chunk(value, len(object.Digest{})) {
		digests = append(digests, object.Digest(digest))
	}
	return digests, closer.Close()
}

func makeEntryKey(digest object.Digest, packID uuid.UUID) []byte {
	return slices.Concat([]byte{entryPrefix}, digest[:], packID[:])
}

func makePackKey(packID uuid.UUID) []byte { return append([]byte{packPrefix}, packID[:]...) }
