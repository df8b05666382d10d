package store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/immutable"
	"github.com/wisp-registry/wisp/internal/object"
)

const (
	// A batch commits itself at these limits. They bound the work that a crash loses and the duration
	// of an update's final Commit.
	maxStagedCount = 8192
	maxStagedBytes = 256 << 20
	// maxFileSyncCount is the number of files that are synced one by one. syncfs also waits for other programs' writes.
	maxFileSyncCount = 512
	// stagingDirectoryCount lets writers proceed in parallel: a creation or rename locks its directory.
	stagingDirectoryCount = 16
)

// Batch adds the objects of one update to the store and protects them, and the objects passed to
// Reserve, from collection until Close or the end of the process. It is an object.Sink and an
// object.Source, and is safe for concurrent use.
//
// An update calls NewBatch, Reserve, PutObject, Commit, Store.SetReady, Close and Store.Collect.
type Batch struct {
	store *Store
	// directory is locked. It holds the staged files and the reservation file.
	directory    *os.File
	createdCount atomic.Int64

	commitMutex sync.Mutex
	// syncErr is permanent: the kernel reports a writeback error once, and the data may be lost.
	syncErr error

	mutex       sync.Mutex
	stagedPaths map[object.Digest]string
	stagedBytes int64
	pins        []*os.File
}

// NewBatch starts a batch. The caller must close it.
func (s *Store) NewBatch() (*Batch, error) {
	if err := s.createLayout(); err != nil {
		return nil, fmt.Errorf("create batch: %w", err)
	}
	directory, err := s.createBatchDirectory("")
	if err != nil {
		return nil, fmt.Errorf("create batch: %w", err)
	}
	return &Batch{store: s, directory: directory, stagedPaths: map[object.Digest]string{}}, nil
}

func (s *Store) createBatchDirectory(namePrefix string) (*os.File, error) {
	return createLockedEntry(s.getPath(batchDirectory)+"/"+namePrefix, func(path string) error {
		return errors.Join(os.Mkdir(path, privateMode), ignoreAbsence(s.applyStoreOwner(path)))
	})
}

// SpoolDirectory returns a directory for temporary files, which is removed with the batch.
func (b *Batch) SpoolDirectory() string { return b.directory.Name() }

// PutObject implements object.Sink. The object is readable through b at once, and through the store
// after Commit at the latest.
func (b *Batch) PutObject(ctx context.Context, content io.Reader) (object.Info, error) {
	if err := ctx.Err(); err != nil {
		return object.Info{}, err
	}
	if err := b.store.renewExpiredReservations(); err != nil {
		return object.Info{}, err
	}
	file, err := b.createStagedFile()
	if err != nil {
		return object.Info{}, fmt.Errorf("store object: %w", err)
	}
	hasher := object.NewHasher()
	err = errors.Join(CopySparse(file, io.TeeReader(content, hasher)), file.Chmod(0o444), file.Close())
	info := hasher.Info()
	if err == nil {
		err = setVerifiedModTime(file.Name(), info)
	}
	if err != nil {
		return object.Info{}, errors.Join(fmt.Errorf("store object: %w", err), os.Remove(file.Name()))
	}
	isNew, isFull := b.stageFile(file.Name(), info)
	if !isNew {
		return info, os.Remove(file.Name())
	}
	if isFull && b.commitMutex.TryLock() {
		defer b.commitMutex.Unlock()
		return info, b.commitStaged(ctx)
	}
	return info, nil
}

func (b *Batch) createStagedFile() (*os.File, error) {
	directory := filepath.Join(b.directory.Name(), strconv.FormatInt(b.createdCount.Add(1)%stagingDirectoryCount, 10))
	file, err := os.CreateTemp(directory, "")
	if !errors.Is(err, fs.ErrNotExist) {
		return file, err
	}
	if err := os.Mkdir(directory, privateMode); err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, err
	}
	if err := b.store.applyStoreOwner(directory); err != nil {
		return nil, err
	}
	return os.CreateTemp(directory, "")
}

func (b *Batch) stageFile(path string, info object.Info) (isNew, isFull bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if _, found := b.stagedPaths[info.Digest]; found {
		return false, false
	}
	b.stagedPaths[info.Digest] = path
	b.stagedBytes += info.Size
	return true, len(b.stagedPaths) >= maxStagedCount || b.stagedBytes >= maxStagedBytes
}

// OpenObject implements object.Source over the staged objects and the store.
func (b *Batch) OpenObject(ctx context.Context, digest object.Digest) (object.Reader, error) {
	b.mutex.Lock()
	path, isStaged := b.stagedPaths[digest]
	b.mutex.Unlock()
	if isStaged {
		reader, err := openObjectFile(path, digest, func(cause error) error {
			_ = os.Remove(path) // Commit then fails, and so does the update's attempt.
			return &unusableObjectError{digest, cause}
		})
		if err == nil {
			return reader, nil
		}
		if !errors.Is(err, object.ErrNotFound) { // A concurrent Commit may have moved the file.
			return nil, err
		}
	}
	return b.store.OpenObject(ctx, digest)
}

