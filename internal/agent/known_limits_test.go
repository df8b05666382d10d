package agent_test

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/base/immutable"
	"github.com/wisp-registry/wisp/internal/base/relay"
	"github.com/wisp-registry/wisp/internal/base/testenv"
)

// expectExpensivePull ends the test of a known issue. The site holds nearly all of followedTag, so a correct pull costs at most controlBytes.
func (r *testRobot) expectExpensivePull() {
	r.site.Helper()
	r.site.uplinkBytes.Store(0)
	r.pullImage(followedTag)
	byteCount := r.site.uplinkBytes.Load()
	testenv.ExpectFailure(r.site, byteCount <= controlBytes, "uplink bytes:", byteCount)
}

func buildSmallFiles(prefix string, fileCount, size int) fileSizes {
	files := fileSizes{}
	for index := range fileCount {
		files[fmt.Sprint(prefix, index)] = size
	}
	return files
}

func TestKnownIssueFileWithCollectedBaseIsSentWhole(t *testing.T) {
	s := startSite(t)
	robot, base := s.newRobot(), s.pushImage(followedTag, fileSizes{"map": 300_000})
	robot.token = s.createToken("--scope", "pull") // It reports no image, so the base is not in use.
	robot.pullImage(followedTag)

	s.runAdmin("tag", "delete", followedTag)
	s.runAdmin("image", "delete", "app@"+base.String())
	s.runAdmin("gc")
	s.pushImage(followedTag, fileSizes{"map": 300_001})
	robot.expectExpensivePull()
}

func TestKnownIssueFileOfAnotherRepositoryOnAbsentRobotCrossesAgain(t *testing.T) {
	s := startSite(t)
	robot, holder := s.newRobot(), s.newRobot()
	s.pushImage("vision:stable", fileSizes{"library": mebibyte})
	holder.pullImage("vision:stable")

	s.pushImage(followedTag, fileSizes{"library": mebibyte, "program": 100})
	robot.expectExpensivePull()
}

func TestKnownIssueFileWithItsOnlyBaseOnAnAbsentRobotIsSentWhole(t *testing.T) {
	s := startSite(t)
	robot, holder := s.newRobot(), s.newRobot()
	s.pushImage("vision:stable", fileSizes{"library": mebibyte})
	holder.pullImage("vision:stable")

	s.pushImage(followedTag, fileSizes{"library": mebibyte + 1})
	robot.expectExpensivePull()
}

func TestKnownIssueCloneWithoutAnyDistinctHardwareSharesTheEntryOfItsOriginal(t *testing.T) {
	s := startSite(t)
	original := s.newRobot()
	s.pushImage(followedTag, firstBuild)
	original.pullImage(followedTag)
	clone := original.cloneRobot()
	original.moveDataDirectory() // As on another machine, the clone does not see the original's directory.

	clone.pullImage(followedTag)
	original.pullImage(followedTag)
	robotCount := len(s.getFleetStatus().Robots)
	testenv.ExpectFailure(t, robotCount == 2, "listed robots:", robotCount)
}

// bufferingProxy reads from the registry at once and forwards at slowProxyRate, like a TCP proxy in front of a slow uplink.
type bufferingProxy struct{ queuedBytes atomic.Int64 }

// slowProxyRate is 2 Mbit/s in bytes per second.
const slowProxyRate = 250_000

func (p *bufferingProxy) forwardBytes(output io.Writer, input io.Reader) {
	chunks := make(chan []byte, 1<<16)
	go func() {
		defer close(chunks)
		for buffer := make([]byte, 16<<10); ; {
			count, err := input.Read(buffer)
			if err != nil {
				return
			}
			p.queuedBytes.Add(int64(count))
			chunks <- bytes.Clone(buffer[:count])
		}
	}()
	for chunk := range chunks {
		time.Sleep(time.Duration(len(chunk)) * time.Second / slowProxyRate)
		p.queuedBytes.Add(-int64(len(chunk)))
		if _, err := output.Write(chunk); err != nil {
			return
		}
	}
}

