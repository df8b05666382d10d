package localcluster_test

import (
	"encoding/json"
	"encoding/pem"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/publisher/publishertest"
)

// mapRobot follows app:stable, and its site's maps:current in mapDirectory.
type mapRobot struct {
	*robotProcess
	mapDirectory string
}

// newMapRobot appends settings to the robot's [[agent.reference]].
func (c *clusterProcess) newMapRobot(name, siteToken, endpoints, settings string) mapRobot {
	robot := mapRobot{c.newRobot(name, siteToken, endpoints), filepath.Join(c.t.TempDir(), "maps")}
	config := fmt.Sprintf("[[agent.reference]]\nfollow = 'maps:current'\ndirectory = '%s'\n", robot.mapDirectory) + strings.ReplaceAll(settings, "@", robot.mapDirectory)
	robot.arguments = append(robot.arguments, "--config-file", writeFile(c.t, []byte(config)), "--hardware-id-file", os.DevNull)
	return robot
}

func (r mapRobot) waitForMap(expected string) {
	r.cluster.t.Helper()
	waitForFile(r.cluster.t, filepath.Join(r.mapDirectory, "current/map"), expected)
}

// requireNoCopy fails if a file of the robot contains secret.
func (r mapRobot) requireNoCopy(secret string) {
	t := r.cluster.t
	for _, directory := range []string{r.dataDirectory, r.mapDirectory} {
		require.NoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, _ error) error {
			if entry != nil && entry.Type().IsRegular() { // The running agent may remove a file.
				content, _ := os.ReadFile(path)
				assert.False(t, strings.Contains(string(content), secret), path)
			}
			return nil
		}))
	}
}

func waitForFile(t *testing.T, path, expected string) {
	t.Helper()
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		actual, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, expected, string(actual))
	}, waitTimeout, pollInterval)
}

func writeMapSource(t *testing.T, content string) string {
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "map"), []byte(content), 0o600))
	return "files:" + directory
}

func (c *clusterProcess) pushMap(content, site string, flags ...string) tagResult {
	return c.runTagCommand(append([]string{"push", writeMapSource(c.t, content), "maps:current", "--site", site}, flags...)...)
}

func (c *clusterProcess) createTokenFlag(arguments ...string) string {
	return "--token-file=" + writeFile(c.t, []byte(c.createToken(arguments...)))
}

func TestSiteDataHasItsOwnHookCheckAndRollback(t *testing.T) {
	t.Parallel()
	cluster, applicationLog := startCluster(t, t.TempDir(), "--nodes", "1"), filepath.Join(t.TempDir(), "log")
	pushToken := cluster.createTokenFlag("--scope", "push", "--repository", "maps")
	const settings = "on_activate = 'cat @/current/map >>@.log'\nhealth_check = '! grep broken @/current/map'\n"
	depot := cluster.newMapRobot("picker", cluster.createToken("--site", "depot"), cluster.joinEndpoints(), settings)
	harbor := cluster.newMapRobot("picker", cluster.createToken("--site", "Harbor_", "--repository", "app", "--repository", "maps"), cluster.joinEndpoints(), "")
	depot.arguments = append(depot.arguments, "--hook-timeout", "3s", "--on-activate", "echo $WISP_REFERENCE >>"+applicationLog, "--health-check", "test $WISP_REFERENCE = app:stable")
	depot.startAgent()
	harbor.startAgent()
	cluster.pushFile("application", "app:stable")
	cluster.requireFailure(`site "depo" not found`, "push", writeMapSource(t, "typo"), "maps:current", "--site", "depo", pushToken)
	cluster.requireFailure("invalid site name", "push", writeMapSource(t, "unset"), "maps:current", "--site", "", pushToken)
	cluster.requireFailure("allows only", "push", writeMapSource(t, "other"), "settings:current", "--site", "depot", pushToken)

	first := cluster.pushMap("first,", "depot", pushToken)
	require.NotEqual(t, first.Digest, cluster.pushMap("first,", "Harbor_", pushToken).Digest)
	cluster.requireSuccess("rollout", "wait", "maps:current", "--site", "depot", "--active", pushToken)
	cluster.pushMap("second,", "depot", pushToken)
	cluster.pushMap("harbor", "Harbor_", pushToken)
	cluster.requireSuccess("rollout", "wait", "maps:current", "--site", "depot", "--active", pushToken)
	depot.waitForMap("second,")
	cluster.requireSuccess("rollout", "rollback", "maps:current", "--site", "depot", pushToken)
	cluster.requireSuccess("rollout", "wait", "maps:current", "--site", "depot", "--active", pushToken)
	depot.waitForMap("first,")
	require.Equal(t, first.Digest, cluster.pushMap("first,", "depot", pushToken).Digest)

	cluster.pushMap("broken,", "depot", pushToken)
	waitForFile(t, depot.mapDirectory+".log", "first,second,first,broken,first,")
	cluster.requireFailure("broken", "rollout", "wait", "maps:current", "--site", "depot", "--active", pushToken)
	depot.waitForMap("first,")
	harbor.waitForMap("harbor")
	waitForFile(t, applicationLog, "app:stable\n")
	require.Contains(t, cluster.requireSuccess("status", "--data-dir", depot.dataDirectory), "wisp-site/depot/maps:current")
	require.Contains(t, cluster.requireSuccess("fleet", "status", cluster.createTokenFlag("--scope", "pull")), "wisp-site/depot/maps:current")

	cluster.requireSuccess("retention", "set", "maps", "--keep-last", "5")
	cluster.requireSuccess("token", "create", "--site", "unused")
	for index := range 3 {
		cluster.pushMap(fmt.Sprint("unused ", index), "unused")
	}
	cluster.requireSuccess("retention", "set", "wisp-site/unused/*", "--keep-last", "1")
	cluster.requireSuccess("gc")
	images := cluster.requireSuccess("image", "list")
	require.Equal(t, []int{2, 3}, []int{strings.Count(images, "wisp-site/unused/maps@"), strings.Count(images, "wisp-site/depot/maps@")})
}

