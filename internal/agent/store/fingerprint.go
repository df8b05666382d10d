package store

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/object"
)

// The store has two tests for "unchanged since verification". Neither reads a clock.
//
// Updates test the mtime, which verification sets to a function of the digest and size and which any
// write resets. The test is stateless and unaffected by new hardlinks.
//
// Starting an image tests the fingerprint, which also covers the inode number and the ctime, so it
// detects a write that restored the mtime.
//
// No inode shows what happened to an unmounted disk. So a fingerprint also covers the mount ID, and updates test
// fingerprints too until verifiedFile matches.

// A verified mtime is one of the verifiedSizeModulus seconds from firstVerifiedSecond on: the years 1978 to 1995.
const firstVerifiedSecond, verifiedSizeModulus = 1 << 28, 1 << 29

func computeVerifiedModTime(digest object.Digest, size int64) time.Time {
	return time.Unix(firstVerifiedSecond+(int64(binary.LittleEndian.Uint32(digest[:]))+size)%verifiedSizeModulus, 0)
}

// decodeVerifiedSize returns the size, modulo verifiedSizeModulus, for which stat has the verified mtime.
func decodeVerifiedSize(digest object.Digest, stat *unix.Stat_t) int64 {
	seconds, _ := stat.Mtim.Unix()
	return (seconds - firstVerifiedSecond - int64(binary.LittleEndian.Uint32(digest[:]))) & (verifiedSizeModulus - 1)
}

// isReadableFile is false after damage to the mode of an object.
func isReadableFile(stat *unix.Stat_t) bool {
	return stat.Mode&unix.S_IFMT == unix.S_IFREG && stat.Mode&unix.S_IRUSR != 0
}

// mayHaveInflatedSize reports holes so large that the size may have a flipped bit which the mtime does not cover.
func mayHaveInflatedSize(stat *unix.Stat_t) bool {
	const statBlockSize = 512
	return stat.Size-stat.Blocks*statBlockSize >= verifiedSizeModulus/2
}

func hasVerifiedModTime(digest object.Digest, stat *unix.Stat_t) bool {
	return isReadableFile(stat) && time.Unix(stat.Mtim.Unix()).Equal(computeVerifiedModTime(digest, stat.Size))
}

func setVerifiedModTime(path string, info object.Info) error {
	return os.Chtimes(path, time.Time{}, computeVerifiedModTime(info.Digest, info.Size))
}

// A fingerprint is a hash of an object's digest, its inode state and the mount ID. The fingerprint file is an unordered
// array of the fingerprints of verified objects. It is a cache: a lost or torn record costs one rehash.
type fingerprint uint64

const fingerprintSize = 8

func (s *Store) computeFingerprint(digest object.Digest, stat *unix.Stat_t) fingerprint {
	mountID := s.getMountID()
	input := append(append(make([]byte, 0, 96), digest[:]...), mountID[:]...)
	for _, value := range [...]uint64{stat.Ino, uint64(stat.Size), uint64(stat.Mtim.Nano()), uint64(stat.Ctim.Nano())} {
		input = binary.LittleEndian.AppendUint64(input, value)
	}
	sum := sha256.Sum256(input)
	return fingerprint(binary.LittleEndian.Uint64(sum[:]))
}

func (s *Store) statFingerprint(digest object.Digest) (fingerprint, error) {
	var stat unix.Stat_t
	if err := unix.Stat(s.GetObjectPath(digest), &stat); err != nil {
		return 0, fmt.Errorf("stat object %s: %w", digest, err)
	}
	return s.computeFingerprint(digest, &stat), nil
}

// recordFingerprints appends to the fingerprint file. After a failure, such as a full disk, only this Store has them.
func (s *Store) recordFingerprints(fingerprints []fingerprint) {
	if len(fingerprints) == 0 {
		return
	}
	file, err := os.OpenFile(s.getPath(fingerprintFile), os.O_WRONLY|os.O_APPEND|os.O_CREATE, sharedFileMode)
	if err == nil {
		err = errors.Join(appendFingerprints(file, fingerprints), file.Close())
	}
	if err != nil {
		s.fingerprintWarning.Do(func() { slog.Warn("cannot record fingerprints; objects will be rehashed", "error", err) })
		for _, value := range fingerprints {
			s.unrecordedFingerprints.Store(value, nil)
		}
	}
}

func appendFingerprints(file *os.File, fingerprints []fingerprint) error {
	info, err := file.Stat()
	if err != nil {
		return err
	}
	paddingSize := -info.Size() & (fingerprintSize - 1) // Realigns the file after a torn append.
	data := make([]byte, paddingSize, (len(fingerprints)+1)*fingerprintSize)
	for _, value := range fingerprints {
		data = binary.LittleEndian.AppendUint64(data, uint64(value))
	}
	_, err = file.Write(data)
	return err
}

// replaceFingerprints rewrites the fingerprint file in place, which preserves its owner.
func (s *Store) replaceFingerprints(fingerprints []fingerprint) {
	if err := os.Truncate(s.getPath(fingerprintFile), 0); err != nil {
		slog.Warn("cannot compact fingerprints", "error", err)
	}
	s.recordFingerprints(fingerprints)
}
