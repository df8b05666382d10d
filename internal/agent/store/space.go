package store

import (
	"context"
	"errors"
	"fmt"
	"math"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"
	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/object"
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

// ShortageError wraps ErrInsufficientSpace. MissingBytes is not positive if only inodes are lacking. After a
// collection, it excludes the unreferenced content that the next one removes if that ends the shortage.
type ShortageError struct {
	error
	MissingBytes int64
}

func (e ShortageError) Unwrap() error { return e.error }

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
	return s.storeSetting("limits", func(current *state) (isModified bool) {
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

// ExceedsConfiguredBudget reports whether Limits.BudgetBytes is set, readable and less than byteCount.
func (s *Store) ExceedsConfiguredBudget(byteCount int64) bool {
	current, err := s.readState()
	return err == nil && current.Limits.BudgetBytes != nil && byteCount > *current.Limits.BudgetBytes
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

// transientInodeCount covers the directories and temporary files of a batch or a download.
const transientInodeCount = 2 * stagingDirectoryCount

// SpaceRequest describes the writes for which an update needs space.
type SpaceRequest struct {
	Required Space
	// Accounted is what the same update has already written or reserved. It counts towards the default margin.
	Accounted Space
	// TemporaryBytes is the part of Required and Accounted that is released after the update. It may use most of the default margin.
	TemporaryBytes int64
	// IgnoresReservations is for small writes, which must not depend on the progress of another update.
	IgnoresReservations bool
	// Manifests are the images that the writes serve. If one is active and damaged, they may use the margin.
	Manifests []object.Digest
}

// spaceReservations holds a function for each running update of this process, which returns what that will still write.
type spaceReservations struct {
	// admissionMutex makes a check and the following reservation atomic.
	admissionMutex sync.Mutex
	// functions has keys of type *func() Space.
	functions sync.Map
	// namePrefix starts the names under which they are published.
	namePrefix string
	// readClock is readMonotonicClock, except in tests.
	readClock func() time.Duration
	// hasExpired means that other processes may have taken reserved space.
	hasExpired atomic.Bool
}

func (r *spaceReservations) sumSpace() (total Space) {
	for getRemaining := range r.functions.Range {
		total = total.Add((*getRemaining.(*func() Space))())
	}
	return total
}

// ReserveSpace calls CheckSpace. If that succeeds, the checks of all processes deduct the current result of getRemaining from the
// free space until release is called.
func (s *Store) ReserveSpace(request SpaceRequest, getRemaining func() Space) (release func(), err error) {
	s.reservations.admissionMutex.Lock()
	defer s.reservations.admissionMutex.Unlock()
	if err := s.CheckSpace(request); err != nil {
		return nil, err
	}

	// Of two concurrent processes, at least one sees the other in this second check. A lock would let a paused one block the other.
	withdraw := s.publishReservation(getRemaining)
	if err := s.CheckSpace(request); err != nil {
		withdraw()
		return nil, err
	}
	s.reservations.functions.Store(&getRemaining, nil)
	return func() {
		s.reservations.functions.Delete(&getRemaining)
		withdraw()
	}, nil
}

// CheckSpace returns an error that wraps ErrInsufficientSpace unless request fits within the stored Limits. It collects nothing.
func (s *Store) CheckSpace(request SpaceRequest) error {
	_, err := s.assessSpace(request)
	return err
}

// EnsureFreeSpace is EnsureSpace for a few files, with SpaceRequest.IgnoresReservations.
func (s *Store) EnsureFreeSpace(ctx context.Context, requiredBytes int64, manifests ...object.Digest) error {
	return s.EnsureRequestedSpace(ctx, SpaceRequest{Required: Space{requiredBytes, transientInodeCount}, IgnoresReservations: true, Manifests: manifests})
}

// EnsureSpace is EnsureRequestedSpace for an update that has written nothing.
func (s *Store) EnsureSpace(ctx context.Context, required Space) error {
	return s.EnsureRequestedSpace(ctx, SpaceRequest{Required: required})
}

// EnsureRequestedSpace is CheckSpace after a collection of older content, if that is necessary. Call Batch.Reserve first for
// the objects that the update reuses.
func (s *Store) EnsureRequestedSpace(ctx context.Context, request SpaceRequest) error {
	collection, err := s.assessSpace(request)
	if collection == nil {
		return err
	}
	collection.reclaimableBytes = new(int64)
	_, collectErr := s.Collect(ctx, *collection)
	if err = s.CheckSpace(request); err == nil {
		return nil
	}
	if shortage, found := errors.AsType[ShortageError](err); found && shortage.MissingBytes > *collection.reclaimableBytes {
		shortage.MissingBytes -= *collection.reclaimableBytes
		err = shortage
	}
	return errors.Join(err, collectErr)
}

func (s *state) isActiveAndDamaged(root object.Digest) bool {
	for _, p := range s.Pointers {
		if p.Active.Manifest == root && !s.isComplete(p.Active) {
			return true
		}
	}
	return false
}

// assessSpace returns the collection that request calls for, or nil, and the result of CheckSpace.
func (s *Store) assessSpace(request SpaceRequest) (*CollectOptions, error) {
	current, err := s.readState()
	if err != nil {
		return nil, err
	}
	required := request.Required
	if !request.IgnoresReservations { // They are read before the free space, so that no concurrent write is missed.
		required = required.Add(s.reservations.sumSpace()).Add(s.sumForeignReservations())
	}
	options, free, err := s.resolveLimits(current.Limits)
	if err != nil {
		return nil, err
	}

	// By default a small update proceeds on a nearly full disk: it may be the fix for what has filled the disk.
	margin := options.MinFree.limitTo(request.Required.Add(request.Accounted).Add(Space{Bytes: -request.TemporaryBytes}))
	margin.Bytes = max(margin.Bytes-request.TemporaryBytes, margin.Bytes/4)
	if current.Limits.MinFreeBytes != nil {
		margin.Bytes = options.MinFree.Bytes
	}
	if slices.ContainsFunc(request.Manifests, current.isActiveAndDamaged) { // The application cannot start without the repair.
		margin = Space{}
	}
	options.MinFree, options.RequiredFree = options.MinFree.Add(required), margin.Add(required)
	switch {
	case !free.isAtLeast(options.RequiredFree):
		err := fmt.Errorf("%w in %s: %s", ErrInsufficientSpace, s.directory, describeShortage(required, margin, free))
		return &options, ShortageError{err, options.RequiredFree.Bytes - free.Bytes}
	case !free.isAtLeast(options.MinFree) && slices.ContainsFunc(current.Manifests, current.isOlderImage):
		return &options, nil
	}
	return nil, nil
}

func describeShortage(required, margin, free Space) string {
	if free.Bytes >= required.Bytes+margin.Bytes {
		return fmt.Sprintf("%d inodes required and %d to leave free, %d free", required.Inodes, margin.Inodes, free.Inodes)
	}
	return fmt.Sprintf("%s required and %s to leave free (--min-free), %s free",
		humanize.IBytes(uint64(required.Bytes)), humanize.IBytes(uint64(margin.Bytes)), humanize.IBytes(uint64(free.Bytes)))
}
