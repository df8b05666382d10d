package snapshotter

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"time"

	imagesapi "github.com/containerd/containerd/api/services/images/v1"
	leasesapi "github.com/containerd/containerd/api/services/leases/v1"
	snapshotsapi "github.com/containerd/containerd/api/services/snapshots/v1"
	"github.com/containerd/containerd/api/types"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/wisp-registry/wisp/internal/agent/store"
)

const (
	// namePrefix keeps a client that tries to pull a registered name from leaving the robot.
	namePrefix = "localhost/"
	// leaseID is constant, so the next registration releases what an interrupted one left.
	leaseID             = "wisp-agent"
	registrationTimeout = 10 * time.Minute
	// nameLabel repeats the name of a record that the agent wrote. A copy under another name keeps the label.
	nameLabel = "wisp.name"
	// recordVersionLabel replaces versionLabel in a record.
	recordVersionLabel = "wisp.version"
	// dockerNamespace is where Docker keeps its images.
	dockerNamespace = "moby"
)

// Labels by which a document keeps another object from containerd's garbage collector.
const (
	referenceLabelPrefix = "containerd.io/gc.ref."
	configReference      = "content.config"
	layerReference       = "content.l.0"
	snapshotReference    = "snapshot." + pluginName
)

// RegisterImage points containerd's record of reference to its active image, without waiting for the next poll. It
// succeeds once CRI starts that image too. The error wraps store.ErrUpdatesLocked if a record must stay for that reason.
func (s *Service) RegisterImage(ctx context.Context, reference string) error {
	imageIDs, err := s.registerImages(ctx, func(image target) bool {
		isSharedName := image.isShared && store.IsNameOf(image.name, reference)
		return image.Reference == reference || isSharedName
	}, map[string]error{})
	ctx, cancel := context.WithTimeout(ctx, registrationTimeout)
	defer cancel()
	for name, imageID := range imageIDs {
		if err == nil {
			err = s.waitForCRIImageID(ctx, name, imageID)
		}
	}
	return err
}

// registerImages returns the image ID for each name of the selected references' active images. It adds each
// reference that it cannot register to referenceErrs.
func (s *Service) registerImages(ctx context.Context, isSelected func(target) bool, referenceErrs map[string]error) (imageIDs map[string]string, err error) {
	s.registrationMutex.Lock()
	defer s.registrationMutex.Unlock()
	ctx, cancel := context.WithTimeout(s.addNamespace(ctx), registrationTimeout)
	defer cancel()

	var kept []target
	var isFound bool
	imageIDs = map[string]string{}
	owners, err := s.snapshotter.listOwners(ctx)
	if err != nil {
		return nil, err
	}
	targetsByReference, listErr := s.listTargets(ctx, owners)
	for _, reference := range slices.Sorted(maps.Keys(targetsByReference)) {
		if kept = append(kept, targetsByReference[reference]...); !slices.ContainsFunc(targetsByReference[reference], isSelected) {
			continue
		}
		isFound = true
		if imageErr := s.registerTargets(ctx, targetsByReference[reference], imageIDs); imageErr != nil {
			referenceErrs[reference] = fmt.Errorf("register %s with containerd at %s: %w", reference, s.options.Address, imageErr)
			err = errors.Join(err, referenceErrs[reference])
		}
	}

	if !isFound {
		err = listErr
	}
	return imageIDs, cmp.Or(err, s.removeObsoleteRecords(ctx, kept, listErr == nil))
}

// registerTargets stores the content of all targets before it writes a record, so that the names of a release move in
// quick succession, and a power loss leaves no record without its content. It adds the names of the active images to imageIDs.
func (s *Service) registerTargets(ctx context.Context, targets []target, imageIDs map[string]string) (err error) {
	response, err := imagesapi.NewImagesClient(s.containerd).List(ctx, &imagesapi.ListImagesRequest{})
	if err != nil {
		return err
	}
	manifests, pending, err := s.findRegistered(ctx, targets, response.GetImages())
	if err != nil {
		return err
	}

	guard := func(action func() error) error { return action() }
	if slices.ContainsFunc(pending, func(image target) bool { return image.replacesContent(response.GetImages()) }) {
		guard = s.snapshotter.store.RunWithoutApplications
	}
	if lockErr := guard(func() error { return nil }); lockErr != nil { // containerd would collect the images, and each poll create them again.
		pending = slices.DeleteFunc(pending, func(image target) bool { return !image.isVersionName })
		guard = func(action func() error) error { return errors.Join(lockErr, action()) }
	}

	if slices.ContainsFunc(pending, func(image target) bool { return manifests[image.getSnapshotName()] == nil }) {
		if err := s.createLease(ctx, leaseID); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, s.deleteLease(ctx, leaseID, false)) }()
		if err := s.createImages(ctx, pending, manifests); err != nil {
			return err
		}
	}
	err = guard(func() (err error) {
		for _, image := range pending {
			if stored := manifests[image.getSnapshotName()]; stored != nil {
				err = errors.Join(err, s.writeRecord(ctx, image, stored))
			}
		}
		return err
	})
	for _, image := range targets {
		isActive := slices.ContainsFunc(targets, func(other target) bool { return !other.isVersionName && other.Manifest == image.Manifest })
		if stored := manifests[image.getSnapshotName()]; stored != nil && isActive {
			imageIDs[image.formatName()] = stored.imageID
		}
	}
	return err
}

