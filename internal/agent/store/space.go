package store

import (
	"context"
	"errors"
	"fmt"
	"math"
	"reflect"
	"slices"

	"github.com/dustin/go-humanize"
	"golang.org/x/sys/unix"
)

const (
	// DefaultBudgetBytes is the default of Limits.BudgetBytes.
	DefaultBudgetBytes = 4 << 30
	// blockSize is the allocation unit of ext4, XFS, btrfs and f2fs.
	blockSize = 4096
	// defaultMinFreeDivisor selects the part of a filesystem that stays free, up to maxDefaultMinFree.
	defaultMinFreeDivisor = 10
)

var maxDefaultMinFree = Space{Bytes: 4 << 30, Inodes: 1 << 16}

// ErrInsufficientSpace reports that the store's filesystem cannot hold an update.
var ErrInsufficientSpace = errors.New("insufficient disk space")

// Limits is the use of the disk that an operator has configured. A nil field selects its default.
type Limits struct {
	// BudgetBytes is the disk space for objects that only older images use.
	BudgetBytes *int64 `json:"budget_bytes,omitempty"`
	// MinFreeBytes is left to other programs: older images are removed to keep it free, and an update waits rather
	// than use it. The default delays an update only if that would leave less than it takes.
	MinFreeBytes *int64 `json:"min_free_bytes,omitempty"`
}

// Space is an amount of both resources that a filesystem can exhaust.
type Space struct{ Bytes, Inodes int64 }

// ComputeSpace returns what files of the given sizes occupy, at most.
func ComputeSpace(sizes []int64) Space {
	space := Space{Inodes: int64(len(sizes))}
	for _, size := range sizes {
		space.Bytes += (size + blockSize - 1) / blockSize * blockSize
	}
	return space
}

// Add returns the sum of s and other.
func (s Space) Add(other Space) Space { return Space{s.Bytes + other.Bytes, s.Inodes + other.Inodes} }

func (s Space) limitTo(other Space) Space {
	return Space{min(s.Bytes, other.Bytes), min(s.Inodes, other.Inodes)}
}

func (s Space) isAtLeast(other Space) bool { return s.Bytes >= other.Bytes && s.Inodes >= other.Inodes }

// measureFilesystem returns what an unprivileged process may use, and the default of what stays free.
func (s *Store) measureFilesystem() (free, defaultMinFree Space, err error) {
	var stat unix.Statfs_t
	if err := unix.Statfs(s.directory, &stat); err != nil {
		return free, defaultMinFree, fmt.Errorf("get free space of %s: %w", s.directory, err)
	}

	free = Space{int64(stat.Bavail) * stat.Frsize, int64(min(stat.Ffree, math.MaxInt32))}
	if stat.Files == 0 { // The filesystem allocates inodes from its free blocks.
		free.Inodes = math.MaxInt32
	}
	defaultMinFree = Space{int64(stat.Blocks) * stat.Frsize / defaultMinFreeDivisor, int64(stat.Files / defaultMinFreeDivisor)}
	return free, defaultMinFree.limitTo(maxDefaultMinFree), nil
}

// SetLimits durably stores limits for all processes that use the store.
func (s *Store) SetLimits(limits Limits) error {
	return s.updateState(func(current *state) (isModified bool) {
		if isModified = !reflect.DeepEqual(current.Limits, limits); isModified {
			current.Limits, current.ReplacedBytes = limits, unknownReplacedBytes
		}
		return isModified
	})
}

// resolveLimits returns the collection that enforces limits, and the free space.
func (s *Store) resolveLimits(limits Limits) (options CollectOptions, free Space, err error) {
	options.BudgetBytes = DefaultBudgetBytes
	free, options.MinFree, err = s.measureFilesystem()
	if limits.BudgetBytes != nil {
		options.BudgetBytes = *limits.BudgetBytes
	}
	if limits.MinFreeBytes != nil {
		options.MinFree.Bytes = *limits.MinFreeBytes
	}
	return options, free, err
}

// EnforceLimits calls Collect with the stored Limits.
func (s *Store) EnforceLimits(ctx context.Context) (CollectResult, error) {
	current, err := s.readState()
	if err != nil {
		return CollectResult{}, err
	}
	options, _, err := s.resolveLimits(current.Limits)
	if err != nil {
		return CollectResult{}, err
	}

	options.BudgetBytes -= options.BudgetBytes / deferredBudgetDivisor
	return s.Collect(ctx, options)
}

// ShouldFreeSpace reports whether less than the minimum is free while the store holds an older image. It costs little.
func (s *Store) ShouldFreeSpace() (bool, error) {
	current, err := s.readState()
	if err != nil {
		return false, err
	}
	options, free, err := s.resolveLimits(current.Limits)
	return err == nil && !free.isAtLeast(options.MinFree) && slices.ContainsFunc(current.Manifests, current.isOlderImage), err
}

// EnsureFreeSpace is EnsureSpace for a few large files.
func (s *Store) EnsureFreeSpace(ctx context.Context, requiredBytes int64) error {
	return s.EnsureSpace(ctx, Space{Bytes: requiredBytes, Inodes: transientInodeCount})
}

// transientInodeCount covers the directories and temporary files of a batch or a download.
const transientInodeCount = 2 * stagingDirectoryCount

// EnsureSpace checks that required can be written within the stored Limits, and collects older content if necessary.
// Call Batch.Reserve first for the objects that the update reuses. If the space is still lacking, the
// error wraps ErrInsufficientSpace.
func (s *Store) EnsureSpace(ctx context.Context, required Space) error {
	current, err := s.readState()
	if err != nil {
		return err
	}
	options, free, err := s.resolveLimits(current.Limits)
	if err != nil {
		return err
	}

	// By default a small update proceeds on a nearly full disk: it may be the fix for what has filled the disk.
	margin := options.MinFree.limitTo(required)
	if current.Limits.MinFreeBytes != nil {
		margin.Bytes = options.MinFree.Bytes
	}
	options.MinFree, options.RequiredFree = options.MinFree.Add(required), margin.Add(required)
	if free.isAtLeast(options.RequiredFree) && (free.isAtLeast(options.MinFree) || !slices.ContainsFunc(current.Manifests, current.isOlderImage)) {
		return nil
	}

	_, collectErr := s.Collect(ctx, options)
	if free, _, err = s.measureFilesystem(); err != nil || free.isAtLeast(options.RequiredFree) {
		return err
	}
	return errors.Join(fmt.Errorf("%w in %s: %s", ErrInsufficientSpace, s.directory, describeShortage(required, margin, free)), collectErr)
}

func describeShortage(required, margin, free Space) string {
	if free.Bytes >= required.Bytes+margin.Bytes {
		return fmt.Sprintf("%d inodes required and %d to leave free, %d free", required.Inodes, margin.Inodes, free.Inodes)
	}
	return fmt.Sprintf("%s required and %s to leave free (--min-free), %s free",
		humanize.IBytes(uint64(required.Bytes)), humanize.IBytes(uint64(margin.Bytes)), humanize.IBytes(uint64(free.Bytes)))
}