func TestSiteDataStaysAtItsSiteThroughEdgeMoveAndRestore(t *testing.T) {
	t.Parallel()
	const secret = "the floor plan of the depot"
	cluster, backupDirectory := startCluster(t, t.TempDir(), "--nodes", "1", "--edges", "1"), t.TempDir()
	cluster.waitUntilHealthy()
	edge, harborToken := cluster.Nodes[1], cluster.createToken("--site", "harbor")
	robot := cluster.newMapRobot("picker", cluster.createToken("--site", "depot"), edge.Endpoint, "")
	robot.startAgent()
	waitForImage(cluster.pushFile("application", "app:stable"), robot.robotProcess)
	cluster.pushMap(secret+", old", "depot")
	robot.waitForMap(secret + ", old")
	pushed := cluster.pushMap(secret, "depot")
	robot.waitForMap(secret)

	readers := []string{"--token-file=" + writeFile(t, []byte(harborToken)), cluster.createTokenFlag("--scope", "pull")}
	requireRefusals := func(endpoints ...string) {
		for _, endpoint := range endpoints {
			for _, reader := range readers {
				for _, name := range []string{"wisp-site/depot/maps:current", "wisp-site/depot/maps@" + pushed.Digest} {
					cluster.requireFailure("allows only", "tag", "get", name, reader, "--registry", endpoint)
				}
				cluster.requireFailure("not found", "tag", "get", "maps@"+pushed.Digest, reader, "--registry", endpoint)
			}
		}
	}
	requireRefusals(cluster.Nodes[0].Endpoint, edge.Endpoint)
	cluster.requireSuccess("rollout", "wait", "maps:current", "--site", "depot", "--active")
	require.Contains(t, cluster.requireSuccess("fleet", "find", "--path", "/map"), "wisp-site/depot/maps")
	found, _ := cluster.runWisp("fleet", "find", "--path", "/map", readers[1]) // Only the output matters.
	require.NotContains(t, found, "wisp-site")
	for scope, expected := range map[string]int{"pull": http.StatusForbidden, "push": http.StatusOK} {
		actual, body := cluster.withToken(cluster.createToken("--scope", scope)).readPage(cluster.Nodes[0].Endpoint + "/v2/wisp-site/depot/maps/manifests/current")
		require.Equal(t, expected, actual, body)
	}

	stopProcess(t, robot.command)
	robot.arguments[slices.Index(robot.arguments, "--token-file")+1] = writeFile(t, []byte(harborToken))
	robot.startAgent()
	robot.waitForStatus(func(status robotStatus) bool { return status.IsSiteLeader && len(status.Images) == 1 })
	require.NoFileExists(t, filepath.Join(robot.mapDirectory, "current"))
	robot.requireNoCopy(secret)
	cluster.pushMap("harbor", "harbor")
	robot.waitForMap("harbor")

	cluster.requireSuccess("backup", "create", backupDirectory)
	cluster.Nodes = cluster.Nodes[:1]
	cluster.restoreOnEmptyDisk(backupDirectory)
	cluster.requireSuccess("token", "confirm", protocol.ComputeTokenID(protocol.HashToken(strings.TrimSpace(harborToken))))
	requireRefusals(cluster.Nodes[0].Endpoint)
	cluster.requireSuccess("tag", "get", "maps:current", "--site", "harbor", readers[0])
}

