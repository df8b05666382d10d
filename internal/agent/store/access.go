package store

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"
	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/object"
)

const (
	// BackgroundVerificationDelay leaves the disk to an application that has started without a verification of its image.
	BackgroundVerificationDelay = 10 * time.Second
	// accessClaimDuration bridges the time in which an application runs between two accesses.
	accessClaimDuration = time.Second
	// repairTimeout limits how long the accesses to one damaged object wait for the agent.
	repairTimeout      = 30 * time.Second
	repairPollInterval = 100 * time.Millisecond
)

// Location lets a process with another root directory open a store, and share fingerprints with other processes.
type Location struct {
	Directory string
	MountID   object.Digest
	// InstanceDirectory and MemoryInstanceDirectory are the paths of InstanceDirectories.
	InstanceDirectory, MemoryInstanceDirectory string
}

// GetLocation returns the argument of NewAccessVerifier.
func (s *Store) GetLocation() Location {
	onDisk, inMemory := s.InstanceDirectories()
	return Location{s.directory, s.getMountID(), onDisk, inMemory}
}

// AnnounceRepairs makes the accesses to a damaged object wait for its repair, until the result is closed.
func (s *Store) AnnounceRepairs() io.Closer {
	holder := s.openClaimHolder()
	holder.addClaim(repairClaim)
	return holder
}

// AccessVerifier verifies single objects before an application reads them. It is safe for concurrent use, and lasts as long as
// its process.
type AccessVerifier struct {
	store *Store
	// getFingerprints waits for the first read of the fingerprint file, which overlaps the start of the container.
	getFingerprints func() *fingerprintSet
	claims          claimHolder
	hashes          singleflight.Group
	// repairDeadlines has a time.Time for each damaged object.Digest.
	repairDeadlines sync.Map
	// accepted has a key for each object.Digest for which WaitForObject has succeeded.
	accepted sync.Map
}

// NewAccessVerifier writes nothing.
func NewAccessVerifier(location Location) *AccessVerifier {
	s := newStoreAt(location.Directory, func() object.Digest { return location.MountID })
	s.location = &location
	v := &AccessVerifier{store: s, getFingerprints: sync.OnceValue(s.readFingerprints), claims: s.openClaimHolder()}
	go v.getFingerprints()
	return v
}

// VerifyObject succeeds if the object is intact, by the test of VerifyPinnedImage. It reads through the page cache, from which the
// application will read. It quarantines a corrupt object.
func (v *AccessVerifier) VerifyObject(ctx context.Context, digest object.Digest) error {
	_, err, _ := v.hashes.Do(digest.Hex(), func() (any, error) {
		if v.isUnchanged(digest) {
			return nil, nil
		}
		return nil, v.rehashObject(ctx, digest)
	})
	return err
}

func (v *AccessVerifier) isUnchanged(digest object.Digest) bool {
	var stat unix.Stat_t
	if _, isSuspect := v.store.loadSuspects()[digest]; isSuspect || unix.Stat(v.store.GetObjectPath(digest), &stat) != nil {
		return false
	}
	current := v.store.computeFingerprint(digest, &stat)
	if !v.getFingerprints().contains(current) {
		v.getFingerprints().refresh()
	}
	return v.getFingerprints().contains(current)
}

func (v *AccessVerifier) rehashObject(ctx context.Context, digest object.Digest) error {
	hashContext, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		for notify.Sleep(hashContext, accessClaimDuration/2) == nil {
			v.claims.extendAccessClaim(accessClaimDuration)
		}
	}()
	v.claims.extendAccessClaim(accessClaimDuration)
	defer v.claims.extendAccessClaim(accessClaimDuration)

	source := readFromCache
	if v.getFingerprints().isFileIgnored { // The page cache may hide damage that another process has found.
		source = readFromDisk
	}
	verified, err := v.store.rehashObject(ctx, digest, source)
	if err == nil {
		v.store.recordFingerprints([]fingerprint{verified})
	}
	return err
}

// WaitForObject is VerifyObject, but reports a damaged object and, while an agent runs, waits for its repair.
func (v *AccessVerifier) WaitForObject(ctx context.Context, digest object.Digest) error {
	err := v.VerifyObject(ctx, digest)
	if errors.Is(err, object.ErrNotFound) {
		deadline, isReported := v.repairDeadlines.LoadOrStore(digest, time.Now().Add(repairTimeout))
		if !isReported {
			v.store.requestRecheck()
		}
		for err != nil && time.Now().Before(deadline.(time.Time)) && v.claims.isClaimedByOther(repairClaim) && notify.Sleep(ctx, repairPollInterval) == nil {
			err = v.VerifyObject(ctx, digest)
		}
	}
	if err == nil {
		v.repairDeadlines.Delete(digest)
		v.accepted.Store(digest, nil)
	}
	return err
}

// AreAcceptedObjectsIntact applies the test of VerifyPinnedImage to the objects for which WaitForObject has succeeded.
func (v *AccessVerifier) AreAcceptedObjectsIntact(ctx context.Context) bool {
	var digests []object.Digest
	for digest := range v.accepted.Range {
		digests = append(digests, digest.(object.Digest))
	}
	v.getFingerprints().refresh()
	missing, err := v.store.checkFingerprints(ctx, digests, v.getFingerprints(), sweepForStart)
	return err == nil && len(missing) == 0
}

// VerifyRemainingFiles verifies all files of the manifest root, with a low priority, and reports any damage.
func (v *AccessVerifier) VerifyRemainingFiles(ctx context.Context, root object.Digest) {
	if missing, err := v.store.checkImageFiles(ctx, root, sweepInBackground); len(missing) > 0 || errors.Is(err, object.ErrNotFound) {
		slog.Warn("the running image is damaged", "manifest", root, "damaged_file_count", len(missing), "error", err)
		v.store.requestRecheck()
	}
}
