package server

import (
	"context"
	"fmt"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/kv"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

// excludeUnsupportedReleases raises the format versions of nodes to that of release 3. Once CompleteUpgrade has recorded it,
// releases 1 and 2 refuse to start. It fails with kv.ErrUnavailable while one of them serves, beside a node of release 3.
func (n *Node) excludeUnsupportedReleases(ctx context.Context, nodes []metadata.Node) error {
	for index, node := range nodes {
		if node.FormatVersion >= metadata.Release3FormatVersion {
			continue
		}
		if status := n.queryNodeStatus(ctx, node); status.IsUnsupported() && status.State == protocol.NodeVoter {
			return fmt.Errorf("%w: node %s: %w", kv.ErrUnavailable, node.Name, protocol.ErrUnsupportedNode)
		}
		nodes[index].FormatVersion = metadata.Release3FormatVersion
	}
	return nil
}
