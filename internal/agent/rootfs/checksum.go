package rootfs

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// maxXattrSize is Linux's limit for the value of an xattr and for a list of names. It exceeds that of a link target.
const maxXattrSize = 64 << 10

// stateAppender appends the state of path, which is relative to the descriptor directory.
type stateAppender func(state []byte, directory int, path string) ([]byte, error)

func appendNumbers(state []byte, numbers ...uint64) []byte {
	for _, number := range numbers {
		state = binary.LittleEndian.AppendUint64(state, number)
	}
	return state
}

// appendInodeState covers every change that is made through the kernel.
func appendInodeState(state []byte, directory int, path string) ([]byte, error) {
	var stat unix.Stat_t
	err := unix.Fstatat(directory, path, &stat, unix.AT_SYMLINK_NOFOLLOW)
	return appendNumbers(state, stat.Ino, uint64(stat.Mtim.Nano()), uint64(stat.Ctim.Nano())), err
}

// appendStubState covers everything that a mount reads from a stub.
func appendStubState(state []byte, directory int, path string) ([]byte, error) {
	descriptor, err := unix.Openat(directory, path, unix.O_PATH|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	stub := os.NewFile(uintptr(descriptor), path)
	defer stub.Close()
	var stat unix.Stat_t
	if err := unix.Fstat(descriptor, &stat); err != nil {
		return nil, err
	}

	state = fmt.Appendln(state, path, stat.Ino, stat.Mtim.Nano(), stat.Ctim.Nano(), stat.Mode, stat.Uid, stat.Gid, stat.Size, stat.Rdev, stat.Nlink)
	if stat.Mode&unix.S_IFMT == unix.S_IFLNK {
		if state, err = appendValue(state, func(buffer []byte) (int, error) { return unix.Readlinkat(descriptor, "", buffer) }); err != nil {
			return nil, err
		}
	}
	return appendXattrs(state, getDescriptorPath(stub))
}

func appendXattrs(state []byte, path string) ([]byte, error) {
	listed, err := appendValue(state, func(buffer []byte) (int, error) { return unix.Listxattr(path, buffer) })
	if err != nil {
		return nil, err
	}
	names := bytes.Split(bytes.Clone(listed[len(state):]), []byte{0})
	slices.SortFunc(names, bytes.Compare)

	for _, name := range names[1:] { // The last terminator yields an empty name.
		state, err = appendValue(append(state, name...), func(buffer []byte) (int, error) { return unix.Getxattr(path, string(name), buffer) })
		if err != nil {
			return nil, err
		}
	}
	return state, nil
}

// appendValue appends the result of a system call. It tries a small buffer first, because getxattr allocates and clears
// one of the same size.
func appendValue(state []byte, read func(buffer []byte) (int, error)) (_ []byte, err error) {
	var size int
	for _, bufferSize := range [...]int{unix.PathMax, maxXattrSize} {
		state = slices.Grow(state, bufferSize)
		if size, err = read(state[len(state) : len(state)+bufferSize]); !errors.Is(err, unix.ERANGE) {
			break
		}
	}
	if err != nil {
		return nil, err
	}
	return state[:len(state)+size], nil
}

// sumStates returns a checksum of the stubs at paths. It is a sum, so their order does not matter.
func (t *tree) sumStates(paths []string, appendState stateAppender) (uint64, error) {
	root, err := os.Open(t.getPath(stubsDirectory))
	if err != nil {
		return 0, err
	}
	defer root.Close()

	var checksum atomic.Uint64
	var group errgroup.Group
	descriptor := int(root.Fd())
	for batch := range slices.Chunk(paths, len(paths)/statWorkerCount+1) {
		group.Go(func() (err error) {
			var state []byte
			for _, path := range batch {
				if state, err = appendState(state[:0], descriptor, path); err != nil {
					return fmt.Errorf("read stub %q: %w", path, err)
				}
				checksum.Add(xxhash.Sum64(state))
			}
			return nil
		})
	}
	err = group.Wait()
	return checksum.Load(), err
}

func (t *tree) compareStates(paths []string, appendState stateAppender, expected uint64) error {
	actual, err := t.sumStates(paths, appendState)
	if err == nil && actual != expected {
		return errors.New("its files have changed since they were written")
	}
	return err
}

func (t *tree) writeStubChecksum(paths []string) error {
	checksum, err := t.sumStates(paths, appendStubState)
	if err != nil {
		return err
	}
	return os.WriteFile(t.getPath(checksumFile), strconv.AppendUint(nil, checksum, 10), 0o600)
}

// compareAllStubs fails for a tree of release 2, which has no checksumFile.
func (t *tree) compareAllStubs() error {
	content, readErr := os.ReadFile(t.getPath(checksumFile))
	expected, err := strconv.ParseUint(string(content), 10, 64)
	if err := errors.Join(readErr, err); err != nil {
		return err
	}
	root, err := os.OpenRoot(t.getPath(stubsDirectory))
	if err != nil {
		return err
	}
	defer root.Close()

	paths, err := appendSubtree(nil, root, ".")
	if err = errors.Join(err, t.compareStates(paths, appendStubState, expected)); err == nil {
		t.store.MarkVerified(t.getPath(verifiedFile))
	}
	return err
}
