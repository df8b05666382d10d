package packstore

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
	"github.com/wisp-registry/wisp/internal/registry/kv"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
	"github.com/wisp-registry/wisp/internal/registry/packstore/catalog"
	"github.com/wisp-registry/wisp/internal/registry/packstore/replica"
	"github.com/wisp-registry/wisp/internal/transport"
)

// cluster gives access to the replica storage of every node.
type cluster struct {
	lifetime     context.Context
	localName    string
	local        *replica.Directory
	members      *kv.Mirror[metadata.Node]
	transport    http.RoundTripper
	memberTable  *kv.Table[metadata.Node]
	cachedLayout atomic.Pointer[layout]
	// conditions is the result of the latest probeNodes.
	conditions atomic.Pointer[nodeConditions]
	// readTimeouts maps a node name to the time.Time at which a read from it last timed out.
	readTimeouts            sync.Map
	readSpeeds, writeSpeeds nodeSpeeds
	// overdueReadCounts maps a node name to the *atomic.Int32 that counts its unanswered reads beyond readHedgeDelay.
	overdueReadCounts sync.Map

	mutex   sync.Mutex
	clients map[string]*replica.Client // by name and endpoint
}

func openCluster(ctx, lifetime context.Context, config Config) (*cluster, error) {
	members, err := kv.NewMirror(ctx, config.Metadata.Nodes.Table())
	if err != nil {
		return nil, err
	}
	if !members.Get(config.NodeName).Exists() {
		return nil, fmt.Errorf("node %q is not a member of the cluster", config.NodeName)
	}
	c := &cluster{
		lifetime:    lifetime,
		localName:   config.NodeName,
		local:       replica.OpenDirectory(config.Directory),
		members:     members,
		memberTable: config.Metadata.Nodes.Table(),
		transport:   config.Transport,
		clients:     map[string]*replica.Client{},
	}
	c.conditions.Store(&nodeConditions{})
	return c, nil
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
	key := name + " " + member.Value.Endpoint
	if c.clients[key] == nil {
		c.clients[key] = replica.NewClient(c.lifetime, transport.RequirePeer(c.transport, name), member.Value.Endpoint)
	}
	return c.clients[key], nil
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

func (c *cluster) pingNode(ctx context.Context, name string) error {
	return c.callNode(name, func(node replica.Node) error { return node.Ping(ctx) })
}

// rankNodes returns all node names in the order in which to try them for a new replica of a pack: rendezvous
// order, with full or unresponsive nodes later and draining nodes last.
func (c *cluster) rankNodes(value catalog.Pack) []string {
	var healthy, degraded, draining []string
	conditions := *c.conditions.Load()
	for _, member := range c.getLayout().rankNodes(value.ID) {
		switch node, err := c.getNode(member.Name); {
		case member.IsDraining:
			draining = append(draining, member.Name)
		case err == nil && node.IsResponsive() && conditions[member.Name].canStore(value.Summary.Size):
			healthy = append(healthy, member.Name)
		default:
			degraded = append(degraded, member.Name)
		}
	}
	return slices.Concat(healthy, degraded, draining)
}

// nodeCall is an operation that a Store offers to every node, itself included.
type nodeCall[Request, Response any] struct {
	route   protocol.Route[Request, Response]
	timeout time.Duration
	handle  func(context.Context, Request) (Response, error)
}

func newNodeCall[Request, Response any](name string, timeout time.Duration, handle func(context.Context, Request) (Response, error)) nodeCall[Request, Response] {
	return nodeCall[Request, Response]{protocol.NewRoute[Request, Response](name, protocol.ScopeNode), timeout, handle}
}

func (n nodeCall[Request, Response]) registerRoute(router *access.Router) {
	access.Register(router, n.route, n.handle)
}

func (n nodeCall[Request, Response]) invokeOnNode(ctx context.Context, c *cluster, name string, request Request) (response Response, err error) {
	err = c.callNode(name, func(node replica.Node) (err error) {
		if client, isRemote := node.(*replica.Client); isRemote {
			response, err = replica.Call(ctx, client, n.timeout, n.route, request)
		} else {
			response, err = n.handle(ctx, request)
		}
		return err
	})
	return response, err
}

// invokeOnAllNodes returns the responses of the nodes that answer, by name.
func (n nodeCall[Request, Response]) invokeOnAllNodes(ctx context.Context, c *cluster, request Request) map[string]Response {
	return queryNodes(c, func(name string) (Response, error) { return n.invokeOnNode(ctx, c, name, request) })
}

// queryNodes calls query for all storage nodes in parallel, and returns the successful results by node name.
func queryNodes[Response any](c *cluster, query func(name string) (Response, error)) map[string]Response {
	responses := map[string]Response{}
	var mutex sync.Mutex
	var queries sync.WaitGroup
	for _, member := range c.getLayout().nodes {
		queries.Go(func() {
			if response, err := query(member.Name); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				responses[member.Name] = response
			}
		})
	}
	queries.Wait()
	return responses
}
