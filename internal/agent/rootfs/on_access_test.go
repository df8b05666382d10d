package rootfs_test

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/agent/rootfs"
	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/agent/store/storetest"
	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
)

const onAccessFlag = "--verify-on-access"

// mountOnAccess kills the verifiers before the data directory is removed, because each writes its start-up set when it exits.
func (f *fixture) mountOnAccess(t *testing.T) string {
	mountPoint := f.mountImage(t, rootfs.MountOptions{VerifiesOnAccess: true})
	t.Cleanup(func() {
		for _, processID := range f.listVerifiers() {
			_ = unix.Kill(processID, unix.SIGKILL) // It fails if the process has exited.
		}
		testenv.WaitUntil(t, func() bool { return len(f.listVerifiers()) == 0 })
	})
	return mountPoint
}

// listVerifiers returns the process IDs of the verifiers of the fixture's store.
func (f *fixture) listVerifiers() (processIDs []int) {
	paths, _ := filepath.Glob("/proc/[0-9]*/cmdline")
	for _, path := range paths {
		arguments, _ := os.ReadFile(path)
		if strings.HasPrefix(string(arguments), "wisp-verifier\x00") && strings.HasSuffix(string(arguments), store.GetDirectory(f.dataDirectory)+"\x00") {
			processID, _ := strconv.Atoi(filepath.Base(filepath.Dir(path)))
			processIDs = append(processIDs, processID)
		}
	}
	return processIDs
}

func (f *fixture) signalVerifier(t *testing.T, signal unix.Signal) {
	processIDs := f.listVerifiers()
	require.Len(t, processIDs, 1)
	require.NoError(t, unix.Kill(processIDs[0], signal))
}

func (f *fixture) corruptFile(t *testing.T, content string) {
	storetest.CorruptObject(t, f.store, object.ComputeDigest([]byte(content)), true)
}

// forgetFingerprints has the effect of a boot on the verification of files.
func (f *fixture) forgetFingerprints(t *testing.T) {
	require.NoError(t, os.Truncate(filepath.Join(store.GetDirectory(f.dataDirectory), "fingerprints"), 0))
}

func (f *fixture) countFingerprints(t *testing.T) int {
	return len(readText(t, store.GetDirectory(f.dataDirectory), "fingerprints")) / 8
}

type readResult struct {
	content string
	err     error
}

// startRead reads path in another process, so that a lookup which never ends cannot block this one.
func startRead(t *testing.T, path string) <-chan readResult {
	result := make(chan readResult, 1)
	go func() {
		content, err := exec.CommandContext(t.Context(), "cat", path).Output()
		result <- readResult{string(content), err}
	}()
	return result
}

func requireWaiting(t *testing.T, result <-chan readResult) {
	select {
	case early := <-result:
		require.Failf(t, "the read has not waited", "content %q, error %v", early.content, early.err)
	case <-time.After(200 * time.Millisecond):
	}
}

func TestMountWithVerificationOnAccessIsExactAndEndsItsVerifier(t *testing.T) {
	t.Parallel()
	image := buildVariedImage()
	image.AddFile(manifest.Entry{Path: store.ObjectDirectoryName + "/00/file", Mode: 0o644}, "content")
	f := newFixtureAt(t, testenv.CreateLoopFilesystem(t, "32M", "-b", "4096").MountPoint, image) // An overlay's index needs a UUID.
	expectedDirectory := f.exportImage(t)
	f.forgetFingerprints(t)
	mountPoint := f.mountOnAccess(t)
	requireEqualTrees(t, expectedDirectory, mountPoint)
	require.Len(t, f.listVerifiers(), 1)

	require.NoError(t, os.WriteFile(filepath.Join(mountPoint, "links/hardlink"), []byte("new"), 0))
	require.Equal(t, "new", readText(t, mountPoint, "read-only/hardlink"))
	f.removeMount(t, mountPoint)
	testenv.WaitUntil(t, func() bool { return len(f.listVerifiers()) == 0 })
}

func TestVerifierEndsWithTheNamespaceOfItsMount(t *testing.T) {
	t.Parallel()
	f := newFixtureAt(t, t.TempDir(), storetest.NewImage("first"))
	root, endNamespace := f.mountInPrivateNamespace(t, `set -- "$@" `+onAccessFlag, f.dataDirectory)
	require.Equal(t, "first", readText(t, root, "first"))
	require.Len(t, f.listVerifiers(), 1)
	endNamespace()
	testenv.WaitUntil(t, func() bool { return len(f.listVerifiers()) == 0 })
}

