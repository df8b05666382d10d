package peer

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"slices"
	"strconv"
	"sync"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/transport"
)

// credentials determine how this robot authenticates, and whom it accepts, until replaced is closed.
type credentials struct {
	certificate  tls.Certificate
	roots        *x509.CertPool
	revokedKeys  []object.Digest
	revokedNames map[string]uint64
	verifyIssuer func(*x509.Certificate) error
	replaced     chan struct{}
	// accepted has the digests of the certificates that passed checkCertificate.
	accepted sync.Map
}

// SetCredentials replaces Config.Certificate, with one for the same robot, and Config.Roots. revokedKeys are
// digests of PKIX DER public keys, and revokedNames is as protocol.RevocationList.Names.
// Requests to and from robots that are no longer accepted end at once.
func (m *Mesh) SetCredentials(certificate tls.Certificate, roots *x509.CertPool, revokedKeys []object.Digest, revokedNames map[string]uint64) {
	next := &credentials{certificate: certificate, roots: roots, revokedKeys: revokedKeys, revokedNames: revokedNames, replaced: make(chan struct{})}
	next.verifyIssuer = m.config.VerifyIssuer
	if previous := m.credentials.Swap(next); previous != nil {
		close(previous.replaced)
	}
}

// checkCertificate accepts the robots of site that are not revoked.
func (c *credentials) checkCertificate(leaf *x509.Certificate, site string) error {
	digest := object.ComputeDigest(leaf.Raw)
	if _, isAccepted := c.accepted.Load(digest); isAccepted {
		return nil
	}
	if err := transport.VerifyChain([]*x509.Certificate{leaf}, c.roots); err != nil {
		return err
	}
	serialNumber, _ := strconv.ParseUint(leaf.Subject.SerialNumber, 10, 64) // It is absent for 0.
	switch name, actualSite, err := parseIdentity(leaf); {
	case err != nil:
		return err
	case actualSite != site:
		return fmt.Errorf("robot %q: expected site %q, actual site %q", name, site, actualSite)
	case slices.Contains(c.revokedKeys, object.ComputeDigest(leaf.RawSubjectPublicKeyInfo)), serialNumber < c.revokedNames[name]:
		return fmt.Errorf("robot %q is revoked", name)
	}
	if c.verifyIssuer != nil {
		if err := c.verifyIssuer(leaf); err != nil {
			return err
		}
	}
	c.accepted.Store(digest, true)
	return nil
}

// newTLSConfig accepts the robots that the current credentials accept and whose certificate passes checkLeaf.
//
// Peers use HTTP/1.1, so that each request has its own TCP connection: heartbeats never queue behind bulk
// data, and canceling a request discards a connection that may be dead.
func (m *Mesh) newTLSConfig(checkLeaf func(*x509.Certificate) error) *tls.Config {
	config := transport.NewTLSConfig()
	config.NextProtos, config.SessionTicketsDisabled = []string{"http/1.1"}, true
	config.GetCertificate = func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return &m.credentials.Load().certificate, nil }
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return config.GetCertificate(nil) }
	return transport.SetPeerVerifier(config, func(chain []*x509.Certificate) error {
		if err := m.credentials.Load().checkCertificate(chain[0], m.site); err != nil {
			return err
		}
		return checkLeaf(chain[0])
	})
}

// cancelWhenRefused calls cancel once the credentials refuse leaf. It returns then, or when ctx ends.
func (m *Mesh) cancelWhenRefused(ctx context.Context, cancel context.CancelCauseFunc, leaf *x509.Certificate) {
	for ctx.Err() == nil {
		current := m.credentials.Load()
		if err := current.checkCertificate(leaf, m.site); err != nil {
			cancel(err)
		}
		select {
		case <-ctx.Done():
		case <-current.replaced:
		}
	}
}
