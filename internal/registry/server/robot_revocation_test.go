package server_test

import (
	"crypto/ed25519"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/kv"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
	"github.com/wisp-registry/wisp/internal/registry/server/servertest"
)

// runInBothFormats runs test on a new cluster, and on one that lists an added node of release 3 and so keeps its format.
func runInBothFormats(t *testing.T, test func(*testing.T, *servertest.Cluster)) {
	t.Run("format 4", func(t *testing.T) { test(t, servertest.Start(t, 1)) })
	t.Run("format 3", func(t *testing.T) {
		cluster := servertest.Start(t, 1)
		db := cluster.Nodes[0].Metadata.KV
		_, err := db.Commit(t.Context(), kv.Transaction{Then: []kv.Operation{
			kv.NewTable[metadata.Node](db, "nodes").Put("old", metadata.Node{Name: "old", FormatVersion: metadata.Release3FormatVersion, IsUnstarted: true}),
			kv.NewTable[int](db, "format").Put("version", metadata.Release3FormatVersion),
		}})
		require.NoError(t, err)
		test(t, cluster)
	})
}

func buildMachine(id protocol.HardwareID, adapter byte) protocol.Machine {
	return protocol.Machine{HardwareIDs: protocol.HardwareIDs{id}, Adapters: [][6]byte{{0, adapter}}}
}

func TestRevocationCoversEarlierDisksUnderAnyNameAndSite(t *testing.T) {
	t.Parallel()
	runInBothFormats(t, func(t *testing.T, cluster *servertest.Cluster) {
		namesakeKey := generateKey(t)
		depot, harbor := newEnroller(t, cluster, "depot"), newEnroller(t, cluster, "harbor")
		buildRequest := func(name string, location byte, isNewStore bool) protocol.EnrollRequest {
			return protocol.EnrollRequest{Robot: name, StoreLocation: object.Digest{location}, IsNewStore: isNewStore}
		}
		namesake := depot.enrollRobot(namesakeKey, buildRequest("robot", 9, true))

		firstKey, secondKey, thirdKey := generateKey(t), generateKey(t), generateKey(t)
		first := depot.enrollRobot(firstKey, buildRequest("robot", 1, true))
		depot.enrollRobot(secondKey, buildRequest("robot", 1, true))
		second := depot.enrollRobot(secondKey, buildRequest("renamed", 2, false))
		harbor.enrollRobot(thirdKey, buildRequest("renamed", 2, true))
		harbor.enrollRobot(thirdKey, buildRequest("moved", 3, false))

		servertest.CallRoute(t, cluster.NewClient(cluster.AdminToken), protocol.RevokeRobot, protocol.RobotRequest{Site: "harbor", Robot: "moved"})
		require.ErrorContains(t, renewIdentity(t, cluster, firstKey, first), "is revoked")
		require.ErrorContains(t, renewIdentity(t, cluster, secondKey, second), "is revoked")
		require.NoError(t, renewIdentity(t, cluster, namesakeKey, namesake))
	})
}

func TestRevocationCoversDisksThatWereRemovedBeforeTheirReplacement(t *testing.T) {
	t.Parallel()
	runInBothFormats(t, func(t *testing.T, cluster *servertest.Cluster) {
		require.ErrorContains(t, renewAfterRevokingReplacement(t, cluster, protocol.EnrollRequest{Robot: "robot", StoreLocation: object.Digest{1}, IsNewStore: true}), "is revoked")
	})
}

// renewAfterRevokingReplacement removes a robot with store location 1 and hardware ID 1. It enrolls replacement at another site, renames
// and revokes that, and returns the error of the removed robot's renewal.
func renewAfterRevokingReplacement(t *testing.T, cluster *servertest.Cluster, replacement protocol.EnrollRequest) error {
	depot, harbor, admin := newEnroller(t, cluster, "depot"), newEnroller(t, cluster, "harbor"), cluster.NewClient(cluster.AdminToken)
	earlierKey, laterKey, unrelatedKey := generateKey(t), generateKey(t), generateKey(t)
	earlier := depot.enrollRobot(earlierKey, protocol.EnrollRequest{Robot: "robot", StoreLocation: object.Digest{1}, IsNewStore: true, Machine: buildMachine(1, 1)})
	unrelated := depot.enrollRobot(unrelatedKey, protocol.EnrollRequest{Robot: "unrelated", StoreLocation: object.Digest{9}, IsNewStore: true})
	for _, name := range []string{"robot", "unrelated"} {
		servertest.CallRoute(t, admin, protocol.RemoveRobot, protocol.RobotRequest{Site: "depot", Robot: name})
	}
	harbor.enrollRobot(laterKey, replacement)
	harbor.enrollRobot(laterKey, protocol.EnrollRequest{Robot: "renamed", StoreLocation: object.Digest{2}})

	servertest.CallRoute(t, admin, protocol.RevokeRobot, protocol.RobotRequest{Site: "harbor", Robot: "renamed"})
	require.NoError(t, renewIdentity(t, cluster, unrelatedKey, unrelated))
	return renewIdentity(t, cluster, earlierKey, earlier)
}

