package localcluster_test

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/credentials"
	"github.com/wisp-registry/wisp/internal/registry/server"
)

func (r *robotProcess) waitForActiveVersion(expected tagResult) {
	require.EventuallyWithT(r.cluster.t, func(t *assert.CollectT) {
		imageStore, err := store.OpenExisting(r.dataDirectory)
		require.NoError(t, err)
		references, err := imageStore.ListReferences()
		require.NoError(t, err)
		require.Equal(t, expected.Digest, references["app:stable"].Active.Version.String())
		require.Equal(t, store.PhaseHealthy, references["app:stable"].Phase)
	}, waitTimeout, pollInterval)
}

func TestWithdrawalThatOnlyAnotherRobotKnowsAppliesAfterARestore(t *testing.T) {
	t.Parallel()
	root, directory, failurePath := t.TempDir(), t.TempDir(), filepath.Join(t.TempDir(), "failed")
	cluster := startCluster(t, root, "--nodes", "1")
	good := cluster.pushFile("good", "app:stable")
	informed := cluster.startRobot("informed", cluster.requireSuccess("token", "create", "--site", "depot"))
	absent := cluster.newRobot("absent", cluster.requireSuccess("token", "create", "--site", "field"), cluster.joinEndpoints())
	failing := cluster.pushFile("failing", "app:next")
	absent.arguments = append(absent.arguments, "--hook-timeout", "2s",
		"--health-check", fmt.Sprintf(`test $WISP_DIGEST != %s || { touch %s; false; }`, failing.Digest, failurePath))
	absent.startAgent()
	absent.waitForActiveVersion(good)
	cluster.createBackup(directory)

	withdrawn := cluster.pushFile("withdrawn", "app:stable")
	absent.waitForActiveVersion(withdrawn)
	stopProcess(t, absent.command)
	waitForImage(cluster.runTagCommand("tag", "set", "app@"+good.Digest, "app:stable"), informed)

	cluster.replaceCluster(server.ClusterDirectory(filepath.Join(root, "config")))
	cluster.requireSuccess("backup", "restore", directory)
	released := cluster.runTagCommand("tag", "set", "app:next", "app:stable")
	withdrawnVersion, err := object.ParseDigest(withdrawn.Digest)
	require.NoError(t, err)
	registry, query := cluster.newClient(), protocol.WithdrawalQuery{Tag: protocol.Reference{Repository: "app", Tag: "stable"}, Versions: []object.Digest{withdrawnVersion}}
	require.EventuallyWithT(t, func(collected *assert.CollectT) {
		result, err := client.Call(t.Context(), registry, protocol.FindWithdrawals, query)
		require.NoError(collected, err)
		require.Equal(collected, query.Versions, result.Withdrawn)
	}, waitTimeout, pollInterval, "the informed robot returns the withdrawal before the confirmation")
	cluster.requireSuccess("backup", "confirm")
	waitForImage(released, informed)

	absent.startAgent()
	require.EventuallyWithT(t, func(t *assert.CollectT) { require.FileExists(t, failurePath) }, waitTimeout, pollInterval)
	absent.waitForActiveVersion(good)
}

func TestOnlyARobotCanReturnTheWithdrawalOfARemovedNode(t *testing.T) {
	t.Parallel()
	root, backupDirectory := t.TempDir(), t.TempDir()
	cluster, directory := startCluster(t, root), server.ClusterDirectory(filepath.Join(root, "config"))
	good := cluster.pushFile("good", "app:stable")
	informed := cluster.startRobot("informed", cluster.requireSuccess("token", "create", "--site", "depot"))
	waitForImage(good, informed)
	stopProcess(t, informed.command)
	cluster.createBackup(backupDirectory)
	cluster.stopAllNodes()
	for _, node := range cluster.Nodes {
		node.Command[slices.Index(node.Command, "--data-dir")+1] = t.TempDir()
	}
	cluster.startEmpty()
	cluster.requireSuccess("backup", "restore", backupDirectory)
	cluster.requireSuccess("backup", "confirm")

	// The robot gets a record with a lost sequence, from a node that is then removed.
	cluster.addNode(directory, "added")
	trust, err := client.Call(t.Context(), cluster.newClient(), protocol.GetTrust, protocol.Empty{})
	require.NoError(t, err)
	node, err := credentials.LoadNode(filepath.Dir(directory.ConfigPath(cluster.Nodes[0].Name)), trust.ClusterID)
	require.NoError(t, err)
	goodVersion, err := object.ParseDigest(good.Digest)
	require.NoError(t, err)
	withdrawn := object.ComputeDigest([]byte("withdrawn"))
	record := protocol.TagRecord{Repository: "app", Tag: "stable", Sequence: 3, Recipient: "depot", Version: goodVersion, Withdrawn: protocol.FormatVersionPrefix(withdrawn)}
	signed := protocol.Sign(node.Signer, record)
	imageStore, err := store.OpenExisting(informed.dataDirectory)
	require.NoError(t, err)
	resolution, err := client.Call(t.Context(), cluster.newClient(), protocol.Resolve, record.Reference())
	require.NoError(t, err)
	resolution.Record = signed
	_, err = imageStore.RecordTag("app:stable", store.TagRecord{Site: "depot", Sequence: record.Sequence, Version: record.Version, Signed: protocol.Marshal(resolution)})
	require.NoError(t, err)
	cluster.removeFirstNode()
	cluster.waitUntilHealthy()

	registry, query := cluster.newClient(), protocol.WithdrawalQuery{Tag: record.Reference(), Versions: []object.Digest{withdrawn}}
	_, err = client.Call(t.Context(), registry, protocol.ReturnWithdrawals, signed)
	require.ErrorContains(t, err, "signature does not match")
	informed.startAgent()
	require.EventuallyWithT(t, func(collected *assert.CollectT) {
		result, err := client.Call(t.Context(), registry, protocol.FindWithdrawals, query)
		require.NoError(collected, err)
		require.Equal(collected, query.Versions, result.Withdrawn)
	}, waitTimeout, pollInterval)
}
