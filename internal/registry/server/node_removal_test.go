package server_test

import (
	"context"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/credentials"
	"github.com/wisp-registry/wisp/internal/registry/server"
	"github.com/wisp-registry/wisp/internal/registry/server/servertest"
	"github.com/wisp-registry/wisp/internal/transport"
)

// machine is a copy of what a node has on its disk.
type machine struct {
	config        server.Config
	credentials   *credentials.Node
	dataDirectory string
}

func copyMachine(t *testing.T, cluster *servertest.Cluster, index int) machine {
	directory := filepath.Join(t.TempDir(), "node")
	require.NoError(t, os.CopyFS(directory, os.DirFS(filepath.Dir(cluster.Directory.ConfigPath(cluster.Configs[index].Name)))))
	config, err := server.LoadConfig(filepath.Join(directory, "config.toml"))
	require.NoError(t, err)
	loaded, err := credentials.LoadNode(directory, config.ClusterID)
	require.NoError(t, err)
	return machine{config, loaded, cluster.DataDirectories[index]}
}

func getClusterStatus(t *testing.T, cluster *servertest.Cluster) protocol.ClusterStatus {
	return servertest.CallRoute(t, cluster.NewClient(cluster.AdminToken), protocol.GetClusterStatus, protocol.Empty{})
}

func removeNode(t *testing.T, cluster *servertest.Cluster, index int) protocol.NodeRevocation {
	cluster.StopNode(index)
	registry, name := cluster.NewClient(cluster.AdminToken), cluster.Configs[index].Name
	servertest.CallRoute(t, registry, protocol.DrainNode, protocol.DrainNodeRequest{Name: name, IsDraining: true})
	return servertest.CallRoute(t, registry, protocol.RemoveNode, protocol.RemoveNodeRequest{Name: name})
}

func replaceNode(t *testing.T, cluster *servertest.Cluster, name string) error {
	request, err := cluster.Directory.WriteReplacedNode(getClusterStatus(t, cluster), name)
	require.NoError(t, err)
	_, err = client.Call(t.Context(), cluster.NewClient(cluster.AdminToken), protocol.ReplaceNode, request)
	return err
}

func rotateKeys(t *testing.T, cluster *servertest.Cluster) error {
	return cluster.Directory.RotateKeys(getClusterStatus(t, cluster), func(numbers protocol.KeyNumbers) error {
		_, err := client.Call(t.Context(), cluster.NewClient(cluster.AdminToken), protocol.RecordKeyNumbers, numbers)
		return err
	})
}

// useDirectory makes the nodes of indexes use their configurations in directory from their next start.
func useDirectory(t *testing.T, cluster *servertest.Cluster, directory server.ClusterDirectory, indexes ...int) {
	cluster.Directory = directory
	for _, index := range indexes {
		config, err := server.LoadConfig(directory.ConfigPath(cluster.Configs[index].Name))
		require.NoError(t, err)
		cluster.Configs[index] = config
	}
}

func listRaftMembers(t *testing.T, cluster *servertest.Cluster) (names []string) {
	raftClient := copyMachine(t, cluster, 0).newRaftClient()
	response, err := raftClient.Get("https://" + cluster.Configs[0].RaftListen + "/members")
	require.NoError(t, err)
	defer response.Body.Close()
	var members []struct{ Name string }
	require.NoError(t, json.NewDecoder(response.Body).Decode(&members))
	for _, member := range members {
		names = append(names, member.Name)
	}
	return names
}

func (m machine) newRaftClient() *http.Client {
	return &http.Client{Transport: &http.Transport{TLSClientConfig: m.credentials.NewClientTLSConfig(), DisableKeepAlives: true}}
}

