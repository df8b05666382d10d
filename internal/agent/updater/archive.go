package updater

import (
	"context"
	"errors"
	"fmt"

	"github.com/wisp-registry/wisp/internal/agent/coordinator"
	"github.com/wisp-registry/wisp/internal/agent/site"
	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/client/archive"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// LoadArchive makes the image of an archive ready, with bases from this robot or its peers. The site learns of
// the tag record only afterwards, so that it downloads nothing.
func (u *Updater) LoadArchive(ctx context.Context, source *archive.Archive) (status protocol.ImageStatus, err error) {
	source.Resolution.PolicyRevision = source.PolicyRevisions[protocol.HashSiteName(u.config.Site)]
	release, err := coordinator.VerifyResolution(source.Reference, source.Resolution, u.config.Trust)
	if err != nil {
		return status, err
	}
	image, err := u.selectTarget(release)
	if err == nil && image.Manifest != source.Plan().Manifest {
		err = fmt.Errorf("the archive is not for platform %s: save it with --platform", u.config.Platform)
	}
	if err != nil {
		return status, err
	}
	if err := u.recordSignature(release); err != nil {
		return status, fmt.Errorf("%w, and then save the archive again", err)
	}
	if err := u.waitForPeers(ctx); err != nil {
		return status, err
	}
	// A peer or the registry may have reported a key retirement meanwhile.
	if _, err := coordinator.VerifyResolution(source.Reference, source.Resolution, u.config.Trust); err != nil {
		return status, err
	}
	output, err := u.openWorkspace(image.Manifest)
	if err != nil {
		return status, err
	}
	defer output.Close()
	isReplaced := func(other site.Image) bool {
		if other.Manifest == image.Manifest {
			return true
		}
		isEarlier := other.Status.Reference == release.Reference && other.Status.Sequence < release.Sequence
		return isEarlier && u.coordinator.CanImport(release.Record)
	}
	ctx, resumeAttempts := context.WithCancel(ctx)
	defer resumeAttempts()
	if err = output.decodeArchive(ctx, source); isDiskFull(err) && u.suspendAttempts(ctx, isReplaced) > 0 {
		err = output.decodeArchive(ctx, source)
	}
	if shortage, _ := errors.AsType[store.ShortageError](err); shortage.MissingBytes > 0 && u.evictPlans(ctx, object.Digest{}, err) > 0 {
		err = output.decodeArchive(ctx, source)
	}
	if errors.Is(err, errNotAtSite) {
		return status, fmt.Errorf("the archive is incremental, and this site lacks its base image: %w", err)
	} else if err != nil {
		return status, err
	}

	if release.Reference.IsTag() && u.coordinator.CanImport(release.Record) {
		if err := u.coordinator.RecordOverride(ctx, release.Record); err != nil {
			return status, err
		}
	}
	if !u.coordinator.CanImport(release.Record) {
		// The tag names another version at this site. The image still serves as the base of that update.
		release.Reference, release.Sequence = protocol.Reference{Repository: release.Reference.Repository, Digest: release.Digest}, 0
	}
	return release.ImageStatus, u.publishArchive(ctx, release, image.Manifest, source.Reference)
}

func (w *workspace) decodeArchive(ctx context.Context, source *archive.Archive) error {
	update, err := w.prepareUpdate(ctx, source)
	if err != nil {
		return err
	}
	if err := w.obtainObjects(ctx, update.ReusedObjects()); err != nil {
		return err
	}
	usage, err := decoderEstimate{update: update, plan: source.Plan(), bases: w, output: w}.selectUsage(ctx)
	if err != nil {
		return err
	}
	sink, err := w.reserveSpace(ctx, usage)
	if isDiskFull(err) && w.obtainImage(ctx, source.Plan().Manifest) == nil { // The robot holds the image, or most of it.
		return w.commitVersion(ctx, source)
	}
	if err != nil {
		return err
	}
	defer sink.release()
	if err := w.decodeBundles(ctx, update, source, w, sink); err != nil {
		return err
	}
	if update.IsSubset() {
		if err := w.obtainImage(ctx, source.Plan().Manifest); err != nil {
			return err
		}
	}
	return w.commitVersion(ctx, source)
}

func (w *workspace) commitVersion(ctx context.Context, source *archive.Archive) error {
	_, err := w.PutObject(ctx, object.NewBytesReader(source.Resolution.Version))
	return errors.Join(err, w.Commit(ctx))
}

// publishArchive points savedReference at the image if release is still for it. Otherwise it only holds the image.
func (u *Updater) publishArchive(ctx context.Context, release coordinator.Release, root object.Digest, savedReference protocol.Reference) error {
	// The site must hold the image before it learns of the record, also if a container runtime then fails.
	if err := u.store.SeedImage(ctx, store.HeldManifest{Version: release.Digest, Manifest: root}, savedReference.String()); err != nil {
		return err
	}
	if err := u.AnnounceContent(ctx); err != nil || release.Reference != savedReference {
		return err
	}

	image := store.Image{Reference: savedReference.String(), Version: release.Digest, Manifest: root, Sequence: release.Sequence}
	if release.Reference.IsTag() {
		defer u.coordinator.ImportResolution(release.Resolution)
		if err := u.coordinator.PersistRelease(release); err != nil {
			return err
		}
	}
	if err := u.config.Runtimes.SetReady(ctx, image); err != nil {
		return err
	}
	return u.AnnounceContent(ctx)
}
