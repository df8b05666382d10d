package runtimes_test

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/dockerimport"
	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/agent/store/storetest"
	"github.com/wisp-registry/wisp/internal/base/durable"
)

func TestCheckBeforeAStartFailsIfItCannotCheck(t *testing.T) {
	t.Parallel()
	e := newFixture(t).startEngine("docker")
	verify := func(flags ...string) error {
		return e.newCommand("wisp", append([]string{"verify"}, flags...)...).Run()
	}
	require.Error(t, verify("--before-start"), "no engine is configured")
	require.NoError(t, verify())

	e.importVersions(e.newImporter(e.socketPath), "first")
	require.Error(t, verify("--before-start"), "the engine's socket is not recorded")
	require.Error(t, verify())
	e.recordEngineConfig()
	require.NoError(t, verify("--before-start"))
	require.Error(t, verify("--before-start", "--data-dir", t.TempDir()), "the data disk is not mounted")

	emptyDirectory := t.TempDir()
	_, err := store.Open(emptyDirectory)
	require.NoError(t, err)
	require.NoError(t, os.Mkdir(emptyDirectory+"/docker", 0o700))
	require.NoError(t, durable.WriteJSON(emptyDirectory+"/docker/config.json", dockerimport.Config{SocketPath: e.socketPath, Followed: []string{reference}}, 0o600))
	require.Error(t, verify("--before-start", "--data-dir", emptyDirectory), "the store has lost the image that the tag selects")
}

func TestCheckBeforeAStartRepairsTagsModesAndHardlinks(t *testing.T) {
	forEachEngine(t, func(t *testing.T, e *engine) {
		require.NoError(t, e.importImage(e.newImporter(e.socketPath), newDamageableImage(t, "first", "1 m/s"), reference))
		directory := e.findLayerFile("a")
		for _, damage := range [][]string{
			{e.name, "rmi", containerdName},
			{"chmod", "0", directory + "/mode"},
			{"sh", "-c", `cp -p "$0" "$0.copy" && mv "$0.copy" "$0"`, directory + "/link-2"},
		} {
			e.runProgram(damage[0], damage[1:]...)
			require.NoError(t, e.newImporterAfterBoot(e.socketPath).VerifyBeforeStart(t.Context()), damage)
			e.requireIntactImage()
		}
	})
}

// A power loss can restore a name that the engine has removed and the importer has forgotten.
func TestVersionNameWithoutARecordIsRemoved(t *testing.T) {
	forEachEngine(t, func(t *testing.T, e *engine) {
		importer, name := e.newImporter(e.socketPath), "localhost/wisp-versions/arm:sha256-"+strings.Repeat("1", 64)
		e.importVersions(importer, "first")
		e.runProgram(e.name, "tag", containerdName, name)
		require.NoError(t, importer.VerifyBeforeStart(t.Context()))
		require.Empty(t, e.runProgram(e.name, "images", "--quiet", name))
	})
}

func TestTagLeavesAFailedVersionEvenIfTheFallbackCannotBeImported(t *testing.T) {
	t.Parallel()
	e := newFixture(t).startEngine("docker")
	importer := e.newImporter(e.socketPath)
	newBusyboxImage(t, storetest.NewImage(), "first").MakeReady(t, e.store, reference, 1)
	require.NoError(t, e.store.ConfigureActivation(false, []string{reference}))
	require.NoError(t, e.importImage(importer, newBusyboxImage(t, storetest.NewImage(), "failed"), reference))
	e.rejectActiveImage(reference)
	require.NoError(t, os.RemoveAll(e.directory+"/data/docker/indexes")) // An import then fails.
	require.Error(t, importer.RegisterImage(t.Context(), reference))
	require.False(t, e.hasTag())
}

// With vfs, each layer has its own copy of the files below it, which the image's export does not read.
func TestSnapshotOfAnotherStorageDriverIsVerified(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	e := f.startDocker(`{"deprecated-key-path": "`+f.directory+`/key.json", "storage-driver": "vfs"}`, "--net", "--mount")
	importer := e.newImporter(e.socketPath)
	for _, version := range []string{"first", "second"} {
		require.NoError(t, e.importImage(importer, newDamageableImage(t, version, "1 m/s"), reference))
	}
	for expectedCount := range 2 {
		if expectedCount == 1 {
			flipByte(t, strings.TrimSuffix(e.runProgram("sh", "-c", "grep -l second $PWD/docker/vfs/dir/*/version"), "version")+"a/limit")
		}
		repairedCount, err := importer.VerifyImages(t.Context())
		require.NoError(t, err)
		require.Equal(t, expectedCount, repairedCount)
	}
	e.requireIntactImage()
	require.Empty(t, e.runProgram("docker", "ps", "--all", "--quiet"))
}

func TestCheckBeforeAStartAcceptsAnEarlierReleaseWithOtherMembers(t *testing.T) {
	t.Parallel()
	e := newFixture(t).startEngine("docker")
	importer := e.newImporter(e.socketPath)
	e.createRelease("1", "arm", "removed")
	e.runProgram("wisp", "pull", "stack:stable")
	require.NoError(t, importer.VerifyBeforeStart(t.Context()))

	e.createRelease("2", "arm", "added")
	e.runProgram("wisp", "pull", "stack:stable")
	lock, err := e.store.LockUpdates()
	require.NoError(t, err)
	defer lock.Close()
	require.NoError(t, importer.VerifyBeforeStart(t.Context()))
	require.Equal(t, "1", e.runProgram("docker run", "--pull=never", "localhost/stack/arm:stable", "/bin/busybox", "cat", "/version"))

	e.runProgram("docker", "rmi", "localhost/stack/removed:stable")
	require.ErrorContains(t, importer.VerifyBeforeStart(t.Context()), "removed:stable must not start: the tag is absent")
}
