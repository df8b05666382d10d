package sitefault_test

import (
	"context"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent"
	"github.com/wisp-registry/wisp/internal/base/defect"
	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/lab/fault/disk"
	"github.com/wisp-registry/wisp/internal/lab/link"
	"github.com/wisp-registry/wisp/internal/lab/testbed"
	"github.com/wisp-registry/wisp/internal/object"
)

const (
	followedTag  = "app:stable"
	mebibyte     = 1 << 20
	testTimeout  = 4 * time.Minute
	pollInterval = 10 * time.Millisecond
	// controlBytes bounds the handshakes, plans and reports of one update.
	controlBytes = 96 << 10
	// changeBytes is the size of what newBuild adds to oldBuild.
	changeBytes = 12 * mebibyte
)

// fileSizes describes an image by path. Each file's content is a prefix of a random stream that its path selects.
type fileSizes map[string]int

var (
	linkSeed   = flag.Uint64("link-seed", 0, "seed of the uplink's packet loss")
	printsLogs = flag.Bool("print-logs", false, "print the logs of the agents also without a failure")

	oldBuild = fileSizes{"library": 4 * mebibyte}
	// newBuild is encoded as a delta against oldBuild.
	newBuild         = fileSizes{"library": 5 * mebibyte, "model": changeBytes - mebibyte}
	uplinkConditions = link.Conditions{BitsPerSecond: 16e6, Delay: 10 * time.Millisecond}
)

type testSite struct {
	testing.TB
	site     *testbed.Site
	testbed  *testbed.Testbed
	lifetime context.Context
	robots   []*testRobot
	// files, image and initialPayload describe the latest release.
	files          fileSizes
	image          testbed.Image
	initialPayload int64
}

type testRobot struct {
	*testbed.Robot
	disk *disk.Disk
}

// newSite returns a site without robots. buildWisp supplies the binary of all processes.
func newSite(t *testing.T, buildWisp func(testing.TB) string) *testSite {
	t.Helper()
	t.Parallel()
	return newSiteWithUplink(t, buildWisp, uplinkConditions, testTimeout)
}

func newSiteWithUplink(t testing.TB, buildWisp func(testing.TB) string, conditions link.Conditions, timeout time.Duration) *testSite {
	t.Helper()
	return newSiteWithLinks(t, buildWisp, conditions, link.LANConfig{}, timeout)
}

func newSiteWithLinks(t testing.TB, buildWisp func(testing.TB) string, conditions link.Conditions, lan link.LANConfig, timeout time.Duration) *testSite {
	t.Helper()
	testenv.RequireRoot(t)
	testenv.RequireProgram(t, "mkfs.ext4")
	config := testbed.Config{Executable: buildWisp(t), Directory: t.TempDir(), NodeCount: 1, Seed: *linkSeed}
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	t.Cleanup(cancel)
	started, err := testbed.Start(ctx, config)
	require.NoError(t, err)
	s := &testSite{TB: t, testbed: started, lifetime: started.Context()}
	t.Cleanup(s.stopProcesses)
	s.site, err = started.AddSite(ctx, "depot", link.UplinkConfig{Down: conditions, Up: conditions}, lan)
	require.NoError(t, err)
	return s
}

func (s *testSite) stopProcesses() {
	require.NoError(s, s.testbed.Close())
	for _, r := range s.robots {
		if log, err := os.ReadFile(r.LogPath); err == nil && (s.Failed() || *printsLogs) {
			s.Logf("log of %s:\n%s", r.Name, log)
		}
		require.NoError(s, r.disk.Close())
	}
}

// startRobot starts an agent with an empty disk. defects applies to the binary of buildDefectiveWisp.
func (s *testSite) startRobot(defects string, arguments ...string) *testRobot {
	s.Helper()
	added, err := s.site.AddRobot(append(arguments, "--follow", followedTag, "--log-level", "debug")...)
	require.NoError(s, err)
	added.Client = added.WithEnvironment(defect.Variable + "=" + defects)
	mounted, err := disk.Create(added.DataDirectory)
	require.NoError(s, err)
	s.robots = append(s.robots, &testRobot{added, mounted})
	require.NoError(s, added.Start())
	return s.robots[len(s.robots)-1]
}

// startSite returns a site whose robots hold oldBuild.
func startSite(t *testing.T, robotCount int, arguments ...string) *testSite {
	t.Helper()
	s := newSite(t, testenv.BuildWisp)
	for range robotCount {
		s.startRobot("", arguments...)
	}
	s.installOldBuild()
	return s
}

func (s *testSite) installOldBuild() {
	s.Helper()
	s.findLeader(len(s.robots) - 1)
	s.releaseImage(oldBuild)
	s.requireImage(s.robots...)
}

// findLeader waits until the active robots have one leader and peerCount peers each.
func (s *testSite) findLeader(peerCount int) (leader *testRobot, followers []*testRobot) {
	s.Helper()
	found, err := s.site.WaitForLeader(s.lifetime, peerCount)
	require.NoError(s, err)
	for _, r := range s.robots {
		if r.Robot == found {
			leader = r
		} else if r.IsActive() {
			followers = append(followers, r)
		}
	}
	return leader, followers
}

