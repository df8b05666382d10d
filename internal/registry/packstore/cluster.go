package packstore

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
	"github.com/wisp-registry/wisp/internal/registry/packstore/replica"
)

const (
	replicationFactor = 3
	writeQuorum       = 2
)

// cluster gives access to the replica storage of every node.
type cluster struct {
	lifetime  context.Context
	localName string
	local     *replica.Directory
	members   *metadata.Mirror[metadata.Node]
	transport http.RoundTripper

	mutex   sync.Mutex
	clients map[string]*replica.Client // by endpoint
}

func openCluster(ctx, lifetime context.Context, config Config) (*cluster, error) {
	members, err := metadata.NewMirror(ctx, config.Metadata.Nodes())
	if err != nil {
		return nil, err
	}
	if !members.Get(config.NodeName).Exists() {
		return nil, fmt.Errorf("node %q is not a member of the cluster", config.NodeName)
	}
	local, err := replica.OpenDirectory(config.Directory)
	return &cluster{
		lifetime:  lifetime,
		localName: config.NodeName,
		local:     local,
		members:   members,
		transport: config.Transport,
		clients:   map[string]*replica.Client{},
	}, err
}

// getNode fails with protocol.CodeNotFound if name has left the cluster.
func (c *cluster) getNode(name string) (replica.Node, error) {
	member := c.members.Get(name)
	if !member.Exists() {
		return nil, protocol.Errorf(protocol.CodeNotFound, "node %q has left the cluster", name)
	}
	if name == c.localName {
		return c.local, nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	endpoint := member.Value.Endpoint
	if c.clients[endpoint] == nil {
		c.clients[endpoint] = replica.NewClient(c.lifetime, c.transport, endpoint)
	}
	return c.clients[endpoint], nil
}

// callNode calls use with the named node, and adds the name to its error.
func (c *cluster) callNode(name string, use func(replica.Node) error) error {
	node, err := c.getNode(name)
	if err != nil {
		return err
	}
	if err := use(node); err != nil {
		return fmt.Errorf("node %s: %w", name, err)
	}
	return nil
}

// limitToNodeCount returns replicaCount, or the number of nodes if the cluster is smaller.
func (c *cluster) limitToNodeCount(replicaCount int) int {
	return min(replicaCount, max(1, len(c.members.List())))
}

// rankNodes returns all node names in placement order: random, with unresponsive nodes last.
func (c *cluster) rankNodes() []string {
	members := c.members.List()
	var responsive, unresponsive []string
	for _, index := range rand.Perm(len(members)) {
		name := members[index].Key
		if node, err := c.getNode(name); err == nil && node.IsResponsive() {
			responsive = append(responsive, name)
		} else {
			unresponsive = append(unresponsive, name)
		}
	}
	return append(responsive, unresponsive...)
}