// waitUntilRefused waits until both ports of the first node refuse the machine's certificate.
func (m machine) waitUntilRefused(t *testing.T, cluster *servertest.Cluster) {
	pool := transport.NewTransport(m.credentials.NewClientTLSConfig())
	defer pool.CloseIdleConnections()
	raftClient := m.newRaftClient()
	testenv.WaitUntil(t, func() bool {
		_, err := protocol.NewRoute[protocol.Empty, protocol.NodeStatus]("node/status", protocol.ScopeNode).Invoke(t.Context(), pool, cluster.Endpoints[0], protocol.Empty{})
		response, raftErr := raftClient.Get("https://" + cluster.Configs[0].RaftListen + "/members")
		require.NoError(t, raftErr)
		defer response.Body.Close()
		return protocol.HasCode(err, protocol.CodeForbidden) && response.StatusCode == http.StatusUnauthorized
	})
}

// requireNoJoin boots the machine at the address of the node at index, which is stopped.
func (m machine) requireNoJoin(t *testing.T, cluster *servertest.Cluster, index int) {
	m.waitUntilRefused(t, cluster)
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error, 1)
	go func() {
		node, err := server.Start(ctx, m.config, m.dataDirectory, slog.New(slog.DiscardHandler))
		if err == nil {
			_ = node.Close()
		}
		result <- err
	}()
	defer func() { cancel(); require.Error(t, <-result, "the machine has joined") }()

	testenv.WaitUntil(t, func() bool {
		status := getClusterStatus(t, cluster).Nodes[index]
		require.Equal(t, protocol.NodeUnreachable, status.State)
		return strings.Contains(status.Error, "a former machine")
	})
	time.Sleep(time.Second) // A join takes a fraction of that.
}

func (m machine) canSign(t *testing.T, cluster *servertest.Cluster) bool {
	trust := servertest.CallRoute(t, cluster.NewClient(cluster.AdminToken), protocol.GetTrust, protocol.Empty{})
	_, err := protocol.Sign(m.credentials.Signer, protocol.TagRecord{Sequence: 1}).Verify(trust)
	return err == nil
}

func TestOldMachineDoesNotLockOutARestartingNodeOfItsName(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 4)
	old, registry := copyMachine(t, cluster, 3), createTag(t, cluster)
	removeNode(t, cluster, 3)
	request, err := cluster.Directory.WriteAddedNode(getClusterStatus(t, cluster), old.config.Nodes[3])
	require.NoError(t, err)
	reused := request
	reused.KeyNumber = old.credentials.KeyNumber
	_, err = client.Call(t.Context(), registry, protocol.AddNode, reused)
	requireCode(t, protocol.CodeConflict, err)
	servertest.CallRoute(t, registry, protocol.AddNode, request)
	cluster.DataDirectories[3] += "-successor"

	for round := range 2 { // Before the first start of the successor, and during its restart.
		old.requireNoJoin(t, cluster, 3)
		cluster.StartStoppedNodes()
		require.EqualValues(t, round+2, advanceTag(t, registry))
		cluster.StopNode(3)
	}
}

func TestReplacedMachineLosesItsVoteWhileItRuns(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 3)
	old, registry := copyMachine(t, cluster, 2), createTag(t, cluster)
	require.NoError(t, replaceNode(t, cluster, "node3"))
	require.False(t, old.canSign(t, cluster))
	require.EqualValues(t, 2, advanceTag(t, registry))
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_, err := cluster.Nodes[2].Metadata.KV.ReadRevision(ctx)
	require.Error(t, err)
	require.ElementsMatch(t, []string{"node1", "node2"}, listRaftMembers(t, cluster))
	require.ErrorContains(t, replaceNode(t, cluster, "node2"), "no quorum")

	cluster.StopNode(2)
	old.requireNoJoin(t, cluster, 2)
	cluster.DataDirectories[2] += "-successor"
	cluster.StartStoppedNodes()
	require.True(t, copyMachine(t, cluster, 2).canSign(t, cluster))
	cluster.StopNode(0)
	require.EqualValues(t, 3, advanceTag(t, registry))
}

