package server

// How a core node authenticates edges and their clients, and how nodes get the role.

import (
	"context"
	"crypto/tls"
	"net/http"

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
