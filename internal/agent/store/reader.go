package store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/base/durable"
	"github.com/wisp-registry/wisp/internal/base/immutable"
	"github.com/wisp-registry/wisp/internal/object"
)

// objectFile is an open object. Read verifies the content; ReadAt does not.
type objectFile struct {
	digest object.Digest
	file   *os.File
	stat   unix.Stat_t
	// handleDamage receives a disk error or errDigestMismatch, and returns the error for the caller.
	handleDamage func(cause error) error

	hasher *object.Hasher
	offset int64
	// readErr is io.EOF once all content has been read and verified.
	readErr error
}

// OpenObject implements object.Source. It rehashes an object that is suspect or was modified since verification.
// A sequential read of a corrupt object returns an error instead of the last bytes, and quarantines the object.
// The errors for corrupt and unreadable objects wrap both object.ErrCorrupt and object.ErrNotFound.
func (s *Store) OpenObject(ctx context.Context, digest object.Digest) (object.Reader, error) {
	if _, isSuspect := s.findSuspect(digest); isSuspect {
		if _, err := s.rehashObject(ctx, digest, readFromDisk); err != nil {
			return nil, err
		}
	}

	reader, err := s.openStoredFile(ctx, digest)
	if err != nil {
		return nil, err
	}
	if !hasVerifiedModTime(digest, &reader.stat) {
		if _, err := s.rehashObject(ctx, digest, readFromCache); err != nil {
			return nil, errors.Join(err, reader.Close())
		}
	}
	return reader, nil
}

func (s *Store) openStoredFile(ctx context.Context, digest object.Digest) (*objectFile, error) {
	path := s.GetObjectPath(digest)
	return openObjectFile(path, digest, func(cause error) error {
		if isDiskError(cause) {
			return s.markSuspect(digest, cause)
		}
		// The wrong bytes may be those of one read or of the page cache, so a second read decides.
		if _, err := s.rehashObject(ctx, digest, readFromDisk); err != nil {
			return err
		}
		evictCachedPages(path)
		return &unusableObjectError{digest, errors.New("a read returned other bytes than the disk holds")}
	})
}

func openObjectFile(path string, digest object.Digest, handleDamage func(error) error) (*objectFile, error) {
	reader := &objectFile{digest: digest, handleDamage: handleDamage, hasher: object.NewHasher()}
	var err error
	if reader.file, err = openUnpolled(path); err != nil {
		return nil, reader.convertError(err)
	}
	if err := unix.Fstat(int(reader.file.Fd()), &reader.stat); err != nil {
		return nil, errors.Join(reader.convertError(fmt.Errorf("stat %s: %w", path, err)), reader.Close())
	}
	return reader, nil
}

func (f *objectFile) convertError(err error) error {
	switch {
	case isAbsent(err):
		return fmt.Errorf("%w: %s", object.ErrNotFound, f.digest)
	case isDiskError(err):
		return f.handleDamage(err)
	case errors.Is(err, unix.EISDIR), errors.Is(err, unix.ENXIO), errors.Is(err, unix.ELOOP): // The inode is no regular file.
		return f.handleDamage(errDigestMismatch)
	}
	return err
}

func (f *objectFile) Size() int64 { return f.stat.Size }

// File lets a decoder map a large base.
func (f *objectFile) File() *os.File { return f.file }

// GetHasher implements object.HashingReader.
func (f *objectFile) GetHasher() *object.Hasher { return f.hasher }

func (f *objectFile) Close() error { return f.file.Close() }

func (f *objectFile) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := f.file.ReadAt(buffer, offset)
	return count, f.convertError(err)
}

func (f *objectFile) Read(buffer []byte) (int, error) {
	if f.readErr != nil {
		return 0, f.readErr
	}

	count, err := f.ReadAt(buffer[:min(int64(len(buffer)), f.Size()-f.offset)], f.offset)
	_, _ = f.hasher.Write(buffer[:count]) // Hasher.Write never fails.
	f.offset += int64(count)
	if f.offset < f.Size() && !errors.Is(err, io.EOF) {
		return count, err
	}

	if f.hasher.Info().Digest != f.digest {
		f.readErr = f.handleDamage(errDigestMismatch)
		return 0, f.readErr
	}
	f.readErr = io.EOF
	return count, nil
}

// readSource selects what a rehash verifies.
type readSource int

const (
	readFromCache readSource = iota
	readFromDisk
)

