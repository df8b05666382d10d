package store

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/base/durable"
	"github.com/wisp-registry/wisp/internal/base/immutable"
	"github.com/wisp-registry/wisp/internal/object"
)

// maxFileSyncCount is the number of files that an unpaced batch syncs one by one. syncfs also waits for other programs' writes.
const maxFileSyncCount = 512

// stagedObject is a file of the staging area with verified content.
type stagedObject struct {
	digest object.Digest
	file   stagedFile
}

// Commit moves the staged objects into the store, after syncing them. A committed object survives a crash.
// After a power loss it is intact or absent; Store.SetReady makes it durable. The batch remains usable.
func (b *Batch) Commit(ctx context.Context) error {
	b.commitMutex.Lock()
	defer b.commitMutex.Unlock()
	return b.commitStaged(ctx)
}

// StartCommit starts a Commit in the background, unless one is running. After a failure, the objects remain staged and the next
// PutObject fails.
func (b *Batch) StartCommit(ctx context.Context) {
	if !b.commitMutex.TryLock() {
		return
	}
	go func() {
		defer b.commitMutex.Unlock()
		if err := b.commitStaged(context.WithoutCancel(ctx)); err != nil {
			b.backgroundErr.Store(&err)
		}
	}()
}

func (b *Batch) commitStaged(ctx context.Context) error {
	staged := b.beginCommit()
	// Intact objects are not replaced, because a mounted image may use their inodes.
	missing, err := b.Reserve(ctx, listStagedDigests(staged))
	added, duplicates := separateMissing(staged, missing)
	if err == nil && len(added) > 0 {
		err = b.publishObjects(added)
	}
	if err != nil {
		return fmt.Errorf("commit %d objects: %w", len(staged), err)
	}

	b.mutex.Lock()
	for _, committed := range staged {
		delete(b.stagedFiles, committed.digest)
	}
	b.mutex.Unlock()
	for _, duplicate := range duplicates {
		if err := b.staging.removeFile(duplicate.file); err != nil {
			return err
		}
	}
	return nil
}

// beginCommit returns the staged objects, sorted by digest, so that the blocks of each shard directory change together.
func (b *Batch) beginCommit() []stagedObject {
	b.mutex.Lock()
	staged := make([]stagedObject, 0, len(b.stagedFiles))
	for digest, file := range b.stagedFiles {
		staged = append(staged, stagedObject{digest, file})
	}
	b.earlier, b.recent = b.earlier.Add(b.recent), Space{}
	b.mutex.Unlock()
	slices.SortFunc(staged, func(left, right stagedObject) int { return left.digest.Compare(right.digest) })
	return staged
}

func listStagedDigests(staged []stagedObject) []object.Digest {
	digests := make([]object.Digest, len(staged))
	for index := range staged {
		digests[index] = staged[index].digest
	}
	return digests
}

// separateMissing takes a subsequence of the digests of staged.
func separateMissing(staged []stagedObject, missing []object.Digest) (listed, others []stagedObject) {
	if len(missing) == len(staged) {
		return staged, nil
	}
	for _, next := range staged {
		if len(listed) < len(missing) && missing[len(listed)] == next.digest {
			listed = append(listed, next)
		} else {
			others = append(others, next)
		}
	}
	return listed, others
}

func (b *Batch) publishObjects(added []stagedObject) error {
	if b.syncErr == nil {
		b.syncErr = b.syncStagedFiles(added)
	}
	if b.syncErr != nil {
		return b.syncErr
	}

	suspects := b.store.loadSuspects()
	var replaced []object.Digest
	for _, next := range added {
		if _, isSuspect := suspects[next.digest]; isSuspect {
			b.store.markObjectUsers(next.digest)
			replaced = append(replaced, next.digest)
		}
	}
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

	if err := b.moveObjects(added); err != nil || len(replaced) == 0 {
		return err
	}
	for _, digest := range replaced {
		b.store.clearSuspect(digest)
	}
	return b.store.AdvanceQuarantineStamp()
}