func TestRevocationCoversDisksThatWereReplacedWithAnAdapter(t *testing.T) {
	t.Parallel()
	runInBothFormats(t, func(t *testing.T, cluster *servertest.Cluster) {
		depot, admin := newEnroller(t, cluster, "depot"), cluster.NewClient(cluster.AdminToken)
		enrollAndRemove := func(location byte) (renew func() error) {
			key := generateKey(t)
			enrollment := depot.enrollRobot(key, protocol.EnrollRequest{Robot: "robot", StoreLocation: object.Digest{location}, IsNewStore: true})
			servertest.CallRoute(t, admin, protocol.RemoveRobot, protocol.RobotRequest{Site: "depot", Robot: "robot"})
			return func() error { return renewIdentity(t, cluster, key, enrollment) }
		}
		renewFirst, renewSecond, key := enrollAndRemove(1), enrollAndRemove(2), generateKey(t)
		depot.enrollRobot(key, protocol.EnrollRequest{Robot: "robot", StoreLocation: object.Digest{3}, IsNewStore: true})
		depot.enrollRobot(key, protocol.EnrollRequest{Robot: "renamed", StoreLocation: object.Digest{4}})
		renewLaterNamesake := enrollAndRemove(5)

		servertest.CallRoute(t, admin, protocol.RevokeRobot, protocol.RobotRequest{Site: "depot", Robot: "renamed"})
		require.ErrorContains(t, renewFirst(), "is revoked")
		require.ErrorContains(t, renewSecond(), "is revoked")
		require.NoError(t, renewLaterNamesake())
	})
}

func TestRevocationCoversDisksThatTheirReplacementDidNotLink(t *testing.T) {
	t.Parallel()
	runInBothFormats(t, func(t *testing.T, cluster *servertest.Cluster) {
		// Without IsNewStore, an enrollment supersedes no disk.
		require.ErrorContains(t, renewAfterRevokingReplacement(t, cluster, protocol.EnrollRequest{Robot: "robot", StoreLocation: object.Digest{1}}), "is revoked")
	})
}

func TestRevocationCoversADiskWithAnotherSiteAndAdapter(t *testing.T) {
	t.Parallel()
	replacement := protocol.EnrollRequest{Robot: "robot", StoreLocation: object.Digest{3}, IsNewStore: true, Machine: buildMachine(1, 2)}
	require.ErrorContains(t, renewAfterRevokingReplacement(t, servertest.Start(t, 1), replacement), "is revoked")
}

func TestKnownIssueRevocationMissesADiskWithoutACommonFact(t *testing.T) {
	t.Parallel()
	replacement := protocol.EnrollRequest{Robot: "other", StoreLocation: object.Digest{3}, IsNewStore: true, Machine: buildMachine(0, 2)}
	err := renewAfterRevokingReplacement(t, servertest.Start(t, 1), replacement)
	testenv.ExpectFailure(t, err != nil, "the earlier disk has renewed its identity")
}

func TestRevocationCoversTheSiteTokensOfEachDiskOnce(t *testing.T) {
	t.Parallel()
	runInBothFormats(t, func(t *testing.T, cluster *servertest.Cluster) {
		depot, harbor, unrelated := newEnroller(t, cluster, "depot"), newEnroller(t, cluster, "harbor"), newEnroller(t, cluster, "yard")
		admin, request := cluster.NewClient(cluster.AdminToken), protocol.EnrollRequest{Robot: "robot", StoreLocation: object.Digest{1}, IsNewStore: true}
		earlier := depot.enrollRobot(generateKey(t), request)
		harbor.enrollRobot(generateKey(t), request)
		// This leaves the site token valid, although the earlier disk has no valid token of its own.
		servertest.CallRoute(t, admin, protocol.RevokeToken, protocol.RevokeTokenRequest{ID: protocol.HashToken(earlier.Token).Hex()[:protocol.TokenIDLength]})

		servertest.CallRoute(t, admin, protocol.RevokeRobot, protocol.RobotRequest{Site: "harbor", Robot: "robot"})
		require.ErrorContains(t, checkToken(t, cluster, depot.token), "revoked")
		require.ErrorContains(t, checkToken(t, cluster, harbor.token), "revoked")
		require.NoError(t, checkToken(t, cluster, unrelated.token))

		newEnroller(t, cluster, "depot")
		require.Empty(t, servertest.CallRoute(t, admin, protocol.RevokeRobot, protocol.RobotRequest{Site: "harbor", Robot: "robot"}), "the new token stays valid")
	})
}

