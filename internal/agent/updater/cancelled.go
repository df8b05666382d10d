package updater

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/wisp-registry/wisp/internal/agent/coordinator"
	"github.com/wisp-registry/wisp/internal/agent/site"
	"github.com/wisp-registry/wisp/internal/agent/transfer"
	"github.com/wisp-registry/wisp/internal/base/durable"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

const (
	// cancellationPrefix is followed by a manifest's digest, and then by that of a reference or by replicaSuffix.
	cancellationPrefix = "cancelled-v1-"
	// replicaSuffix names an empty file which states that this robot's requests for the manifest, if any, have records.
	replicaSuffix = "-replica"
)

// cancellation records that a move of a followed tag has ended this robot's update. A pause and a rollback
// look alike until the tag has a further ready image. An interrupted update has an empty file instead.
type cancellation struct {
	Reference protocol.Reference `cbor:"1,keyasint"`
	// ReadyVersion was ready for Reference at that time. It is zero if none was.
	ReadyVersion object.Digest `cbor:"2,keyasint"`
	// RollbackVersion is what a pause or rollback selected instead. It is zero for a skipped build.
	RollbackVersion object.Digest `cbor:"3,keyasint"`
}

func formatRecordName(manifest object.Digest, reference protocol.Reference) string {
	return cancellationPrefix + manifest.Hex() + "-" + object.ComputeDigest([]byte(reference.String())).Hex()
}

// writeRecord does not sync, because recordUnknownRequests keeps a download that has lost its records.
func (u *Updater) writeRecord(name string, content []byte) {
	err := durable.MakeDirectory(u.config.PendingDirectory, 0o700)
	if err == nil {
		err = os.WriteFile(filepath.Join(u.config.PendingDirectory, name), content, 0o600)
	}
	if err != nil {
		u.config.Logger.Warn("record the state of an update", "file", name, "error", err)
	}
}

// resetCancellation records that this robot requests manifest for reference, so that no earlier cancellation, and none of
// another reference or a peer, applies to it.
func (u *Updater) resetCancellation(manifest object.Digest, reference protocol.Reference) {
	u.writeRecord(formatRecordName(manifest, reference), nil)
}

func (u *Updater) recordReplica(plan protocol.Plan) {
	u.writeRecord(cancellationPrefix+plan.Manifest.Hex()+replicaSuffix, nil)
}

// recordUnknownRequests treats the stored plans that have no record, such as those of release 2, as interrupted updates:
// of the followed references that are going to resume them, or else of a pull.
func (u *Updater) recordUnknownRequests() {
	var resumed []object.Digest
	for _, reference := range u.config.Followed {
		if release, isPending := u.loadPendingRelease(reference); isPending {
			image, _ := u.selectTarget(release) // It is zero if the version lacks the platform.
			resumed = append(resumed, image.Manifest)
		}
	}

	records := u.indexRecords()
	for _, stored := range u.config.Transfers.List() {
		if manifest := stored.Plan().Manifest; len(records[manifest]) == 0 && !slices.Contains(resumed, manifest) {
			u.resetCancellation(manifest, protocol.Reference{})
		}
	}
}

func (u *Updater) saveCancellation(release coordinator.Release, manifest object.Digest) {
	reference := release.Reference
	references, err := u.store.ListReferences()
	if err != nil {
		u.config.Logger.Warn("record cancelled update", "reference", reference, "error", err)
		return
	}
	record := cancellation{Reference: reference, ReadyVersion: references[reference.String()].Current.Version}
	if latest := u.coordinator.Snapshot().Tags[reference]; latest.Record.RollbackSequence > release.Sequence {
		record.RollbackVersion = latest.Digest
	}
	u.writeRecord(formatRecordName(manifest, reference), protocol.Marshal(record))
}

// indexRecords returns the paths of the records by manifest.
func (u *Updater) indexRecords() map[object.Digest][]string {
	entries, _ := os.ReadDir(u.config.PendingDirectory) // The directory is absent before the first update.
	paths := map[object.Digest][]string{}
	for _, entry := range entries {
		name, isRecord := strings.CutPrefix(entry.Name(), cancellationPrefix)
		name, _, _ = strings.Cut(name, "-")
		if manifest, err := object.ParseDigest("sha256:" + name); isRecord && err == nil {
			paths[manifest] = append(paths[manifest], filepath.Join(u.config.PendingDirectory, entry.Name()))
		}
	}
	return paths
}

func isRequestRecord(path string) bool { return !strings.HasSuffix(path, replicaSuffix) }

// isRequestAbandoned reports whether path has a cancellation, since which a further version of its tag has become ready.
func isRequestAbandoned(snapshot coordinator.Snapshot, path string) bool {
	var record cancellation
	data, err := os.ReadFile(path)
	if err != nil || protocol.Unmarshal(data, &record) != nil {
		return false
	}
	image, isReady := findReadyImage(snapshot, protocol.ImageStatus{Reference: record.Reference})
	return isReady && image.Digest != record.ReadyVersion && image.Digest != record.RollbackVersion
}

// isAbandoned reports whether this robot has abandoned each of its requests for manifest, whose records are at paths.
// For a replica, the peers that requested manifest state that.
func isAbandoned(snapshot coordinator.Snapshot, manifest object.Digest, paths []string) bool {
	if !slices.ContainsFunc(paths, isRequestRecord) {
		return slices.ContainsFunc(snapshot.View[1:], func(peer site.Member) bool { return slices.Contains(peer.AbandonedManifests, manifest) })
	}
	return !slices.ContainsFunc(paths, func(path string) bool { return isRequestRecord(path) && !isRequestAbandoned(snapshot, path) })
}

// updateCancellations deletes the obsolete records, and publishes the abandoned updates of which a peer stores a plan.
func (u *Updater) updateCancellations() {
	records := u.indexRecords()
	snapshot := u.coordinator.Snapshot()
	var abandoned []object.Digest
	for manifest, paths := range records {
		paths = slices.DeleteFunc(paths, func(path string) bool { return isRecordObsolete(snapshot, manifest, path) && os.Remove(path) == nil })
		if len(snapshot.View[1:].ListPlans(manifest)) > 0 && slices.ContainsFunc(paths, isRequestRecord) && isAbandoned(snapshot, manifest, paths) {
			abandoned = append(abandoned, manifest)
		}
	}
	if slices.SortFunc(abandoned, object.Digest.Compare); !slices.Equal(abandoned, snapshot.View[0].AbandonedManifests) {
		u.coordinator.Publish(func(self *site.Member) { self.AbandonedManifests = abandoned })
	}
}

// isRecordObsolete reports whether the site has resumed an abandoned update, or no robot can have a plan for it.
// A replica may be switched off, so a cancellation outlasts the plans of this robot.
func isRecordObsolete(snapshot coordinator.Snapshot, manifest object.Digest, path string) bool {
	if view := snapshot.View; len(view.ListRequests(manifest)) > 0 || len(view[:1].ListPlans(manifest)) > 0 {
		return view.NeedsDownload(manifest) && isRequestAbandoned(snapshot, path)
	}
	info, err := os.Stat(path)
	return err == nil && (info.Size() == 0 || time.Since(info.ModTime()) > transfer.MaxCancelledPlanAge)
}
