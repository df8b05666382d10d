package snapshotter

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"runtime/debug"
	"slices"
	"strconv"
	"time"

	contentapi "github.com/containerd/containerd/api/services/content/v1"
	imagesapi "github.com/containerd/containerd/api/services/images/v1"
	leasesapi "github.com/containerd/containerd/api/services/leases/v1"
	snapshotsapi "github.com/containerd/containerd/api/services/snapshots/v1"
	"github.com/containerd/containerd/api/types"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/ociimage/flatimage"
)

const (
	// namePrefix keeps a client that tries to pull a registered name from leaving the robot.
	namePrefix = "localhost/"
	// leaseID is constant, so the next registration releases what an interrupted one left.
	leaseID             = "wisp-agent"
	registrationTimeout = 10 * time.Minute
	// nameLabel repeats the name of a record that the agent wrote. A copy under another name keeps the label.
	nameLabel = "wisp.name"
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

// RegisterImage points containerd's record of reference to its active image, without waiting for the next poll.
func (s *Service) RegisterImage(ctx context.Context, reference string) error {
	return s.registerImages(ctx, func(image store.Image) bool { return image.Reference != reference })
}

func (s *Service) registerImages(ctx context.Context, isExcluded func(store.Image) bool) error {
	s.registrationMutex.Lock()
	defer s.registrationMutex.Unlock()
	ctx, cancel := context.WithTimeout(metadata.AppendToOutgoingContext(ctx, "containerd-namespace", s.options.Namespace), registrationTimeout)
	defer cancel()
	images, err := s.snapshotter.store.ListActiveImages(ctx)
	for _, image := range slices.DeleteFunc(images, isExcluded) {
		if imageErr := s.registerTargets(ctx, image); imageErr != nil {
			err = errors.Join(err, fmt.Errorf("register %s with containerd at %s: %w", image.Reference, s.options.Address, imageErr))
		}
	}
	if err == nil {
		err = s.removeObsoleteRecords(ctx)
	}
	return err
}

func (s *Service) registerTargets(ctx context.Context, image store.Image) error {
	targets, err := s.listTargets(ctx, image)
	for _, current := range targets {
		isRegistered, targetErr := s.isRegistered(ctx, current)
		if targetErr == nil && !isRegistered {
			targetErr = s.createImage(ctx, current)
			debug.FreeOSMemory()
		}
		err = errors.Join(err, targetErr)
	}
	return err
}

func (s *Service) isRegistered(ctx context.Context, image target) (bool, error) {
	record, err := imagesapi.NewImagesClient(s.containerd).Get(ctx, &imagesapi.GetImageRequest{Name: image.formatName()})
	if record.GetImage().GetLabels()[versionLabel] != image.Version.String() || record.GetImage().GetLabels()[nameLabel] == "" {
		return false, ignoreCode(err, codes.NotFound)
	}
	return s.hasSnapshot(ctx, image)
}

func (s *Service) hasSnapshot(ctx context.Context, image target) (bool, error) {
	_, err := snapshotsapi.NewSnapshotsClient(s.containerd).Stat(ctx, &snapshotsapi.StatSnapshotRequest{Snapshotter: pluginName, Key: image.getSnapshotName()})
	return err == nil, ignoreCode(err, codes.NotFound)
}

// createImage creates the snapshot, config, manifest and record, each of which keeps the previous one from
// containerd's garbage collector. A lease does so until the record exists.
func (s *Service) createImage(ctx context.Context, image target) (err error) {
	documents, layer, diskBytes, err := s.buildDocuments(ctx, image)
	if err != nil {
		return err
	}
	leases := leasesapi.NewLeasesClient(s.containerd)
	if _, err := leases.Create(ctx, &leasesapi.CreateRequest{ID: leaseID}); ignoreCode(err, codes.AlreadyExists) != nil {
		return fmt.Errorf("create lease: %w", err)
	}
	defer func() {
		_, deleteErr := leases.Delete(ctx, &leasesapi.DeleteRequest{ID: leaseID})
		err = errors.Join(err, deleteErr)
	}()
	// containerd adds only a new snapshot to the lease by itself, and could collect an existing one.
	snapshot := &leasesapi.Resource{Type: "snapshots/" + pluginName, ID: image.getSnapshotName()}
	if _, err := leases.AddResource(ctx, &leasesapi.AddResourceRequest{ID: leaseID, Resource: snapshot}); err != nil {
		return fmt.Errorf("add snapshot to lease: %w", err)
	}
	leaseContext := metadata.AppendToOutgoingContext(ctx, "containerd-lease", leaseID)
	if err := s.createSnapshot(leaseContext, image, diskBytes); err != nil {
		return fmt.Errorf("create snapshot with the proxy plugin %q: %w", pluginName, err)
	}
	err = errors.Join(
		s.writeDocument(leaseContext, layer, nil),
		s.writeDocument(leaseContext, documents.Config, map[string]string{snapshotReference: image.getSnapshotName()}),
		s.writeDocument(leaseContext, documents.Manifest, map[string]string{configReference: documents.Config.Digest.String(), layerReference: image.getSnapshotName()}))
	if err != nil {
		return fmt.Errorf("write documents: %w", err)
	}
	return s.writeRecord(ctx, image, documents.Manifest)
}

// buildDocuments uses a placeholder as the only layer, so that no file has to be read. containerd treats an image as
// unpacked if a snapshot has the layer's digest as its name, and Docker lists it if the blob exists. The blob is no tar
// archive, so another snapshotter refuses the image instead of starting an empty one.
func (s *Service) buildDocuments(ctx context.Context, image target) (documents flatimage.Image, layer flatimage.Document, diskBytes int64, err error) {
	imageStore := s.snapshotter.store
	config, diskBytes, err := s.measureTarget(ctx, image)
	if err != nil {
		return documents, layer, 0, err
	}
	platform, platformErr := imageStore.GetPlatform(ctx, image.Image)
	layer.Content, err = object.ReadAll(ctx, imageStore, image.Version, manifest.MaxVersionSize)
	if err := errors.Join(platformErr, err); err != nil {
		return documents, layer, 0, err
	}

	if image.member != "" {
		layer.Content = formatMemberLayer(image.getLabels())
	}

	// ctr and CRI show the size in the layer's descriptor. Docker adds the snapshot's usage to that.
	info := object.Info{Digest: object.ComputeDigest(layer.Content), Size: max(diskBytes, int64(len(layer.Content)))}
	if s.options.Namespace == dockerNamespace {
		info.Size = int64(len(layer.Content))
	}
	documents, err = flatimage.NewImage(platform, config, info)
	layer.Digest, layer.Size = documents.Layer.Digest, int64(len(layer.Content))
	return documents, layer, diskBytes, err
}

func (s *Service) createSnapshot(ctx context.Context, image target, diskBytes int64) error {
	if exists, err := s.hasSnapshot(ctx, image); exists || err != nil {
		return err
	}
	client, key, labels := snapshotsapi.NewSnapshotsClient(s.containerd), rand.Text(), image.getLabels()
	labels[sizeLabel] = strconv.FormatInt(diskBytes, 10)
	// containerd still lists the snapshot if the data directory was emptied.
	if _, err := client.Remove(ctx, &snapshotsapi.RemoveSnapshotRequest{Snapshotter: pluginName, Key: image.getSnapshotName()}); ignoreCode(err, codes.NotFound) != nil {
		return err
	}
	if _, err := client.Prepare(ctx, &snapshotsapi.PrepareSnapshotRequest{Snapshotter: pluginName, Key: key, Labels: labels}); err != nil {
		return err
	}
	_, err := client.Commit(ctx, &snapshotsapi.CommitSnapshotRequest{Snapshotter: pluginName, Name: image.getSnapshotName(), Key: key, Labels: labels})
	return err
}

// writeDocument stores document with a garbage collection reference to each of targets, which is keyed by type.
func (s *Service) writeDocument(ctx context.Context, document flatimage.Document, targets map[string]string) error {
	labels := map[string]string{}
	for targetType, name := range targets {
		labels[referenceLabelPrefix+targetType] = name
	}

	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := contentapi.NewContentClient(s.containerd).Write(ctx)
	if err != nil {
		return err
	}
	err = stream.Send(&contentapi.WriteContentRequest{
		Action: contentapi.WriteAction_COMMIT, Ref: rand.Text(), Total: document.Size, Expected: document.Digest.String(), Data: document.Content,
		Labels: labels,
	})
	if err == nil || errors.Is(err, io.EOF) { // After io.EOF, Recv returns the server's error.
		_, err = stream.Recv()
	}
	return ignoreCode(err, codes.AlreadyExists)
}

func (s *Service) writeRecord(ctx context.Context, image target, document flatimage.Document) error {
	labels := image.getLabels()
	labels[nameLabel] = image.formatName()
	client, record := imagesapi.NewImagesClient(s.containerd), &imagesapi.Image{
		Name: image.formatName(), Labels: labels,
		Target: &types.Descriptor{MediaType: document.MediaType, Digest: document.Digest.String(), Size: document.Size},
	}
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
