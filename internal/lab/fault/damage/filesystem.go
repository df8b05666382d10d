package damage

import (
	"context"
	"maps"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// Operation is a type of file access that can fail.
type Operation string

// The operations that can fail.
const (
	Read  Operation = "read"
	Write Operation = "write"
	Sync  Operation = "sync"
)

// Access is one operation on one kind of file.
type Access struct {
	Operation Operation
	Kind      Kind
}

// Filesystem shows a backing directory through FUSE, and fails one Access with EIO on request. It is safe for
// concurrent use. The serving process must use only the backing directory: it could deadlock on its own mount.
type Filesystem struct {
	mountPoint string
	root       *node
	// syncDelay is a time.Duration.
	syncDelay atomic.Int64
	// readableOffset is zero, or as in SetReadableOffset.
	readableOffset atomic.Int64

	mutex        sync.Mutex
	failing      Access
	failureCount int
	isObserved   map[Access]bool
}

// Mount requires root. The caller must call Unmount.
func Mount(backingDirectory, mountPoint string) (*Filesystem, error) {
	if err := os.MkdirAll(mountPoint, 0o755); err != nil {
		return nil, err
	}
	loopback, err := fs.NewLoopbackRoot(backingDirectory)
	if err != nil {
		return nil, err
	}

	f := &Filesystem{mountPoint: mountPoint, isObserved: map[Access]bool{}}
	f.root = &node{LoopbackNode: loopback.(*fs.LoopbackNode), filesystem: f}
	_, err = fs.Mount(mountPoint, f.root, &fs.Options{
		NullPermissions: true,
		MountOptions:    fuse.MountOptions{DirectMountStrict: true, AllowOther: true, DisabledCapabilities: fuse.CAP_PASSTHROUGH},
	})
	return f, err
}

// Unmount detaches the filesystem. Its server ends when the last mount namespace has dropped it.
func (f *Filesystem) Unmount() error {
	if err := unix.Unmount(f.mountPoint, unix.MNT_DETACH); err != nil {
		return os.NewSyscallError("unmount "+f.mountPoint, err)
	}
	return os.Remove(f.mountPoint)
}

// ListKinds returns, in order, the kinds on which operation has been attempted, temporary files included.
func (f *Filesystem) ListKinds(operation Operation) (kinds []Kind) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for access := range maps.Keys(f.isObserved) {
		if access.Operation == operation {
			kinds = append(kinds, access.Kind)
		}
	}
	slices.Sort(kinds)
	return kinds
}

// StartFailing makes access fail until StopFailing.
func (f *Filesystem) StartFailing(access Access) {
	f.mutex.Lock()
	f.failing, f.failureCount = access, 0
	f.mutex.Unlock()
	f.DropCache()
}

// StopFailing returns the number of calls that have failed.
func (f *Filesystem) StopFailing() (failureCount int) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.failing = Access{}
	return f.failureCount
}

// SetSyncDelay adds delay to every later sync.
func (f *Filesystem) SetSyncDelay(delay time.Duration) { f.syncDelay.Store(int64(delay)) }

// SetReadableOffset exempts the reads that start at or after offset, which must be positive, from StartFailing.
func (f *Filesystem) SetReadableOffset(offset int64) { f.readableOffset.Store(offset) }

// DropCache makes open files and mappings read from the backing directory again.
func (f *Filesystem) DropCache() { dropCachedPages(&f.root.Inode) }

func dropCachedPages(inode *fs.Inode) {
	if !inode.IsDir() {
		_ = inode.NotifyContent(0, 0) // It fails for an inode that the kernel has dropped.
	}
	for _, child := range inode.Children() {
		dropCachedPages(child)
	}
}

// recordAccess reports whether access must fail, and whether a later sync of the file will.
func (f *Filesystem) recordAccess(access Access) (shouldFail, willSyncFail bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.isObserved[access] = true
	if access == f.failing {
		f.failureCount++
	}
	return access == f.failing, f.failing == Access{Sync, access.Kind}
}

// node is a file or directory of a Filesystem.
type node struct {
	*fs.LoopbackNode
	filesystem *Filesystem

	mutex sync.Mutex
	// unsynced lists the writes that the next failing sync loses.
	unsynced []extent
}

type extent struct {
	file         fs.FileWriter
	offset, size int64
}

// WrapChild implements fs.NodeWrapChilder.
func (n *node) WrapChild(_ context.Context, child fs.InodeEmbedder) fs.InodeEmbedder {
	return &node{LoopbackNode: child.(*fs.LoopbackNode), filesystem: n.filesystem}
}

func (n *node) recordAccess(operation Operation) (shouldFail, willSyncFail bool) {
	return n.filesystem.recordAccess(Access{operation, GetKind(n.Path(n.Root()))})
}

// Open implements fs.NodeOpener. The server's buffers lack the alignment that O_DIRECT needs.
func (n *node) Open(ctx context.Context, flags uint32) (fs.FileHandle, uint32, syscall.Errno) {
	return n.LoopbackNode.Open(ctx, flags&^unix.O_DIRECT)
}

// Read implements fs.NodeReader.
func (n *node) Read(ctx context.Context, file fs.FileHandle, buffer []byte, offset int64) (fuse.ReadResult, syscall.Errno) {
	if readableOffset := n.filesystem.readableOffset.Load(); readableOffset > 0 && offset >= readableOffset {
		return file.(fs.FileReader).Read(ctx, buffer, offset)
	}
	if shouldFail, _ := n.recordAccess(Read); shouldFail {
		return nil, unix.EIO
	}
	return file.(fs.FileReader).Read(ctx, buffer, offset)
}

// Write implements fs.NodeWriter.
func (n *node) Write(ctx context.Context, file fs.FileHandle, data []byte, offset int64) (uint32, syscall.Errno) {
	shouldFail, willSyncFail := n.recordAccess(Write)
	if shouldFail {
		return 0, unix.EIO
	}

	writer := file.(fs.FileWriter)
	if willSyncFail {
		n.mutex.Lock()
		n.unsynced = append(n.unsynced, extent{writer, offset, int64(len(data))})
		n.mutex.Unlock()
	}
	return writer.Write(ctx, data, offset)
}

// Fsync implements fs.NodeFsyncer. As on Linux, a failed sync loses its writes, and the next one succeeds without them.
func (n *node) Fsync(ctx context.Context, file fs.FileHandle, flags uint32) syscall.Errno {
	time.Sleep(time.Duration(n.filesystem.syncDelay.Load()))
	n.mutex.Lock()
	unsynced := n.unsynced
	n.unsynced = nil
	n.mutex.Unlock()

	if shouldFail, _ := n.recordAccess(Sync); !shouldFail {
		return file.(fs.FileFsyncer).Fsync(ctx, flags)
	}
	for _, lost := range unsynced {
		_, _ = lost.file.Write(ctx, make([]byte, lost.size), lost.offset) // A closed file keeps its writes.
	}
	return unix.EIO
}

// CopyFileRange implements fs.NodeCopyFileRanger. The kernel then falls back to Read and Write.
func (n *node) CopyFileRange(context.Context, fs.FileHandle, uint64, *fs.Inode, fs.FileHandle, uint64, uint64, uint64) (uint32, syscall.Errno) {
	return 0, unix.ENOSYS
}

// Ioctl implements fs.NodeIoctler. Without the immutable flag, the backing files stay open to a Corruption.
func (n *node) Ioctl(context.Context, fs.FileHandle, uint32, uint64, []byte, []byte) (int32, syscall.Errno) {
	return 0, unix.ENOTTY
}
