package runtimes_test

import (
	"crypto/rand"
	"encoding/json"
	"fmt"
	"log/slog"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/snapshotter"
	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/agent/store/storetest"
	"github.com/wisp-registry/wisp/internal/base/testenv"
)

func TestRuntimesSeeEachMemberOfARelease(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	docker := f.startEngine("docker")
	f.startDaemon("containerd")
	f.writeFile("admin-token", f.cluster.AdminToken)
	runAdmin := func(arguments ...string) { f.runProgram("wisp", append(arguments, "--token-file", "admin-token")...) }
	f.startAgent("--follow", "stack:stable", "--docker-address", docker.socketPath)

	for _, build := range []string{"1", "2"} {
		for _, member := range []string{"left", "right"} {
			f.pushBuild(member + build)
			runAdmin("tag", "set", reference, member+":latest")
		}
		runAdmin("release", "create", "stack:stable", "left=left:latest", "right=right:latest")
		f.runProgram("wisp", "pull", "stack:stable")

		for _, member := range []string{"left", "right"} {
			name := "localhost/stack/" + member + ":stable"
			require.Equal(t, member+build, f.runProgram("docker run", "--pull=never", name, "busybox cat /version"))
			f.waitUntil(func(t *assert.CollectT) {
				output, err := f.newCommand("ctr run", "--rm", "--snapshotter", "wisp", name, rand.Text(), "/bin/busybox", "cat", "/version").Output()
				require.NoError(t, err)
				require.Equal(t, member+build, string(output))
			})
		}
	}
}

// pushTree pushes an image whose /version is content.
func (f *fixture) pushTree(reference, content string) {
	f.writeFile("token", f.cluster.AdminToken)
	f.writeFile("tree/version", content)
	f.runProgram("install", "-D", "build/busybox", "tree/bin/busybox")
	f.runProgram("wisp", "--token-file", "token", "push", "rootfs:tree", reference)
}

// createRelease moves stack:stable to a release whose members have build as their /version, and returns its version tag.
func (f *fixture) createRelease(build string, members ...string) (versionTag string) {
	f.pushTree("member:latest", build)
	arguments := []string{"--token-file", "token", "release", "create", "--json", "stack:stable"}
	for _, member := range members {
		arguments = append(arguments, member+"=member:latest")
	}
	var release struct{ Digest string }
	require.NoError(f.t, json.Unmarshal([]byte(f.runProgram("wisp", arguments...)), &release))
	return strings.Replace(release.Digest, ":", "-", 1)
}

// requireMemberVersion starts localhost/NAME in the engine and in containerd.
func (e *engine) requireMemberVersion(expected, name string) {
	e.t.Helper()
	name = "localhost/" + name
	require.Equal(e.t, expected, e.runProgram(e.name+" run", "--pull=never", name, "/bin/busybox", "cat", "/version"))
	require.Equal(e.t, expected, e.runProgram("ctr run", "--rm", "--snapshotter", "wisp", name, rand.Text(), "/bin/busybox", "cat", "/version"))
}

func TestRollbackRemovesTheTagOfAnAddedMemberBeforeTheHook(t *testing.T) {
	forEachEngine(t, func(t *testing.T, e *engine) {
		e.writeFile("tags", "")
		listTags := strings.Join(e.prefixes[e.name], " ") + " images --format '{{.Repository}}:{{.Tag}}' | grep -o '[a-z]*:stable' | sort"
		e.startDaemon("wisp", "agent", "--follow", "stack:stable", "--listen", "127.0.0.1:0", "--log-level", "warn", "--"+e.name+"-address", e.socketPath,
			"--on-activate", "echo $("+listTags+") >> tags; test $(wc -l < tags) != 2")
		e.createRelease("1", "arm")
		e.waitForOutput("1 tags", "wc", "-l", "tags")
		testenv.WaitUntil(t, func() bool {
			references, _ := e.store.ListReferences()
			return references["stack:stable"].Phase == store.PhaseHealthy
		})
		e.createRelease("2", "arm", "camera")
		e.waitForOutput("3 tags", "wc", "-l", "tags")
		require.Equal(t, "arm:stable\narm:stable camera:stable\narm:stable", e.runProgram("cat", "tags"))
	})
}

