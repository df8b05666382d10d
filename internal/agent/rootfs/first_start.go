package rootfs

import (
	"context"
	"log/slog"
	"path/filepath"
	"slices"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/object"
)

// VerifyImageLayers compares the stubs of image, or writes them, as its first start after a mount would. A failure is only
// logged, because that start repeats the work.
func (m *Manager) VerifyImageLayers(ctx context.Context, image store.Image) {
	if requireRoot() != nil || m.hasVerifiedLayers(image.Manifest) {
		return
	}
	layers, err := m.openLayers(ctx, layerRequest{root: image.Manifest})
	if err == nil {
		err = layers.Close()
	}
	if err != nil && ctx.Err() == nil {
		slog.Debug("cannot verify the root filesystem; its first start will", "reference", image.Reference, "error", err)
	}
}

// hasVerifiedLayers reports whether root has layers whose stubs have all been written or compared since the mount.
func (m *Manager) hasVerifiedLayers(root object.Digest) bool {
	isUnverified := func(name string) bool {
		return !m.store.IsMarkedVerified(filepath.Join(m.treesDirectory, name, verifiedFile))
	}
	names, _ := m.listTreeNames() // openLayers reports the error.
	return slices.ContainsFunc(names, func(name string) bool {
		manifestHex, _ := parseTreeName(name)
		return manifestHex == root.Hex() && !slices.ContainsFunc(listStackNames(name), isUnverified)
	})
}
