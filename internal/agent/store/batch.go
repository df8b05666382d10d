package store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"sync/atomic"

	"github.com/wisp-registry/wisp/internal/base/durable"
	"github.com/wisp-registry/wisp/internal/object"
)

// A batch commits itself at these limits, which bound the work that a crash loses. A commit rewrites a directory block for each
// object until it has about as many as the directories have blocks, so the limits grow with what the batch has committed.
const (
	minCommitCount = 8192
	minCommitBytes = 256 << 20
	// commitBytesDivisor divides the committed bytes, where the result exceeds minCommitBytes.
	commitBytesDivisor = 4
)

// Batch adds the objects of one update to the store and protects them, and the objects passed to
// Reserve, from collection until Close or the end of the process. It is an object.Sink and an
// object.Source, and is safe for concurrent use.
//
// An update calls NewBatch, Reserve, PutObject, Commit, Store.SetReady, Close and Store.Collect.
type Batch struct {
	store *Store
	// directory is locked. It holds the staging area and the reservation file.
	directory *os.File
	staging   stagingArea

	commitMutex sync.Mutex
	// syncErr is permanent: the kernel reports a writeback error once, and the data may be lost.
	syncErr error
	// backgroundErr is the failure of a StartCommit, until a PutObject has reported it.
	backgroundErr atomic.Pointer[error]

	mutex       sync.Mutex
	stagedFiles map[object.Digest]stagedFile
	// recent has the sizes and the number of the objects that were staged since the last commit began, and earlier those of the others.
	recent, earlier Space
	pins            []*os.File
}

// NewBatch starts a batch. The caller must close it. Unless the store has no image, and so no application of its own,
// the batch is paced like one of NewPacedBatch.
func (s *Store) NewBatch() (*Batch, error) {
	current, err := s.readState()
	isEmpty := err == nil && len(current.Manifests) == 0
	return s.newBatch(!isEmpty)
}

// NewPacedBatch starts a batch that writes its files back in short bursts, so that other programs hardly wait for the disk.
// That costs one request for each file.
func (s *Store) NewPacedBatch() (*Batch, error) { return s.newBatch(true) }

func (s *Store) newBatch(isPaced bool) (*Batch, error) {
	if err := s.createLayout(); err != nil {
		return nil, fmt.Errorf("create batch: %w", err)
	}
	directory, err := s.createBatchDirectory("")
	if err != nil {
		return nil, fmt.Errorf("create batch: %w", err)
	}
	b := &Batch{store: s, directory: directory, staging: stagingArea{store: s, path: directory.Name()}, stagedFiles: map[object.Digest]stagedFile{}}
	if isPaced {
		b.staging.writeback = durable.NewWriteback(&s.pacer)
	}
	return b, nil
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
	if err := b.backgroundErr.Swap(nil); err != nil {
		return object.Info{}, *err
	}
	file, info, err := b.staging.writeFile(object.NewHashingReader(content))
	if err != nil {
		return object.Info{}, fmt.Errorf("store object: %w", err)
	}
	isNew, isFull := b.addStagedFile(file, info)
	if !isNew {
		return info, b.staging.removeFile(file)
	}
	if isFull {
		b.StartCommit(ctx)
	}
	return info, nil
}

func (b *Batch) addStagedFile(file stagedFile, info object.Info) (isNew, isFull bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if _, found := b.stagedFiles[info.Digest]; found {
		return false, false
	}
	b.stagedFiles[info.Digest] = file
	b.recent = b.recent.Add(Space{Bytes: info.Size, Inodes: 1})
	hasEnoughFiles := b.recent.Inodes >= max(minCommitCount, b.earlier.Inodes)
	hasEnoughBytes := b.recent.Bytes >= max(minCommitBytes, b.earlier.Bytes/commitBytesDivisor)
	return true, hasEnoughFiles || hasEnoughBytes
}

// IsStaged reports, without a system call, whether b has an uncommitted object.
func (b *Batch) IsStaged(digest object.Digest) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	_, isStaged := b.stagedFiles[digest]
	return isStaged
}

// OpenObject implements object.Source over the staged objects and the store.
func (b *Batch) OpenObject(ctx context.Context, digest object.Digest) (object.Reader, error) {
	b.mutex.Lock()
	file, isStaged := b.stagedFiles[digest]
	b.mutex.Unlock()
	if isStaged {
		path := b.staging.getPath(file)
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

// Close discards uncommitted objects and releases the reservations. No PutObject or Commit may be running.
func (b *Batch) Close() error {
	b.commitMutex.Lock() // It waits for StartCommit.
	defer b.commitMutex.Unlock()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, pin := range b.pins {
		pin.Close()
	}
	b.staging.closeDirectories()
	return errors.Join(os.RemoveAll(b.directory.Name()), b.directory.Close())
}
