package backup

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

const nodeQueryTimeout = 10 * time.Second

func isNodeUpgraded(node protocol.NodeStatus) bool {
	return node.FormatVersion >= metadata.Release3FormatVersion
}

// checkReleases reports whether the nodes of registry suspend restored tokens. It fails if only some of them do.
func checkReleases(ctx context.Context, registry *client.Client, config client.Config) (isUpgraded bool, err error) {
	status, err := client.Call(ctx, registry, protocol.GetClusterStatus, protocol.Empty{})
	if err != nil {
		return false, err
	}
	// A node of an earlier release omits the format versions of the others.
	nodes := status.Nodes
	for _, node := range status.Nodes {
		if !slices.ContainsFunc(nodes, isNodeUpgraded) && node.State != protocol.NodeUnreachable {
			nodes = queryNodes(ctx, config, node.Endpoint)
		}
	}

	isUpgraded = slices.ContainsFunc(nodes, isNodeUpgraded)
	for _, node := range nodes {
		if isUpgraded && !isNodeUpgraded(node) && node.State != protocol.NodeUnreachable {
			return false, fmt.Errorf("a restore needs the current release on all nodes: upgrade %s first, which would let revoked tokens write", node.Name)
		}
	}
	return isUpgraded, nil
}

// queryNodes returns the statuses that the node at endpoint reports, or none if it does not answer.
func queryNodes(ctx context.Context, config client.Config, endpoint string) []protocol.NodeStatus {
	config.Endpoints = []string{endpoint}
	node, err := client.New(config)
	if err != nil {
		return nil
	}
	defer node.Close()
	ctx, cancel := context.WithTimeout(ctx, nodeQueryTimeout)
	defer cancel()
	status, _ := client.Call(ctx, node, protocol.GetClusterStatus, protocol.Empty{})
	return status.Nodes
}
