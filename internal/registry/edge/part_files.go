package edge

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/registry/delivery"
)

const (
	// diskTimeout is the longest time for which a download waits for the cache's disk.
	diskTimeout = 2 * time.Second
	// maxUnwrittenBytes of parts wait for their writes. They share their arrays with the blocks in memory.
	maxUnwrittenBytes = memoryCacheBytes / 2
	// incompleteFileName is the file that is being written.
	incompleteFileName = "incomplete"
)

// partFiles keeps parts in one file each. It verifies each file that it reads, so it syncs none, and a disk that is full, damaged,
// emptied or hung costs only fetches. It is safe for concurrent use.
type partFiles struct {
	directory string
	logger    *slog.Logger
	index     *partIndex
	// overdueReadCount is the number of running reads that have exceeded diskTimeout. No read starts while it is positive.
	overdueReadCount atomic.Int64
	unwrittenBytes   *semaphore.Weighted
	// isWriteOverdue is set from a wait for unwrittenBytes that has exceeded diskTimeout until the end of the next write.
	isWriteOverdue atomic.Bool
	// writeMutex limits the threads that a hung disk blocks, and guards incompleteFileName.
	writeMutex sync.Mutex
}

func openPartFiles(directory string, capacityBytes int64, logger *slog.Logger) (*partFiles, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(directory)
	if err != nil {
		return nil, err
	}
	var files []fs.FileInfo
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil {
			files = append(files, info)
		}
	}
	slices.SortFunc(files, func(left, right fs.FileInfo) int { return left.ModTime().Compare(right.ModTime()) })

	f := &partFiles{directory: directory, logger: logger, index: newPartIndex(capacityBytes), unwrittenBytes: semaphore.NewWeighted(maxUnwrittenBytes)}
	for _, file := range files {
		if digest, err := object.ParseDigest("sha256:" + file.Name()); err == nil {
			f.removeFiles(f.index.addEntry(digest, partEntry{size: file.Size()})...)
		}
	}
	return f, nil
}

// readPart returns nil unless the part's file is intact.
func (f *partFiles) readPart(digest object.Digest) partBlocks {
	return f.readWithTimeout(digest, func(file *os.File) partBlocks {
		blocks, _ := readPartBlocks(file, digest) // The fetched part replaces a damaged file.
		return blocks
	})
}

// readBlock returns nil unless the part's file has the block intact. It deletes a damaged file.
func (f *partFiles) readBlock(digest object.Digest, layout partLayout, index int64) []byte {
	blocks := f.readWithTimeout(digest, func(file *os.File) partBlocks {
		block := make([]byte, min(delivery.BlockSize, layout.size-index*delivery.BlockSize))
		if _, err := file.ReadAt(block, index*delivery.BlockSize); err != nil || object.ComputeDigest(block) != layout.blockDigests[index] {
			f.removeFiles(digest)
			return nil
		}
		return partBlocks{block}
	})
	if blocks == nil {
		return nil
	}
	return blocks[0]
}

// readWithTimeout returns the result of read, or nil if the part has no file, or a read has exceeded diskTimeout.
func (f *partFiles) readWithTimeout(digest object.Digest, read func(*os.File) partBlocks) partBlocks {
	if f.overdueReadCount.Load() > 0 {
		return nil
	}
	results := make(chan partBlocks, 1)
	go func() {
		defer close(results)
		if file, err := os.Open(f.getPath(digest)); err == nil {
			defer file.Close()
			results <- read(file)
		}
	}()

	ctx, cancel := notify.WithPausableTimeout(context.Background(), diskTimeout)
	defer cancel()
	select {
	case blocks := <-results:
		return blocks
	case <-ctx.Done():
	}
	if f.overdueReadCount.Add(1) == 1 {
		f.logger.Warn("a read of the cache has timed out: parts are fetched from core nodes until it ends", "timeout", diskTimeout)
	}
	go func() {
		<-results
		f.overdueReadCount.Add(-1)
	}()
	return nil
}

// startWrite writes the part's file in the background. It waits while the disk is maxUnwrittenBytes behind, and omits the write
// after diskTimeout.
func (f *partFiles) startWrite(digest object.Digest, size int64, blocks partBlocks) {
	weight := min(size+entryOverheadBytes, maxUnwrittenBytes)
	if !f.unwrittenBytes.TryAcquire(weight) && (f.isWriteOverdue.Load() || !f.waitForUnwrittenBytes(weight)) {
		return
	}
	go func() {
		defer f.unwrittenBytes.Release(weight)
		f.writeMutex.Lock()
		defer f.writeMutex.Unlock()
		if err := f.writeFileLocked(digest, size, blocks); err != nil {
			f.logger.Warn("cannot cache a part", "error", err)
		}
		f.isWriteOverdue.Store(false)
	}()
}

// waitForUnwrittenBytes reports whether it has acquired byteCount within diskTimeout.
func (f *partFiles) waitForUnwrittenBytes(byteCount int64) bool {
	ctx, cancel := notify.WithPausableTimeout(context.Background(), diskTimeout)
	defer cancel()
	err := f.unwrittenBytes.Acquire(ctx, byteCount)
	if err != nil && !f.isWriteOverdue.Swap(true) {
		f.logger.Warn("a write of the cache has timed out: new parts are kept only in memory until it ends", "timeout", diskTimeout)
	}
	return err == nil
}

// waitForWrites returns after the started writes, or after diskTimeout.
func (f *partFiles) waitForWrites() {
	if f.waitForUnwrittenBytes(maxUnwrittenBytes) {
		f.unwrittenBytes.Release(maxUnwrittenBytes)
	}
}

func (f *partFiles) writeFileLocked(digest object.Digest, size int64, blocks partBlocks) error {
	evicted := f.index.addEntry(digest, partEntry{size: size})
	if f.removeFiles(evicted...); slices.Contains(evicted, digest) {
		return nil
	}
	path := filepath.Join(f.directory, incompleteFileName)
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = new(net.Buffers(slices.Clone(blocks))).WriteTo(file)
	if err = errors.Join(err, file.Close()); err != nil {
		return errors.Join(err, os.Remove(path))
	}
	return os.Rename(path, f.getPath(digest))
}

func (f *partFiles) removeFiles(digests ...object.Digest) {
	for _, digest := range digests {
		if err := os.Remove(f.getPath(digest)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			f.logger.Warn("cannot remove a cached part", "error", err)
		}
	}
}

func (f *partFiles) getPath(digest object.Digest) string {
	return filepath.Join(f.directory, digest.Hex())
}
