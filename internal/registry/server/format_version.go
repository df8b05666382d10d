package server

import (
	"context"
	"fmt"

	"github.com/wisp-registry/wisp/internal/registry/metadata"
	"github.com/wisp-registry/wisp/internal/wire"
)

const metadataFormatVersion = 1

// checkMetadataVersion refuses metadata that a later release has converted. Such a release records its version.
// Otherwise a node with an empty data directory would take converted metadata for an empty registry.
func (n *Node) checkMetadataVersion(ctx context.Context) error {
	record, err := metadata.NewTable[int](n.Metadata, "format").Get(ctx, "version")
	if err != nil || !record.Exists() {
		return err
	}
	if err := wire.CheckFormatVersion(metadataFormatVersion, record.Value, nil); err != nil {
		return fmt.Errorf("open metadata: %w", err)
	}
	return nil
}
