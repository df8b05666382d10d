package server_test

import (
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/backup"
	"github.com/wisp-registry/wisp/internal/registry/server/servertest"
)

// startClusterAfterLostWrites returns a cluster that has lost writes, and the machine of its removed fourth node.
func startClusterAfterLostWrites(t *testing.T) (*servertest.Cluster, machine) {
	cluster := servertest.Start(t, 4)
	return cluster, loseWritesOfLastNode(t, cluster)
}

func loseWritesOfLastNode(t *testing.T, cluster *servertest.Cluster) machine {
	removed := copyMachine(t, cluster, 3)
	require.NoError(t, cluster.Nodes[0].Metadata.Counters.BeginEpoch(t.Context(), 1))
	removeNode(t, cluster, 3)
	return removed
}

// forgeries are a list that revokes token, and a record that withdraws a version.
type forgeries struct {
	token  string
	list   protocol.Signed[protocol.RevocationList]
	record protocol.Signed[protocol.TagRecord]
}

func (m machine) signForgeries(t *testing.T, cluster *servertest.Cluster) forgeries {
	token := cluster.CreateToken(protocol.ScopePull, "")
	tokenID, err := hex.DecodeString(protocol.ComputeTokenID(protocol.HashToken(token)))
	require.NoError(t, err)
	list := protocol.RevocationList{Site: "depot", TokenIDs: [][protocol.TokenIDLength / 2]byte{[protocol.TokenIDLength / 2]byte(tokenID)}}
	record := protocol.TagRecord{Repository: "app", Tag: "stable", Sequence: 7, Withdrawn: protocol.FormatVersionPrefix(protocol.HashToken(token))}
	return forgeries{token, protocol.Sign(m.credentials.Signer, list), protocol.Sign(m.credentials.Signer, record)}
}

// enrollReturningRobot returns a function that sends forgeries as an agent would, and reports which of them have had an effect.
func enrollReturningRobot(t *testing.T, cluster *servertest.Cluster, name string) func(forgeries) (isRevoked, isWithdrawn bool) {
	key := generateKey(t)
	enrollment := newEnroller(t, cluster, "depot").enrollRobot(key, protocol.EnrollRequest{Robot: name})
	return func(f forgeries) (isRevoked, isWithdrawn bool) {
		request := protocol.RenewalRequest{
			Certificate: enrollment.Certificate, TokenHash: protocol.HashToken(enrollment.Token), AcceptsChanges: true,
			Revocations: []protocol.Signed[protocol.RevocationList]{f.list}, HeldRecordIDs: []protocol.RecordID{protocol.ComputeRecordID(f.record)},
		}
		registry, signer := cluster.NewClient(""), protocol.Signer{ClusterID: cluster.Configs[0].ClusterID, Key: key}
		servertest.CallRoute(t, registry, protocol.RenewIdentity, protocol.Sign(signer, request))
		request.ReturnedRecord = f.record
		_, returnErr := client.Call(t.Context(), registry, protocol.RenewIdentity, protocol.Sign(signer, request))

		store := cluster.Nodes[0].Metadata
		isWithdrawn, err := store.Tags.HasLostWithdrawal(t.Context(), protocol.Reference{Repository: "app", Tag: "stable"}, protocol.HashToken(f.token))
		require.NoError(t, err)
		require.Equal(t, isWithdrawn, returnErr == nil, returnErr)
		_, err = store.Tokens.AuthenticateToken(t.Context(), f.token)
		return err != nil, isWithdrawn
	}
}

func TestRobotReturnsOnlyWhatARemovedNodeCanHaveLost(t *testing.T) {
	t.Parallel()
	for name, loseWrites := range map[string]func(t *testing.T, cluster *servertest.Cluster, epoch uint64){
		"forced quorum": func(t *testing.T, cluster *servertest.Cluster, epoch uint64) {
			require.NoError(t, cluster.Nodes[0].Metadata.Counters.BeginEpoch(t.Context(), epoch))
		},
		"restore": func(t *testing.T, cluster *servertest.Cluster, _ uint64) {
			directory := backup.OpenDirectory(t.TempDir())
			_, err := directory.CreateSnapshot(t.Context(), cluster.NewClient(cluster.AdminToken))
			require.NoError(t, err)
			cluster.StopNode(0)
			cluster.DataDirectories[0] = t.TempDir()
			cluster.StartEmpty()
			_, err = directory.Restore(t.Context(), cluster.NewClientConfig(cluster.AdminToken), backup.RestoreOptions{})
			require.NoError(t, err)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := servertest.Start(t, 1)
			replaceOnlyNode := func() machine {
				replaced := copyMachine(t, cluster, 0)
				require.NoError(t, replaceNode(t, cluster, "node1"))
				cluster.StopNode(0)
				cluster.StartStoppedNodes()
				return replaced
			}
			robots := map[string]func(forgeries) (bool, bool){}
			for _, name := range []string{"first", "second", "third", "fourth"} {
				robots[name] = enrollReturningRobot(t, cluster, name)
			}
			check := func(expected bool, robot string, signer machine, reason string) {
				isRevoked, isWithdrawn := robots[robot](signer.signForgeries(t, cluster))
				assert.Equal(t, []bool{expected, expected}, []bool{isRevoked, isWithdrawn}, reason)
			}

			removedBefore := replaceOnlyNode()
			loseWrites(t, cluster, 1)
			removedAfter := replaceOnlyNode()
			check(false, "first", removedBefore, "the removal has survived the loss")
			check(true, "second", removedAfter, "the node's last writes may be lost")
			check(false, "second", removedAfter, "the robot has had contact since the loss")

			loseWrites(t, cluster, 2)
			check(false, "second", removedAfter, "the robot has returned what the first loss took")
			check(false, "third", removedBefore, "the removal has survived both losses")
			check(true, "fourth", removedAfter, "the robot has been off since before the first loss")
		})
	}
}

