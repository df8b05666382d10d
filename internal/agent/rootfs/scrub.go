package rootfs

import (
	"context"
	"errors"
	"log/slog"

	"github.com/wisp-registry/wisp/internal/base/durable"
)

// VerifyLayers reads each stub image from the disk, whereas a start may read it from the page cache. It withdraws a layer that
// is damaged, so the next start writes another. It does nothing without root.
func (m *Manager) VerifyLayers(ctx context.Context) error {
	if requireRoot() != nil {
		return nil
	}

	names, err := m.listTreeNames()
	for _, name := range names {
		if ctx.Err() != nil {
			break
		}
		if treeErr := m.verifyTree(name); treeErr != nil && !isLockedOrRemoved(treeErr) {
			slog.Warn("a layer will be rebuilt", "error", treeErr)
		}
	}
	return errors.Join(err, ctx.Err())
}

func (m *Manager) verifyTree(name string) error {
	layer, err := m.openTree(name)
	if err != nil {
		return err
	}
	defer layer.Close()
	content, err := durable.OpenUncached(layer.getPath(stubImageFile))
	if err != nil {
		return layer.withdraw(err)
	}
	defer content.Close()
	return layer.verifyContent(content)
}
