package server

// How a core node authenticates edges and their clients, and how nodes get the role.

import (
	"context"
	"crypto/tls"
	"net/http"
	"slices"
	"strings"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

// SetRole gives a new node its role. An edge has no Raft address.
func (a *NodeAddress) SetRole(role protocol.NodeRole) {
	if a.Role = role; role == protocol.RoleEdge {
		a.RaftAddress = ""
	}
}

// GetRole returns the role of the node that c configures.
func (c Config) GetRole() protocol.NodeRole {
	self, _ := metadata.FindNode(c.listNodes(), c.Name) // LoadConfig refuses an unlisted name.
	return self.Role
}

// authenticateEdgeRequest identifies the edge itself, or the client for which it has forwarded request.
func (n *Node) authenticateEdgeRequest(request *http.Request) (access.Principal, error) {
	sender, isForwarded, err := n.edges.IdentifyEdge(request)
	if err != nil {
		return access.Principal{}, err
	}
	principal := access.Principal{Scope: protocol.ScopeEdge}
	if isForwarded {
		principal, err = n.authenticateToken(request)
	}
	principal.Edge = sender
	return principal, err
}

// recordEdge makes an edge's directory the source of its address and key number, as recordOwnAddress does for a core node.
// Another edge may still be listed at that address, because two can have swapped theirs.
func (n *Node) recordEdge(ctx context.Context, edge metadata.Node) error {
	address, hasScheme := strings.CutPrefix(edge.Endpoint, "https://")
	if _, _, err := splitAddress(address); err != nil || !hasScheme {
		return protocol.Errorf(protocol.CodeInvalid, "invalid endpoint %q: expected https://HOST:PORT", edge.Endpoint)
	}
	return n.Metadata.Nodes.UpdateNodes(ctx, func(nodes []metadata.Node) ([]metadata.Node, error) {
		index := slices.IndexFunc(nodes, func(node metadata.Node) bool { return node.Name == edge.Name && node.Role == protocol.RoleEdge })
		switch {
		case index < 0:
			return nil, metadata.NewUnknownNodeError(edge.Name)
		case edge.KeyNumber < nodes[index].KeyNumber:
			return nil, metadata.NewReplacedNodeError(edge.Name, nodes[index].KeyNumber, edge.KeyNumber)
		case slices.ContainsFunc(metadata.Topology(nodes).ListCoreNodes(), func(core metadata.Node) bool { return slices.Contains(toAddress(core).listAddresses(), address) }):
			return nil, protocol.Errorf(protocol.CodeConflict, "address %s of edge %s is that of a core node", address, edge.Name)
		}
		nodes[index].Endpoint, nodes[index].KeyNumber = edge.Endpoint, edge.KeyNumber
		return nodes, nil
	})
}

// authorizeEdgeClient implements edge.CoreService.Authorize with the rules of router.
func authorizeEdgeClient(ctx context.Context, router *access.Router, authorization string, scope protocol.Scope) (access.Principal, error) {
	ctx = context.WithValue(ctx, cancelRequestKey{}, nil) // A change of one site's access must not cancel the edge's request.
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, protocol.StreamSegments.Path, nil)
	if err != nil {
		return access.Principal{}, err
	}
	request.TLS, request.RemoteAddr = &tls.ConnectionState{}, "edge "+access.GetPrincipal(ctx).Edge.Name
	request.Header.Set("Authorization", authorization)
	return router.Authorize(request, scope)
}
