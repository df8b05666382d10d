package peer

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"slices"
	"time"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/transport"
)

const (
	// trustChainProtocol is the ALPN name of a connection without authentication, on which the server sends one frame with
	// its protocol.TrustChain and reads nothing. Robots that differ by a key retirement refuse each other's certificates.
	trustChainProtocol = "wisp-trust/1"
	maxTrustChainBytes = 1 << 20
)

// configureTrustChain makes server and config accept trustChainProtocol.
func (m *Mesh) configureTrustChain(server *http.Server, config *tls.Config) {
	if m.config.GetTrustChain == nil {
		return
	}
	anonymous := transport.NewTLSConfig()
	anonymous.NextProtos, anonymous.SessionTicketsDisabled, anonymous.GetCertificate = []string{trustChainProtocol}, true, config.GetCertificate
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		// With any other list, the handshake could fall back to HTTP.
		if slices.Equal(hello.SupportedProtos, anonymous.NextProtos) {
			return anonymous, nil
		}
		return config, nil
	}
	server.TLSNextProto = map[string]func(*http.Server, *tls.Conn, http.Handler){
		trustChainProtocol: func(_ *http.Server, connection *tls.Conn, _ http.Handler) {
			if connection.SetWriteDeadline(time.Now().Add(handshakeTimeout)) == nil {
				_ = protocol.WriteFrame(connection, m.config.GetTrustChain()) // The client dials again.
			}
		},
	}
}

// isCertificateRefusal reports whether this end has refused a certificate, or the other has sent a TLS alert.
func isCertificateRefusal(err error) bool {
	operation, isOperation := errors.AsType[*net.OpError](err)
	isRemoteAlert := isOperation && operation.Op == "remote error"
	return isRemoteAlert || errors.As(err, new(*tls.CertificateVerificationError))
}

// fetchTrustChain passes the chain of the agent at address to Config.HandleTrustChain.
func (m *Mesh) fetchTrustChain(ctx context.Context, address string) error {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	config := transport.NewTLSConfig()
	config.NextProtos, config.InsecureSkipVerify = []string{trustChainProtocol}, true // Each element of the chain is signed.
	connection, err := (&tls.Dialer{Config: config}).DialContext(ctx, "tcp", address)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { connection.Close() })

	var chain protocol.TrustChain
	if err := protocol.ReadLimitedFrame(bufio.NewReader(connection), &chain, maxTrustChainBytes); err != nil {
		return err
	}
	return m.config.HandleTrustChain(chain)
}
