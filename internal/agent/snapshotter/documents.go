package snapshotter

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"io"

	contentapi "github.com/containerd/containerd/api/services/content/v1"
	introspectionapi "github.com/containerd/containerd/api/services/introspection/v1"
	v1 "github.com/opencontainers/image-spec/specs-go/v1"
	"golang.org/x/sys/unix"
	"google.golang.org/grpc/codes"

	"github.com/wisp-registry/wisp/internal/agent/rootfs"
	"github.com/wisp-registry/wisp/internal/base/durable"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/ociimage/flatimage"
)

// buildDocuments uses a placeholder as the only layer, so that no file has to be read. containerd treats an image as
// unpacked if a snapshot has the layer's digest as its name, and Docker lists it if the blob exists. The blob is no tar
// archive, so another snapshotter refuses the image instead of starting an empty one.
func (s *Service) buildDocuments(ctx context.Context, image target) (documents flatimage.Image, layer flatimage.Document, diskBytes int64, err error) {
	config, diskBytes, err := s.measureTarget(ctx, image)
	if err != nil {
		return documents, layer, 0, err
	}
	platform, err := s.snapshotter.store.GetPlatform(ctx, image.Image)
	if err != nil {
		return documents, layer, 0, err
	}
	if image.getSnapshotName() != image.Version.String() {
		layer.Content = formatLayer(image.getLabels())
	} else if layer.Content, err = object.ReadAll(ctx, s.snapshotter.store, image.Version, manifest.MaxVersionSize); err != nil {
		return documents, layer, 0, err
	}

	// ctr and CRI show the size in the layer's descriptor. Docker adds the snapshot's usage to that.
	info := object.Info{Digest: object.ComputeDigest(layer.Content), Size: max(diskBytes, int64(len(layer.Content)))}
	if s.options.Namespace == dockerNamespace {
		info.Size = int64(len(layer.Content))
	}
	documents, err = flatimage.NewImage(platform, removeBareVariables(config), info)
	layer.Digest, layer.Size = documents.Layer.Digest, int64(len(layer.Content))
	return documents, layer, diskBytes, err
}

// removeBareVariables omits the entries of a config's Env that runc refuses, as "wisp run" does. It returns any other config unchanged.
func removeBareVariables(config []byte) []byte {
	var fields, process map[string]json.RawMessage
	var variables []string
	if json.Unmarshal(config, &fields) != nil || json.Unmarshal(fields["config"], &process) != nil || json.Unmarshal(process["Env"], &variables) != nil {
		return config
	}
	merged := rootfs.MergeEnvironment(variables)
	if len(merged) == len(variables) {
		return config
	}

	process["Env"], _ = json.Marshal(merged) // Decoded values are always encodable.
	fields["config"], _ = json.Marshal(process)
	config, _ = json.Marshal(fields)
	return config
}

// readDocument returns nil unless containerd has the intact blob.
func (s *Service) readDocument(ctx context.Context, digest string) (content []byte) {
	stream, err := contentapi.NewContentClient(s.containerd).Read(ctx, &contentapi.ReadContentRequest{Digest: digest})
	for err == nil {
		var response *contentapi.ReadContentResponse
		response, err = stream.Recv()
		content = append(content, response.GetData()...)
	}
	if object.ComputeDigest(content).String() != digest {
		return nil
	}
	return content
}

// readImageID returns the config digest of an image of snapshotName, or "" unless its blobs are usable. containerd still
// lists a blob whose file is lost, and CRI can restore an earlier manifest in a record without its labels.
func (s *Service) readImageID(ctx context.Context, manifestDigest, snapshotName string) string {
	var image v1.Manifest
	if json.Unmarshal(s.readDocument(ctx, manifestDigest), &image) != nil || len(image.Layers) != 1 || image.Layers[0].Digest.String() != snapshotName {
		return ""
	}
	config := s.readDocument(ctx, image.Config.Digest.String())
	if config == nil || !bytes.Equal(config, removeBareVariables(config)) || s.readDocument(ctx, snapshotName) == nil {
		return ""
	}
	return image.Config.Digest.String()
}

// removeDamagedDocuments lets writeDocument replace them. Only containerd's garbage collector deletes a blob's file,
// which a write would otherwise reuse.
func (s *Service) removeDamagedDocuments(ctx context.Context, documents ...flatimage.Document) error {
	var hasRemoved bool
	for _, document := range documents {
		if s.readDocument(ctx, document.Digest.String()) != nil {
			continue
		}
		_, err := contentapi.NewContentClient(s.containerd).Delete(ctx, &contentapi.DeleteContentRequest{Digest: document.Digest.String()})
		if ignoreCode(err, codes.NotFound) != nil {
			return err
		}
		hasRemoved = hasRemoved || err == nil
	}
	if !hasRemoved {
		return nil
	}
	const collectionLeaseID = leaseID + "-collection"
	return errors.Join(s.createLease(ctx, collectionLeaseID), s.deleteLease(ctx, collectionLeaseID, true))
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

// syncContent makes the names of containerd's blobs durable, which containerd does not do. If this process cannot reach
// their directory, it syncs all filesystems.
func (s *Service) syncContent(ctx context.Context) {
	request := &introspectionapi.PluginsRequest{Filters: []string{"type==io.containerd.content.v1"}}
	response, err := introspectionapi.NewIntrospectionClient(s.containerd).Plugins(ctx, request)
	if plugins := response.GetPlugins(); err != nil || len(plugins) != 1 || durable.SyncFilesystem(plugins[0].GetExports()["root"]) != nil {
		unix.Sync()
	}
}
