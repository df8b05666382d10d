package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/gc"
	"github.com/wisp-registry/wisp/internal/registry/kv"
	"github.com/wisp-registry/wisp/internal/registry/packstore"
)

const (
	pinDuration        = 10 * time.Minute
	pinRenewalInterval = time.Minute
	pinReleaseTimeout  = 5 * time.Second
	digestSize         = len(object.Digest{})
)

// pin keeps the objects or the newest packs of a snapshot that is being copied. Without it, a backup only needs more attempts.
type pin struct {
	// Roots is the object that holds the digests of VersionCount versions, and then those of the other objects.
	Roots         object.Digest `cbor:"1,keyasint"`
	VersionCount  int           `cbor:"2,keyasint"`
	RenewalUptime time.Duration `cbor:"3,keyasint"`
	// PackRevision replaces Roots in format 2. Collections leave the packs that were written after it.
	PackRevision int64 `cbor:"4,keyasint,omitempty"`
}

func (s Service) getPinTable() *kv.Table[pin] {
	return kv.NewTable[pin](s.Metadata.KV, "backup-pins")
}

// pinNewPacks keeps the packs that are written from now on. Those are all that a backup lacks after its first attempt, so
// the second one finishes. Older packs have no pin: a daily backup could otherwise suspend a daily collection forever.
func (s Service) pinNewPacks(ctx context.Context, pinID object.Digest) {
	if pinID.IsZero() {
		return
	}
	revision, revisionErr := s.Metadata.KV.ReadRevision(ctx)
	uptime, err := s.Metadata.Clock.GetUptime(ctx)
	if err = errors.Join(revisionErr, err); err == nil {
		_, err = s.getPinTable().Update(ctx, pinID.Hex(), func(earlier pin) pin {
			return pin{PackRevision: cmp.Or(earlier.PackRevision, revision), RenewalUptime: uptime}
		})
	}
	if err != nil {
		s.Logger.Warn("a backup continues without a pin", "error", err)
	}
}

// GetPinnedRevision implements gc.PackPinner.
func (s Service) GetPinnedRevision(ctx context.Context) (int64, error) {
	records, _, err := s.getPinTable().List(ctx, "")
	lowest := int64(math.MaxInt64)
	for _, record := range records {
		if record.Value.PackRevision != 0 {
			lowest = min(lowest, record.Value.PackRevision)
		}
	}
	return lowest, err
}

// readPinnedSnapshot repeats readSnapshot while one of its versions is deleted before the pin is committed.
func (s Service) readPinnedSnapshot(ctx context.Context, pinID object.Digest) (content protocol.MetadataSnapshot, err error) {
	for range maxAttemptCount {
		if content, err = s.readSnapshot(ctx, false); err != nil || pinID.IsZero() {
			break
		}
		if err := s.createPin(ctx, pinID, content); err != nil {
			s.Logger.Warn("a backup continues without a pin", "error", err) // A full disk must not prevent a backup.
			break
		}
		if isComplete, err := s.hasAllVersions(ctx, content.Versions); err != nil || isComplete {
			return content, err
		}
	}
	return content, err
}

func (s Service) hasAllVersions(ctx context.Context, digests []object.Digest) (bool, error) {
	versions, _, err := s.Metadata.Versions.Table().List(ctx, "")
	isStored := map[object.Digest]bool{}
	for _, version := range versions {
		isStored[version.Value.Reference().Digest] = true
	}
	return !slices.ContainsFunc(digests, func(digest object.Digest) bool { return !isStored[digest] }), err
}

func (s Service) createPin(ctx context.Context, pinID object.Digest, content protocol.MetadataSnapshot) error {
	var encoded bytes.Buffer
	for _, digest := range slices.Concat(content.Versions, listDistinctDigests(content.Objects)) {
		encoded.Write(digest[:])
	}
	// Collections skip the pack of an open writer.
	writer := s.Packs.NewWriter()
	defer writer.Close()
	info, putErr := writer.PutObject(ctx, &encoded)
	uptime, uptimeErr := s.Metadata.Clock.GetUptime(ctx)
	if err := errors.Join(putErr, uptimeErr, writer.Commit(ctx)); err != nil {
		return err
	}
	_, err := s.getPinTable().Update(ctx, pinID.Hex(), func(pin) pin {
		return pin{Roots: info.Digest, VersionCount: len(content.Versions), RenewalUptime: uptime}
	})
	return err
}

func (s Service) updatePin(ctx context.Context, request protocol.BackupPinRequest) (protocol.Empty, error) {
	return kv.RetryOnConflict(func() (protocol.Empty, error) {
		record, recordErr := s.getPinTable().Get(ctx, request.PinID.Hex())
		uptime, err := s.Metadata.Clock.GetUptime(ctx)
		switch err = errors.Join(recordErr, err); {
		case err != nil || !record.Exists():
		case request.IsReleased:
			_, err = gc.DeleteUnchanged(ctx, s.Metadata, s.getPinTable(), []kv.Record[pin]{record})
		default:
			record.Value.RenewalUptime = uptime
			_, err = s.getPinTable().CompareAndPut(ctx, record.Key, record.Revision, record.Value)
		}
		return protocol.Empty{}, err
	})
}

// ExpireRoots implements gc.RootProvider.
func (s Service) ExpireRoots(ctx context.Context) error {
	uptime, uptimeErr := s.Metadata.Clock.GetUptime(ctx)
	records, _, listErr := s.getPinTable().List(ctx, "")
	if err := errors.Join(uptimeErr, listErr); err != nil {
		return err
	}
	expired := slices.DeleteFunc(records, func(record kv.Record[pin]) bool { return uptime-record.Value.RenewalUptime < pinDuration })
	_, err := gc.DeleteUnchanged(ctx, s.Metadata, s.getPinTable(), expired)
	return err
}

// ListRoots implements gc.RootProvider.
func (s Service) ListRoots(ctx context.Context) (roots gc.Roots, err error) {
	records, _, err := s.getPinTable().List(ctx, "")
	for _, record := range records {
		if record.Value.Roots.IsZero() {
			continue
		}
		encoded, err := object.ReadAll(ctx, s.Packs, record.Value.Roots, object.MaxSize)
		if err != nil && !packstore.IsDataLoss(err) {
			return roots, err
		}
		roots.CachedObjects = append(roots.CachedObjects, record.Value.Roots)
		for index := range len(encoded) / digestSize {
			if digest := object.Digest(encoded[index*digestSize:]); index < record.Value.VersionCount {
				roots.CachedImages = append(roots.CachedImages, digest)
			} else {
				roots.CachedObjects = append(roots.CachedObjects, digest)
			}
		}
	}
	return roots, err
}

// maintainPin renews a pin until the returned function releases it. It ignores failures: the next renewal repeats the request.
func maintainPin(ctx context.Context, registry *client.Client, pinID object.Digest) (release func()) {
	renewals, stopRenewals := context.WithCancel(ctx)
	go func() {
		for notify.Sleep(renewals, pinRenewalInterval) == nil {
			_, _ = client.Call(renewals, registry, protocol.UpdateBackupPin, protocol.BackupPinRequest{PinID: pinID})
		}
	}()
	return func() {
		stopRenewals()
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), pinReleaseTimeout)
		defer cancel()
		_, _ = client.Call(ctx, registry, protocol.UpdateBackupPin, protocol.BackupPinRequest{PinID: pinID, IsReleased: true})
	}
}
