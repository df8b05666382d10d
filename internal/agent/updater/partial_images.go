package updater

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/wisp-registry/wisp/internal/agent/site"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// partialImagesName is the file in Config.PendingDirectory that has site.Member.PartialManifests.
const partialImagesName = "partial-images-v1"

// partialImages maintains site.Member.PartialManifests. The pages of a partial image are staged or stored for as long as its copied
// files are, so an entry lasts until this robot holds the image or loses its root page. A stale entry costs a search of the site.
type partialImages struct {
	mutex sync.Mutex
	// roots is the published list. It is replaced, never modified.
	roots []object.Digest
}

// loadPartialImages restores the list of the previous process.
func (u *Updater) loadPartialImages() {
	var roots []object.Digest
	if data, err := os.ReadFile(filepath.Join(u.config.PendingDirectory, partialImagesName)); err == nil && protocol.Unmarshal(data, &roots) == nil {
		u.updatePartialImages(roots...)
	}
}

// updatePartialImages adds the manifests whose pages this robot has just obtained, and removes the entries that have ended.
func (u *Updater) updatePartialImages(added ...object.Digest) {
	u.partialImages.mutex.Lock()
	defer u.partialImages.mutex.Unlock()
	previous, self := u.partialImages.roots, u.coordinator.Snapshot().View[0]
	added = slices.DeleteFunc(slices.Clone(added), func(root object.Digest) bool { return slices.Contains(previous, root) })
	roots := slices.DeleteFunc(slices.Concat(added, previous), func(root object.Digest) bool {
		return self.HasManifest(root) || !u.config.Objects.HasObject(root)
	})
	if roots = roots[:min(len(roots), site.MaxPartialManifestCount)]; slices.Equal(roots, previous) {
		return
	}

	u.partialImages.roots = roots
	u.writeRecord(partialImagesName, protocol.Marshal(roots))
	u.coordinator.Publish(func(self *site.Member) { self.PartialManifests = roots })
}

// keepBasePages copies the pages of the partial images among the bases of plan to output, which is about to be committed
// with files that only those pages name.
func (i *installation) keepBasePages(ctx context.Context, plan protocol.Plan, output *workspace) {
	local := &workspace{Batch: output.Batch, objects: output.objects} // Without a mesh, it waits for no peer.
	partialManifests := i.coordinator.Snapshot().View[0].PartialManifests
	for _, root := range plan.ListImageBases() {
		if !slices.Contains(partialManifests, root) {
			continue
		}
		if err := local.obtainImageWith(ctx, root, func(context.Context, []object.Info) error { return nil }); err != nil {
			i.config.Logger.Debug("keep the pages of a base", "manifest", root, "error", err)
		}
	}
}

// listUsablePartialBases returns those of roots whose pages the site has. The registry is not asked for the others: a manifest
// can be larger than the files that it would save.
func (s *search) listUsablePartialBases(ctx context.Context, roots []object.Digest) (usable []object.Digest, _ error) {
	for _, root := range roots {
		_, err := s.bases.obtainManifest(ctx, root)
		if err == nil {
			usable = append(usable, root)
		} else if !isContentUnavailable(err) {
			return nil, err
		}
	}
	return usable, nil
}