// replacesContent reports whether the name of t, which is no version name, has one of records with another image.
func (t target) replacesContent(records []*imagesapi.Image) bool {
	return !t.isVersionName && slices.ContainsFunc(records, func(record *imagesapi.Image) bool {
		labels := record.GetLabels()
		return record.GetName() == t.formatName() && (getManifestLabel(labels) != t.Manifest.String() || labels[memberLabel] != t.member)
	})
}

// storedManifest is an OCI manifest in containerd's content store.
type storedManifest struct {
	descriptor *types.Descriptor
	// imageID is the digest of its config.
	imageID string
}

// manifestsBySnapshot has the OCI manifest of each image that containerd can start.
type manifestsBySnapshot map[string]*storedManifest

// findRegistered returns those images of targets that any record keeps, and the targets whose own record must be written.
func (s *Service) findRegistered(ctx context.Context, targets []target, records []*imagesapi.Image) (_ manifestsBySnapshot, pending []target, _ error) {
	manifests, snapshotNames, owners := manifestsBySnapshot{}, map[string]string{}, snapshotOwners{}
	for _, image := range targets {
		owners[image.getSnapshotName()] = image.Manifest.String()
	}

	for _, record := range records {
		snapshotName := formatSnapshotName(record.GetLabels())
		if owner, isNeeded := owners[snapshotName]; !isNeeded || owner != getManifestLabel(record.GetLabels()) || record.GetLabels()[nameLabel] != record.GetName() {
			continue
		}
		if known := manifests[snapshotName]; known == nil || known.descriptor.GetDigest() != record.GetTarget().GetDigest() {
			exists, err := s.hasSnapshot(ctx, snapshotName)
			if err != nil {
				return nil, nil, err
			}
			imageID := s.readImageID(ctx, record.GetTarget().GetDigest(), snapshotName)
			if !exists || imageID == "" {
				continue
			}
			manifests[snapshotName] = &storedManifest{record.GetTarget(), imageID}
		}
		if s.options.Namespace != criNamespace || record.GetLabels()[pinnedLabel] == pinnedValue {
			snapshotNames[record.GetName()] = snapshotName
		}
	}
	return manifests, slices.DeleteFunc(slices.Clone(targets), func(image target) bool { return snapshotNames[image.formatName()] == image.getSnapshotName() }), nil
}

// createImages durably adds the images of targets to manifests. One that has only a version name may be omitted,
// because it must not delay the active image.
func (s *Service) createImages(ctx context.Context, targets []target, manifests manifestsBySnapshot) (err error) {
	var needsSync bool
	for _, image := range targets {
		if name := image.getSnapshotName(); manifests[name] == nil {
			if manifests[name], err = s.createImage(ctx, image); err != nil && !image.isVersionName {
				return err
			}
			needsSync = needsSync || err == nil
		}
	}
	if needsSync {
		s.syncContent(ctx)
	}
	return nil
}

func (s *Service) createLease(ctx context.Context, id string) error {
	if _, err := leasesapi.NewLeasesClient(s.containerd).Create(ctx, &leasesapi.CreateRequest{ID: id}); ignoreCode(err, codes.AlreadyExists) != nil {
		return fmt.Errorf("create lease: %w", err)
	}
	return nil
}

func (s *Service) deleteLease(ctx context.Context, id string, waitsForCollection bool) error {
	_, err := leasesapi.NewLeasesClient(s.containerd).Delete(ctx, &leasesapi.DeleteRequest{ID: id, Sync: waitsForCollection})
	return err
}

