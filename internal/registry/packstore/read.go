package packstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/packstore/catalog"
	"github.com/wisp-registry/wisp/internal/registry/packstore/index"
	"github.com/wisp-registry/wisp/internal/registry/packstore/pack"
	"github.com/wisp-registry/wisp/internal/registry/packstore/replica"
)

// readTimeoutPenalty is how long a node is read last after a read from it timed out, or lost against a hedged one.
const readTimeoutPenalty = 10 * time.Minute

// loadedObject is an entry with its verified content, unless the entry is a chunk list.
type loadedObject struct {
	pack.Entry
	content []byte
	// stored is content as the pack encodes it.
	stored []byte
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
	if loaded, err := s.loadIndexedObject(ctx, digest, catalog.State.IsReadable); err == nil {
		return loaded, nil
	}
	return retryWhileUnavailable(ctx, func() (loadedObject, error) {
		removalCount := s.indexer.removalCount.Load()
		status, err := s.indexer.catchUp(ctx)
		if err != nil {
			return loadedObject{}, err
		}
		loaded, err := s.loadIndexedObject(ctx, digest, catalog.State.IsReadable)
		switch {
		case IsDataLoss(err) && s.mayHaveUnindexedObjects(ctx, status):
			err = fmt.Errorf("locate object %s: %w", digest, status.unavailable)
		case IsDataLoss(err) && s.indexer.removalCount.Load() != removalCount:
			// A collection may have moved the object to a pack that is newer than the index.
			err = protocol.Errorf(protocol.CodeUnavailable, "locate object %s: packs were removed during the lookup", digest)
		}
		return loaded, err
	})
}

func (s *Store) loadIndexedObject(ctx context.Context, digest object.Digest, isUsable func(catalog.State) bool) (loadedObject, error) {
	locations, err := s.findLocations(digest)
	if err != nil {
		return loadedObject{}, err
	}
	failure := object.ErrNotFound
	for _, location := range locations {
		record := s.catalog.GetPack(location.PackID)
		if !isUsable(record.Value.State) {
			continue
		}
		if location.Chunks != nil {
			return loadedObject{Entry: location.Entry}, nil
		}
		loaded, err := s.readChunk(ctx, record, location.Entry)
		if err == nil {
			return loaded, nil
		}
		if IsDataLoss(failure) {
			failure = err
		}
	}
	return loadedObject{}, fmt.Errorf("read object %s: %w", digest, failure)
}

func (s *Store) readChunk(ctx context.Context, record catalog.Record, entry pack.Entry) (loadedObject, error) {
	return readPackRange(ctx, s, record, entry.Offset, entry.StoredSize, func(stored []byte) (loadedObject, error) {
		content, err := entry.DecodeChunk(stored)
		return loadedObject{Entry: entry, content: content, stored: stored}, err
	})
}

// readTable returns the verified entries of a pack.
func (s *Store) readTable(ctx context.Context, record catalog.Record) ([]pack.Entry, error) {
	summary := record.Value.Summary
	return readPackRange(ctx, s, record, summary.TableOffset, summary.TableSize(), summary.DecodeTable)
}

// findLocations reports a failure of the index as retryable, because the next catchUp rebuilds it.
func (s *Store) findLocations(digests ...object.Digest) ([]index.Location, error) {
	locations, err := s.index.FindLocations(digests...)
	if err != nil {
		return nil, protocol.Errorf(protocol.CodeUnavailable, "read the pack index: %v", err)
	}
	return locations, nil
}

// readPackRange returns the result of decode, which verifies its input, for the first replica that it accepts.
// The error satisfies IsDataLoss only if every replica is known to be absent or corrupt, or ctx accepts its loss.
func readPackRange[T any](ctx context.Context, s *Store, record catalog.Record, offset, length int64, decode func([]byte) (T, error)) (result T, err error) {
	var failures error
	cause, isDefinite := object.ErrNotFound, true
	readReplica := func(ctx context.Context, listed catalog.Replica) (stored []byte, err error) {
		err = s.cluster.callNode(listed.Node, func(node replica.Node) error {
			startTime := time.Now()
			stored, err = node.ReadRange(ctx, replica.Range{File: record.Value.GetFile(listed), Offset: offset, Length: length})
			if err == nil && listed.Node != s.cluster.localName {
				s.cluster.readSpeeds.recordTransfer(listed.Node, length, time.Since(startTime))
			} else if errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil {
				s.cluster.readTimeouts.Store(listed.Node, time.Now())
			}
			return err
		})
		return stored, err
	}
	for attempt := range s.cluster.readReplicas(ctx, s.rankReplicas(record.Value.Replicas), readReplica) {
		listed, err := attempt.listed, attempt.err
		if err == nil {
			if result, err = decode(attempt.stored); err != nil {
				err = fmt.Errorf("node %s: %w", listed.Node, err)
			}
		}
		switch {
		case err == nil:
			return result, nil
		case ctx.Err() != nil:
			return result, context.Cause(ctx)
		case errors.Is(err, object.ErrCorrupt):
			cause = object.ErrCorrupt
		case protocol.HasCode(err, protocol.CodeNotFound):
		case s.isAcceptedLoss(ctx, record, listed, err):
			cause = object.ErrCorrupt
		default:
			isDefinite = false
		}
		if errors.Is(err, object.ErrCorrupt) || isDiskFailure(err) {
			s.requestVerification(record, listed)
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

// rankReplicas returns replicas in read order: local ones first, and last those on a node that is slow or whose
// disk recently hung. The order of the others differs between reading nodes, which spreads the load.
func (s *Store) rankReplicas(replicas []catalog.Replica) []catalog.Replica {
	getCost := func(listed catalog.Replica) int {
		if listed.Node == s.cluster.localName {
			return -1
		}
		if timeoutTime, found := s.cluster.readTimeouts.Load(listed.Node); found && time.Since(timeoutTime.(time.Time)) < readTimeoutPenalty {
			return math.MaxInt
		}
		if s.isSlowNode(listed.Node) {
			return math.MaxInt - 1
		}
		return int(computeRank(listed.ID, s.cluster.localName)[0])
	}
	ranked := slices.Clone(replicas)
	slices.SortFunc(ranked, func(left, right catalog.Replica) int { return cmp.Compare(getCost(left), getCost(right)) })
	return ranked
}

// IsDataLoss reports whether err means that no node has an intact copy.
func IsDataLoss(err error) bool {
	return errors.Is(err, object.ErrNotFound) || errors.Is(err, object.ErrCorrupt)
}
