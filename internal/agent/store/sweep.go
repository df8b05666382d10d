package store

import (
	"cmp"
	"context"
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/base/directread"
	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/object"
)

// A sweep hashes many objects at the disk's limit. It bypasses the page cache, reads small objects in the order of the disk, and
// divides the work with the sweeps of other processes. It only ever finds an object intact: checkObjects decides about the others.

// sweepMode is the purpose of a sweep.
type sweepMode struct {
	// workerCount times directread.BufferSize is what a sweep has in flight, and what another program's request may wait for.
	workerCount int
	// rehashesAll ignores fingerprints and the work of other sweeps.
	rehashesAll bool
}

var (
	sweepForStart     = sweepMode{workerCount: workerCount}
	sweepInBackground = sweepMode{workerCount: 3}
	sweepForCommand   = sweepMode{workerCount: workerCount, rehashesAll: true}
	sweepForScrub     = sweepMode{workerCount: 2, rehashesAll: true}
)

const (
	maxSmallObjectSize = directread.BufferSize / 2
	regionSize         = 8 << 20
	claimPollInterval  = 10 * time.Millisecond
	// A sweep waits for another's task for minTaskTimeout, plus the time to read it at minTaskRate bytes per second.
	minTaskTimeout, minTaskRate = time.Second, 100e6
	// maxYieldDelay precedes each read while an AccessVerifier has the access claim.
	maxYieldDelay = 250 * time.Millisecond
)

// sweptObject is an object that a sweep has yet to hash.
type sweptObject struct {
	digest object.Digest
	size   int64
	// position is the result of directread.File.Locate for a small object.
	position    uint64
	fingerprint fingerprint
}

// sweepTask is one large object, or the small objects of one region. All sweeps derive the same claim from it.
type sweepTask struct {
	claim   claim
	objects []sweptObject
}

type sweep struct {
	store        *Store
	mode         sweepMode
	fingerprints *fingerprintSet
	claims       claimHolder

	// mutex protects the following fields.
	mutex sync.Mutex
	// queues has the tasks with small objects and those with a large one. Reading both at once overlaps the disk's limits on
	// requests and on bytes.
	queues [2][]sweepTask
	// deferred has the tasks that another sweep had claimed.
	deferred   []sweepTask
	unresolved []object.Digest
}

// sweepObjects records the fingerprints of the intact objects among digests, which may repeat. It returns the distinct digests
// that it cannot show to be intact.
func (s *Store) sweepObjects(ctx context.Context, digests []object.Digest, fingerprints *fingerprintSet, mode sweepMode) (unresolved []object.Digest, err error) {
	current := &sweep{store: s, mode: mode, fingerprints: fingerprints, claims: s.openClaimHolder()}
	defer current.claims.Close()
	objects, err := current.selectObjects(ctx, digests)
	if err != nil {
		return nil, err
	}
	current.queues = planTasks(objects)

	group, ctx := errgroup.WithContext(ctx)
	for worker := range min(mode.workerCount, len(current.queues[0])+len(current.queues[1])) {
		group.Go(func() error { return current.runWorker(ctx, worker%len(current.queues)) })
	}
	err = group.Wait()
	slices.SortFunc(current.unresolved, object.Digest.Compare)
	return slices.Compact(current.unresolved), err
}

// selectObjects returns the objects to hash, and sets s.unresolved to those that are absent, suspect or modified.
func (s *sweep) selectObjects(ctx context.Context, digests []object.Digest) (objects []sweptObject, err error) {
	suspects, isResolvable := s.store.loadSuspects(), make([]bool, len(digests))
	err = s.store.statObjects(ctx, digests, func(index int, stat *unix.Stat_t) error {
		digest := digests[index]
		if _, isSuspect := suspects[digest]; isSuspect || stat == nil {
			return nil
		}
		selected := sweptObject{digest: digest, size: stat.Size, fingerprint: s.store.computeFingerprint(digest, stat)}
		if !s.mode.rehashesAll && s.fingerprints.contains(selected.fingerprint) {
			isResolvable[index] = true
		} else if hasVerifiedModTime(digest, stat) && !mayHaveInflatedSize(stat) && s.locateObject(&selected) == nil {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			isResolvable[index], objects = true, append(objects, selected)
		}
		return nil
	})

	for index, digest := range digests {
		if !isResolvable[index] {
			s.unresolved = append(s.unresolved, digest)
		}
	}
	return objects, err
}