// syncStagedFiles makes the content of staged durable.
func (b *Batch) syncStagedFiles(staged []stagedObject) error {
	getPath := func(index int) string { return b.staging.getPath(staged[index].file) }
	if b.staging.writeback == nil {
		if len(staged) > maxFileSyncCount {
			return b.syncFilesystem()
		}
		return syncFiles(len(staged), getPath)
	}

	// A paced batch never calls syncfs, which would write all dirty data at once, including the decoder's temporary files.
	if err := b.staging.writeback.Wait(); err != nil {
		return err
	}
	if !durable.HasOrderedJournal(b.directory.Name()) {
		return syncFiles(len(staged), getPath)
	}
	if err := os.Chmod(getPath(0), objectMode); err != nil { // It adds the inode to the newest transaction.
		return err
	}
	return syncFile(getPath(0))
}

func (b *Batch) syncFilesystem() error {
	// syncfs reports the writeback errors since its descriptor was opened: before all writes. Before Linux 5.17 it drops
	// the errors of the journal commit and the cache flush. The fsync of a new file reports those.
	if err := unix.Syncfs(int(b.directory.Fd())); err != nil {
		return os.NewSyscallError("syncfs", err)
	}
	file, _, err := b.staging.writeFile(object.NewHashingReader(strings.NewReader("probe")))
	if err != nil {
		return err
	}
	return errors.Join(syncFile(b.staging.getPath(file)), b.staging.removeFile(file))
}

// syncFiles syncs the files or directories whose paths getPath returns for the indexes below count.
func syncFiles(count int, getPath func(index int) string) error {
	return runInParallel(context.Background(), count, func(index int) error { return syncFile(getPath(index)) })
}

// moveObjects requires the object lock.
func (b *Batch) moveObjects(added []stagedObject) error {
	err := b.store.updateState(func(current *state) bool {
		current.UnclaimedCount += len(added)
		return true
	})
	if err != nil {
		return err
	}

	var shards [shardCount]*os.File
	for _, next := range added {
		if shard := next.digest[0]; shards[shard] == nil {
			if shards[shard], err = openUnpolled(b.store.getPath(formatShardPath(int(shard)))); err != nil {
				return err
			}
			defer shards[shard].Close()
		}
	}

	fingerprints := make([]fingerprint, len(added))
	err = b.store.changeObjects(listStagedDigests(added), func(index int, epoch watchEpoch) (err error) {
		fingerprints[index], err = b.moveObject(added[index], int(shards[added[index].digest[0]].Fd()), epoch)
		return err
	})
	if err == nil {
		b.store.recordFingerprints(fingerprints)
	}
	return err
}

// moveObject moves a synced file into its shard directory. A watcher also makes it immutable.
func (b *Batch) moveObject(staged stagedObject, shard int, epoch watchEpoch) (fingerprint, error) {
	s, name := b.store, staged.digest.Hex()
	directory, err := b.staging.openDirectory(staged.file)
	if err != nil {
		return 0, err
	}
	descriptor, err := unix.Openat(directory, staged.file.getName(), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0, b.staging.wrapError("open", staged.file, err)
	}
	defer unix.Close(descriptor)

	rename := func() error { return unix.Renameat(directory, staged.file.getName(), shard, name) }
	s.renameMutex.Lock()
	if err = rename(); err != nil {
		err = immutable.RunUnprotected(s.GetObjectPath(staged.digest), rename)
	}
	s.renameMutex.Unlock()
	if err != nil {
		return 0, &os.LinkError{Op: "rename", Old: b.staging.getPath(staged.file), New: s.GetObjectPath(staged.digest), Err: err}
	}
	s.unclaimed.Store(staged.digest, nil)

	if epoch != 0 && uint64(epoch) != s.watcher.unsealableEpoch.Load() {
		if s.watcher.protectionErr != nil || immutable.SetOpenFlag(descriptor) != nil {
			s.watcher.unsealableEpoch.Store(uint64(epoch))
		}
	}
	var stat unix.Stat_t
	if err := unix.Fstat(descriptor, &stat); err != nil {
		return 0, fmt.Errorf("stat object %s: %w", staged.digest, err)
	}
	return s.computeFingerprint(staged.digest, &stat), nil
}