func TestRemovalRevokesEveryKeyThatTheMachineHasHad(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 4)
	directories := []machine{copyMachine(t, cluster, 3)}

	moved := server.ClusterDirectory(t.TempDir())
	require.NoError(t, moved.InitializeFrom(cluster.Directory, cluster.Configs[0].Nodes, nil))
	cluster.StopNode(3)
	useDirectory(t, cluster, moved, 3)
	cluster.StartStoppedNodes()
	directories[0].waitUntilRefused(t, cluster)
	directories = append(directories, copyMachine(t, cluster, 3))

	// No node has announced this rotation at the time of the removal.
	require.NoError(t, rotateKeys(t, cluster))
	directories = append(directories, copyMachine(t, cluster, 3))
	require.True(t, directories[0].canSign(t, cluster) && directories[1].canSign(t, cluster))
	require.Equal(t, protocol.NodeRevocation{HasOwnKeyOnly: true, KeyNumbers: []int{12, 4}}, removeNode(t, cluster, 3))
	cluster.StopNode(0)
	useDirectory(t, cluster, moved, 0)
	cluster.LaunchNodes(0)()

	cluster.Endpoints = cluster.Endpoints[:1]
	require.True(t, copyMachine(t, cluster, 0).canSign(t, cluster))
	for _, directory := range directories {
		require.False(t, directory.canSign(t, cluster))
	}
}

func TestRemovedNodeCannotCreateARobot(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 4)
	removed, remaining := copyMachine(t, cluster, 3), copyMachine(t, cluster, 0)
	registerRobot := func(issuer machine, name string, key ed25519.PrivateKey) error {
		certificate, err := issuer.credentials.IssueRobotCertificate("depot", name, nil, 0, key.Public())
		require.NoError(t, err)
		return renewIdentity(t, cluster, key, protocol.Enrollment{Certificate: certificate, Token: name})
	}
	// After a loss of writes, a certificate registers its robot.
	require.NoError(t, cluster.Nodes[0].Metadata.Counters.RaiseCounterFloor(t.Context(), 1<<40))
	earlyKey := generateKey(t)
	require.NoError(t, registerRobot(removed, "early", earlyKey))
	require.Equal(t, "depot/early", removeNode(t, cluster, 3).OutdatedRobot)

	require.Error(t, registerRobot(removed, "forged", generateKey(t)))
	require.NoError(t, registerRobot(removed, "early", earlyKey))
	require.NoError(t, registerRobot(remaining, "late", generateKey(t)))
	require.Equal(t, []string{"depot/early", "depot/late"}, listActiveRobots(t, cluster))
}

func TestAllNodesGiveARobotTheSameTokenAndTrustVersion(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 4)
	removeNode(t, cluster, 3)
	key, siteToken, endpoints := generateKey(t), cluster.CreateToken(protocol.ScopeSite, "depot"), cluster.Endpoints
	var tokens []string
	var updates []protocol.TrustUpdate
	for index := range 2 {
		cluster.Endpoints = endpoints[index : index+1]
		tokens = append(tokens, enroller{t, siteToken, cluster.NewClient(siteToken)}.enrollRobot(key, protocol.EnrollRequest{Robot: "picker"}).Token)
		store := cluster.Nodes[index].Metadata
		require.NoError(t, errors.Join(store.Robots.SyncRobots(t.Context()), store.Nodes.SyncRevokedKeys(t.Context())))
		updates = append(updates, store.Trust.GetTrustUpdate("depot"))
	}
	require.Equal(t, tokens[0], tokens[1])
	require.NotEqual(t, updates[0].Revocations.Signature, updates[1].Revocations.Signature)
	require.Nil(t, updates[1].Subtract(updates[0].Version()))
}

