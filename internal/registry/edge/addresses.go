package edge

// How an edge and the core nodes learn each other's addresses when the list of nodes at either is outdated.

import (
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

// registrationInterval is the shortest time between two calls of registerEdge.
const registrationInterval = 10 * time.Second

// AnnounceEndpoint returns a transport for a core node, from whose requests an edge learns that node's endpoint.
func AnnounceEndpoint(next http.RoundTripper, endpoint string) http.RoundTripper {
	return roundTripFunc(func(request *http.Request) (*http.Response, error) {
		request = request.Clone(request.Context())
		request.Header.Set(coreEndpointHeader, endpoint)
		return next.RoundTrip(request)
	})
}

// adoptCaller polls the core node that has sent request, if no known one serves the edge.
func (s *coreSet) adoptCaller(request *http.Request) {
	endpoint := request.Header.Get(coreEndpointHeader)
	if endpoint == "" || len(request.TLS.VerifiedChains) == 0 || s.checkHealth() == nil {
		return
	}
	certificate := request.TLS.PeerCertificates[0]
	s.adoptNode(metadata.Node{Name: certificate.Subject.CommonName, Endpoint: endpoint, KeyNumber: protocol.ParseKeyNumber(certificate), Role: protocol.ParseNodeRole(certificate)})
}

// adoptNode ignores a node that the edge knows to be removed or replaced. Key numbers ascend, so an unlisted node is new only if
// its number exceeds s.maxKeyNumber.
func (s *coreSet) adoptNode(caller metadata.Node) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isCurrent := caller.KeyNumber > s.maxKeyNumber
	if listed, isListed := metadata.FindNode(s.nodes.ListCoreNodes(), caller.Name); isListed {
		isCurrent = isCurrent || caller.KeyNumber >= listed.KeyNumber
	}
	isPolled := slices.ContainsFunc(s.nodes, func(node metadata.Node) bool { return node.Name == caller.Name && node.Endpoint == caller.Endpoint })
	if caller.Role == protocol.RoleCore && isCurrent && !isPolled && s.lifetime.Err() == nil {
		s.config.Logger.Info("a core node has called from a new address", "core_node", caller.Name, "endpoint", caller.Endpoint)
		s.replaceNodesLocked(append(slices.Clone(s.nodes), caller))
	}
}

// registerIfOutdated takes the list with which core has answered a poll.
func (s *coreSet) registerIfOutdated(ctx context.Context, core *upstream, nodes metadata.Topology) {
	own, _ := metadata.FindNode(s.config.Nodes, s.config.NodeName)
	listed, _ := metadata.FindNode(nodes, s.config.NodeName)
	if listed.Endpoint == own.Endpoint && listed.KeyNumber >= s.config.KeyNumber {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if time.Since(s.registrationTime) < registrationInterval {
		return
	}
	s.registrationTime = time.Now()
	s.polls.Go(func() {
		ctx, cancel := context.WithTimeout(ctx, registrationInterval)
		defer cancel()
		if _, err := callUpstream(ctx, core, registerEdge, own.Endpoint); err != nil && s.lifetime.Err() == nil {
			s.config.Logger.Warn("cannot record the address of this edge", "core_node", core.node.Name, "error", err)
		}
	})
}

// serveRegistration takes the name and the key number from the certificate, which the Gate has checked.
func (s CoreService) serveRegistration(writer http.ResponseWriter, request *http.Request) {
	registerEdge.NewHandler(func(ctx context.Context, endpoint string) (protocol.Empty, error) {
		certificate := request.TLS.PeerCertificates[0]
		return protocol.Empty{}, s.RecordEdge(ctx, metadata.Node{Name: certificate.Subject.CommonName, Endpoint: endpoint, KeyNumber: protocol.ParseKeyNumber(certificate)})
	}).ServeHTTP(writer, request)
}