func TestKnownIssueDownloadBehindATCPProxyQueuesOverOneSecond(t *testing.T) {
	s := startSite(t)
	s.pushImage(followedTag, fileSizes{"model": 8 * mebibyte})
	robot, proxy := s.newRobot(), &bufferingProxy{}
	var err error
	robot.endpoint, err = relay.Listen(t.Context(), "127.0.0.1:0", func(connection net.Conn) {
		relay.ForwardConnection(connection, s.registryEndpoint, robot.forwardBytes, proxy.forwardBytes)
	})
	require.NoError(t, err)
	robot.startAgent("--follow", followedTag)

	var queuedBytes int64
	s.waitUntil("the queue exceeds one second or the image is ready", func() bool {
		queuedBytes = proxy.queuedBytes.Load()
		return queuedBytes > slowProxyRate || len(robot.getStatus().Images) > 0
	})
	testenv.ExpectFailure(t, queuedBytes <= slowProxyRate, "queued bytes:", queuedBytes)
}

// measureRepeatedBytes returns what an update costs beyond its new bytes and one copy of a delta base of baseSize bytes, which
// the site loses during that update. The base precedes a large delta in their bundle.
func measureRepeatedBytes(t *testing.T, baseSize int) int64 {
	s := startSite(t)
	robot, directory := s.startAgents(1)[0], t.TempDir()
	s.pushImage(followedTag, fileSizes{"library": baseSize, "map": 100_000})
	robot.pullImage(followedTag)
	other := s.newRobot()
	other.token = s.createToken("--scope", "pull")
	other.pullImage(followedTag)
	writeTree(t, directory, fileSizes{"library": baseSize + 1})
	const addedBytes = 300_000
	content := hex.AppendEncode(testenv.GenerateContent("map", 100_000), testenv.GenerateContent("added", addedBytes))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "map"), content, 0o644))
	digest := s.pushSource("rootfs:"+directory, "app:next")
	other.pullImage("app:next") // During a slow encoding, the robot would detect the damage before it downloads the bundle.

	s.uplinkBytes.Store(0)
	s.upstreamMutex.Lock()
	s.moveTag(digest)
	robot.waitForLogText("Version:" + digest.String()) // The request for the plan does not know of the damage.
	// This is the state after a quarantine. A decoder that opens the corrupt file before that still yields "map".
	require.NoError(t, immutable.RemoveAll(robot.getObjectPath("library", baseSize)))
	s.upstreamMutex.Unlock()
	s.waitUntil("the update is ready", func() bool { return robot.hasImage(digest) })
	return s.uplinkBytes.Load() - int64(baseSize) - addedBytes
}

func TestLostSmallBaseRepeatsNoOtherDeltaOfItsBundle(t *testing.T) {
	require.LessOrEqual(t, measureRepeatedBytes(t, 100_000), int64(controlBytes))
}

func TestKnownIssueLostLargeBaseRepeatsTheOtherDeltasOfItsBundle(t *testing.T) {
	byteCount := measureRepeatedBytes(t, 600_000)
	testenv.ExpectFailure(t, byteCount <= controlBytes, "repeated bytes:", byteCount)
}

func TestKnownIssueContainerReadsCorruptFilesOfAReadOnlyDiskWithoutAnAgent(t *testing.T) {
	s := startSite(t)
	filesystem := testenv.CreateLoopFilesystem(t, "8M")
	directory, volumePath := filesystem.MountPoint+"/maps", t.TempDir()
	robot := s.newRobot().startAgent(s.formatDirectoryFlag(directory))
	require.Empty(t, robot.waitForActivationResult(s.pushImage(followedTag, fileSizes{"map": 100})))
	robot.stopAgent(syscall.SIGTERM)
	require.NoError(t, unix.Mount(directory, volumePath, "", unix.MS_BIND, ""))
	t.Cleanup(func() { require.NoError(t, unix.Unmount(volumePath, unix.MNT_DETACH)) })
	require.NoError(t, unix.Mount("", volumePath, "", unix.MS_PRIVATE, ""))
	testenv.CorruptFiles(t, directory+"/current/map")
	filesystem.MakeReadOnly()

	_, err := robot.runCommand("verify")
	require.ErrorContains(t, err, "the damaged files are no longer published")
	_, err = os.ReadFile(directory + "/current/map")
	require.ErrorIs(t, err, unix.ENOTDIR)
	_, err = os.ReadFile(volumePath + "/current/map")
	testenv.ExpectFailure(t, err != nil, "a container that was already running reads the corrupt file")
}