func TestRobotThatEnrollsAgainReturnsTheListOfARemovedNode(t *testing.T) {
	t.Parallel()
	cluster, key, request := servertest.Start(t, 4), generateKey(t), protocol.EnrollRequest{Robot: "robot"}
	newEnroller(t, cluster, "depot").enrollRobot(key, request)
	removed, token := loseWritesOfLastNode(t, cluster), cluster.CreateToken(protocol.ScopePush, "")
	tokenID, err := hex.DecodeString(protocol.ComputeTokenID(protocol.HashToken(token)))
	require.NoError(t, err)
	list := protocol.RevocationList{Site: "depot", TokenIDs: [][protocol.TokenIDLength / 2]byte{[protocol.TokenIDLength / 2]byte(tokenID)}}

	request.Robot = "renamed"
	enrollment := newEnroller(t, cluster, "depot").enrollRobot(key, request)
	require.NoError(t, renewIdentity(t, cluster, key, enrollment, protocol.Sign(removed.credentials.Signer, list)))
	require.ErrorContains(t, checkToken(t, cluster, token), "is revoked")
}

func TestOnlyAnEnrolledRobotReturnsTheListOfARemovedNode(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 4)
	// enrollRobot returns a function that renews the new robot's identity.
	enrollRobot := func(site, name string) func(...protocol.Signed[protocol.RevocationList]) error {
		key := generateKey(t)
		enrollment := newEnroller(t, cluster, site).enrollRobot(key, protocol.EnrollRequest{Robot: name})
		return func(lists ...protocol.Signed[protocol.RevocationList]) error {
			return renewIdentity(t, cluster, key, enrollment, lists...)
		}
	}
	renewAtOtherSite, renewConnected, renewFirst, renewSecond := enrollRobot("harbor", "other"), enrollRobot("depot", "connected"), enrollRobot("depot", "first"), enrollRobot("depot", "second")
	removed := loseWritesOfLastNode(t, cluster)
	remaining, token, key := copyMachine(t, cluster, 0), cluster.CreateToken(protocol.ScopePush, ""), generateKey(t)
	tokenID, err := hex.DecodeString(protocol.ComputeTokenID(protocol.HashToken(token)))
	require.NoError(t, err)
	list := protocol.RevocationList{
		Site: "depot", TokenIDs: [][protocol.TokenIDLength / 2]byte{[protocol.TokenIDLength / 2]byte(tokenID)}, NodeKeys: remaining.credentials.Trust.ListNodeKeys()[:1],
		Access: protocol.SiteAccess{Version: 100, Repositories: protocol.RepositoryPatterns{"maps"}},
	}
	signed := protocol.Sign(removed.credentials.Signer, list)

	forged, err := removed.credentials.IssueRobotCertificate("depot", "forged", nil, 0, key.Public())
	require.NoError(t, err)
	require.Error(t, renewIdentity(t, cluster, key, protocol.Enrollment{Certificate: forged, Token: "forged"}, signed))
	require.NoError(t, renewAtOtherSite(signed))
	require.NoError(t, checkToken(t, cluster, token))

	require.NoError(t, renewConnected())
	require.NoError(t, renewConnected(signed))
	require.NoError(t, checkToken(t, cluster, token), "a robot returns its lists with its first renewal")
	require.NoError(t, enrollRobot("depot", "later")(signed))
	require.NoError(t, checkToken(t, cluster, token), "a robot from after the loss holds nothing that was lost")

	require.NoError(t, renewFirst(signed))
	require.ErrorContains(t, checkToken(t, cluster, token), "is revoked")
	require.True(t, remaining.canSign(t, cluster))

	list.Access = protocol.SiteAccess{Version: 101, Repositories: protocol.RepositoryPatterns{"*"}}
	require.NoError(t, renewSecond(protocol.Sign(removed.credentials.Signer, list)))
	require.Equal(t, protocol.RepositoryPatterns{"maps"}, cluster.Nodes[0].Metadata.Sites.GetCachedRepositories(protocol.TokenInfo{Site: "depot"}))
}

func TestLostRobotOfARemovedNodeRegistersWithTheListOfACurrentNode(t *testing.T) {
	t.Parallel()
	cluster, removed := startClusterAfterLostWrites(t)
	remaining, key := copyMachine(t, cluster, 0), generateKey(t)
	certificate, err := removed.credentials.IssueRobotCertificate("depot", "picker", nil, 0, key.Public())
	require.NoError(t, err)
	register := func(signer machine, site string) error {
		list := protocol.RevocationList{Site: site, EnrolledKeys: []protocol.RobotKeyPrefix{protocol.ComputeRobotKeyPrefix(protocol.EncodeRobotKey(key))}}
		return renewIdentity(t, cluster, key, protocol.Enrollment{Certificate: certificate, Token: "picker"}, protocol.Sign(signer.credentials.Signer, list))
	}
	require.Error(t, register(removed, "depot"))
	require.Error(t, register(remaining, "harbor"))
	require.NoError(t, register(remaining, "depot"))
}

func TestKnownIssueRobotWithoutContactReturnsAForgedList(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 4)
	returnForgeries := enrollReturningRobot(t, cluster, "stolen")
	isRevoked, isWithdrawn := returnForgeries(loseWritesOfLastNode(t, cluster).signForgeries(t, cluster))
	testenv.ExpectFailure(t, !isRevoked && !isWithdrawn, "what the machine signs after its removal counts as a lost write")
}