// rehashObject verifies an object, restores its mtime if necessary and returns its fingerprint. It reads a suspect
// object from the disk, and so it does before it quarantines one.
func (s *Store) rehashObject(ctx context.Context, digest object.Digest, source readSource) (fingerprint, error) {
	if found, isSuspect := s.findSuspect(digest); time.Now().Before(found.retryTime) {
		return 0, found.err
	} else if isSuspect {
		source = readFromDisk
	}

	path := s.GetObjectPath(digest)
	var stat unix.Stat_t
	err := hashFile(ctx, path, digest, source, &stat)
	if errors.Is(err, errDigestMismatch) && source == readFromCache {
		evictCachedPages(path)
		err = hashFile(ctx, path, digest, readFromDisk, &stat)
	}

	switch {
	case errors.Is(err, errDigestMismatch):
		return 0, s.quarantineObject(digest, stat.Ino)
	case isDiskError(err):
		return 0, s.markSuspect(digest, err)
	case isAbsent(err):
		s.clearSuspect(digest)
		return 0, fmt.Errorf("%w: %s", object.ErrNotFound, digest)
	case err != nil:
		return 0, err
	}

	s.clearSuspect(digest)
	// On a read-only filesystem the mtime remains, and the next lookup rehashes the object again.
	if hasVerifiedModTime(digest, &stat) || setVerifiedModTime(path, object.Info{Digest: digest, Size: stat.Size}) != nil {
		return s.computeFingerprint(digest, &stat), nil
	}
	return s.statFingerprint(digest)
}

// hashFile returns errDigestMismatch unless path has the expected content. It sets stat before it reads.
func hashFile(ctx context.Context, path string, expected object.Digest, source readSource, stat *unix.Stat_t) (err error) {
	if err := unix.Lstat(path, stat); err != nil {
		return &fs.PathError{Op: "stat", Path: path, Err: err}
	}
	if !isReadableFile(stat) || stat.Size > object.MaxSize {
		return errDigestMismatch
	}
	var reader io.ReadCloser
	if source == readFromDisk {
		reader, err = durable.OpenUncached(path)
	} else {
		reader, err = openUnpolled(path)
	}
	if err != nil {
		return err
	}
	defer reader.Close()

	buffer, _ := readBufferPool.Get().(*[copyBufferSize]byte)
	defer readBufferPool.Put(buffer)
	hasher := object.NewHasher()
	// If a prefix has the digest, the inode's size is wrong, and the holes after that prefix could take hours to hash.
	prefixSize := decodeVerifiedSize(expected, stat)
	for offset := int64(0); err == nil; {
		if err = ctx.Err(); err != nil {
			break
		}
		var count int
		count, err = reader.Read(buffer[:])
		chunk := buffer[:count]
		if offset += int64(count); prefixSize < offset {
			prefixLength := count - int(offset-prefixSize)
			if _, _ = hasher.Write(chunk[:prefixLength]); hasher.Info().Digest == expected {
				return errDigestMismatch
			}
			chunk, prefixSize = chunk[prefixLength:], prefixSize+verifiedSizeModulus
		}
		_, _ = hasher.Write(chunk) // Hasher.Write never fails.
	}

	switch {
	case !errors.Is(err, io.EOF):
		return err
	case hasher.Info().Digest != expected:
		return errDigestMismatch
	}
	return nil
}

// quarantineObject moves a corrupt inode out of the object directory, unless a repaired copy has replaced it.
// It returns the error for the reader.
func (s *Store) quarantineObject(digest object.Digest, inodeNumber uint64) error {
	path := s.GetObjectPath(digest)
	var current unix.Stat_t
	err := unix.Lstat(path, &current)
	if err == nil && current.Ino == inodeNumber {
		s.markObjectUsers(digest)
		_ = os.Mkdir(s.getPath(quarantineDirectory), privateMode) // The rename reports a directory that is absent.
		quarantinePath := s.getPath(quarantineDirectory, digest.Hex())
		_ = immutable.RemoveAll(quarantinePath) // A rename cannot replace an inode of another type.
		err = immutable.RunUnprotected(path, func() error { return os.Rename(path, quarantinePath) })
		if err == nil {
			slog.Warn("quarantined a corrupt object", "digest", digest)
			s.clearSuspect(digest)
			s.requestRecheck()
		}
	}

	if err != nil && !isAbsent(unix.Lstat(path, &current)) {
		return s.markSuspect(digest, fmt.Errorf("%w, and it cannot be quarantined: %s", errDigestMismatch, err.Error()))
	}
	return &unusableObjectError{digest, errDigestMismatch}
}
