package snapshotter

import (
	"context"
	"errors"
	"fmt"
	"io"

	imagesapi "github.com/containerd/containerd/api/services/images/v1"
	snapshotsapi "github.com/containerd/containerd/api/services/snapshots/v1"
	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/types/known/fieldmaskpb"
)

// criNamespace is where containerd's CRI plugin keeps its images.
const criNamespace = "k8s.io"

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
