package server_test

import (
	"crypto/ed25519"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/kv"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
	"github.com/wisp-registry/wisp/internal/registry/server/servertest"
)

func generateKey(t *testing.T) ed25519.PrivateKey {
	_, key, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	return key
}

// enroller enrolls robots with one site token.
type enroller struct {
	t        *testing.T
	token    string
	registry *client.Client
}

func newEnroller(t *testing.T, cluster *servertest.Cluster, site string) enroller {
	token := cluster.CreateToken(protocol.ScopeSite, site)
	return enroller{t, token, cluster.NewClient(token)}
}

func (e enroller) enrollRobot(key ed25519.PrivateKey, request protocol.EnrollRequest) protocol.Enrollment {
	e.t.Helper()
	return servertest.CallRoute(e.t, e.registry, protocol.Enroll, request.Sign(key, e.token))
}

func renewIdentity(t *testing.T, cluster *servertest.Cluster, key ed25519.PrivateKey, enrollment protocol.Enrollment, lists ...protocol.Signed[protocol.RevocationList]) error {
	request := protocol.RenewalRequest{Certificate: enrollment.Certificate, TokenHash: protocol.HashToken(enrollment.Token), Revocations: lists, AcceptsChanges: true}
	signer := protocol.Signer{ClusterID: cluster.Configs[0].ClusterID, Key: key}
	renewal, err := client.Call(t.Context(), cluster.NewClient(""), protocol.RenewIdentity, protocol.Sign(signer, request))
	if renewal.IsEnrolledElsewhere {
		return metadata.ErrEnrolledElsewhere
	}
	return err
}

func checkToken(t *testing.T, cluster *servertest.Cluster, token string) error {
	_, err := client.Call(t.Context(), cluster.NewClient(token), protocol.GetTrust, protocol.Empty{})
	return err
}

func listActiveRobots(t *testing.T, cluster *servertest.Cluster) (names []string) {
	store := cluster.Nodes[0].Metadata
	require.NoError(t, store.Robots.SyncRobots(t.Context()))
	for _, site := range store.Robots.ListSites() {
		for _, robot := range store.Robots.ListRobots(site) {
			if robot.IsActive() {
				names = append(names, site+"/"+robot.Name)
			}
		}
	}
	return names
}

func TestEnrollmentGivesEachKeyItsOwnIdentity(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 1)
	depot, request := newEnroller(t, cluster, "depot"), protocol.EnrollRequest{Robot: "robot", Address: "127.0.0.1:1"}
	firstKey, secondKey := generateKey(t), generateKey(t)
	first, second := depot.enrollRobot(firstKey, request), depot.enrollRobot(secondKey, request)
	require.Equal(t, "robot", first.Robot)
	require.Regexp(t, "^robot-[0-9a-f]{8}$", second.Robot)
	require.Equal(t, []string{request.Address}, second.PeerAddresses)
	require.Equal(t, first.Token, depot.enrollRobot(firstKey, request).Token)
	require.Empty(t, newEnroller(t, cluster, "dep").enrollRobot(generateKey(t), request).PeerAddresses)

	_, err := client.Call(t.Context(), cluster.NewClient(first.Token), protocol.Enroll, request.Sign(secondKey, first.Token))
	requireCode(t, protocol.CodeForbidden, err)

	servertest.CallRoute(t, cluster.NewClient(cluster.AdminToken), protocol.RevokeToken, newRevokeRequest(first.Token))
	for _, site := range []enroller{depot, newEnroller(t, cluster, "harbor")} {
		_, err = client.Call(t.Context(), site.registry, protocol.Enroll, request.Sign(firstKey, site.token))
		require.ErrorContains(t, err, "is revoked")
	}
	require.Equal(t, second.Token, depot.enrollRobot(secondKey, request).Token)
	require.Equal(t, second.Trust, servertest.CallRoute(t, cluster.NewClient(second.Token), protocol.GetTrust, protocol.Empty{}))
}

func TestEnrollmentNeedsThePrivateKey(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 1)
	depot, request := newEnroller(t, cluster, "depot"), protocol.EnrollRequest{Robot: "robot"}
	valid := request.Sign(generateKey(t), depot.token)
	unsigned, otherKey, otherName := valid, valid, valid
	unsigned.Signature, otherKey.PublicKey, otherName.Robot = nil, protocol.EncodeRobotKey(generateKey(t)), "other"

	for _, invalid := range []protocol.EnrollRequest{request, unsigned, otherKey, otherName, request.Sign(generateKey(t), "other token")} {
		_, err := client.Call(t.Context(), depot.registry, protocol.Enroll, invalid)
		requireCode(t, protocol.CodeInvalid, err)
	}
	require.Empty(t, listActiveRobots(t, cluster))
}

