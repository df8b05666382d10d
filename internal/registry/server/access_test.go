package server_test

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/server/servertest"
	"github.com/wisp-registry/wisp/internal/transport"
)

func requireCode(t *testing.T, expected protocol.Code, err error) {
	t.Helper()
	require.True(t, protocol.HasCode(err, expected), "expected code %s, actual error %v", expected, err)
}

func newRevokeRequest(token string) protocol.RevokeTokenRequest {
	return protocol.RevokeTokenRequest{ID: protocol.HashToken(token).Hex()[:16]}
}

func TestRevokedAdminTokenStaysRevokedAfterRestart(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 1)
	admin := cluster.NewClient(cluster.AdminToken)
	_, err := client.Call(t.Context(), admin, protocol.RevokeToken, newRevokeRequest(cluster.AdminToken))
	require.ErrorContains(t, err, "last admin token")
	successor := cluster.CreateToken(protocol.ScopeAdmin, "")
	servertest.CallRoute(t, admin, protocol.RevokeToken, newRevokeRequest(cluster.AdminToken))

	cluster.StopNode(0)
	cluster.StartStoppedNodes()
	_, err = client.Call(t.Context(), admin, protocol.ListTokens, protocol.Empty{})
	require.ErrorContains(t, err, "is revoked")
	require.Len(t, servertest.CallRoute(t, cluster.NewClient(successor), protocol.ListTokens, protocol.Empty{}), 2)
}

func TestRobotCertificateDoesNotPassAsNode(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 1)
	key := generateKey(t)
	enrollment := newEnroller(t, cluster, "depot").enrollRobot(key, protocol.EnrollRequest{Robot: "localhost"})
	leaf, err := x509.ParseCertificate(enrollment.Certificate)
	require.NoError(t, err)
	require.Equal(t, "CN=localhost,OU=depot", leaf.Subject.String())
	peerRoots, err := transport.ParseAuthorities(enrollment.Trust.Authorities)
	require.NoError(t, err)
	require.NoError(t, transport.VerifyChain([]*x509.Certificate{leaf}, peerRoots))
	require.ErrorContains(t, transport.VerifyChain([]*x509.Certificate{leaf}, cluster.Roots), "unknown authority")
	require.Error(t, leaf.VerifyHostname("localhost"))

	dialer := tls.Dialer{Config: &tls.Config{RootCAs: cluster.Roots}}
	dialer.Config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
		return &tls.Certificate{Certificate: [][]byte{leaf.Raw}, PrivateKey: key}, nil
	}
	for _, address := range []string{cluster.Configs[0].Listen, cluster.Configs[0].RaftListen} {
		connection, err := dialer.DialContext(t.Context(), "tcp", address)
		require.NoError(t, err)
		context.AfterFunc(t.Context(), func() { _ = connection.Close() })
		_, err = connection.Read(make([]byte, 1))
		require.ErrorContains(t, err, "unknown certificate authority")
	}
}

func TestRevocationEndsRunningSession(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 1)
	enrollment := cluster.EnrollRobot("depot", "robot")
	session, err := cluster.NewClient(enrollment.Token).OpenSession(t.Context(), protocol.LeaseRequest{})
	require.NoError(t, err)
	defer session.Close()
	require.True(t, session.Decision.IsGranted)

	servertest.CallRoute(t, cluster.NewClient(cluster.AdminToken), protocol.RevokeToken, newRevokeRequest(enrollment.Token))
	require.Eventually(t, func() bool {
		_, err := session.Receive()
		return err != nil
	}, time.Minute, time.Millisecond)
}