func TestVersionTagsSelectOneReleaseWhateverTheOtherTagsName(t *testing.T) {
	forEachEngine(t, func(_ *testing.T, e *engine) {
		e.startDaemon("containerd")
		flags := []string{"--follow", "stack:stable", "--manual-activation", "--" + e.name + "-address", e.socketPath}
		agent, versionTags := e.startAgent(flags...), map[string]string{}
		e.waitForOutput(`"is_site_leader":true`, "wisp", "status", "--json")
		for _, build := range []string{"1", "2"} {
			versionTags[build] = e.createRelease(build, "arm", "camera")
			e.runProgram("wisp", "pull", "stack:stable")
		}

		killDaemon(agent) // No tag has moved when release 2 becomes active.
		_, err := e.store.Activate(t.Context(), "stack:stable")
		require.NoError(e.t, err)
		e.startAgent("--follow", "stack:stable", "--manual-activation", "--health-check", "sleep 100")
		for build, versionTag := range versionTags {
			e.waitForOutput("camera:"+versionTag, "ctr", "images", "list")
			e.waitForOutput("Committed", "ctr", "snapshots", "--snapshotter", "wisp", "list")
			e.requireMemberVersion(build, "wisp-versions/arm:"+versionTag)
			e.requireMemberVersion(build, "wisp-versions/camera:"+versionTag)
		}
	})
}

func TestFollowedReferenceOwnsANameThatTwoNeed(t *testing.T) {
	t.Parallel()
	e := newFixture(t).startEngine("docker")
	e.startDaemon("containerd")
	e.pushTree("stack/arm:stable", "stack/arm:stable")
	e.createRelease("stack:stable", "arm", "camera")
	references := []string{"stack/arm:stable", "stack:stable"}
	for _, pulled := range references {
		e.runProgram("wisp", "pull", pulled)
	}

	e.writeFile("wisp.toml", "[[agent.reference]]\nfollow = \"stack/arm:stable\"\nsite_data = false\n")
	for index, followed := range append(references, references[0]) {
		flag := "--follow=" + followed
		if index == len(references) {
			flag = "--config-file=wisp.toml"
		}
		agent := e.startAgent(flag, "--docker-address", e.socketPath)
		e.waitForOutput(followed, "docker run", "--pull=never", "localhost/stack/arm:stable", "/bin/busybox", "cat", "/version")
		e.waitForOutput("localhost/stack/arm:stable starts the image of "+followed, "wisp", "status")
		statuses, err := e.store.ListReferences()
		require.NoError(t, err)
		e.waitForOutput(statuses[followed].Active.Version.String(), "ctr", "images", "list", "name==localhost/stack/arm:stable")
		e.waitForOutput("Committed", "ctr", "snapshots", "--snapshotter", "wisp", "list")
		e.requireMemberVersion(followed, "stack/arm:stable")
		killDaemon(agent)
	}
}

// pullReleaseWithAddedMember activates a release that adds the member "camera" to its fallback. It calls register after each pull.
func (f *fixture) pullReleaseWithAddedMember(register func()) {
	require.NoError(f.t, f.store.ConfigureActivation(false, []string{"stack:stable"}))
	for _, members := range [][]string{{"arm"}, {"arm", "camera"}} {
		f.createRelease(fmt.Sprint(len(members)), members...)
		f.runProgram("wisp", "pull", "stack:stable")
		register()
	}
}

func TestRollbackReturnsADisplacedNameWithoutAnImport(t *testing.T) {
	forEachEngine(t, func(t *testing.T, e *engine) {
		importer := e.newImporter(e.socketPath)
		require.NoError(t, e.importImage(importer, newBusyboxImage(t, storetest.NewImage(), "separate"), "stack/camera:stable"))
		e.pullReleaseWithAddedMember(func() { require.NoError(t, importer.Reconcile(t.Context())) })
		arguments := []string{"--pull=never", "localhost/stack/camera:stable", "/bin/busybox", "cat", "/version"}
		require.Equal(t, "2", e.runProgram(e.name+" run", arguments...))

		require.NoError(t, e.store.SetLimits(store.Limits{MinFreeBytes: new(int64(1 << 50))}))
		e.rejectActiveImage("stack:stable")
		require.NoError(t, importer.RegisterImage(t.Context(), "stack:stable"))
		require.Equal(t, "separate", e.runProgram(e.name+" run", arguments...))
	})
}