func TestSiteDataNeedsUpgradedNodesButNoUpgradedLeader(t *testing.T) {
	t.Parallel()
	release3 := testenv.BuildRelease3(t)
	cluster := startReleaseCluster(t, release3, 3)
	siteToken := cluster.createToken("--site", "depot")
	leader := cluster.newRobot("leader", siteToken, cluster.joinEndpoints())
	leader.arguments[0], cluster.executable = release3, ""
	leader.startAgent()
	waitForImage(cluster.pushFile("first", "app:stable"), leader)

	cluster.upgradeNode(cluster.Nodes[0])
	for _, node := range cluster.Nodes[:2] {
		cluster.requireFailure("the current release on all nodes", "push", writeMapSource(t, "map"), "maps:current", "--site", "depot", "--registry", node.Endpoint)
	}
	cluster.upgradeNode(cluster.Nodes[1])
	cluster.upgradeNode(cluster.Nodes[2])

	follower := cluster.newMapRobot("follower", siteToken, cluster.joinEndpoints(), "")
	follower.startAgent(leader)
	waitForPeerCount(1, leader, follower.robotProcess)
	for _, content := range []string{"first map", "second map"} {
		cluster.pushMap(content, "depot")
		follower.waitForMap(content)
	}
	cluster.requireFailure("follows app:stable with release 3", "push", writeMapSource(t, "files"), "app:stable")
	waitForImage(cluster.pushFile("second", "app:stable"), leader)
	leader.waitForStatus(func(status robotStatus) bool { return status.IsSiteLeader && status.StallReason == "" })
}

func TestSiteDataHasItsOwnPublisherKeys(t *testing.T) {
	t.Parallel()
	cluster, directory := startCluster(t, t.TempDir(), "--nodes", "1"), t.TempDir()
	runOpenSSL := func(arguments string) {
		command := exec.Command(testenv.RequireProgram(t, "openssl"), strings.Fields(arguments)...)
		command.Dir = directory
		require.NoError(t, command.Run())
	}
	for _, name := range []string{"code", "maps"} {
		runOpenSSL("ecparam -name prime256v1 -genkey -noout -out " + name)
		runOpenSSL(fmt.Sprintf("pkey -in %s -pubout -out %[1]s.pub", name))
	}
	statement := filepath.Join(directory, "statement")
	addSignature := func(keyName string, reference ...string) {
		runOpenSSL("dgst -sha256 -sign " + keyName + " -out signature statement")
		cluster.requireSuccess(append([]string{"signature", "add", reference[0], statement, directory + "/signature"}, reference[1:]...)...)
	}
	robot := cluster.newMapRobot("picker", cluster.createToken("--site", "depot"), cluster.joinEndpoints(), fmt.Sprintf("publisher_key = ['%s/maps.pub']", directory))
	robot.arguments = append(robot.arguments, "--publisher-key", directory+"/code.pub")
	waitForRefusal := func(repository string) {
		robot.waitForStatus(func(status robotStatus) bool {
			return strings.Contains(status.StallReason, repository+" has no signature")
		})
	}

	cluster.pushMap("map", "depot", "--statement", statement)
	addSignature("code", "maps:current", "--site", "depot")
	robot.startAgent()
	waitForRefusal("depot/maps")
	require.NoFileExists(t, filepath.Join(robot.mapDirectory, "current"))
	addSignature("maps", "maps:current", "--site", "depot")
	robot.waitForMap("map")

	cluster.requireSuccess("push", writeMapSource(t, "code"), "app:next", "--statement", statement)
	addSignature("maps", "app:next")
	cluster.requireSuccess("tag", "set", "app:next", "app:stable")
	waitForRefusal("app")
	addSignature("code", "app:stable")
	robot.waitForStatus(func(status robotStatus) bool { return len(status.Images) == 2 })
}

func TestFilesKeepThePlatformsOfARelease(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, t.TempDir(), "--nodes", "1")
	cluster.requireSuccess("push", "rootfs:"+t.TempDir(), "navigation:v1", "--platform", "linux/arm64")
	cluster.requireSuccess("push", writeMapSource(t, "shared"), "maps:v1")
	cluster.requireSuccess("release", "create", "maps:current", "navigation=navigation:v1", "maps=maps:v1")

	robot := cluster.newMapRobot("picker", cluster.createToken("--site", "depot"), cluster.joinEndpoints(), "site_data = false\nmember = 'maps'")
	robot.arguments = append(robot.arguments, "--platform", "linux/arm64")
	robot.startAgent()
	robot.waitForMap("shared")

	cluster.requireSuccess("release", "create", "maps:current", "maps=maps:v1")
	var status struct {
		ActiveCount int `json:"active_count"`
	}
	require.NoError(t, json.Unmarshal([]byte(cluster.requireSuccess("rollout", "wait", "maps:current", "--active", "--json")), &status))
	require.Equal(t, 1, status.ActiveCount)
}

