package store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"

	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/object"
)

// objectFile is an open object. Read verifies the content; ReadAt does not.
type objectFile struct {
	store  *Store
	digest object.Digest
	file   *os.File
	stat   unix.Stat_t
	hasher *object.Hasher
	offset int64
	// readErr is io.EOF once all content has been read and verified.
	readErr error
}

// OpenObject implements object.Source. It rehashes an object that was modified since verification.
// A sequential read of a corrupt object returns an error that wraps object.ErrCorrupt instead of the
// last bytes, and quarantines the object.
func (s *Store) OpenObject(ctx context.Context, digest object.Digest) (object.Reader, error) {
	reader, err := s.openFile(s.GetObjectPath(digest), digest)
	if err != nil {
		return nil, err
	}
	if !hasVerifiedModTime(digest, &reader.stat) {
		if _, err := s.rehashObject(ctx, digest); err != nil {
			return nil, errors.Join(err, reader.Close())
		}
	}
	return reader, nil
}

func (s *Store) openFile(path string, digest object.Digest) (*objectFile, error) {
	file, err := openUnpolled(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w: %s", object.ErrNotFound, digest)
	}
	if err != nil {
		return nil, err
	}
	reader := &objectFile{store: s, digest: digest, file: file, hasher: object.NewHasher()}
	if err := unix.Fstat(int(file.Fd()), &reader.stat); err != nil {
		return nil, errors.Join(fmt.Errorf("stat %s: %w", path, err), file.Close())
	}
	return reader, nil
}

func (f *objectFile) Size() int64 { return f.stat.Size }

func (f *objectFile) Close() error { return f.file.Close() }

func (f *objectFile) ReadAt(buffer []byte, offset int64) (int, error) {
	return f.file.ReadAt(buffer, offset)
}

func (f *objectFile) Read(buffer []byte) (int, error) {
	if f.readErr != nil {
		return 0, f.readErr
	}
	count, err := f.file.ReadAt(buffer[:min(int64(len(buffer)), f.Size()-f.offset)], f.offset)
	_, _ = f.hasher.Write(buffer[:count]) // Hasher.Write never fails.
	f.offset += int64(count)
	if f.offset < f.Size() && !errors.Is(err, io.EOF) && !errors.Is(err, unix.EIO) {
		return count, err
	}
	if f.hasher.Info().Digest != f.digest {
		f.readErr = f.quarantineFile()
		return 0, f.readErr
	}
	f.readErr = io.EOF
	return count, nil
}

// quarantineFile moves the file out of the object directory, unless a repaired copy has replaced it. On
// success the returned error wraps both object.ErrCorrupt and object.ErrNotFound.
func (f *objectFile) quarantineFile() error {
	var current unix.Stat_t
	err := unix.Stat(f.file.Name(), &current)
	if err == nil && current.Ino == f.stat.Ino {
		slog.Warn("quarantining corrupt object", "digest", f.digest)
		if err = os.Rename(f.file.Name(), f.store.getPath(quarantineDirectory, f.digest.Hex())); err == nil {
			err = f.store.requestRecheck()
		}
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: %s: quarantine failed: %w", object.ErrCorrupt, f.digest, err)
	}
	return fmt.Errorf("%w: %s: %w and was quarantined", object.ErrNotFound, f.digest, object.ErrCorrupt)
}
