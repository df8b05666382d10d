package server

import (
	"context"
	"fmt"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/credentials"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

// ForceQuorum calls metadata.ForceQuorum on the running node of config. It authenticates with the node's own
// certificate, because no token can be checked without a quorum.
func ForceQuorum(ctx context.Context, config Config) (nodeNames []string, err error) {
	nodeCredentials, err := credentials.LoadNode(config.directory, config.ClusterID)
	if err != nil {
		return nil, err
	}
	transport := protocol.NewTransport(nodeCredentials.NewClientTLSConfig())
	defer transport.CloseIdleConnections()
	self, _ := metadata.FindNode(config.listNodes(), config.Name)
	if nodeNames, err = metadata.ForceQuorum.Invoke(ctx, transport, self.Endpoint, protocol.Empty{}); err != nil {
		return nil, fmt.Errorf("override the start-up gate of node %s: %w", config.Name, err)
	}
	return nodeNames, nil
}