func TestEarlierDiskTakesItsEntryBackAfterAMoveOrRename(t *testing.T) {
	t.Parallel()
	for site, request := range map[string]protocol.EnrollRequest{
		"harbor": {Robot: "robot", StoreLocation: object.Digest{1}}, "depot": {Robot: "renamed", StoreLocation: object.Digest{2}},
	} {
		runInBothFormats(t, func(t *testing.T, cluster *servertest.Cluster) {
			firstKey, secondKey := generateKey(t), generateKey(t)
			original, current := newEnroller(t, cluster, "depot"), newEnroller(t, cluster, site)
			for _, key := range []ed25519.PrivateKey{firstKey, secondKey} {
				original.enrollRobot(key, protocol.EnrollRequest{Robot: "robot", StoreLocation: object.Digest{1}, IsNewStore: true})
			}
			second := current.enrollRobot(secondKey, request)
			current.enrollRobot(firstKey, request)
			require.Equal(t, []string{site + "/" + request.Robot}, listActiveRobots(t, cluster))

			servertest.CallRoute(t, cluster.NewClient(cluster.AdminToken), protocol.RevokeRobot, protocol.RobotRequest{Site: site, Robot: request.Robot})
			require.ErrorContains(t, renewIdentity(t, cluster, secondKey, second), "is revoked")
		})
	}
}

func TestRevocationOmitsAFormerNamesakeAtAnotherSite(t *testing.T) {
	t.Parallel()
	runInBothFormats(t, func(t *testing.T, cluster *servertest.Cluster) {
		originalKey, spareKey := generateKey(t), generateKey(t)
		depot, admin := newEnroller(t, cluster, "depot"), cluster.NewClient(cluster.AdminToken)
		original := depot.enrollRobot(originalKey, protocol.EnrollRequest{Robot: "picker", StoreLocation: object.Digest{1}, IsNewStore: true})
		servertest.CallRoute(t, admin, protocol.RemoveRobot, protocol.RobotRequest{Site: "depot", Robot: "picker"})
		depot.enrollRobot(spareKey, protocol.EnrollRequest{Robot: "picker", StoreLocation: object.Digest{2}, IsNewStore: true})
		newEnroller(t, cluster, "harbor").enrollRobot(spareKey, protocol.EnrollRequest{Robot: "packer", StoreLocation: object.Digest{3}})

		servertest.CallRoute(t, admin, protocol.RevokeRobot, protocol.RobotRequest{Site: "harbor", Robot: "packer"})
		require.NoError(t, renewIdentity(t, cluster, originalKey, original))
	})
}

func TestRevocationCoversARenamedDiskAndListsTheRest(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 1)
	depot, harbor, admin := newEnroller(t, cluster, "depot"), newEnroller(t, cluster, "harbor"), cluster.NewClient(cluster.AdminToken)
	enroll := func(site enroller, name string, location byte, machine protocol.Machine) object.Digest {
		key := generateKey(t)
		site.enrollRobot(key, protocol.EnrollRequest{Robot: name, StoreLocation: object.Digest{location}, IsNewStore: true, Machine: machine})
		return object.ComputeDigest(protocol.EncodeRobotKey(key))
	}
	earlier, current := enroll(depot, "old", 1, buildMachine(1, 1)), enroll(depot, "new", 2, buildMachine(1, 1))
	namesake, withAdapter := enroll(harbor, "new", 3, buildMachine(2, 2)), enroll(harbor, "other", 4, buildMachine(3, 1))
	enroll(depot, "unrelated", 5, buildMachine(4, 4))

	request := protocol.RobotRequest{Site: "depot", Robot: "new"}
	var revokedKeys []object.Digest
	for _, token := range servertest.CallRoute(t, admin, protocol.RevokeRobot, request) {
		revokedKeys = append(revokedKeys, token.RobotKey)
	}
	require.ElementsMatch(t, []object.Digest{earlier, current, {}}, revokedKeys, "the site token has no key")
	require.Equal(t, []protocol.RelatedRobot{
		{Site: "harbor", Name: "other", Key: withAdapter, SharedFacts: []string{"MAC address"}},
		{Site: "harbor", Name: "new", Key: namesake, SharedFacts: []string{"name"}},
	}, servertest.CallRoute(t, admin, protocol.ListRelatedRobots, request))
}

func TestSupersededRobotKeepsItsTokenButNeedsARenewalForASession(t *testing.T) {
	t.Parallel()
	cluster, key := servertest.Start(t, 1), generateKey(t)
	depot, request := newEnroller(t, cluster, "depot"), protocol.EnrollRequest{Robot: "robot", StoreLocation: object.Digest{1}, IsNewStore: true}
	first := depot.enrollRobot(key, request)
	depot.enrollRobot(generateKey(t), request)
	require.Equal(t, []string{"depot/robot"}, listActiveRobots(t, cluster))
	require.NoError(t, checkToken(t, cluster, first.Token))
	_, err := cluster.NewClient(first.Token).OpenSession(t.Context(), protocol.LeaseRequest{})
	require.ErrorContains(t, err, "must renew its identity")

	name := renewName(t, cluster, key, first)
	require.Equal(t, []string{"depot/robot", "depot/" + name}, listActiveRobots(t, cluster))
	session, err := cluster.NewClient(first.Token).OpenSession(t.Context(), protocol.LeaseRequest{})
	require.NoError(t, err)
	session.Close()
}