func TestRestoredNodeWithARevokedKeyServesOnlyAdminsUntilItIsReplaced(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 1)
	node, key := copyMachine(t, cluster, 0), generateKey(t)
	robot := newEnroller(t, cluster, "depot").enrollRobot(key, protocol.EnrollRequest{Robot: "picker"})
	require.NoError(t, cluster.Nodes[0].Metadata.Counters.RaiseCounterFloor(t.Context(), 1<<40))
	list := protocol.RevocationList{Site: "depot", NodeKeys: node.credentials.Trust.ListNodeKeys()[:1]}
	renewal := protocol.RenewalRequest{Certificate: robot.Certificate, Revocations: []protocol.Signed[protocol.RevocationList]{protocol.Sign(node.credentials.Signer, list)}}
	pool := transport.NewTransport(node.credentials.NewClientTLSConfig()) // It repeats no request.
	defer pool.CloseIdleConnections()
	_, err := protocol.RenewIdentity.Invoke(t.Context(), pool, cluster.Endpoints[0], protocol.Sign(protocol.Signer{ClusterID: node.config.ClusterID, Key: key}, renewal))
	require.ErrorContains(t, err, "wisp cluster replace node1")
	require.Contains(t, getClusterStatus(t, cluster).Nodes[0].KeyError, "wisp cluster replace node1")

	config := cluster.NewClientConfig(robot.Token)
	config.RetryTimeout = time.Millisecond
	robotClient, err := client.New(config)
	require.NoError(t, err)
	defer robotClient.Close()
	_, err = client.Call(t.Context(), robotClient, protocol.GetTrust, protocol.Empty{})
	require.ErrorContains(t, err, "is revoked")

	require.NoError(t, replaceNode(t, cluster, "node1"))
	cluster.StopNode(0)
	_, err = server.Start(t.Context(), node.config, node.dataDirectory, slog.New(slog.DiscardHandler))
	require.ErrorContains(t, err, "removed or replaced")
	cluster.StartStoppedNodes()
	require.NoError(t, checkToken(t, cluster, robot.Token))
}

func TestRevocationCoversADirectoryWithWhichTheNodeHasNotStarted(t *testing.T) {
	t.Parallel()
	restartFirstNode := func(t *testing.T, cluster *servertest.Cluster) {
		cluster.StopNode(0)
		useDirectory(t, cluster, cluster.Directory, 0)
		cluster.LaunchNodes(0)()
	}
	for name, revoke := range map[string]func(*testing.T, *servertest.Cluster){
		"replacement": func(t *testing.T, cluster *servertest.Cluster) { require.NoError(t, replaceNode(t, cluster, "node4")) },
		"removal during a rotation": func(t *testing.T, cluster *servertest.Cluster) {
			require.NoError(t, rotateKeys(t, cluster))
			removeNode(t, cluster, 3)
		},
		"removal after the move of another node": func(t *testing.T, cluster *servertest.Cluster) {
			restartFirstNode(t, cluster)
			removeNode(t, cluster, 3)
		},
		"removal before the move of another node": func(t *testing.T, cluster *servertest.Cluster) {
			removeNode(t, cluster, 3)
			restartFirstNode(t, cluster)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, moved := servertest.Start(t, 4), server.ClusterDirectory(t.TempDir())
			require.NoError(t, moved.InitializeFrom(cluster.Directory, cluster.Configs[0].Nodes, nil))
			cluster.Directory = moved
			kept, lost := copyMachine(t, cluster, 2), copyMachine(t, cluster, 3)
			require.True(t, lost.canSign(t, cluster))
			revoke(t, cluster)
			require.False(t, lost.canSign(t, cluster))
			require.True(t, kept.canSign(t, cluster))
		})
	}
}

func TestMissingNodesAreReplacedAfterAForcedQuorum(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 3)
	missing := []machine{copyMachine(t, cluster, 1), copyMachine(t, cluster, 2)}
	cluster.StopNode(0)
	stopNodes(cluster, 1, 2)
	startForced(t, cluster, 0)
	for _, lost := range missing {
		require.NoError(t, replaceNode(t, cluster, lost.config.Name))
		require.False(t, lost.canSign(t, cluster))
	}
}