func TestEveryAccessToADamagedFileFailsUntilItsRepair(t *testing.T) {
	t.Parallel()
	image := storetest.NewImage("corrupt", "deleted", "intact")
	f := newFixture(t, image)
	f.corruptFile(t, "corrupt")
	require.NoError(t, os.Remove(f.store.GetObjectPath(object.ComputeDigest([]byte("deleted")))))
	mountPoint := f.mountOnAccess(t)

	for _, name := range []string{"corrupt", "deleted"} {
		path := filepath.Join(mountPoint, name)
		_, readErr := os.ReadFile(path)
		for _, err := range []error{readErr, os.Truncate(path, 1), os.Chmod(path, 0o600), os.Rename(path, path+".new"), os.Link(path, path+".new")} {
			require.ErrorIs(t, err, unix.EIO, name)
		}
	}
	require.Equal(t, "intact", readText(t, mountPoint, "intact"))
	images, err := f.store.ListImages(t.Context())
	require.NoError(t, err)
	require.Empty(t, images, "the damage is not reported")

	image.MakeReady(t, f.store, reference, 1)
	require.Equal(t, "corrupt", readText(t, mountPoint, "corrupt"))
}

func TestAccessWaitsForTheRepairOfARunningAgent(t *testing.T) {
	t.Parallel()
	image := storetest.NewImage("file")
	f := newFixture(t, image)
	defer f.store.AnnounceRepairs().Close()
	f.corruptFile(t, "file")
	result := startRead(t, filepath.Join(f.mountOnAccess(t), "file"))
	testenv.WaitUntil(t, func() bool {
		isDamaged, err := f.store.RepairLocally(t.Context())
		return isDamaged && err == nil
	})
	requireWaiting(t, result)

	image.MakeReady(t, f.store, reference, 1)
	require.Equal(t, readResult{content: "file"}, <-result)
}

func TestHungOrKilledVerifierExposesNoUnverifiedFile(t *testing.T) {
	t.Parallel()
	f := newFixture(t, storetest.NewImage("pending", "later", "opened"))
	f.corruptFile(t, "pending")
	f.corruptFile(t, "later")
	mountPoint := f.mountOnAccess(t)
	opened, err := os.Open(filepath.Join(mountPoint, "opened"))
	require.NoError(t, err)
	defer opened.Close()

	f.signalVerifier(t, unix.SIGSTOP)
	result := startRead(t, filepath.Join(mountPoint, "pending"))
	requireWaiting(t, result)
	f.signalVerifier(t, unix.SIGKILL)
	for _, read := range []readResult{<-result, <-startRead(t, filepath.Join(mountPoint, "later"))} {
		require.Error(t, read.err)
		require.Empty(t, read.content)
	}
	require.Equal(t, rootfs.MountUnusable, rootfs.ProbeMount(mountPoint))
	content, err := io.ReadAll(opened)
	require.NoError(t, err)
	require.Equal(t, "opened", string(content))
}

func TestProbeDetectsDamageOfAFileWhoseLookupIsCached(t *testing.T) {
	t.Parallel()
	f := newFixture(t, storetest.NewImage("accessed", "other"))
	require.Equal(t, rootfs.MountWithoutVerifier, rootfs.ProbeMount(f.mountImage(t, rootfs.MountOptions{})))
	mountPoint := f.mountOnAccess(t)
	require.Equal(t, "accessed", readText(t, mountPoint, "accessed"))
	f.corruptFile(t, "other")
	require.Equal(t, rootfs.MountVerifying, rootfs.ProbeMount(mountPoint))
	f.corruptFile(t, "accessed")
	require.Equal(t, rootfs.MountUnusable, rootfs.ProbeMount(mountPoint))
}

func TestRunWithVerificationOnAccessReadsNoWrongByteOnAnyDisk(t *testing.T) {
	t.Parallel()
	for _, disk := range []string{"writable", "full", "read-only"} {
		t.Run(disk, func(t *testing.T) {
			t.Parallel()
			const content = "the speed limit"
			image, filesystem := buildBusyboxImage(t, `{}`), testenv.CreateLoopFilesystem(t, "16M")
			image.AddFile(manifest.Entry{Path: "limit", Mode: 0o644}, content)
			f := newFixtureAt(t, filesystem.MountPoint, image)
			filesystem.MountAgainWithCorruption(content)
			switch disk {
			case "full":
				filesystem.FillSpace()
			case "read-only":
				testenv.WaitUntil(t, func() bool {
					return unix.Mount("", filesystem.MountPoint, "", unix.MS_REMOUNT|unix.MS_RDONLY, "") == nil
				})
			}

			output := f.getRunOutput(t, onAccessFlag, "--user", "robot", "--", "sh", "-c", "cat /limit 2>&1; cat /first")
			require.Equal(t, "cat: can't open '/limit': Input/output error\nfirst", output)
			testenv.WaitUntil(t, func() bool { return len(f.listVerifiers()) == 0 })
		})
	}
}

