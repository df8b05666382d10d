package updater

import (
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/wisp-registry/wisp/internal/agent/coordinator"
	"github.com/wisp-registry/wisp/internal/agent/site"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

const cancellationPrefix = "cancelled-v1-"

// cancellation records that a move of a followed tag has ended this robot's update. A pause and a rollback
// look alike until the tag has a further ready image. An interrupted update has no such record.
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

// isAbandoned reports whether a further version of its tag has become ready since the update to manifest was cancelled.
func (u *Updater) isAbandoned(manifest object.Digest) bool {
	var record cancellation
	data, err := os.ReadFile(u.getCancellationPath(manifest))
	if err != nil || protocol.Unmarshal(data, &record) != nil {
		return false
	}
	image, isReady := findReadyImage(u.coordinator.Snapshot(), protocol.ImageStatus{Reference: record.Reference})
	return isReady && image.Digest != record.ReadyVersion && image.Digest != record.RollbackVersion
}

// removeObsoleteCancellations deletes the records without a plan, and those of abandoned updates that the site has resumed.
func (u *Updater) removeObsoleteCancellations() {
	entries, _ := os.ReadDir(u.config.PendingDirectory) // The directory is absent before the first update.
	view := u.coordinator.Snapshot().View
	for _, entry := range entries {
		path := filepath.Join(u.config.PendingDirectory, entry.Name())
		isCancelled := func(plan site.Plan) bool {
			return u.getCancellationPath(plan.Manifest) == path && (!view.NeedsDownload(plan.Manifest) || !u.isAbandoned(plan.Manifest))
		}
		if strings.HasPrefix(entry.Name(), cancellationPrefix) && !slices.ContainsFunc(view[0].Plans, isCancelled) {
			_ = os.Remove(path) // The next call tries again.
		}
	}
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
