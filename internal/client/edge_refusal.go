package client

// An edge ends its clients' TLS connections, and can use whatever they send. So a command sends it a token or a login
// only after a core node has attested that this is not an admin's.

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"

	"github.com/wisp-registry/wisp/internal/protocol"
)

// dialsPerEdge is how often a Client dials for each edge that it has found, before it concludes that its endpoints lead to no
// core node. A load balancer that selects randomly among edges and one core node then causes that in under 0.4% of the cases.
const dialsPerEdge = 8

// errEdgeRefused is not permanent, because a core node may be about to return, or be behind the same load balancer.
var errEdgeRefused = errors.New("the node is an edge, which must not see an admin token, or a login that could get one: use the address of a core node")

// edgeGuard is the state of Config.ProtectsAdminToken. It is safe for concurrent use.
type edgeGuard struct {
	query protocol.CredentialQuery
	// isAdmin is nil until query has been answered.
	isAdmin atomic.Pointer[bool]

	mutex        sync.Mutex
	refusalCount int
	// refusedEdges has the target and the name of each.
	refusedEdges map[[2]string]bool
}

// newEdgeGuard returns nil if config has nothing to protect.
func newEdgeGuard(config Config) *edgeGuard {
	guard := &edgeGuard{refusedEdges: map[[2]string]bool{}}
	switch {
	case !config.ProtectsAdminToken:
		return nil
	case config.LoginIssuer != nil:
		guard.query.Issuer = *config.LoginIssuer
	case config.Token == "":
		return nil
	case protocol.IsAdminToken(config.Token):
		guard.isAdmin.Store(new(true))
	default:
		guard.query.Hash = protocol.HashToken(config.Token)
	}
	return guard
}

// checkConnection fails if dialed, which has sent no request yet, is to an edge that must not see the credential. g may be nil.
func (g *edgeGuard) checkConnection(ctx context.Context, dialed *connection) error {
	if g == nil || !isEdgeConnection(dialed.tlsState) {
		return nil
	}
	if g.isAdmin.Load() == nil {
		class, err := dialed.classifyCredential(ctx, g.query)
		if err != nil {
			// The edge may have invented a refusal, so it is not wrapped.
			return fmt.Errorf("an edge gets a credential only if a core node of the current release attests its scope: %s", err.Error())
		}
		if class.IsUnknown {
			return protocol.ErrUnknownToken // A restore can make it an admin token.
		}
		g.isAdmin.Store(&class.IsAdmin)
	}
	if !*g.isAdmin.Load() {
		return nil
	}

	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.refusalCount++
	g.refusedEdges[[2]string{dialed.target.String(), dialed.tlsState.PeerCertificates[0].Subject.CommonName}] = true
	return errEdgeRefused
}

// hasExhaustedDials reports whether dialsPerEdge is reached.
func (g *edgeGuard) hasExhaustedDials() bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.refusalCount >= dialsPerEdge*len(g.refusedEdges)
}

// hasFoundOnlyEdges reports whether err is from a dial that reached an edge at every address, and no earlier one has succeeded.
func (c *Client) hasFoundOnlyEdges(err error) bool {
	if !errors.Is(err, errEdgeRefused) {
		return false
	}
	_, isLookupPending, lookupErr := c.endpoints.readTargets()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return !c.hasConnected && !isLookupPending && lookupErr == nil
}

func (c *connection) classifyCredential(ctx context.Context, query protocol.CredentialQuery) (protocol.CredentialClass, error) {
	class, err := protocol.ClassifyCredential.Invoke(ctx, tokenlessTransport{c}, c.baseURL, query)
	if err == nil && class.Query != query {
		err = errors.New("the attestation is of another credential")
	}
	return class, err
}

// tokenlessTransport sends attested requests without the token.
type tokenlessTransport struct{ connection *connection }

// RoundTrip implements http.RoundTripper.
func (t tokenlessTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	// An edge selects the core node by this header, so a repetition can reach one that has been upgraded.
	request.Header.Set("Authorization", "Bearer "+rand.Text())
	request.Header.Set("User-Agent", protocol.UserAgent)
	return t.connection.sendAttestedRequest(request)
}
