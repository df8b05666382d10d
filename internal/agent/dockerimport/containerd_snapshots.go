package dockerimport

import (
	"context"
	"crypto/rand"
	"fmt"
	"path/filepath"
	"strings"

	snapshotsapi "github.com/containerd/containerd/api/services/snapshots/v1"
	"github.com/opencontainers/go-digest"
	"github.com/opencontainers/image-spec/identity"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/wisp-registry/wisp/internal/agent/layerdiff"
)

const (
	overlaySnapshotter     = "overlayfs"
	overlaySnapshotterPath = "/io.containerd.snapshotter.v1." + overlaySnapshotter + "/"
)

// computeChainID returns the name of containerd's snapshot of layers.
func computeChainID(layers []layerRecord) string {
	var diffIDs []digest.Digest
	for _, layer := range layers {
		diffIDs = append(diffIDs, digest.Digest(layer.DiffID.String()))
	}
	return identity.ChainID(diffIDs).String()
}

// listSnapshotDirectories returns the unpacked layers, highest first, or nothing unless snapshotter is overlayfs.
// containerd names them only in the mounts of a view.
func (c ContainerdStore) listSnapshotDirectories(ctx context.Context, snapshotter string, layers []layerRecord) (directories []string, err error) {
	if snapshotter != overlaySnapshotter {
		return nil, nil
	}
	err = c.callAPI(ctx, func(ctx context.Context, connection *grpc.ClientConn) error {
		client, key := snapshotsapi.NewSnapshotsClient(connection), "wisp-view-"+rand.Text()
		view, err := client.View(ctx, &snapshotsapi.ViewSnapshotRequest{Snapshotter: snapshotter, Key: key, Parent: computeChainID(layers)})
		_, _ = client.Remove(ctx, &snapshotsapi.RemoveSnapshotRequest{Snapshotter: snapshotter, Key: key}) // No lease keeps it from containerd's collector.
		for _, mount := range view.GetMounts() {
			if mount.GetType() == "bind" {
				directories = append(directories, mount.GetSource())
			}
			for _, option := range mount.GetOptions() {
				if list, found := strings.CutPrefix(option, "lowerdir="); found {
					directories = filepath.SplitList(list)
				}
			}
		}
		return err
	})
	if status.Code(err) == codes.NotFound || strings.Contains(status.Convert(err).Message(), "failed to stat parent") {
		return nil, fmt.Errorf("%w: %w", layerdiff.ErrUnreadableStack, err)
	}

	for index, directory := range directories {
		if _, suffix, found := strings.Cut(directory, overlaySnapshotterPath); found {
			directories[index] = c.Directory + overlaySnapshotterPath + suffix
		}
	}
	return directories, err
}
