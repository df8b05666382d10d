package store

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
)

const (
	// workerCount is the number of concurrent filesystem operations. It is independent of the core
	// count because a cold disk needs queue depth.
	workerCount    = 8
	copyBufferSize = 128 << 10
	// fingerprintBatchCount bounds the hashing that is lost when a start is killed, as by a timeout of its unit.
	fingerprintBatchCount = 8192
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
// It costs one stat per digest; it rehashes an object that is suspect or was written to since verification, and
// quarantines it if it is corrupt. Collect may invalidate the result: see Batch.Reserve.
func (s *Store) FindMissing(ctx context.Context, digests []object.Digest) ([]object.Digest, error) {
	result, err := s.checkObjects(ctx, digests, hasVerifiedModTime, readFromCache)
	s.recordFingerprints(result.fingerprints)
	return result.missing, err
}

// VerifyObjects is like FindMissing, but rehashes every object. It detects bit rot, for example in the
// bases of a delta that failed to decode.
func (s *Store) VerifyObjects(ctx context.Context, digests []object.Digest) ([]object.Digest, error) {
	result, err := s.checkObjects(ctx, digests, nil, readFromCache)
	return result.missing, err
}

// checkFingerprints is like FindMissing, but rehashes each object whose fingerprint is not recorded. The result is sorted.
func (s *Store) checkFingerprints(ctx context.Context, digests []object.Digest, recorded *fingerprintSet, mode sweepMode) (missing []object.Digest, err error) {
	unresolved, err := s.sweepObjects(ctx, digests, recorded, mode)
	if err != nil {
		return nil, err
	}
	isTrusted := func(digest object.Digest, stat *unix.Stat_t) bool {
		return recorded.contains(s.computeFingerprint(digest, stat))
	}
	for batch := range slices.Chunk(unresolved, fingerprintBatchCount) {
		recorded.refresh()
		result, err := s.checkObjects(ctx, batch, isTrusted, readFromDisk) // The page cache may hide what the sweep has found.
		if s.recordFingerprints(result.fingerprints); err != nil {
			return nil, err
		}
		missing = append(missing, result.missing...)
	}
	return missing, nil
}

// checkImageFiles is checkFingerprints for the files of the manifest root. The error wraps object.ErrNotFound if a page is unusable.
func (s *Store) checkImageFiles(ctx context.Context, root object.Digest, mode sweepMode) (missing []object.Digest, err error) {
	getRecorded := sync.OnceValue(s.readFingerprints)
	go getRecorded()
	var small, large []object.Digest
	walker := manifest.Walker{Source: s, VisitObjects: func(_ context.Context, objects []object.Info) error {
		small = slices.Grow(small, len(objects))
		for _, info := range objects {
			if info.Size > maxSmallObjectSize {
				large = append(large, info.Digest)
			} else {
				small = append(small, info.Digest)
			}
		}
		return nil
	}}
	if err := walker.Walk(ctx, root); err != nil {
		return nil, err
	}

	// The few large files keep the disk busy for the seconds that it takes to locate the small ones.
	var missingLarge []object.Digest
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() (err error) {
		missingLarge, err = s.checkFingerprints(ctx, large, getRecorded(), mode)
		return err
	})
	group.Go(func() (err error) {
		missing, err = s.checkFingerprints(ctx, small, getRecorded(), mode)
		return err
	})
	err = group.Wait()
	return append(missing, missingLarge...), err
}

// verifyOncePerMount hashes the objects that have not been hashed since the filesystem was mounted. It begins with those of the
// active images, for which a start may be waiting.
func (s *Store) verifyOncePerMount(ctx context.Context) error {
	if s.isMarkedVerified() {
		return nil
	}
	references, _ := s.ListReferences() // The order is only a hint.
	for _, status := range references {
		_, _ = s.checkImageFiles(ctx, status.Active.Manifest, sweepInBackground)
	}

	digests, err := s.listObjects(ctx)
	if err == nil {
		_, err = s.checkFingerprints(ctx, digests, s.readFingerprints(), sweepInBackground)
	}
	if err != nil {
		return err
	}
	if len(s.loadSuspects()) == 0 {
		s.markVerified()
	}
	return s.compactFingerprints(ctx, digests) // Each mount adds one for each object, and each start reads them all.
}

// trustFunc reports whether an object with the given inode state is accepted without a rehash.
type trustFunc func(object.Digest, *unix.Stat_t) bool

type checkResult struct {
	// missing lists the absent objects, and the corrupt and unreadable ones, which are also listed separately.
	missing, corrupt, unreadable []object.Digest
	// fingerprints has one element for each object that was rehashed and is intact.
	fingerprints []fingerprint
}

// checkObjects rehashes the suspect objects and those that isTrusted rejects, or all objects if isTrusted is nil.
// After an error, the result has only fingerprints.
func (s *Store) checkObjects(ctx context.Context, digests []object.Digest, isTrusted trustFunc, source readSource) (checkResult, error) {
	suspects := s.loadSuspects()
	statuses := make([]objectStatus, len(digests))
	err := s.statObjects(ctx, digests, func(index int, stat *unix.Stat_t) error {
		status, digest := &statuses[index], digests[index]
		_, isSuspect := suspects[digest]
		if isSuspect || stat == nil || isTrusted == nil || !isTrusted(digest, stat) {
			status.fingerprint, status.err = s.rehashObject(ctx, digest, source)
		}
		status.isIntact = status.err == nil
		return ignoreAbsence(status.err)
	})

	var result checkResult
	for _, status := range statuses {
		if status.fingerprint != 0 {
			result.fingerprints = append(result.fingerprints, status.fingerprint)
		}
	}
	if err != nil {
		return result, err
	}

	for index, status := range statuses {
		digest := digests[index]
		switch {
		case errors.Is(status.err, errDigestMismatch):
			result.corrupt = append(result.corrupt, digest)
		case isDiskError(status.err):
			result.unreadable = append(result.unreadable, digest)
		case !status.isIntact && len(suspects) > 0:
			s.clearSuspect(digest)
		}
		if !status.isIntact {
			result.missing = append(result.missing, digest)
		}
	}
	return result, nil
}

type objectStatus struct {
	isIntact bool
	// fingerprint and err are the result of a rehash.
	fingerprint fingerprint
	err         error
}

// statVisitor receives the index of an object and its inode state, which is valid during the call.
// stat is nil after a disk error.
type statVisitor func(index int, stat *unix.Stat_t) error

// statObjects calls visit concurrently for each object among digests that is not known to be absent.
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
		directory, openErr := openUnpolled(s.getPath(formatShardPath(shard)))
		if openErr == nil {
			defer directory.Close()
		}

		var stat unix.Stat_t
		for _, index := range indexesByShard[shard] {
			err := openErr
			if err == nil {
				err = unix.Fstatat(int(directory.Fd()), digests[index].Hex(), &stat, unix.AT_SYMLINK_NOFOLLOW)
			}
			if err == nil {
				err = visit(index, &stat)
			} else if isDiskError(err) {
				err = visit(index, nil)
			}
			if ignoreAbsence(err) != nil {
				return fmt.Errorf("check object %s: %w", digests[index], err)
			}
		}
		return nil
	})
}

// isAbsent also accepts a path whose directory has become a file, which createLayout replaces.
func isAbsent(err error) bool { return errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.ENOTDIR) }

func ignoreAbsence(err error) error {
	if isAbsent(err) || errors.Is(err, object.ErrNotFound) {
		return nil
	}
	return err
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