func TestRunStopsDespiteAHungVerifier(t *testing.T) {
	t.Parallel()
	f := newFixture(t, buildBusyboxImage(t, `{}`))
	command := f.newRunCommand(t, onAccessFlag, "--stop-timeout", "100ms", "--", "sh", "-c", "echo started; read line; cat /first")
	input, err := command.StdinPipe()
	require.NoError(t, err)
	pipe, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	output := bufio.NewReader(pipe)
	_, err = output.ReadString('\n')
	require.NoError(t, err)

	f.signalVerifier(t, unix.SIGSTOP)
	require.NoError(t, input.Close())
	require.NoError(t, command.Process.Signal(unix.SIGTERM))
	_, err = io.ReadAll(output)
	require.NoError(t, err)
	_ = command.Wait() // The signal may arrive before or after the lookup.
	testenv.WaitUntil(t, func() bool { return len(f.listVerifiers()) == 0 })
}

func TestStartWithoutFUSEVerifiesTheWholeImage(t *testing.T) {
	t.Parallel()
	f := newFixture(t, buildBusyboxImage(t, `{}`))
	runWithoutFUSE := func() (string, error) {
		arguments := append([]string{"--mount", "sh", "-c", `mount --bind /dev/null /dev/fuse && exec "$@"`, "sh"}, f.newRunCommand(t, onAccessFlag, "--", "echo", "has run").Args...)
		output, err := exec.CommandContext(t.Context(), "unshare", arguments...).CombinedOutput()
		return string(output), err
	}
	output, err := runWithoutFUSE()
	require.NoError(t, err, output)
	require.Contains(t, output, "verifying the whole image")

	f.corruptFile(t, "first")
	output, err = runWithoutFUSE()
	require.Error(t, err)
	require.Contains(t, output, store.ErrIncomplete.Error())
	require.NotContains(t, output, "has run")
}

func TestStartupSetIsVerifiedAheadOfTheNextStart(t *testing.T) {
	t.Parallel()
	const accessedCount = 5
	image := storetest.NewImage()
	for index := range 4 * accessedCount {
		image.AddFile(manifest.Entry{Path: fmt.Sprint(index), Mode: 0o644}, fmt.Sprint(index))
	}
	f := newFixture(t, image)
	mountPoint := f.mountOnAccess(t)
	for index := range accessedCount {
		readText(t, mountPoint, fmt.Sprint(index))
	}
	f.removeMount(t, mountPoint)
	testenv.WaitUntil(t, func() bool { return len(f.listVerifiers()) == 0 })
	paths, err := filepath.Glob(filepath.Join(f.dataDirectory, "../*/store/startup.*"))
	require.NoError(t, err)
	require.Len(t, paths, 1)
	require.Len(t, readText(t, paths[0]), accessedCount*len(object.Digest{}))

	f.forgetFingerprints(t)
	f.mountOnAccess(t)
	testenv.WaitUntil(t, func() bool { return f.countFingerprints(t) >= accessedCount })
	require.Equal(t, accessedCount, f.countFingerprints(t))
}

func TestWriteChangesEveryHardlinkOnAccessWithoutAUUID(t *testing.T) {
	t.Parallel()
	f := newFixtureAt(t, testenv.CreateLoopFilesystem(t, "32M", "-U", "clear").MountPoint, buildVariedImage())
	f.forgetFingerprints(t)
	mountPoint := f.mountOnAccess(t)

	require.NoError(t, os.WriteFile(filepath.Join(mountPoint, "links/hardlink"), []byte("new"), 0))
	require.Equal(t, "new", readText(t, mountPoint, "read-only/hardlink"))
}

func TestKnownIssueKilledVerifierFailsLookupsOfIntactFiles(t *testing.T) {
	t.Parallel()
	f := newFixture(t, storetest.NewImage("earlier", "later"))
	mountPoint := f.mountOnAccess(t)
	require.Equal(t, "earlier", readText(t, mountPoint, "earlier"))

	f.signalVerifier(t, unix.SIGKILL)
	result := <-startRead(t, filepath.Join(mountPoint, "later"))
	testenv.ExpectFailure(t, result == readResult{content: "later"}, "read error:", result.err)
}
