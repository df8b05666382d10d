package updater

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/wisp-registry/wisp/internal/agent/coordinator"
	"github.com/wisp-registry/wisp/internal/agent/site"
	"github.com/wisp-registry/wisp/internal/agent/transfer"
	"github.com/wisp-registry/wisp/internal/durable"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

const cancellationPrefix = "cancelled-v1-"

// cancellation records that a move of a followed tag has ended this robot's update. A pause and a rollback
// look alike until the tag has a further ready image. An interrupted update has an empty file instead, and a replica none.
type cancellation struct {
	Reference protocol.Reference `cbor:"1,keyasint"`
	// ReadyVersion was ready for Reference at that time. It is zero if none was.
	ReadyVersion object.Digest `cbor:"2,keyasint"`
	// RollbackVersion is what a pause or rollback selected instead. It is zero for a skipped build.
	RollbackVersion object.Digest `cbor:"3,keyasint"`
}

func (u *Updater) getCancellationPath(manifest object.Digest) string {
	return filepath.Join(u.config.PendingDirectory, cancellationPrefix+manifest.Hex())
}

// resetCancellation records that this robot requests manifest, so that no earlier cancellation and none of a peer applies to it.
func (u *Updater) resetCancellation(manifest object.Digest) {
	err := durable.MakeDirectory(u.config.PendingDirectory, 0o700)
	if err == nil {
		err = os.WriteFile(u.getCancellationPath(manifest), nil, 0o600)
	}
	if err != nil {
		u.config.Logger.Warn("record requested update", "manifest", manifest, "error", err)
	}
}

// saveCancellation does not sync, because a lost record only keeps a download.
func (u *Updater) saveCancellation(release coordinator.Release, manifest object.Digest) {
	reference := release.Reference
	references, err := u.store.ListReferences()
	if err == nil {
		record := cancellation{Reference: reference, ReadyVersion: references[reference.String()].Current.Version}
		if latest := u.coordinator.Snapshot().Tags[reference]; latest.Record.RollbackSequence > release.Sequence {
			record.RollbackVersion = latest.Digest
		}
		err = os.WriteFile(u.getCancellationPath(manifest), protocol.Marshal(record), 0o600)
	}
	if err != nil {
		u.config.Logger.Warn("record cancelled update", "reference", reference, "error", err)
	}
}

func (u *Updater) loadCancellation(manifest object.Digest) (record cancellation, err error) {
	data, err := os.ReadFile(u.getCancellationPath(manifest))
	if err == nil {
		err = protocol.Unmarshal(data, &record)
	}
	return record, err
}

// isAbandoned reports whether a further version of its tag has become ready since the update to manifest was cancelled.
// For a replica, the peers that requested manifest state that.
func (u *Updater) isAbandoned(manifest object.Digest) bool {
	snapshot := u.coordinator.Snapshot()
	record, err := u.loadCancellation(manifest)
	if errors.Is(err, fs.ErrNotExist) {
		return slices.ContainsFunc(snapshot.View[1:], func(peer site.Member) bool { return slices.Contains(peer.AbandonedManifests, manifest) })
	}
	image, isReady := findReadyImage(snapshot, protocol.ImageStatus{Reference: record.Reference})
	return err == nil && isReady && image.Digest != record.ReadyVersion && image.Digest != record.RollbackVersion
}

// updateCancellations deletes the obsolete records, and publishes the abandoned updates of which a peer stores a plan.
func (u *Updater) updateCancellations() {
	entries, _ := os.ReadDir(u.config.PendingDirectory) // The directory is absent before the first update.
	view := u.coordinator.Snapshot().View
	var abandoned []object.Digest
	for _, entry := range entries {
		name, isRecord := strings.CutPrefix(entry.Name(), cancellationPrefix)
		switch manifest, err := object.ParseDigest("sha256:" + name); {
		case !isRecord || err != nil:
		case u.isCancellationObsolete(view, manifest, entry):
			_ = os.Remove(u.getCancellationPath(manifest)) // The next call tries again.
		case len(view[1:].ListPlans(manifest)) > 0 && u.isAbandoned(manifest):
			abandoned = append(abandoned, manifest)
		}
	}
	if !slices.Equal(abandoned, view[0].AbandonedManifests) {
		u.coordinator.Publish(func(self *site.Member) { self.AbandonedManifests = abandoned })
	}
}

// isCancellationObsolete reports whether the site has resumed an abandoned update, or no robot can have a plan for it.
// A replica may be switched off, so a cancellation outlasts the plans of this robot.
func (u *Updater) isCancellationObsolete(view site.View, manifest object.Digest, entry fs.DirEntry) bool {
	if len(view.ListRequests(manifest)) > 0 || len(view[:1].ListPlans(manifest)) > 0 {
		return view.NeedsDownload(manifest) && u.isAbandoned(manifest)
	}
	info, err := entry.Info()
	return err == nil && (info.Size() == 0 || time.Since(info.ModTime()) > transfer.MaxCancelledPlanAge)
}

// evictPlansBeyondBudget deletes abandoned plans, oldest first, to meet a configured budget. It waits for running
// updates, which may use their files.
func (u *Updater) evictPlansBeyondBudget() {
	view := u.coordinator.Snapshot().View
	if slices.ContainsFunc(view, func(member site.Member) bool { return len(member.Requests) > 0 }) {
		return
	}
	plans := slices.DeleteFunc(view.ListCancelledPlans(), func(plan site.Plan) bool { return !u.isAbandoned(plan.Manifest) })
	for ; len(plans) > 0 && u.store.ExceedsConfiguredBudget(u.config.Transfers.CountStoredBytes(plans)); plans = plans[:len(plans)-1] {
		u.removePlan(plans[len(plans)-1].ID)
	}
}

// RemoveCancelledPlans deletes the plans that no robot requests.
func (u *Updater) RemoveCancelledPlans() {
	for _, plan := range u.coordinator.Snapshot().View.ListCancelledPlans() {
		u.removePlan(plan.ID)
	}
}
