package server

import (
	"context"
	"net/http"
	"time"

	"github.com/wisp-registry/wisp/internal/registry/metadata"
	"github.com/wisp-registry/wisp/internal/transport"
)

// jobPollTimeout applies to a node that answers pings but not a forwarded poll.
const jobPollTimeout = 10 * time.Second

// callJobNode is the jobs.NodeCaller of n.
func (n *Node) callJobNode(ctx context.Context, nodeName string, send func(context.Context, http.RoundTripper, string) error) error {
	return n.Packs.CallNode(ctx, nodeName, jobPollTimeout, func(ctx context.Context) error {
		node, err := n.Metadata.Nodes.Table().Get(ctx, nodeName)
		if err != nil {
			return err
		}
		return send(ctx, transport.RequirePeer(n.transport, nodeName), node.Value.Endpoint)
	})
}

func (n *Node) listJobNodes(ctx context.Context) ([]string, error) {
	nodes, err := n.Metadata.Nodes.ListNodes(ctx)
	return metadata.ListNodeNames(nodes.ListCoreNodes()), err
}
