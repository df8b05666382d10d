package packstore

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/packstore/catalog"
	"github.com/wisp-registry/wisp/internal/registry/packstore/index"
	"github.com/wisp-registry/wisp/internal/registry/packstore/pack"
	"github.com/wisp-registry/wisp/internal/registry/packstore/replica"
)

// loadedObject is an entry with its verified content, unless the entry is a chunk list.
type loadedObject struct {
	pack.Entry
	content []byte
}

// OpenObject implements object.Source. It finds every object committed, through any node, before the call.
// The reader returns only verified bytes, and ctx bounds its reads.
//
// Opening and reading fail with protocol.CodeUnavailable if an unreachable node may hold the data, and
// otherwise with object.ErrNotFound or object.ErrCorrupt. The chunks of a large object are located as they
// are read, so use FindMissing to learn whether an object is complete.
func (s *Store) OpenObject(ctx context.Context, digest object.Digest) (object.Reader, error) {
	loaded, err := s.loadObject(ctx, digest)
	if err != nil {
		return nil, err
	}
	if loaded.Chunks == nil {
		return object.NewBytesReader(loaded.content), nil
	}
	return pack.NewChunkListReader(loaded.Entry, func(chunk object.Digest) ([]byte, error) {
		loaded, err := s.loadObject(ctx, chunk)
		return loaded.content, err
	}), nil
}

// loadObject contacts etcd only if the local index does not lead to a readable copy.
func (s *Store) loadObject(ctx context.Context, digest object.Digest) (loadedObject, error) {
	if err := ctx.Err(); err != nil {
		return loadedObject{}, err
	}
	if loaded, err := s.loadIndexedObject(ctx, digest); err == nil {
		return loaded, nil
	}
	return retryWhileUnavailable(ctx, func() (loadedObject, error) {
		removalCount := s.indexer.removalCount.Load()
		status, err := s.indexer.catchUp(ctx)
		if err != nil {
			return loadedObject{}, err
		}
		loaded, err := s.loadIndexedObject(ctx, digest)
		switch {
		case isDataLoss(err) && status.unavailable != nil:
			err = fmt.Errorf("locate object %s: %w", digest, status.unavailable)
		case isDataLoss(err) && s.indexer.removalCount.Load() != removalCount:
			// A collection may have moved the object to a pack that is newer than the index.
			err = protocol.Errorf(protocol.CodeUnavailable, "locate object %s: packs were removed during the lookup", digest)
		}
		return loaded, err
	})
}

func (s *Store) loadIndexedObject(ctx context.Context, digest object.Digest) (loadedObject, error) {
	locations, err := s.findLocations(digest)
	if err != nil {
		return loadedObject{}, err
	}
	failure := object.ErrNotFound
	for _, location := range locations {
		record := s.catalog.GetPack(location.PackID)
		if !record.Value.State.IsReadable() {
			continue
		}
		if location.Chunks != nil {
			return loadedObject{Entry: location.Entry}, nil
		}
		content, err := readPackRange(ctx, s, record, location.Offset, location.StoredSize, location.DecodeChunk)
		if err == nil {
			return loadedObject{Entry: location.Entry, content: content}, nil
		}
		if isDataLoss(failure) {
			failure = err
		}
	}
	return loadedObject{}, fmt.Errorf("read object %s: %w", digest, failure)
}

// findLocations reports a failure of the index as retryable, because the next catchUp rebuilds a corrupt one.
func (s *Store) findLocations(digests ...object.Digest) ([]index.Location, error) {
	locations, err := s.index.FindLocations(digests...)
	if err != nil {
		return nil, protocol.Errorf(protocol.CodeUnavailable, "read the pack index: %v", err)
	}
	return locations, nil
}

// readPackRange returns the result of decode, which verifies its input, for the first replica that it accepts.
// The error satisfies isDataLoss only if every replica is known to be absent or corrupt.
func readPackRange[T any](ctx context.Context, s *Store, record catalog.Record, offset, length int64, decode func([]byte) (T, error)) (result T, err error) {
	var failures error
	cause, isDefinite := object.ErrNotFound, true
	for _, listed := range s.rankReplicas(record.Value.Replicas) {
		err := s.cluster.callNode(listed.Node, func(node replica.Node) error {
			stored, err := node.ReadRange(ctx, replica.Range{File: record.Value.GetFile(listed), Offset: offset, Length: length})
			if err == nil {
				result, err = decode(stored)
			}
			return err
		})
		switch {
		case err == nil:
			return result, nil
		case ctx.Err() != nil:
			return result, context.Cause(ctx)
		case errors.Is(err, object.ErrCorrupt):
			s.logger.Error("replica is corrupt", "file", record.Value.GetFile(listed).Name(), "error", err)
			cause = object.ErrCorrupt
		case !protocol.HasCode(err, protocol.CodeNotFound):
			isDefinite = false
		}
		failures = errors.Join(failures, err)
	}
	// The failures are not wrapped: their codes describe single replicas, not the pack.
	message := fmt.Sprintf("no replica of pack %s is readable: %v", record.Key, failures)
	if !isDefinite || s.catalog.Get(record.Key).Revision != record.Revision {
		return result, protocol.Errorf(protocol.CodeUnavailable, "%s", message)
	}
	return result, fmt.Errorf("%w: %s", cause, message)
}

// rankReplicas returns replicas in read order: local ones first, then the others at random.
func (s *Store) rankReplicas(replicas []catalog.Replica) []catalog.Replica {
	ranked := make([]catalog.Replica, 0, len(replicas))
	for _, replicaIndex := range rand.Perm(len(replicas)) {
		if listed := replicas[replicaIndex]; listed.Node == s.cluster.localName {
			ranked = slices.Insert(ranked, 0, listed)
		} else {
			ranked = append(ranked, listed)
		}
	}
	return ranked
}

// isDataLoss reports whether err means that no node has an intact copy.
func isDataLoss(err error) bool {
	return errors.Is(err, object.ErrNotFound) || errors.Is(err, object.ErrCorrupt)
}
