package server_test

import (
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/server/servertest"
)

// startClusterAfterLostWrites returns a cluster that has lost writes, and the machine of its removed fourth node.
func startClusterAfterLostWrites(t *testing.T) (*servertest.Cluster, machine) {
	cluster := servertest.Start(t, 4)
	return cluster, loseWritesOfLastNode(t, cluster)
}

func loseWritesOfLastNode(t *testing.T, cluster *servertest.Cluster) machine {
	removed := copyMachine(t, cluster, 3)
	removeNode(t, cluster, 3)
	require.NoError(t, cluster.Nodes[0].Metadata.Counters.RaiseCounterFloor(t.Context(), 1<<40))
	return removed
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
