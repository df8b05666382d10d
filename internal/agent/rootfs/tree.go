package rootfs

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/base/durable"
	"github.com/wisp-registry/wisp/internal/manifest"
)

// Entries of a tree directory.
const (
	stubImageFile = "stubs.ext4"
	// recordFile holds a stubRecord, and appears last. A tree without it is not used.
	recordFile = "stubs.json"
	// formerRecordFile marks a finished tree of release 3, which has a directory of stubs and which only that release uses.
	formerRecordFile = "record"
)

const (
	// entriesPerBlock is a lower bound on the entries that a typical tree holds in 4 KiB.
	entriesPerBlock    = 8
	checksumBufferSize = 256 << 10
)

var errNoSpaceForTree = errors.New("the data directory cannot hold a layer")

// tree is a locked directory with one overlay layer of stubs. It never changes once it has a record. No file of it is synced,
// because each is verified when it is read.
type tree struct {
	lock  *os.File
	store *store.Store
	stubLayer
}

// openTree locks the finished tree with that name. It does not verify the stubs.
func (m *Manager) openTree(name string) (_ *tree, err error) {
	opened := &tree{store: m.store}
	if opened.lock, err = lockDirectory(filepath.Join(m.treesDirectory, name), unix.LOCK_SH); err != nil {
		return nil, err
	}
	err = durable.ReadJSON(opened.getPath(recordFile), &opened.record)
	if errors.Is(err, fs.ErrNotExist) { // Another process may be writing the tree.
		return nil, errors.Join(err, opened.lock.Close())
	}
	if err == nil {
		opened.file, err = os.Open(opened.getPath(stubImageFile))
	}
	if err != nil {
		return nil, errors.Join(opened.withdraw(err), opened.lock.Close())
	}
	return opened, nil
}

func (t *tree) Close() error { return errors.Join(t.file.Close(), t.lock.Close()) }

func (t *tree) getName() string { return filepath.Base(t.lock.Name()) }

func (t *tree) getPath(name string) string { return filepath.Join(t.lock.Name(), name) }

// withdraw keeps later starts from using a tree that is damaged, and returns cause. Mounts keep their open file.
func (t *tree) withdraw(cause error) error {
	removalErr := os.RemoveAll(t.getPath(recordFile))
	return errors.Join(fmt.Errorf("layer %s is damaged: %w", t.lock.Name(), cause), removalErr, t.store.AdvanceQuarantineStamp())
}

// verifyStubs reads the whole stub image, which also spares the mount small reads from the disk.
func (t *tree) verifyStubs() error {
	_ = unix.Fadvise(int(t.file.Fd()), 0, 0, unix.FADV_SEQUENTIAL) // Advice does not fail on an open regular file.
	return t.verifyContent(t.file)
}

// verifyContent withdraws the tree unless content matches its record.
func (t *tree) verifyContent(content io.Reader) error {
	checksum := newStubChecksum(t.getName())
	_, err := io.CopyBuffer(checksum, struct{ io.Reader }{content}, make([]byte, checksumBufferSize))
	if err == nil && checksum.Sum64() != t.record.Checksum {
		err = fmt.Errorf("%s has the checksum %#x, expected %#x", stubImageFile, checksum.Sum64(), t.record.Checksum)
	}
	if err != nil {
		// If the disk refuses the withdrawal, the next start must find the damage too.
		_ = unix.Fadvise(int(t.file.Fd()), 0, 0, unix.FADV_DONTNEED) // Advice does not fail on an open regular file.
		return errors.Join(t.markInstances(), t.withdraw(err))
	}
	return nil
}

// createTree writes the stubs of entries into a new tree. Call writeRecord next.
func (m *Manager) createTree(ctx context.Context, request layerRequest, prefix string, entries []manifest.Entry) (*tree, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	var reservedBytes int64
	if request.isForLaterStart { // A start may use the application's space, since it is the application's own.
		reservedBytes = m.store.GetConfiguredMinFreeBytes()
	}
	if !canHoldLayer(filepath.Dir(m.treesDirectory), len(entries)/entriesPerBlock+minWritableInodeCount, reservedBytes) {
		return nil, errNoSpaceForTree
	}
	lock, err := createLockedDirectory(m.treesDirectory, prefix)
	if err != nil {
		return nil, err
	}
	created := &tree{lock: lock, store: m.store}
	if err := created.writeStubs(entries); err != nil {
		return nil, errors.Join(fmt.Errorf("write layer %s: %w", lock.Name(), err), os.RemoveAll(lock.Name()), lock.Close())
	}
	return created, nil
}

func (t *tree) writeStubs(entries []manifest.Entry) error {
	file, err := os.OpenFile(t.getPath(stubImageFile), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	t.stubLayer, err = writeStubLayer(file, t.getName(), entries)
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	t.file, err = os.Open(file.Name()) // A writer would keep the filesystem from becoming read-only.
	return err
}

func (t *tree) writeRecord() error {
	encoded, err := durable.EncodeJSON(t.record)
	if err != nil {
		return err
	}
	temporaryPath := t.getPath(recordFile + ".new")
	if err := os.WriteFile(temporaryPath, encoded, 0o600); err != nil {
		return err
	}
	return os.Rename(temporaryPath, t.getPath(recordFile))
}
