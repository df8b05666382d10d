package server

import (
	"context"
	"sync"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

// detectRelease1Nodes corrects the format versions in nodes while an upgrade is incomplete. Release 1 does not write its
// version, so a machine that runs it in place of an upgraded node keeps that node's.
func (n *Node) detectRelease1Nodes(ctx context.Context, nodes []metadata.Node) error {
	if version, err := n.Metadata.GetMinFormatVersion(ctx); err != nil || version >= metadata.Release2FormatVersion {
		return err
	}
	var queries sync.WaitGroup
	for index, node := range nodes {
		if node.Name == n.config.Name || node.FormatVersion < metadata.Release3FormatVersion {
			continue
		}
		queries.Go(func() {
			// Release 2 reports no version either, but records its own before it serves.
			if status := n.queryNodeStatus(ctx, node); status.State != protocol.NodeUnreachable && status.FormatVersion == 0 {
				nodes[index].FormatVersion = 0
			}
		})
	}
	queries.Wait()
	return nil
}
