package snapshotter

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"sync/atomic"
	"time"

	imagesapi "github.com/containerd/containerd/api/services/images/v1"
	snapshotsapi "github.com/containerd/containerd/api/services/snapshots/v1"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/fieldmaskpb"
	cri "k8s.io/cri-api/pkg/apis/runtime/v1"
)

const (
	// criNamespace is where containerd's CRI plugin keeps its images.
	criNamespace = "k8s.io"
	// pinnedLabel keeps a record from the kubelet's image collection, which could not free the image's space in the store.
	pinnedLabel = "io.cri-containerd.pinned"
	pinnedValue = "pinned"
	// criTimeout limits one wait for the plugin's cache, which follows the records asynchronously.
	criTimeout      = 3 * time.Second
	criPollInterval = 10 * time.Millisecond
)

// getCRIImageID returns the ID that the CRI plugin has cached for name, or "". usesCRI is false without that plugin.
func (s *Service) getCRIImageID(ctx context.Context, name string) (imageID string, usesCRI bool, err error) {
	if s.options.Namespace != criNamespace {
		return "", false, nil
	}
	response, err := cri.NewImageServiceClient(s.containerd).ImageStatus(ctx, &cri.ImageStatusRequest{Image: &cri.ImageSpec{Image: name}})
	return response.GetImage().GetId(), status.Code(err) != codes.Unimplemented, ignoreCode(err, codes.Unimplemented)
}

func (s *Service) waitForCRIImageID(ctx context.Context, name, expectedID string) error {
	for deadline := time.Now().Add(criTimeout); ; time.Sleep(criPollInterval) {
		actualID, usesCRI, err := s.getCRIImageID(ctx, name)
		if err != nil || !usesCRI || actualID == expectedID {
			return err
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("containerd's CRI plugin has the image ID %q for %s, expected %q", actualID, name, expectedID)
		}
	}
}

// withdrawFromCRI removes the record name if CRI has cached another image than imageID for it. CRI takes a container's
// config from its cache and its files from the record, so it would mix two images after a direct move.
func (s *Service) withdrawFromCRI(ctx context.Context, name, imageID string) error {
	if cachedID, _, err := s.getCRIImageID(ctx, name); cachedID == "" || cachedID == imageID {
		return err
	}
	if _, err := imagesapi.NewImagesClient(s.containerd).Delete(ctx, &imagesapi.DeleteImageRequest{Name: name}); ignoreCode(err, codes.NotFound) != nil {
		return err
	}
	return s.waitForCRIImageID(ctx, name, "")
}

// flaggingListener sets hasAccepted for each connection, because that may follow a start of containerd.
type flaggingListener struct {
	net.Listener
	hasAccepted *atomic.Bool
}

func (l flaggingListener) Accept() (net.Conn, error) {
	defer l.hasAccepted.Store(true)
	return l.Listener.Accept()
}

// announceRecords makes containerd emit an update event for every image record, once it reaches the snapshotter. The CRI
// plugin omits the images whose snapshots it could not read at its start, and afterwards reads only events.
func (s *Service) announceRecords(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(s.addNamespace(ctx), registrationTimeout)
	defer cancel()
	snapshots, err := snapshotsapi.NewSnapshotsClient(s.containerd).List(ctx, &snapshotsapi.ListSnapshotsRequest{Snapshotter: pluginName})
	if err == nil {
		_, err = snapshots.Recv()
	}
	if err != nil && !errors.Is(err, io.EOF) {
		return fmt.Errorf("list the snapshots of the proxy plugin %q: %w", pluginName, err)
	}

	client := imagesapi.NewImagesClient(s.containerd)
	response, err := client.List(ctx, &imagesapi.ListImagesRequest{})
	// The mask names a label that no record has, so the update overwrites no concurrent change.
	mask := &fieldmaskpb.FieldMask{Paths: []string{"labels.wisp.absent"}}
	for _, record := range response.GetImages() {
		_, updateErr := client.Update(ctx, &imagesapi.UpdateImageRequest{Image: record, UpdateMask: mask})
		err = errors.Join(err, ignoreCode(updateErr, codes.NotFound))
	}
	return err
}
