package transport

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net/http"
	"sync"
)

type peerNameKey struct{}

type peerRequirement struct {
	pool http.RoundTripper
	name string
}

// RequirePeer returns pool, which is or wraps a PeerPool, for requests that only the server with the common name name
// may receive. An address does not identify a server: another one may have taken it over.
func RequirePeer(pool http.RoundTripper, name string) http.RoundTripper {
	return peerRequirement{pool: pool, name: name}
}

func (p peerRequirement) RoundTrip(request *http.Request) (*http.Response, error) {
	return p.pool.RoundTrip(request.WithContext(context.WithValue(request.Context(), peerNameKey{}, p.name)))
}

// PeerPool keeps separate connections for each name of RequirePeer, and checks that name in their handshakes.
// It is safe for concurrent use.
type PeerPool struct {
	// NewTransport must return a transport with a TLS configuration of its own, without VerifyConnection.
	NewTransport func() *http.Transport
	// IsBulk selects the requests that use a second connection, so that no other request waits behind their bytes in a
	// socket's buffer.
	IsBulk func(*http.Request) bool
	// GetMinKeyNumber, unless nil, returns the lowest key number that the server of a name may have. Connections that were
	// checked against a lower one are not used again.
	GetMinKeyNumber func(name string) int
	// ParseKeyNumber is set with GetMinKeyNumber.
	ParseKeyNumber func(*x509.Certificate) int
	transports     sync.Map
}

type transportKey struct {
	peerName     string
	minKeyNumber int
	isBulk       bool
}

// RoundTrip implements http.RoundTripper.
func (p *PeerPool) RoundTrip(request *http.Request) (*http.Response, error) {
	expected, _ := request.Context().Value(peerNameKey{}).(string)
	key := transportKey{peerName: expected, isBulk: p.IsBulk(request)}
	if p.GetMinKeyNumber != nil {
		key.minKeyNumber = p.GetMinKeyNumber(expected)
	}
	transport, isFound := p.transports.Load(key)
	if !isFound {
		created := p.NewTransport()
		created.TLSClientConfig.VerifyConnection = func(state tls.ConnectionState) error {
			if actual := state.PeerCertificates[0].Subject.CommonName; expected != "" && actual != expected {
				return fmt.Errorf("another node answers at this address: expected name %q, actual name %q", expected, actual)
			}
			if key.minKeyNumber == 0 {
				return nil
			}
			if actual := p.ParseKeyNumber(state.PeerCertificates[0]); actual < key.minKeyNumber {
				return fmt.Errorf("a former machine of node %s answers at this address: expected key number %d, actual key number %d", expected, key.minKeyNumber, actual)
			}
			return nil
		}
		transport, _ = p.transports.LoadOrStore(key, created)
	}
	return transport.(*http.Transport).RoundTrip(request)
}

// CloseIdleConnections closes the idle connections to all peers.
func (p *PeerPool) CloseIdleConnections() {
	for _, transport := range p.transports.Range {
		transport.(*http.Transport).CloseIdleConnections()
	}
}
