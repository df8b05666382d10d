package server

import (
	"context"
	"fmt"
	"time"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/cluster"
	"github.com/wisp-registry/wisp/internal/registry/credentials"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
	"github.com/wisp-registry/wisp/internal/transport"
)

const forcedQuorumPollInterval = 10 * time.Millisecond

var forceQuorum = protocol.NewRoute[protocol.Empty, []string]("members/force-quorum", protocol.ScopeNode)

// forceQuorum returns once this node serves the new epoch, and so has advanced the counters. A caller that disconnects
// before the epoch is established cancels the forced quorum.
func (n *Node) forceQuorum(ctx context.Context, _ protocol.Empty) ([]string, error) {
	ctx, cancel := context.WithTimeout(ctx, cluster.ForcedQuorumTimeout)
	defer cancel()
	nodeNames, err := n.member.ForceQuorum(ctx)
	if err != nil {
		return nil, err
	}
	for {
		if err := n.useServices(ctx, n.checkQuorum); err == nil || notify.Sleep(ctx, forcedQuorumPollInterval) != nil {
			return nodeNames, err
		}
	}
}

// ForceQuorum bypasses the recovery rule of the running node of config, and waits until it serves.
func ForceQuorum(ctx context.Context, config Config) (nodeNames []string, err error) {
	if nodeNames, err = callOwnNode(ctx, config, forceQuorum); err != nil {
		return nil, fmt.Errorf("override the recovery rule of node %s: %w", config.Name, err)
	}
	return nodeNames, nil
}

// callOwnNode calls the running node of config with its own certificate, because no token can be checked without a quorum.
func callOwnNode[Response any](ctx context.Context, config Config, route protocol.Route[protocol.Empty, Response]) (response Response, err error) {
	nodeCredentials, err := credentials.LoadNode(config.directory, config.ClusterID)
	if err != nil {
		return response, err
	}
	pool := newNodePool(nodeCredentials)
	defer pool.CloseIdleConnections()
	self, _ := metadata.FindNode(config.listNodes(), config.Name)
	return route.Invoke(ctx, transport.RequirePeer(pool, config.Name), self.Endpoint, protocol.Empty{})
}
