package server_test

import (
	"crypto/ed25519"
	"crypto/x509"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/server/servertest"
)

func TestRenewalNeedsKeyAndCertificate(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 1)
	publicKey, key, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	encodedKey, err := x509.MarshalPKIXPublicKey(publicKey)
	require.NoError(t, err)
	enroll := func(cluster *servertest.Cluster) protocol.Enrollment {
		return servertest.CallRoute(t, cluster.NewClient(cluster.CreateToken(protocol.ScopeSite, "depot")), protocol.Enroll, protocol.EnrollRequest{Robot: "robot", PublicKey: encodedKey})
	}
	enrollment, foreign := enroll(cluster), enroll(servertest.Start(t, 1))
	renew := func(key ed25519.PrivateKey, certificate []byte, token string) error {
		request := protocol.RenewalRequest{Certificate: certificate, TokenHash: protocol.HashToken(token)}
		_, err := client.Call(t.Context(), cluster.NewClient(""), protocol.RenewIdentity, protocol.Sign(protocol.Signer{ClusterID: enrollment.Trust.ClusterID, Key: key}, request))
		return err
	}
	require.NoError(t, renew(key, enrollment.Certificate, enrollment.Token))
	require.ErrorContains(t, renew(key, nil, enrollment.Token), "expected a robot certificate")
	require.ErrorContains(t, renew(ed25519.NewKeyFromSeed(publicKey), enrollment.Certificate, enrollment.Token), "not signed with the key")
	require.ErrorContains(t, renew(key, enrollment.Certificate, "unknown"), "is not enrolled")

	const floor = 1000
	require.NoError(t, cluster.Nodes[0].Metadata.AdvanceCounters(t.Context(), floor))
	require.ErrorContains(t, renew(key, enrollment.Certificate, cluster.AdminToken), "does not belong to robot")
	require.ErrorContains(t, renew(key, foreign.Certificate, "unknown"), "is not enrolled")
	require.NoError(t, renew(key, enrollment.Certificate, "unknown"))
	session, err := cluster.NewClient("unknown").OpenSession(t.Context(), protocol.LeaseRequest{})
	require.NoError(t, err)
	defer session.Close()
	require.Greater(t, session.Decision.Epoch, uint64(floor))
	require.Nil(t, session.Decision.TrustUpdate)

	admin, revocation := cluster.NewClient(cluster.AdminToken), protocol.RevokeRobotRequest{Site: "depot", Robot: "robot"}
	require.Len(t, servertest.CallRoute(t, admin, protocol.RevokeRobot, revocation), 3)
	require.ErrorContains(t, renew(key, enrollment.Certificate, "another"), "is revoked")
	cluster.CreateToken(protocol.ScopeSite, "depot")
	require.Empty(t, servertest.CallRoute(t, admin, protocol.RevokeRobot, revocation))
}