func TestRenamedMovedAndWipedRobotsKeepOneEnrollment(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 1)
	depot, harbor, admin := newEnroller(t, cluster, "depot"), newEnroller(t, cluster, "harbor"), cluster.NewClient(cluster.AdminToken)
	key, request := generateKey(t), protocol.EnrollRequest{Robot: "new", StoreLocation: object.Digest{1}}
	original := depot.enrollRobot(key, protocol.EnrollRequest{Robot: "old"})
	for range 2 {
		require.Equal(t, []string{"old"}, depot.enrollRobot(key, request).FormerNames)
	}
	require.Equal(t, []string{"depot/new"}, listActiveRobots(t, cluster))
	require.ErrorContains(t, checkToken(t, cluster, original.Token), "enrolled again")
	_, err := client.Call(t.Context(), admin, protocol.RevokeRobot, protocol.RobotRequest{Site: "depot", Robot: "old"})
	requireCode(t, protocol.CodeNotFound, err)

	moved := harbor.enrollRobot(key, request)
	require.Equal(t, []string{"harbor/new"}, listActiveRobots(t, cluster))
	require.ErrorIs(t, renewIdentity(t, cluster, key, original), metadata.ErrEnrolledElsewhere)

	request.IsNewStore = true
	require.Equal(t, "new", harbor.enrollRobot(generateKey(t), request).Robot)
	require.Equal(t, []string{"harbor/new"}, listActiveRobots(t, cluster))
	_, err = cluster.NewClient(moved.Token).OpenSession(t.Context(), protocol.LeaseRequest{})
	requireCode(t, protocol.CodeUnauthenticated, err)

	// The store that was taken for wiped still exists, and must not replace its successor in turn.
	request.IsNewStore = false
	returned := harbor.enrollRobot(key, request)
	require.Len(t, listActiveRobots(t, cluster), 2)

	servertest.CallRoute(t, admin, protocol.RevokeRobot, protocol.RobotRequest{Site: "harbor", Robot: returned.Robot})
	require.NoError(t, cluster.Nodes[0].Metadata.Robots.SyncRobots(t.Context()))
	list, err := cluster.Nodes[0].Metadata.Trust.GetTrustUpdate("depot").Revocations.Verify(original.Trust)
	require.NoError(t, err)
	require.Len(t, list.Keys, 1, "the former site refuses the certificate that it issued")
}

func TestRemovedRobotReturnsWithItsKey(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 1)
	depot, key, admin := newEnroller(t, cluster, "depot"), generateKey(t), cluster.NewClient(cluster.AdminToken)
	removed, other := depot.enrollRobot(key, protocol.EnrollRequest{Robot: "gone"}), cluster.EnrollRobot("depot", "other")
	for range 2 {
		servertest.CallRoute(t, admin, protocol.RemoveRobot, protocol.RobotRequest{Site: "depot", Robot: "gone"})
	}
	require.Equal(t, []string{"depot/other"}, listActiveRobots(t, cluster))
	require.ErrorContains(t, checkToken(t, cluster, removed.Token), "was removed")
	require.NoError(t, checkToken(t, cluster, other.Token))
	require.NoError(t, checkToken(t, cluster, depot.token))

	require.NoError(t, renewIdentity(t, cluster, key, removed))
	require.NoError(t, checkToken(t, cluster, removed.Token))
	require.Len(t, listActiveRobots(t, cluster), 2)
}

func TestRenewalNeedsKeyAndCertificate(t *testing.T) {
	t.Parallel()
	cluster, key, request := servertest.Start(t, 1), generateKey(t), protocol.EnrollRequest{Robot: "robot"}
	enrollment, foreign := newEnroller(t, cluster, "depot").enrollRobot(key, request), newEnroller(t, servertest.Start(t, 1), "depot").enrollRobot(key, request)
	renew := func(key ed25519.PrivateKey, certificate []byte, token string) error {
		return renewIdentity(t, cluster, key, protocol.Enrollment{Certificate: certificate, Token: token})
	}
	require.NoError(t, renew(key, enrollment.Certificate, enrollment.Token))
	require.ErrorContains(t, renew(key, nil, enrollment.Token), "expected a robot certificate")
	require.ErrorContains(t, renew(generateKey(t), enrollment.Certificate, enrollment.Token), "not signed with the key")
	require.ErrorContains(t, renew(key, enrollment.Certificate, "unknown"), "is not enrolled")

	const floor = 1000
	require.NoError(t, cluster.Nodes[0].Metadata.Counters.AdvanceCounters(t.Context(), floor))
	require.ErrorContains(t, renew(key, enrollment.Certificate, cluster.AdminToken), "does not belong to robot")
	require.ErrorContains(t, renew(key, foreign.Certificate, "unknown"), "is not enrolled")
	require.NoError(t, renew(key, enrollment.Certificate, "unknown"))
	session, err := cluster.NewClient("unknown").OpenSession(t.Context(), protocol.LeaseRequest{})
	require.NoError(t, err)
	defer session.Close()
	require.Greater(t, session.Decision.Epoch, uint64(floor))
	list, err := session.Decision.TrustUpdate.Revocations.Verify(enrollment.Trust)
	require.NoError(t, err)
	require.Equal(t, protocol.RevocationList{Site: "depot", CounterFloor: floor}, list)

	admin, revocation := cluster.NewClient(cluster.AdminToken), protocol.RobotRequest{Site: "depot", Robot: "robot"}
	require.Len(t, servertest.CallRoute(t, admin, protocol.RevokeRobot, revocation), 3)
	require.ErrorContains(t, renew(key, enrollment.Certificate, "another"), "is revoked")
	cluster.CreateToken(protocol.ScopeSite, "depot")
	require.Empty(t, servertest.CallRoute(t, admin, protocol.RevokeRobot, revocation))
}

