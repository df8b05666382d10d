package runtimes_test

import (
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/dockerimport"
	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/agent/store/storetest"
	"github.com/wisp-registry/wisp/internal/base/durable"
	"github.com/wisp-registry/wisp/internal/manifest"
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

func TestAttributesOfAnotherStorageDriverAreVerified(t *testing.T) {
	t.Parallel()
	t.Run("docker", func(t *testing.T) {
		t.Parallel()
		f := newFixture(t)
		testAttributeVerification(t, f.startDocker(`{"deprecated-key-path": "`+f.directory+`/key.json", "storage-driver": "vfs"}`, "--net", "--mount"))
	})
	t.Run("podman", func(t *testing.T) {
		t.Parallel()
		f := newFixture(t)
		f.prefixes["podman"][slices.Index(f.prefixes["podman"], "overlay")] = "vfs"
		testAttributeVerification(t, f.startEngine("podman"))
	})
}

func testAttributeVerification(t *testing.T, e *engine) {
	const capability = "\x01\x00\x00\x02\x00\x20\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00" // cap_net_raw=ep
	importer, image := e.newImporter(e.socketPath), newDamageableImage(t, "first", "1 m/s")
	xattrs := []manifest.Xattr{{Name: "security.capability", Value: capability}, {Name: "user.omitted", Value: "by the export"}}
	image.AddFile(manifest.Entry{Path: "a/ping", Mode: 0o2755, UID: 7, GID: 8, Xattrs: xattrs}, "ping")
	image.AddFile(manifest.Entry{Path: "a/empty", Mode: 0o600}, "")
	image.AddEntry(manifest.Entry{Path: "a/pipe", Type: manifest.TypeFIFO, Mode: 0o640})
	require.NoError(t, e.importImage(importer, image, reference))
	requireRepairCount := func(expected int, description string) {
		actual, err := importer.VerifyImages(t.Context())
		require.NoError(t, err, description)
		require.Equal(t, expected, actual, description)
	}

	for _, script := range []string{"chmod 0 mode", "chmod 700 .", "chown -h 5 symlink", "cp -p link-1 copy && mv copy link-2", "chown 7 ping && chmod 2755 ping", "chmod 0 mode"} {
		requireRepairCount(0, "before "+script)
		e.runProgram("sh", "-c", "for directory in $PWD/"+e.name+"/vfs/dir/*/a; do cd $directory && "+script+" || exit; done")
		requireRepairCount(1, script)
	}
	requireRepairCount(0, "after the repairs")
	require.Empty(t, e.runProgram(e.name, "ps", "--all", "--quiet"))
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