func TestStagesOfSiteDataAdvanceWithALimitedPushToken(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, t.TempDir(), "--nodes", "1")
	pushToken := cluster.createTokenFlag("--scope", "push", "--repository", "maps")
	robot := cluster.newMapRobot("picker", cluster.createToken("--site", "depot"), cluster.joinEndpoints(), "health_check = 'true'")
	robot.startAgent()
	cluster.pushMap("first", "depot", pushToken)
	robot.waitForMap("first")
	next := cluster.runTagCommand("push", writeMapSource(t, "second"), "maps:next", "--site", "depot", pushToken)
	// A stage selects among the robots that have reported the tag.
	require.Eventually(t, func() bool {
		status, err := cluster.runWisp("fleet", "status")
		return err == nil && regexp.MustCompile(`picker +wisp-site/depot/maps:current`).MatchString(status)
	}, waitTimeout, pollInterval)

	cluster.requireSuccess("rollout", "start", "wisp-site/depot/maps:next", "wisp-site/depot/maps:current",
		"--stage", "robots-per-site=1", "--stage", "percent=100", "--soak", "1s", pushToken)
	require.Eventually(t, func() bool {
		actual, err := cluster.runWisp("tag", "get", "maps:current", "--site", "depot")
		return err == nil && strings.Contains(actual, next.Digest)
	}, waitTimeout, pollInterval)
}

func TestFilesRefuseASymlinkThatLeavesThroughAnother(t *testing.T) {
	t.Parallel()
	cluster, directory := startCluster(t, t.TempDir(), "--nodes", "1"), t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(directory, "child"), 0o700))
	require.NoError(t, os.Symlink("..", filepath.Join(directory, "child/root")))
	require.NoError(t, os.Symlink("./child/root/child/", filepath.Join(directory, "inside")))
	cluster.requireSuccess("push", "files:"+directory, "maps:current")

	require.NoError(t, os.Symlink("child/root/../secret", filepath.Join(directory, "outside")))
	cluster.requireFailure("expected a relative path inside the directory", "push", "files:"+directory, "maps:current")
}

func TestSiteDataStaysInItsRegistry(t *testing.T) {
	t.Parallel()
	const secret = "the floor plan of the first registry's depot"
	first, second := startCluster(t, t.TempDir(), "--nodes", "1"), startCluster(t, t.TempDir(), "--nodes", "1")
	robot := first.newMapRobot("picker", first.createToken("--site", "depot"), first.joinEndpoints(), "")
	robot.startAgent()
	first.pushMap(secret, "depot")
	robot.waitForMap(secret)
	stopProcess(t, robot.command)

	for _, name := range []string{"identity", "identity.copy"} {
		require.NoError(t, os.Remove(filepath.Join(robot.dataDirectory, "agent", name)))
	}
	for flag, value := range map[string]string{
		"--registry": second.joinEndpoints(), "--ca-file": second.CAFile, "--token-file": writeFile(t, []byte(second.createToken("--site", "depot"))),
	} {
		robot.arguments[slices.Index(robot.arguments, flag)+1] = value
	}
	robot.startAgent()
	require.Empty(t, robot.waitForStatus(func(status robotStatus) bool { return status.IsSiteLeader }).Images)
	require.NoFileExists(t, filepath.Join(robot.mapDirectory, "current"))
	robot.requireNoCopy(secret)
	second.pushMap("second", "depot")
	robot.waitForMap("second")
}

func TestCommandsObeyTheKeysOfAReferenceBeforeTheAgentHasRun(t *testing.T) {
	t.Parallel()
	testenv.AllowImmutableFiles(t)
	cluster, signer := startCluster(t, t.TempDir(), "--nodes", "1"), publishertest.NewSigner(t)
	keyPath := writeFile(t, pem.EncodeToMemory(&pem.Block{Type: "PUBLIC KEY", Bytes: signer.Key}))
	tokenFlag, archive := cluster.createTokenFlag("--site", "depot"), filepath.Join(t.TempDir(), "archive")
	cluster.pushMap("unsigned", "depot")
	cluster.pushFile("unsigned", "app:stable")
	cluster.requireSuccess("archive", "save", "app:stable", archive)
	config := fmt.Sprintf("[[agent.reference]]\nfollow = 'app:stable'\npublisher_key = ['%s']\n"+
		"[[agent.reference]]\nfollow = 'maps:current'\nsite_data = true\npublisher_key = ['%[1]s']\n", keyPath)

	for _, arguments := range [][]string{{"archive", "load", archive}, {"pull", "app:stable"}, {"pull", "wisp-site/depot/maps:current"}} {
		flags := []string{"--data-dir", t.TempDir(), "--config-file", writeFile(t, []byte(config)), "--hardware-id-file", os.DevNull, "--listen", "127.0.0.1:0", tokenFlag}
		cluster.requireFailure("has no signature", append(arguments, flags...)...)
	}
}