func TestRevocationNamesEveryRobotThatMayIgnoreIt(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 4)
	admin, depot, removed := cluster.NewClient(cluster.AdminToken), newEnroller(t, cluster, "depot"), copyMachine(t, cluster, 3)
	depot.enrollRobot(generateKey(t), protocol.EnrollRequest{Robot: "hidden"})
	servertest.CallRoute(t, admin, protocol.RemoveRobot, protocol.RobotRequest{Site: "depot", Robot: "hidden"})
	require.Empty(t, getClusterStatus(t, cluster).OutdatedRobot)
	require.Equal(t, "depot/hidden", removeNode(t, cluster, 3).OutdatedRobot)
	servertest.CallRoute(t, admin, protocol.RevokeRobot, protocol.RobotRequest{Site: "depot", Robot: "hidden"})
	require.Empty(t, getClusterStatus(t, cluster).OutdatedRobot)

	later := newEnroller(t, cluster, "harbor").enrollRobot(generateKey(t), protocol.EnrollRequest{Robot: "later"})
	_, err := protocol.Sign(removed.credentials.Signer, protocol.TagRecord{Sequence: 1}).Verify(later.Trust)
	require.ErrorIs(t, err, protocol.ErrBadSignature)
	require.Equal(t, "harbor/later", getClusterStatus(t, cluster).OutdatedRobot)
}

func TestKeysFromAnnouncesKeysOnlyOnRequest(t *testing.T) {
	t.Parallel()
	nodes := servertest.New(t, 3).Configs[0].Nodes
	countChanges := func(directory server.ClusterDirectory) int {
		node, err := credentials.LoadNode(filepath.Dir(directory.ConfigPath(nodes[0].Name)), "")
		require.NoError(t, err)
		return node.Trust.Number
	}
	source := server.ClusterDirectory(t.TempDir())
	require.NoError(t, source.Initialize(nodes, nil))
	for range 3 {
		next := server.ClusterDirectory(t.TempDir())
		require.NoError(t, next.InitializeFrom(source, nodes, nil))
		require.Zero(t, countChanges(next))
		source = next
	}
	last := server.ClusterDirectory(t.TempDir())
	require.ErrorContains(t, last.InitializeFrom(source, nodes, nil), "--announce-keys")
	require.NoError(t, last.InitializeFromLatest(source, nodes, nil))
	require.Equal(t, 1, countChanges(last))
}

func TestRobotsLearnOfRemovedEdgesBeyondTheSpareKeys(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 1)
	admin, address := cluster.NewClient(cluster.AdminToken), server.NodeAddress{Name: "edge", Address: servertest.FindFreeAddress(t), Role: protocol.RoleEdge}
	addEdge := func(maxKeyNumber int) (keyNumber int) {
		status := getClusterStatus(t, cluster)
		status.MaxKeyNumber = maxKeyNumber
		_, err := cluster.Directory.WriteAddedNode(status, address) // This attempt changes the keys, and does not reach the registry.
		require.NoError(t, err)
		request, err := cluster.Directory.WriteAddedNode(status, address)
		require.NoError(t, err)
		servertest.CallRoute(t, admin, protocol.AddNode, request)
		return request.KeyNumber
	}
	removeEdge := func(keyNumber int) {
		servertest.CallRoute(t, admin, protocol.RemoveNode, protocol.RemoveNodeRequest{Name: address.Name})
		require.NoError(t, cluster.Nodes[0].Metadata.Nodes.SyncRevokedKeys(t.Context()))
		list, err := cluster.Nodes[0].Metadata.Trust.GetTrustUpdate("depot").Revocations.DecodeUnverified()
		require.NoError(t, err)
		require.True(t, slices.ContainsFunc(list.NodeKeys, func(key protocol.NodeKey) bool { return key.Number == keyNumber }), "expected key number %d in %v", keyNumber, list.NodeKeys)
	}
	removeEdge(addEdge(100))

	addEdge(0)
	status := getClusterStatus(t, cluster)
	status.MaxKeyNumber = 200
	request, err := cluster.Directory.WriteReplacedNode(status, address.Name)
	require.NoError(t, err)
	servertest.CallRoute(t, admin, protocol.ReplaceNode, request)
	removeEdge(request.KeyNumber)

	cluster.StopNode(0)
	cluster.StartStoppedNodes()
	cluster.EnrollRobot("depot", "robot")
}
