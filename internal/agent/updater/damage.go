package updater

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/wisp-registry/wisp/internal/agent/coordinator"
	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// maxRestoredPageCount limits the lost pages that one download reads from the registry, with a round trip each.
const maxRestoredPageCount = 64

// watchSuspectObjects withdraws an image that has lost an object that the site needs. The leader downloads nothing
// for a manifest that a robot lists as complete.
func (u *Updater) watchSuspectObjects(ctx context.Context) {
	for suspects := []object.Digest(nil); ctx.Err() == nil; {
		if slices.ContainsFunc(suspects, func(digest object.Digest) bool { return !u.config.Objects.HasObject(digest) }) {
			u.withdrawDamagedImages(ctx)
		}
		waitContext, cancel := context.WithTimeout(ctx, maxRetryInterval)
		// A timeout repeats the check, because an object may have been lost since.
		_, _ = u.coordinator.WaitUntil(waitContext, func(snapshot coordinator.Snapshot) bool {
			return !slices.Equal(suspects, snapshot.View.ListSuspectObjects())
		})
		cancel()
		suspects = u.coordinator.Snapshot().View.ListSuspectObjects()
	}
}

// withdrawDamagedImages looks up the files of all stored images and publishes any damage.
func (u *Updater) withdrawDamagedImages(ctx context.Context) {
	damaged, err := u.store.CheckImages(ctx)
	if len(damaged) > 0 {
		err = u.publishInventory(ctx, true)
	}
	if err != nil && ctx.Err() == nil {
		u.config.Logger.Warn("check the stored images", "error", err)
	}
}

// checkBases removes from request the bases whose manifests are unavailable. For a PlanContentOnly, it sets
// request.Lost. A robot may list an image as complete long after it has lost a file.
func (d *download) checkBases(ctx context.Context, request *protocol.PlanRequest, targetObjects []object.Digest) error {
	candidates, isInTarget := request.Bases, newDigestSet(targetObjects)
	request.Bases, request.Lost = nil, map[object.Digest]protocol.IndexSet{}
	for _, root := range candidates {
		base, err := d.restoreManifest(ctx, root)
		if isContentUnavailable(err) {
			d.config.Logger.Warn("base is unusable", "manifest", root, "error", err)
			continue
		}
		if err != nil {
			return err
		}
		if request.Bases = append(request.Bases, root); request.Mode != protocol.PlanContentOnly {
			continue
		}
		objects := object.ListDigests(base.Objects())
		isLost, err := d.searchSite(ctx, slices.DeleteFunc(slices.Clone(objects), func(digest object.Digest) bool { return isInTarget[digest] }))
		if err != nil {
			return err
		}
		if len(isLost) > 0 {
			request.Lost[root] = protocol.NewIndexSet(len(objects), func(index int) bool { return isLost[objects[index]] })
		}
	}
	return nil
}

// restoreManifest is obtainManifest for a manifest that the site has held. Lost pages come from the registry, and
// all robots can read them until the download ends. Without them, none of the image's files could be a delta base.
func (d *download) restoreManifest(ctx context.Context, root object.Digest) (*manifest.Manifest, error) {
	restorePages := func(ctx context.Context, pages []object.Digest) error { return d.restorePages(ctx, root, pages) }
	return manifest.Loader{Source: d.bases, VisitPages: restorePages}.Load(ctx, root)
}

func (d *download) restorePages(ctx context.Context, root object.Digest, pages []object.Digest) error {
	if _, err := d.store.VerifyObjects(ctx, pages); err != nil {
		return err
	}
	if err := d.bases.obtainPages(ctx, pages); !errors.Is(err, errNotAtSite) {
		return err
	}
	isLost, err := d.searchSite(ctx, pages)
	if err != nil {
		return err
	}
	if d.restoredPageCount+len(isLost) > maxRestoredPageCount {
		return fmt.Errorf("%w: %d manifest pages", errNotAtSite, len(isLost))
	}
	d.restoredPageCount += len(isLost)
	for page := range isLost {
		content, err := client.Call(ctx, d.config.Registry, protocol.ReadPage, protocol.PageRequest{Epoch: d.epoch, Page: page, Manifest: root})
		if protocol.HasCode(err, protocol.CodeNotFound) {
			return fmt.Errorf("%w: %w", errNotAtSite, err)
		}
		if err == nil {
			_, err = d.bases.PutObject(ctx, bytes.NewReader(content)) // Wrong content gets another digest.
		}
		if err != nil {
			return err
		}
	}
	return nil
}