// Commit moves the staged objects into the store, after syncing them. A committed object survives a crash.
// After a power loss it is intact or absent; Store.SetReady makes it durable. The batch remains usable.
func (b *Batch) Commit(ctx context.Context) error {
	b.commitMutex.Lock()
	defer b.commitMutex.Unlock()
	return b.commitStaged(ctx)
}

func (b *Batch) commitStaged(ctx context.Context) error {
	b.mutex.Lock()
	paths := maps.Clone(b.stagedPaths)
	b.stagedBytes = 0
	b.mutex.Unlock()
	// Intact objects are not replaced, because a mounted image may use their inodes.
	missing, err := b.Reserve(ctx, slices.Collect(maps.Keys(paths)))
	if err == nil && len(missing) > 0 {
		err = b.publishObjects(ctx, missing, paths)
	}
	if err != nil {
		return fmt.Errorf("commit %d objects: %w", len(paths), err)
	}
	b.mutex.Lock()
	maps.DeleteFunc(b.stagedPaths, func(digest object.Digest, _ string) bool { return paths[digest] != "" })
	b.mutex.Unlock()
	for _, digest := range missing {
		delete(paths, digest)
	}
	for _, duplicatePath := range paths {
		if err := os.RemoveAll(duplicatePath); err != nil {
			return err
		}
	}
	return nil
}

func (b *Batch) publishObjects(ctx context.Context, digests []object.Digest, paths map[object.Digest]string) error {
	if b.syncErr == nil {
		b.syncErr = b.syncStagedFiles(context.WithoutCancel(ctx), digests, paths)
	}
	if b.syncErr != nil {
		return b.syncErr
	}

	suspects := b.store.loadSuspects()
	replaced := slices.DeleteFunc(slices.Clone(digests), func(digest object.Digest) bool { _, found := suspects[digest]; return !found })
	operation := unix.LOCK_SH
	if len(replaced) > 0 {
		operation = unix.LOCK_EX
	}
	lock, err := b.store.lockObjects(operation)
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := b.store.freeDamagedNames(replaced); err != nil {
		return err
	}

	if err := b.moveObjects(digests, paths); err != nil || len(replaced) == 0 {
		return err
	}
	for _, digest := range replaced {
		b.store.clearSuspect(digest)
	}
	return b.store.advanceQuarantineStamp()
}

func (b *Batch) syncStagedFiles(ctx context.Context, digests []object.Digest, paths map[object.Digest]string) error {
	if len(digests) <= maxFileSyncCount {
		return runInParallel(ctx, len(digests), func(index int) error { return syncFile(paths[digests[index]]) })
	}

	// syncfs reports the writeback errors since its descriptor was opened: before all writes. Before Linux 5.17 it drops
	// the errors of the journal commit and the cache flush. The fsync of a new file reports those.
	if err := unix.Syncfs(int(b.directory.Fd())); err != nil {
		return os.NewSyscallError("syncfs", err)
	}

	file, err := b.createStagedFile()
	if err != nil {
		return err
	}
	_, err = file.Write([]byte{0})
	return errors.Join(err, file.Sync(), file.Close(), os.Remove(file.Name()))
}

func (b *Batch) moveObjects(digests []object.Digest, paths map[object.Digest]string) error {
	err := b.store.updateState(func(current *state) bool {
		current.UnclaimedCount += len(digests)
		return true
	})
	if err != nil {
		return err
	}
	fingerprints := make([]fingerprint, len(digests))
	err = b.store.changeObjects(digests, func(index int, epoch watchEpoch) (err error) {
		fingerprints[index], err = b.store.addObject(digests[index], paths[digests[index]], epoch)
		return err
	})
	if err == nil {
		b.store.recordFingerprints(fingerprints)
	}
	return err
}

// addObject moves a verified file into the store. A watcher also makes it immutable.
func (s *Store) addObject(digest object.Digest, stagedPath string, epoch watchEpoch) (fingerprint, error) {
	path := s.GetObjectPath(digest)
	s.renameMutex.Lock()
	err := immutable.RunUnprotected(path, func() error { return unix.Rename(stagedPath, path) })
	s.renameMutex.Unlock()
	if err != nil {
		return 0, &os.LinkError{Op: "rename", Old: stagedPath, New: path, Err: err}
	}
	s.unclaimed.Store(digest, nil)

	if epoch != 0 && uint64(epoch) != s.watcher.unsealableEpoch.Load() {
		if _, err := s.protectObject(digest); err != nil {
			s.watcher.unsealableEpoch.Store(uint64(epoch))
		}
	}
	return s.statFingerprint(digest)
}

// Close discards uncommitted objects and releases the reservations.
func (b *Batch) Close() error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, pin := range b.pins {
		pin.Close()
	}
	return errors.Join(os.RemoveAll(b.directory.Name()), b.directory.Close())
}