func TestRejectedMemberLosesANameWhoseOwnerIsNotImported(t *testing.T) {
	t.Parallel()
	e := newFixture(t).startEngine("docker")
	importer := e.newImporter(e.socketPath)
	e.pullReleaseWithAddedMember(func() { require.NoError(t, importer.Reconcile(t.Context())) })
	storetest.NewImage("separate").MakeReady(t, e.store, "stack/camera:stable", 1)
	e.rejectActiveImage("stack:stable")
	require.NoError(t, importer.RegisterImage(t.Context(), "stack:stable"))
	require.NotContains(t, e.runProgram("docker", "images"), "stack/camera")
}

func TestDamagedManifestKeepsOnlyItsOwnNames(t *testing.T) {
	t.Parallel()
	e := newFixture(t).startEngine("docker")
	e.startDaemon("containerd")
	register := func(reference string) { // A new service has no manifest in its cache.
		options := snapshotter.Options{Address: e.directory + "/containerd.sock", Namespace: filepath.Base(e.directory)}
		service, err := snapshotter.Start(t.Context(), e.directory+"/data", options, nil, slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		defer service.Close()
		e.waitUntil(func(c *assert.CollectT) { require.NoError(c, service.RegisterImage(t.Context(), reference)) })
	}
	damaged := storetest.NewImage("tool").MakeReady(t, e.store, "tool:stable", 1)
	register("tool:stable")
	e.pullReleaseWithAddedMember(func() { register("stack:stable") })
	require.NoError(t, e.newImporter(e.socketPath).Reconcile(t.Context()))

	e.runProgram("chattr", "-i", e.store.GetObjectPath(damaged.Manifest))
	testenv.CorruptFiles(t, e.store.GetObjectPath(damaged.Manifest))
	e.rejectActiveImage("stack:stable")
	register("stack:stable")
	names := e.runProgram("ctr", "images", "list", "--quiet")
	require.NotContains(t, names, "stack/camera")
	require.Contains(t, names, "tool:stable")

	_ = e.newCommand("wisp", "remove", "stack:stable").Run() // Its collection stops at the damaged page.
	require.ErrorIs(t, e.newImporter(e.socketPath).Reconcile(t.Context()), store.ErrIncomplete)
	require.Len(t, e.listLayers(), 1)
	require.Len(t, e.listDiffIDs("tool:stable"), 1)
}

// prepareRelease2 returns the binary of release 2, which writes the data of a robot before its upgrade. The registry refuses
// its enrollment, so release 3 enrolls the robot.
func (f *fixture) prepareRelease2() string {
	defer killDaemon(f.startDaemon(testenv.BuildRelease3(f.t), "agent", "--listen", "127.0.0.1:0", "--log-level", "warn"))
	f.waitForOutput(`"site":"depot"`, testenv.BuildRelease3(f.t), "status", "--json")
	return testenv.BuildRelease2(f.t)
}

func TestContainersOfRelease2StartAfterTheirImagesAreRegisteredAgain(t *testing.T) {
	t.Parallel()
	f, names := newFixture(t), map[string]string{"image": containerdName, "member": "localhost/stack/arm:stable"}
	f.startDaemon("containerd")
	f.pushTree(reference, "image")
	f.createRelease("member", "arm")
	f.prefixes["wisp"][0] = f.prepareRelease2()
	agent := f.startAgent("--follow", "stack:stable")
	for containerID, name := range names {
		f.waitForOutput(name, "ctr", "images", "list")
		f.runProgram("ctr", "containers", "create", "--snapshotter", "wisp", name, containerID, "/bin/busybox", "cat", "/version")
	}
	killDaemon(agent)

	f.prefixes["wisp"][0] = testenv.BuildWisp(t)
	f.startAgent("--follow", "stack:stable")
	for containerID, name := range names {
		f.waitForOutput("wisp.manifest", "ctr", "images", "list", "name=="+name)
		require.Equal(t, containerID, f.runProgram("ctr", "tasks", "start", "--fifo-dir", f.directory+"/fifo", containerID))
	}
}
