package rootfs

import (
	"cmp"
	"context"
	"errors"
	"log/slog"

	"github.com/wisp-registry/wisp/internal/agent/layerdiff"
	"github.com/wisp-registry/wisp/internal/agent/rootfs/verifier"
	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/ociimage"
)

// imageSource is what the instances of one start are mounted from: a pinned image and its verified stubs.
type imageSource struct {
	pinned *store.PinnedImage
	// verifier is nil if the image is verified. Otherwise it must be directly above the store in the next mount.
	verifier *verifier.Layer
	// layers begins with the topmost. It is empty if ext4 cannot hold the image.
	layers []stubLayer
	// trees holds the files of layers, unless they are in memory.
	trees layerStack
	// largeXattrEntries is the layer of the entries that a stub image does not store exactly. It is usually empty.
	largeXattrEntries []manifest.Entry
	// xattrProbes are read after the mount.
	xattrProbes []xattrProbe
}

// openSource calls prepareVerification, and meanwhile verifies the stubs. It loads the manifest only if it has to.
func (m *Manager) openSource(ctx context.Context, request startRequest) (*imageSource, error) {
	pinned, err := m.store.PinUnverifiedImage(request.reference)
	if err != nil {
		return nil, err
	}
	source := &imageSource{pinned: pinned}

	layerContext, cancel := context.WithCancel(ctx)
	defer cancel()
	layerResult := make(chan error, 1)
	go func() { layerResult <- m.openSourceLayers(layerContext, source) }()
	if err = m.prepareVerification(ctx, request, source); err != nil {
		cancel()
	}
	if err = cmp.Or(err, <-layerResult); err != nil {
		source.stopVerifier()
		return nil, errors.Join(err, source.Close())
	}
	return source, nil
}

// openSourceLayers takes the layers from the disk or, if the disk cannot hold them, writes one in memory.
func (m *Manager) openSourceLayers(ctx context.Context, source *imageSource) error {
	root := source.pinned.Image.Manifest
	trees, diskErr := m.openLayers(ctx, layerRequest{root: root, source: m.store})
	source.trees, source.layers = trees, trees.listStubLayers()
	if diskErr == nil && !hasOmissions(source.layers) {
		return nil
	}

	image, err := loadTree(ctx, m.store, root)
	if err != nil {
		return err
	}
	source.largeXattrEntries, source.xattrProbes = layerdiff.SelectLayer(image.Entries, ociimage.HasLargeXattrs), listXattrProbes(image.Entries)
	if diskErr != nil {
		slog.Info("building the root filesystem's metadata in memory, which is slower", "cause", diskErr)
		if layer, err := createMemoryLayer("wisp-stubs", hideObjectDirectory(image.Entries)); err == nil { // Otherwise mountStubs uses a tmpfs.
			source.layers = []stubLayer{layer}
		}
	}
	return nil
}

// stopVerifier must not be called while a mount is in use.
func (s *imageSource) stopVerifier() {
	if s.verifier != nil {
		s.verifier.Stop()
	}
}

// Close releases the pin and the layers. Mounts hold their own references to the stub images.
func (s *imageSource) Close() error {
	if s.trees == nil && len(s.layers) > 0 {
		return errors.Join(s.layers[0].file.Close(), s.pinned.Close())
	}
	return errors.Join(s.trees.Close(), s.pinned.Close())
}
