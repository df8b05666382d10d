package localcluster_test

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/agent/store/storetest"
	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

func TestFleetFindNamesTheRobotsThatHaveAFile(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, t.TempDir(), "--nodes", "1")
	first, manual := cluster.pushFile("vulnerable", "app:stable"), cluster.newRobot("manual", cluster.createToken("--site", "depot"), cluster.joinEndpoints())
	manual.arguments = append(manual.arguments, "--manual-activation")
	manual.startAgent()
	automatic := cluster.startRobot("automatic", cluster.createToken("--site", "lab"))
	waitForImage(first, manual, automatic)
	second := cluster.pushFile("fixed", "app:stable")
	cluster.requireSuccess("rollout", "wait", "app:stable")

	vulnerable, fixed := object.ComputeDigest([]byte("vulnerable")), object.ComputeDigest([]byte("fixed"))
	reader := cluster.withToken(cluster.createToken("--scope", "pull"))
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		var result protocol.FileSearchResult
		require.NoError(collect, json.Unmarshal([]byte(reader.requireSuccess("fleet", "find", "--path", "fi*", "--json")), &result))
		require.Equal(collect, []protocol.FoundFile{
			{FileContent: protocol.FileContent{Path: "/file", Type: "regular file", Size: 10, Digest: vulnerable}, ImageIndexes: []int{0}},
			{FileContent: protocol.FileContent{Path: "/file", Type: "regular file", Size: 5, Digest: fixed}, ImageIndexes: []int{1}},
		}, result.Files)
		require.Equal(collect, second.Digest, result.Images[1].Version.Digest.String())
		require.Equal(collect, [][]string{{"depot/manual"}, {"lab/automatic"}, {"depot/manual"}},
			[][]string{result.Images[0].ActiveRobots, result.Images[1].ActiveRobots, result.Images[1].ReadyRobots})
	}, waitTimeout, pollInterval)

	output := reader.requireSuccess("fleet", "find", "--digest", vulnerable.Hex())
	require.Regexp(t, "Active on 1: +depot/manual\n$", output)
	require.Contains(t, reader.requireSuccess("fleet", "find", "--digest", vulnerable.Hex(), "--site", "lab"), "No searched image has such a file")
	require.Regexp(t, "0644 .* 5 +"+fixed.String()+" +/file\n$", reader.requireSuccess("image", "files", "app:stable", "--path", "/file"))
	cluster.withToken(cluster.createToken("--scope", "pull", "--repository", "app")).requireFailure("covers all repositories", "fleet", "find", "--path", "file")

	stopProcess(t, manual.command)
	cluster.requireSuccess("image", "delete", "app@"+first.Digest)
	cluster.requireFailure("the result is incomplete", "fleet", "find", "--digest", vulnerable.Hex())
}

func TestFleetFindNamesARobotWhoseRepairWaits(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, t.TempDir(), "--nodes", "1")
	release := cluster.pushFile("vulnerable", "app:stable")
	robot := cluster.startRobot("robot", cluster.createToken("--site", "depot"))
	waitForImage(release, robot)
	cluster.requireSuccess("uplink", "pause", "depot")
	waitForOutput := func(expected string, arguments ...string) {
		testenv.WaitUntil(t, func() bool { return strings.Contains(cluster.requireSuccess(arguments...), expected) })
	}
	waitForOutput("app:stable", "fleet", "status")

	stopProcess(t, robot.command)
	imageStore, err := store.OpenExisting(robot.dataDirectory)
	require.NoError(t, err)
	storetest.CorruptObject(t, imageStore, object.ComputeDigest([]byte("vulnerable")), false)
	_, err = imageStore.CheckImages(t.Context())
	require.NoError(t, err)
	robot.startAgent()

	waitForOutput("awaited_tags", "fleet", "status", "--json")
	require.Contains(t, cluster.requireSuccess("fleet", "find", "--path", "file"), "depot/robot")
	require.Contains(t, cluster.requireSuccess("fleet", "status"), "app:stable")
}
