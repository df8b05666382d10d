package packstore

import (
	"context"
	"io"
	"maps"
	"slices"

	"github.com/google/uuid"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/registry/packstore/catalog"
)

// CheckReadable fails, with the errors of OpenObject, unless a reachable node holds each of digests completely. Unlike
// FindMissing, it accepts condemned packs, so its success permits no new reference to an object.
func (s *Store) CheckReadable(ctx context.Context, digests []object.Digest) error {
	missing, err := retryWhileUnavailable(ctx, func() ([]object.Digest, error) { return s.findUnheld(ctx, digests) })
	// Only a read distinguishes a lost object from one that is unreachable, or that a collection has just moved.
	for ; err == nil && len(missing) > 0; missing = missing[1:] {
		err = s.VerifyObject(ctx, missing[0])
	}
	return err
}

// findUnheld returns the digests that are not completely in readable packs that a reachable node holds.
func (s *Store) findUnheld(ctx context.Context, digests []object.Digest) (_ []object.Digest, err error) {
	found := &inventory{records: map[uuid.UUID]catalog.Record{}}
	if found.locations, err = s.locateCurrent(ctx, digests, s.findLocationsWithChunks); err != nil {
		return nil, err
	}
	for _, location := range found.locations {
		found.records[location.PackID] = s.catalog.GetPack(location.PackID)
	}
	found.presence, err = s.checkPresence(ctx, slices.DeleteFunc(slices.Collect(maps.Values(found.records)), isUnreadable), 1)
	return found.selectCopies(digests).missing, err
}

// VerifyObject reads an object to its end.
func (s *Store) VerifyObject(ctx context.Context, digest object.Digest) error {
	reader, err := s.OpenObject(ctx, digest)
	if err != nil {
		return err
	}
	defer reader.Close()

	_, err = io.Copy(io.Discard, reader)
	return err
}

// RepackWithChunks is RepackObjects for whole objects. If an object or chunk is lost, it returns at least one such digest.
func (s *Store) RepackWithChunks(ctx context.Context, objects []object.Digest) (lost []object.Digest, err error) {
	var digests []object.Digest
	for _, digest := range objects {
		chunks, err := s.ListChunks(ctx, digest)
		if IsDataLoss(err) {
			return []object.Digest{digest}, nil
		} else if err != nil {
			return nil, err
		}
		digests = append(append(digests, chunks...), digest)
	}

	result, err := s.RepackObjects(ctx, digests)
	return result.Lost, err
}
