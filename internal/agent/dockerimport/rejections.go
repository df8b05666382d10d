package dockerimport

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/object"
)

// This file keeps a corrupt copy from counting as a failure of its version. The copy is read after the rollback, which
// must not wait for that.

// rejectionRecord is the result of the first verification after Image was rejected. Later damage has not caused that failure.
type rejectionRecord struct {
	Image      store.Image `json:"image"`
	WasCorrupt bool        `json:"was_corrupt,omitempty"`
}

func (r rejectionRecord) describesStatus(status store.ReferenceStatus) bool {
	return status.IsCurrentRejected() && r.Image == status.Current
}

// listUnverifiedRejections returns the rejected ready images that have no rejectionRecord.
func (i *Importer) listUnverifiedRejections(statuses map[string]store.ReferenceStatus) (images []store.Image) {
	for reference, status := range statuses {
		if status.IsCurrentRejected() && !i.state.Load().Rejections[reference].describesStatus(status) {
			images = append(images, status.Current)
		}
	}
	return images
}

// hasMember reports whether the root of the manifest of image, or of one of its members, satisfies matches.
func (i *Importer) hasMember(ctx context.Context, image store.Image, matches func(root object.Digest) bool) bool {
	members, _ := i.images.Expand(ctx, image) // The store handles the failure of an unreadable image.
	return slices.ContainsFunc(members, func(member store.Image) bool { return matches(member.Manifest) })
}

// invalidateStepResults restarts the unfinished steps that may have started the corrupt copy of root, and marks the rejections
// that it may have caused. It requires importMutex.
func (i *Importer) invalidateStepResults(ctx context.Context, root object.Digest) {
	isCorrupt := func(member object.Digest) bool { return member == root }
	statuses, err := i.config.Store.ListReferences()
	for _, status := range statuses {
		if status.NeedsStep() && i.hasMember(ctx, status.Active, isCorrupt) {
			err = errors.Join(err, i.config.Store.RestartSteps(status.Activation))
		}
	}

	statuses, listErr := i.config.Store.ListReferences() // A step may have failed just before its restart.
	for _, image := range i.listUnverifiedRejections(statuses) {
		if i.hasMember(ctx, image, isCorrupt) {
			i.recordFindings(func(current *state) { current.Rejections[image.Reference] = rejectionRecord{image, true} })
		}
	}
	if err = errors.Join(err, listErr); err != nil {
		i.config.Logger.Warn("cannot restart the activation of a damaged copy", "error", err)
	}
}

// verifyAfterRejections gives each rejected ready image a rejectionRecord. It reads all needed images, which may share the damage.
func (i *Importer) verifyAfterRejections(ctx context.Context) error {
	i.importMutex.Lock()
	defer i.importMutex.Unlock()
	statuses, err := i.config.Store.ListReferences()
	if err != nil || len(i.listUnverifiedRejections(statuses)) == 0 {
		return err
	}
	pointers, _ := i.images.ListPointers(ctx) // Reconcile returns that error.
	// An unverifiable image is reported, and must not make each Reconcile read the others.
	if err = i.verifyImages(ctx, listImages(pointers)); err != nil && !errors.Is(err, errUnverifiable) {
		return err
	}

	isCorrupt := func(root object.Digest) bool { return i.state.Load().Images[root].Condition == conditionCorrupt }
	for _, image := range i.listUnverifiedRejections(statuses) {
		record := rejectionRecord{image, i.hasMember(ctx, image, isCorrupt)}
		i.recordFindings(func(current *state) { current.Rejections[image.Reference] = record })
	}
	return err
}

// retryRepairedImages removes each rejection whose corrupt copy has been repaired, and the records of ended rejections.
func (i *Importer) retryRepairedImages(ctx context.Context) error {
	i.importMutex.Lock()
	defer i.importMutex.Unlock()
	statuses, err := i.config.Store.ListReferences()
	if err != nil {
		return err
	}

	previous := i.state.Load()
	isCorrupt := func(root object.Digest) bool { return previous.Images[root].Condition == conditionCorrupt }
	remaining := maps.Clone(previous.Rejections)
	for reference, record := range previous.Rejections {
		if !record.describesStatus(statuses[reference]) {
			delete(remaining, reference)
		} else if record.WasCorrupt && !i.hasMember(ctx, record.Image, isCorrupt) {
			if err := i.config.Store.RemoveRejection(record.Image); err != nil {
				return err
			}
			delete(remaining, reference)
		}
	}
	if len(remaining) < len(previous.Rejections) {
		i.recordFindings(func(current *state) { current.Rejections = remaining })
	}
	return nil
}
