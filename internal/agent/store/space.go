package store

import (
	"context"
	"errors"
	"fmt"
	"math"

	"github.com/dustin/go-humanize"
	"golang.org/x/sys/unix"
)

// freeSpaceMargin is left free for state files and the metadata images of mounts.
const freeSpaceMargin = 64 << 20

// ErrInsufficientSpace reports that the store's filesystem cannot hold an update.
var ErrInsufficientSpace = errors.New("insufficient disk space")

// GetFreeBytes returns the space that an unprivileged process may use on the store's filesystem.
func (s *Store) GetFreeBytes() (int64, error) {
	var stat unix.Statfs_t
	if err := unix.Statfs(s.directory, &stat); err != nil {
		return 0, fmt.Errorf("get free space of %s: %w", s.directory, err)
	}
	return int64(stat.Bavail) * stat.Frsize, nil
}

// EnsureFreeSpace checks that requiredBytes can be written, and collects older content if necessary.
// Call Batch.Reserve first for the objects that the update reuses. If the space is still lacking, the
// error wraps ErrInsufficientSpace.
func (s *Store) EnsureFreeSpace(ctx context.Context, requiredBytes int64) error {
	// The margin shrinks for a small update, which must not be refused on a small or nearly full disk.
	minFreeBytes := requiredBytes + min(requiredBytes, freeSpaceMargin)
	freeBytes, err := s.GetFreeBytes()
	if err != nil || freeBytes >= minFreeBytes {
		return err
	}
	_, collectErr := s.Collect(ctx, CollectOptions{BudgetBytes: math.MaxInt64, MinFreeBytes: minFreeBytes})
	if freeBytes, err = s.GetFreeBytes(); err != nil || freeBytes >= minFreeBytes {
		return err
	}
	return errors.Join(fmt.Errorf("%w in %s: %s required, %s free", ErrInsufficientSpace, s.directory,
		humanize.IBytes(uint64(minFreeBytes)), humanize.IBytes(uint64(freeBytes))), collectErr)
}
