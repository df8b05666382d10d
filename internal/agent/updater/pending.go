package updater

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/wisp-registry/wisp/internal/agent/coordinator"
	"github.com/wisp-registry/wisp/internal/base/durable"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// getPendingPath depends on the site, so that a moved robot does not finish the update of its former site.
func (u *Updater) getPendingPath(reference protocol.Reference) string {
	return filepath.Join(u.config.PendingDirectory, "v1-"+object.ComputeDigest([]byte(u.config.Site+" "+reference.String())).Hex())
}

// savePendingRelease lets a restarted robot finish the update even if the tag has moved on. The store keeps
// only the highest record.
func (u *Updater) savePendingRelease(release coordinator.Release) {
	err := durable.MakeDirectory(u.config.PendingDirectory, 0o700)
	if err == nil {
		err = durable.WriteFile(u.getPendingPath(release.Reference), protocol.Marshal(release.Resolution), 0o600)
	}
	if err != nil {
		u.config.Logger.Warn("save pending release", "reference", release.Reference, "error", err)
	}
}

// loadPendingRelease returns the release of an interrupted update, if a valid one is saved.
func (u *Updater) loadPendingRelease(reference protocol.Reference) (coordinator.Release, bool) {
	resolution, err := readPendingResolution(u.getPendingPath(reference))
	if err != nil {
		return coordinator.Release{}, false
	}
	release, err := coordinator.VerifyResolution(reference, resolution, u.config.Trust)
	release = u.coordinator.ApplyOverride(release)
	_, isReady := findReadyImage(u.coordinator.Snapshot(), release.ImageStatus)
	return release, err == nil && !isReady && (!reference.IsTag() || u.isAfterReadyImage(release))
}

// isAfterReadyImage is false if the order is unknown: after a wipe, and after a move that has cleared the ready image's sequence.
func (u *Updater) isAfterReadyImage(release coordinator.Release) bool {
	references, err := u.store.ListReferences()
	if err != nil || u.coordinator.Snapshot().Tags[release.Reference].Sequence < release.Sequence {
		return false
	}
	status, found := references[release.Reference.String()]
	isNewer := status.Current.Sequence != 0 && status.Current.Sequence < release.Sequence
	return !found || isNewer
}

func readPendingResolution(path string) (resolution protocol.Resolution, err error) {
	data, err := os.ReadFile(path)
	if err == nil {
		err = protocol.Unmarshal(data, &resolution)
	}
	return resolution, err
}

// RemovePendingReleases deletes the releases of tag in a Config.PendingDirectory, for every site. Without a ready image
// to compare with, a finished update would look like an interrupted one.
func RemovePendingReleases(directory string, tag protocol.Reference) error {
	entries, err := os.ReadDir(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, entry := range entries {
		path := filepath.Join(directory, entry.Name())
		resolution, _ := readPendingResolution(path) // loadPendingRelease ignores a damaged file too.
		if record, _ := resolution.Record.DecodeUnverified(); record.Reference() == tag {
			err = errors.Join(err, os.Remove(path))
		}
	}
	return err
}