func (s *sweep) locateObject(selected *sweptObject) error {
	if selected.size > maxSmallObjectSize {
		return nil
	}
	file, err := directread.Open(s.store.GetObjectPath(selected.digest))
	if err != nil {
		return err
	}
	selected.position = file.Locate()
	return file.Close()
}

// planTasks puts the largest objects first, because only one worker can hash an object.
func planTasks(objects []sweptObject) (queues [2][]sweepTask) {
	slices.SortFunc(objects, func(left, right sweptObject) int {
		return cmp.Or(cmp.Compare(left.position, right.position), cmp.Compare(right.size, left.size), left.digest.Compare(right.digest))
	})
	objects = slices.CompactFunc(objects, func(left, right sweptObject) bool { return left.digest == right.digest })

	for len(objects) > 0 {
		first, queue, count := objects[0], 0, 1
		task := sweepTask{claim: firstRegionClaim + claim(first.position/regionSize)}
		if first.size > maxSmallObjectSize {
			queue, task.claim = 1, firstObjectClaim+claim(binary.LittleEndian.Uint64(first.digest[:])>>3)
		} else {
			for count < len(objects) && objects[count].size <= maxSmallObjectSize && objects[count].position/regionSize == first.position/regionSize {
				count++
			}
		}
		task.objects, objects = objects[:count], objects[count:]
		queues[queue] = append(queues[queue], task)
	}
	return queues
}

func (s *sweep) runWorker(ctx context.Context, preferredQueue int) error {
	reader, err := directread.NewReader()
	if err != nil {
		return err
	}
	defer reader.Close()

	for ctx.Err() == nil {
		task, found := s.takeTask(preferredQueue)
		if !found {
			break
		}
		if !s.mode.rehashesAll {
			s.waitWhileClaimed(ctx, func() claim { return task.claim }, task.computeTimeout())
			s.claims.addClaim(task.claim)
			s.fingerprints.refresh()
			task.objects = slices.DeleteFunc(task.objects, func(selected sweptObject) bool { return s.fingerprints.contains(selected.fingerprint) })
		}
		s.hashTask(ctx, reader, task)
		s.claims.removeClaim(task.claim)
	}
	return ctx.Err()
}

// takeTask returns a task that another sweep has claimed only after all others.
func (s *sweep) takeTask(preferredQueue int) (task sweepTask, found bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, queue := range []*[]sweepTask{&s.queues[preferredQueue], &s.queues[1-preferredQueue]} {
		for len(*queue) > 0 {
			task, *queue = (*queue)[0], (*queue)[1:]
			if s.mode.rehashesAll || !s.claims.isClaimedByOther(task.claim) {
				return task, true
			}
			s.deferred = append(s.deferred, task)
		}
	}
	if len(s.deferred) == 0 {
		return sweepTask{}, false
	}
	task, s.deferred = s.deferred[0], s.deferred[1:]
	return task, true
}

func (t sweepTask) computeTimeout() time.Duration {
	var totalSize int64
	for _, selected := range t.objects {
		totalSize += selected.size
	}
	return minTaskTimeout + time.Duration(float64(totalSize)/minTaskRate*float64(time.Second))
}

func (s *sweep) waitWhileClaimed(ctx context.Context, getTarget func() claim, timeout time.Duration) {
	for deadline := time.Now().Add(timeout); ctx.Err() == nil && s.claims.isClaimedByOther(getTarget()) && time.Now().Before(deadline); {
		_ = notify.Sleep(ctx, claimPollInterval) // The loop checks ctx.
	}
}
