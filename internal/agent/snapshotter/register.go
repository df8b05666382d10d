package snapshotter

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"runtime/debug"
	"slices"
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
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/ociimage/flatimage"
)

const (
	// namePrefix keeps a client that tries to pull a registered name from leaving the robot.
	namePrefix = "localhost/"
	// leaseID is constant, so the next registration releases what an interrupted one left.
	leaseID             = "wisp-agent"
	registrationTimeout = 10 * time.Minute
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
		isRegistered, imageErr := s.isRegistered(ctx, image)
		if imageErr == nil && !isRegistered {
			imageErr = s.createImage(ctx, image)
			debug.FreeOSMemory()
		}
		if imageErr != nil {
			err = errors.Join(err, fmt.Errorf("register %s with containerd at %s: %w", image.Reference, s.options.Address, imageErr))
		}
	}
	return err
}

func (s *Service) isRegistered(ctx context.Context, image store.Image) (bool, error) {
	record, err := imagesapi.NewImagesClient(s.containerd).Get(ctx, &imagesapi.GetImageRequest{Name: namePrefix + image.Reference})
	if record.GetImage().GetLabels()[versionLabel] != image.Version.String() {
		return false, ignoreCode(err, codes.NotFound)
	}
	return s.hasSnapshot(ctx, image.Version)
}

func (s *Service) hasSnapshot(ctx context.Context, version object.Digest) (bool, error) {
	_, err := snapshotsapi.NewSnapshotsClient(s.containerd).Stat(ctx, &snapshotsapi.StatSnapshotRequest{Snapshotter: pluginName, Key: version.String()})
	return err == nil, ignoreCode(err, codes.NotFound)
}

// createImage creates the snapshot, config, manifest and record, each of which keeps the previous one from
// containerd's garbage collector. A lease does so until the record exists.
func (s *Service) createImage(ctx context.Context, image store.Image) (err error) {
	documents, err := s.buildDocuments(ctx, image)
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
	snapshot := &leasesapi.Resource{Type: "snapshots/" + pluginName, ID: image.Version.String()}
	if _, err := leases.AddResource(ctx, &leasesapi.AddResourceRequest{ID: leaseID, Resource: snapshot}); err != nil {
		return fmt.Errorf("add snapshot to lease: %w", err)
	}
	leaseContext := metadata.AppendToOutgoingContext(ctx, "containerd-lease", leaseID)
	if err := s.createSnapshot(leaseContext, image.Version); err != nil {
		return fmt.Errorf("create snapshot with the proxy plugin %q: %w", pluginName, err)
	}
	if err := s.writeDocument(leaseContext, documents.Config, "snapshot."+pluginName, image.Version.String()); err != nil {
		return fmt.Errorf("write config: %w", err)
	}
	if err := s.writeDocument(leaseContext, documents.Manifest, "content.config", documents.Config.Digest.String()); err != nil {
		return fmt.Errorf("write manifest: %w", err)
	}
	return s.writeRecord(ctx, image, documents.Manifest)
}

// buildDocuments uses the version digest as the diff ID of the only layer, so that no file has to be read.
// containerd treats an image as unpacked if a snapshot has that name, and then never opens the layer.
func (s *Service) buildDocuments(ctx context.Context, image store.Image) (flatimage.Image, error) {
	pinned, err := s.snapshotter.store.OpenImage(ctx, "snapshot@"+image.Version.String())
	if err != nil {
		return flatimage.Image{}, err
	}
	defer pinned.Close()
	platform, err := s.snapshotter.store.GetPlatform(ctx, image)
	if err != nil {
		return flatimage.Image{}, err
	}
	return flatimage.NewImage(platform, pinned.Manifest.Config, object.Info{Digest: image.Version})
}

func (s *Service) createSnapshot(ctx context.Context, version object.Digest) error {
	if exists, err := s.hasSnapshot(ctx, version); exists || err != nil {
		return err
	}
	client, key, labels := snapshotsapi.NewSnapshotsClient(s.containerd), rand.Text(), map[string]string{versionLabel: version.String()}
	// containerd still lists the snapshot if the data directory was emptied.
	if _, err := client.Remove(ctx, &snapshotsapi.RemoveSnapshotRequest{Snapshotter: pluginName, Key: version.String()}); ignoreCode(err, codes.NotFound) != nil {
		return err
	}
	if _, err := client.Prepare(ctx, &snapshotsapi.PrepareSnapshotRequest{Snapshotter: pluginName, Key: key, Labels: labels}); err != nil {
		return err
	}
	_, err := client.Commit(ctx, &snapshotsapi.CommitSnapshotRequest{Snapshotter: pluginName, Name: version.String(), Key: key, Labels: labels})
	return err
}

// writeDocument stores document with a garbage collection reference to target.
func (s *Service) writeDocument(ctx context.Context, document flatimage.Document, targetType, target string) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := contentapi.NewContentClient(s.containerd).Write(ctx)
	if err != nil {
		return err
	}
	err = stream.Send(&contentapi.WriteContentRequest{
		Action: contentapi.WriteAction_COMMIT, Ref: rand.Text(), Total: document.Size, Expected: document.Digest.String(), Data: document.Content,
		Labels: map[string]string{"containerd.io/gc.ref." + targetType: target},
	})
	if err == nil || errors.Is(err, io.EOF) { // After io.EOF, Recv returns the server's error.
		_, err = stream.Recv()
	}
	return ignoreCode(err, codes.AlreadyExists)
}

func (s *Service) writeRecord(ctx context.Context, image store.Image, target flatimage.Document) error {
	client, record := imagesapi.NewImagesClient(s.containerd), &imagesapi.Image{
		Name: namePrefix + image.Reference, Labels: map[string]string{versionLabel: image.Version.String()},
		Target: &types.Descriptor{MediaType: target.MediaType, Digest: target.Digest.String(), Size: target.Size},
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