// renewName renews a robot's identity, and returns the robot's name.
func renewName(t *testing.T, cluster *servertest.Cluster, key ed25519.PrivateKey, enrollment protocol.Enrollment) string {
	request := protocol.RenewalRequest{Certificate: enrollment.Certificate, TokenHash: protocol.HashToken(enrollment.Token), AcceptsChanges: true}
	signer := protocol.Signer{ClusterID: cluster.Configs[0].ClusterID, Key: key}
	return servertest.CallRoute(t, cluster.NewClient(""), protocol.RenewIdentity, protocol.Sign(signer, request)).Robot
}

func TestDisplacedRobotReturnsWithItsKeyUnlessRevoked(t *testing.T) {
	t.Parallel()
	cluster, key := servertest.Start(t, 1), generateKey(t)
	depot, request := newEnroller(t, cluster, "depot"), protocol.EnrollRequest{Robot: "robot", StoreLocation: object.Digest{1}, IsNewStore: true}
	first := depot.enrollRobot(key, request)
	newEnroller(t, cluster, "harbor").enrollRobot(generateKey(t), request)
	require.NoError(t, renewIdentity(t, cluster, key, first))
	require.NoError(t, checkToken(t, cluster, first.Token))
	require.Equal(t, []string{"depot/robot", "harbor/robot"}, listActiveRobots(t, cluster))

	depot.enrollRobot(generateKey(t), request)
	servertest.CallRoute(t, cluster.NewClient(cluster.AdminToken), protocol.RevokeRobot, protocol.RobotRequest{Site: "depot", Robot: "robot"})
	require.ErrorContains(t, renewIdentity(t, cluster, key, first), "is revoked")
}

func TestRobotWhoseNameARestoreHasReturnedGetsASuffix(t *testing.T) {
	t.Parallel()
	cluster, key := servertest.Start(t, 1), generateKey(t)
	depot, store := newEnroller(t, cluster, "depot"), cluster.Nodes[0].Metadata
	replacement := depot.enrollRobot(key, protocol.EnrollRequest{Robot: "picker"})
	_, err := store.KV.Commit(t.Context(), kv.Transaction{Then: []kv.Operation{kv.NewTable[metadata.Robot](store.KV, "robots").DeleteAll()}})
	require.NoError(t, err)
	depot.enrollRobot(generateKey(t), protocol.EnrollRequest{Robot: "picker"})
	require.NoError(t, store.Counters.AdvanceCounters(t.Context(), 1000))

	name := renewName(t, cluster, key, replacement)
	require.Equal(t, name, renewName(t, cluster, key, replacement), "the first answer was lost")
	require.Equal(t, []string{"depot/picker", "depot/" + name}, listActiveRobots(t, cluster))
	require.NoError(t, checkToken(t, cluster, replacement.Token))
}

func TestRevokedEnrollmentAtAFormerSiteAffectsOnlyThatSite(t *testing.T) {
	t.Parallel()
	cluster, key, request := servertest.Start(t, 1), generateKey(t), protocol.EnrollRequest{Robot: "picker"}
	workshop, depot, admin := newEnroller(t, cluster, "workshop"), newEnroller(t, cluster, "depot"), cluster.NewClient(cluster.AdminToken)
	former, moved := workshop.enrollRobot(key, request), depot.enrollRobot(key, request)
	servertest.CallRoute(t, admin, protocol.RevokeToken, newRevokeRequest(former.Token)) // So did "robot revoke" of release 1.
	require.NoError(t, renewIdentity(t, cluster, key, depot.enrollRobot(key, request)))
	_, err := client.Call(t.Context(), workshop.registry, protocol.Enroll, request.Sign(key, workshop.token))
	require.ErrorContains(t, err, "is revoked")

	servertest.CallRoute(t, admin, protocol.RevokeToken, newRevokeRequest(moved.Token))
	harbor := newEnroller(t, cluster, "harbor")
	_, err = client.Call(t.Context(), harbor.registry, protocol.Enroll, request.Sign(key, harbor.token))
	require.ErrorContains(t, err, "is revoked")
}
