package store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/object"
)

const (
	// workerCount is the number of concurrent filesystem operations. It is independent of the core
	// count because a cold disk needs queue depth.
	workerCount    = 8
	copyBufferSize = 128 << 10
)

var readBufferPool = sync.Pool{New: func() any { return new([copyBufferSize]byte) }}

// runInParallel calls process for each index below count and stops at the first error.
func runInParallel(ctx context.Context, count int, process func(index int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	var startedCount atomic.Int64
	for range min(workerCount, count) {
		group.Go(func() error {
			for ctx.Err() == nil {
				index := int(startedCount.Add(1)) - 1
				if index >= count {
					return nil
				}
				if err := process(index); err != nil {
					return err
				}
			}
			return ctx.Err()
		})
	}
	return group.Wait()
}

// FindMissing returns the digests, in their given order, of the objects that the store does not hold.
// It costs one stat per digest; it rehashes an object that was written to since verification, and
// quarantines it if it is corrupt. Collect may invalidate the result: see Batch.Reserve.
func (s *Store) FindMissing(ctx context.Context, digests []object.Digest) ([]object.Digest, error) {
	result, err := s.checkObjects(ctx, digests, hasVerifiedModTime)
	s.recordFingerprints(result.fingerprints)
	return result.missing, err
}

// VerifyObjects is like FindMissing, but rehashes every object. It detects bit rot, for example in the
// bases of a delta that failed to decode.
func (s *Store) VerifyObjects(ctx context.Context, digests []object.Digest) ([]object.Digest, error) {
	result, err := s.checkObjects(ctx, digests, nil)
	return result.missing, err
}

// trustFunc reports whether an object with the given inode state is accepted without a rehash.
type trustFunc func(object.Digest, *unix.Stat_t) bool

type checkResult struct {
	// missing lists absent and corrupt objects, and corrupt only the latter.
	missing, corrupt []object.Digest
	// fingerprints has one element for each object that was rehashed and is intact.
	fingerprints []fingerprint
}

// checkObjects rehashes the objects that isTrusted rejects, or all objects if isTrusted is nil.
func (s *Store) checkObjects(ctx context.Context, digests []object.Digest, isTrusted trustFunc) (checkResult, error) {
	statuses := make([]objectStatus, len(digests))
	err := s.statObjects(ctx, digests, func(index int, stat *unix.Stat_t) (err error) {
		status, digest := &statuses[index], digests[index]
		if isTrusted == nil || !isTrusted(digest, stat) {
			status.fingerprint, err = s.rehashObject(ctx, digest)
		}
		status.isIntact, status.isCorrupt = err == nil, errors.Is(err, object.ErrCorrupt)
		return err
	})
	if err != nil {
		return checkResult{}, err
	}
	var result checkResult
	for index, status := range statuses {
		if !status.isIntact {
			result.missing = append(result.missing, digests[index])
		}
		if status.isCorrupt {
			result.corrupt = append(result.corrupt, digests[index])
		}
		if status.fingerprint != 0 {
			result.fingerprints = append(result.fingerprints, status.fingerprint)
		}
	}
	return result, nil
}

type objectStatus struct {
	isIntact, isCorrupt bool
	// fingerprint is zero unless the object was rehashed and is intact.
	fingerprint fingerprint
}

// statVisitor receives the index of an object and its inode state, which is valid during the call.
type statVisitor func(index int, stat *unix.Stat_t) error

// statObjects calls visit concurrently for each stored object among digests. It ignores an error of visit that
// reports an absent object.
func (s *Store) statObjects(ctx context.Context, digests []object.Digest, visit statVisitor) error {
	var indexesByShard [shardCount][]int
	for index, digest := range digests {
		indexesByShard[digest[0]] = append(indexesByShard[digest[0]], index)
	}
	// A worker takes a whole shard, so that a lookup resolves one name in a directory that no other worker uses.
	return runInParallel(ctx, shardCount, func(shard int) error {
		if len(indexesByShard[shard]) == 0 {
			return nil
		}
		directory, err := openUnpolled(s.getPath(formatShardPath(shard)))
		if err != nil {
			return ignoreAbsence(err)
		}
		defer directory.Close()
		var stat unix.Stat_t
		for _, index := range indexesByShard[shard] {
			err := unix.Fstatat(int(directory.Fd()), digests[index].Hex(), &stat, 0)
			if err == nil {
				err = visit(index, &stat)
			}
			if ignoreAbsence(err) != nil {
				return fmt.Errorf("check object %s: %w", digests[index], err)
			}
		}
		return nil
	})
}

func ignoreAbsence(err error) error {
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, object.ErrNotFound) {
		return nil
	}
	return err
}

// rehashObject verifies an object, restores its mtime if necessary and returns its fingerprint.
func (s *Store) rehashObject(ctx context.Context, digest object.Digest) (fingerprint, error) {
	reader, err := s.openFile(s.GetObjectPath(digest), digest)
	if err != nil {
		return 0, err
	}
	defer reader.Close()
	buffer, _ := readBufferPool.Get().(*[copyBufferSize]byte)
	defer readBufferPool.Put(buffer)
	for err == nil {
		if err = ctx.Err(); err == nil {
			_, err = reader.Read(buffer[:])
		}
	}
	if !errors.Is(err, io.EOF) {
		return 0, err
	}
	if hasVerifiedModTime(digest, &reader.stat) {
		return computeFingerprint(digest, &reader.stat), nil
	}
	if err := setVerifiedModTime(reader.file.Name(), object.Info{Digest: digest, Size: reader.Size()}); err != nil {
		return 0, err
	}
	return s.statFingerprint(digest)
}

// listObjects returns the digests of all stored objects. It ignores files with other names.
func (s *Store) listObjects(ctx context.Context) ([]object.Digest, error) {
	var digestsByShard [shardCount][]object.Digest
	err := runInParallel(ctx, shardCount, func(shard int) error {
		names, err := s.listNames(formatShardPath(shard))
		digests := make([]object.Digest, 0, len(names))
		for _, name := range names {
			if digest, err := parseHexDigest(name); err == nil && int(digest[0]) == shard {
				digests = append(digests, digest)
			}
		}
		digestsByShard[shard] = digests
		return err
	})
	return slices.Concat(digestsByShard[:]...), err
}