func (s *testSite) releaseImage(files fileSizes) {
	s.Helper()
	s.initialPayload += s.countPayload()
	s.files, s.image = files, s.pushImage(followedTag, files)
}

func (s *testSite) pushImage(reference string, files fileSizes) testbed.Image {
	s.Helper()
	directory := s.TempDir()
	for path, size := range files {
		require.NoError(s, os.WriteFile(filepath.Join(directory, path), testenv.GenerateContent(path, size), 0o644))
	}
	tag, err := testbed.RunJSON[testbed.Tag](s.lifetime, s.testbed.Admin, "push", "rootfs:"+directory, reference)
	require.NoError(s, err)
	return testbed.Image{Reference: reference, Tag: tag}
}

// startUpdate returns once the site has received a quarter of newBuild.
func (s *testSite) startUpdate() (leader *testRobot, followers []*testRobot) {
	s.Helper()
	leader, followers = s.findLeader(len(s.robots) - 1)
	s.releaseImage(newBuild)
	s.waitForPayload(changeBytes / 4)
	return leader, followers
}

// countPayload returns the uplink's TCP payload in both directions since the latest release.
func (s *testSite) countPayload() int64 {
	return s.site.Uplink().Traffic().Total().PayloadBytes - s.initialPayload
}

func (s *testSite) waitForPayload(byteCount int64) {
	s.Helper()
	require.NoError(s, testbed.WaitUntil(s.lifetime, pollInterval, func() error {
		if actual := s.countPayload(); actual < byteCount {
			return fmt.Errorf("expected %d payload bytes, actual %d", byteCount, actual)
		}
		return nil
	}))
}

// requirePayload allows 1% for TLS and HTTP framing.
func (s *testSite) requirePayload(maxContentBytes int64) {
	s.Helper()
	s.Logf("uplink: %d bytes for at most %d bytes of content", s.countPayload(), maxContentBytes)
	require.LessOrEqual(s, s.countPayload(), maxContentBytes*101/100+controlBytes)
}

func (s *testSite) getStatus(r *testRobot) agent.Status {
	s.Helper()
	status, err := testbed.RunJSON[agent.Status](s.lifetime, r, "status")
	require.NoError(s, err)
	return status
}

// waitForStall waits for a stall reason that contains expected, or for none if expected is empty.
func (s *testSite) waitForStall(r *testRobot, expected string) {
	s.Helper()
	require.NoError(s, testbed.WaitUntil(s.lifetime, 20*pollInterval, func() error {
		if actual := s.getStatus(r).StallReason; !strings.Contains(actual, expected) || expected == "" && actual != "" {
			return fmt.Errorf("%s: expected stall reason %q, actual %q", r.Name, expected, actual)
		}
		return nil
	}))
}

func (s *testSite) waitForReplica(r *testRobot, byteCount int64) {
	s.Helper()
	require.NoError(s, testbed.WaitUntil(s.lifetime, pollInterval, func() error {
		status := s.getStatus(r)
		if status.Images[0].Sequence < s.image.Sequence && (len(status.Updates) == 0 || status.Updates[0].ReceivedBytes < byteCount) {
			return fmt.Errorf("%s has not received %d bytes", r.Name, byteCount)
		}
		return nil
	}))
}

func (s *testSite) readLog(r *testRobot) string {
	s.Helper()
	log, err := os.ReadFile(r.LogPath)
	require.NoError(s, err)
	return string(log)
}

// requireImage waits until robots have the latest release, and compares their files.
func (s *testSite) requireImage(robots ...*testRobot) {
	s.Helper()
	for _, r := range robots {
		require.NoError(s, r.WaitForImage(s.lifetime, s.image))
		s.requireFiles(r, s.files)
	}
}

func (s *testSite) requireFiles(r *testRobot, expected fileSizes) {
	s.Helper()
	outputDirectory := filepath.Join(s.TempDir(), "rootfs")
	_, err := r.RunCommand(s.lifetime, "export", followedTag, outputDirectory)
	require.NoError(s, err)
	for path, size := range expected {
		actual, err := os.ReadFile(filepath.Join(outputDirectory, path))
		require.NoError(s, err)
		require.Equal(s, object.ComputeDigest(testenv.GenerateContent(path, size)), object.ComputeDigest(actual), path)
	}
	require.NoError(s, os.RemoveAll(outputDirectory))
}

// cutPower stops robots without a TCP reset, and drops their unsynced writes.
func (s *testSite) cutPower(robots ...*testRobot) {
	s.Helper()
	for _, r := range robots {
		r.Host.SetConnected(false)
		require.NoError(s, r.Pause())
	}
	for _, r := range robots {
		require.NoError(s, r.Kill(s.lifetime))
		require.NoError(s, r.disk.DropUnsyncedWrites())
	}
}

func (s *testSite) restorePower(robots ...*testRobot) {
	s.Helper()
	for _, r := range robots {
		r.Host.SetConnected(true)
		require.NoError(s, r.Start())
	}
}

// splitLAN separates side from the other robots. All of them still reach the registry.
func (s *testSite) splitLAN(side ...*testRobot) {
	var first, second []*link.Host
	for _, r := range s.robots {
		if slices.Contains(side, r) {
			first = append(first, r.Host)
		} else {
			second = append(second, r.Host)
		}
	}
	s.testbed.Network.SetPartitioned(first, second, true)
}
