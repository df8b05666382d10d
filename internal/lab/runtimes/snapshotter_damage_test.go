package runtimes_test

import (
	"crypto/rand"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/store/storetest"
	"github.com/wisp-registry/wisp/internal/base/immutable"
	"github.com/wisp-registry/wisp/internal/base/testenv"
)

// waitForStart repeats a start with the snapshotter until the container has the expected /version.
func (f *fixture) waitForStart(expected string) {
	f.t.Helper()
	f.waitUntil(func(t *assert.CollectT) {
		output, err := f.newCommand("ctr run", "--rm", "--snapshotter", "wisp", containerdName, rand.Text(), "/bin/busybox", "cat", "/version").Output()
		require.NoError(t, err)
		require.Equal(t, expected, string(output))
	})
}

func TestLostOrCorruptContainerdBlobsAreRewritten(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	newBusyboxImage(t, storetest.NewImage(), "first").MakeReady(t, f.store, reference, 1)
	f.startDaemon("containerd")
	f.startAgent()
	f.waitForStart("first")
	for _, damage := range []string{"rm", "truncate --size 10"} {
		f.runProgram("sh", "-c", damage+" root/*content/blobs/sha256/*")
		f.waitForStart("first")
	}
}

func TestContainerdRecordIsNotDurableBeforeItsBlobs(t *testing.T) {
	t.Parallel()
	filesystem := testenv.CreateLoopFilesystem(t, "32M")
	f := newFixture(t)
	f.runProgram("mount", "-o", "remount,commit=600", filesystem.MountPoint)
	newBusyboxImage(t, storetest.NewImage(), "first").MakeReady(t, f.store, reference, 1)
	containerd, agent := f.startDaemon("containerd", "--root", filesystem.MountPoint), f.startAgent()
	for sequence := range uint64(3) { // While containerd's database grows, its syncs also commit the journal.
		image := storetest.NewImage(fmt.Sprint(sequence)).MakeReady(t, f.store, reference, 2+sequence)
		f.waitForOutput(image.Version.String(), "ctr", "images", "list")
	}
	manifestDigest := strings.Fields(strings.Split(f.runProgram("ctr", "images", "list"), "\n")[1])[2]
	killDaemon(agent)
	killDaemon(containerd)

	filesystem.CutPower()
	require.FileExists(t, filesystem.MountPoint+"/io.containerd.content.v1.content/blobs/"+strings.Replace(manifestDigest, ":", "/", 1))
}

func TestContainerSurvivesDamageToTheSnapshotterFiles(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct{ script, expected string }{
		"zeroed database":  {"dd if=/dev/zero of=metadata.db bs=4096 seek=2 count=14 conv=notrunc status=none", "firstfirst"},
		"removed database": {"rm metadata.db", "firstfirst"},
		"damaged copy":     {"truncate --size 100 metadata-copy", "firstfirst"},
		"lost directory":   {"rm -r $(dirname $(dirname snapshots/*/fs/log))", "first"},
		"both databases":   {"rm -f metadata.db metadata-copy", ""},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t)
			newBusyboxImage(t, storetest.NewImage(), "first").MakeReady(t, f.store, reference, 1)
			f.startDaemon("containerd")
			agent := f.startAgent()
			f.waitForStart("first")
			f.runProgram("ctr run", "--snapshotter", "wisp", containerdName, "stopped", "/bin/busybox", "sh", "-c", "busybox cat /version >> log; busybox cat log")
			killDaemon(agent)
			f.runProgram("sh", "-c", "cd data/containerd && "+testCase.script)

			newBusyboxImage(t, storetest.NewImage(), "second").MakeReady(t, f.store, reference, 2)
			f.startAgent()
			f.waitForStart("second")
			if testCase.expected != "" {
				require.Equal(t, testCase.expected, f.runProgram("ctr", "tasks", "start", "--fifo-dir", f.directory+"/fifo", "stopped"))
			}
		})
	}
}

func TestContainerdRollbackCreatesNoSnapshot(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	first := newBusyboxImage(t, storetest.NewImage(), "first").MakeReady(t, f.store, reference, 1)
	f.startDaemon("containerd")
	f.writeFile("activations", "")
	// The second version runs containerd's collector, and makes new snapshots fail, as a full disk does.
	f.startAgent("--on-activate", fmt.Sprintf(`echo $WISP_SEQUENCE >> activations; test $WISP_DIGEST = %s || {
		%[2]s leases create --id test; %[2]s leases delete --sync test; mount --rbind -o ro data/containerd/snapshots data/containerd/snapshots; false; }`,
		first.Version, strings.Join(f.prefixes["ctr"], " ")))
	f.waitForOutput("1\n", "cat", "activations")
	storetest.NewImage("second").MakeReady(t, f.store, reference, 2)
	f.waitForOutput("1\n2\n1\n", "cat", "activations")
}

func TestContainerdStartsImageWithBareVariable(t *testing.T) {
	t.Parallel()
	f, image := newFixture(t), newBusyboxImage(t, storetest.NewImage(), "first")
	image.Config = `{"config": {"Env": ["PATH=/bin", "DISPLAY"]}}`
	image.MakeReady(t, f.store, reference, 1)
	f.startDaemon("containerd")
	f.startAgent()
	f.waitForStart("first")
}

func TestContainerdNameLeavesItsVersionForADamagedOne(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	first := newBusyboxImage(t, storetest.NewImage(), "first").MakeReady(t, f.store, reference, 1)
	f.startDaemon("containerd")
	agent := f.startAgent()
	f.waitForOutput(first.Version.String(), "ctr", "images", "list", "name=="+containerdName)
	killDaemon(agent)

	// The damage follows the activation, which would otherwise refuse the image.
	second := storetest.NewImage("second").MakeReady(t, f.store, reference, 2)
	require.NoError(t, immutable.RemoveAll(f.getObjectPath("second")))
	_, err := f.store.CheckImages(t.Context())
	require.NoError(t, err)
	f.startAgent()
	f.waitForOutput(second.Version.String(), "ctr", "images", "list", "name=="+containerdName)
}