func (s *Service) hasSnapshot(ctx context.Context, name string) (bool, error) {
	_, err := snapshotsapi.NewSnapshotsClient(s.containerd).Stat(ctx, &snapshotsapi.StatSnapshotRequest{Snapshotter: pluginName, Key: name})
	return err == nil, ignoreCode(err, codes.NotFound)
}

// createImage creates the snapshot, config and manifest, each of which keeps the previous one from containerd's
// garbage collector. The lease leaseID, which must exist, keeps them until a record does.
func (s *Service) createImage(ctx context.Context, image target) (*storedManifest, error) {
	documents, layer, diskBytes, err := s.buildDocuments(ctx, image)
	if err != nil {
		return nil, err
	}
	leaseContext := metadata.AppendToOutgoingContext(ctx, "containerd-lease", leaseID)
	labels := image.getLabels()
	labels[sizeLabel] = strconv.FormatInt(diskBytes, 10)
	if err := s.createSnapshot(leaseContext, image.getSnapshotName(), labels); err != nil {
		return nil, fmt.Errorf("create snapshot with the proxy plugin %q: %w", pluginName, err)
	}
	err = errors.Join(
		s.removeDamagedDocuments(ctx, layer, documents.Config, documents.Manifest),
		s.writeDocument(leaseContext, layer, nil),
		s.writeDocument(leaseContext, documents.Config, map[string]string{snapshotReference: image.getSnapshotName()}),
		s.writeDocument(leaseContext, documents.Manifest, map[string]string{configReference: documents.Config.Digest.String(), layerReference: image.getSnapshotName()}))
	if err != nil {
		return nil, fmt.Errorf("write documents: %w", err)
	}
	descriptor := &types.Descriptor{MediaType: documents.Manifest.MediaType, Digest: documents.Manifest.Digest.String(), Size: documents.Manifest.Size}
	return &storedManifest{descriptor, documents.Config.Digest.String()}, nil
}

func (s *Service) createSnapshot(ctx context.Context, name string, labels map[string]string) error {
	// containerd adds only a new snapshot to the lease by itself, and could collect an existing one.
	snapshot := &leasesapi.Resource{Type: "snapshots/" + pluginName, ID: name}
	if _, err := leasesapi.NewLeasesClient(s.containerd).AddResource(ctx, &leasesapi.AddResourceRequest{ID: leaseID, Resource: snapshot}); err != nil {
		return fmt.Errorf("add snapshot to lease: %w", err)
	}
	if exists, err := s.hasSnapshot(ctx, name); exists || err != nil {
		return err
	}
	client, key := snapshotsapi.NewSnapshotsClient(s.containerd), rand.Text()
	// containerd still lists the snapshot if the data directory was emptied.
	if _, err := client.Remove(ctx, &snapshotsapi.RemoveSnapshotRequest{Snapshotter: pluginName, Key: name}); ignoreCode(err, codes.NotFound) != nil {
		return fmt.Errorf("replace the lost snapshot %s, whose containers must be removed first: %w", name, err)
	}
	if _, err := client.Prepare(ctx, &snapshotsapi.PrepareSnapshotRequest{Snapshotter: pluginName, Key: key, Labels: labels}); err != nil {
		return err
	}
	_, err := client.Commit(ctx, &snapshotsapi.CommitSnapshotRequest{Snapshotter: pluginName, Name: name, Key: key, Labels: labels})
	return err
}

func (s *Service) writeRecord(ctx context.Context, image target, stored *storedManifest) error {
	if err := s.withdrawFromCRI(ctx, image.formatName(), stored.imageID); err != nil {
		return err
	}
	labels := image.getLabels()
	labels[nameLabel], labels[recordVersionLabel] = image.formatName(), image.Version.String()
	delete(labels, versionLabel)
	if s.options.Namespace == criNamespace {
		labels[pinnedLabel] = pinnedValue
	}
	client, record := imagesapi.NewImagesClient(s.containerd), &imagesapi.Image{Name: image.formatName(), Labels: labels, Target: stored.descriptor}
	_, err := client.Update(ctx, &imagesapi.UpdateImageRequest{Image: record})
	if status.Code(err) == codes.NotFound {
		_, err = client.Create(ctx, &imagesapi.CreateImageRequest{Image: record})
	}
	return err
}

func ignoreCode(err error, code codes.Code) error {
	if status.Code(err) == code {
		return nil
	}
	return err
}
