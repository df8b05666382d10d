package sitefault_test

import (
	"context"
	"flag"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/base/immutable"
	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/lab/link"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

const (
	megabyte         = 1_000_000
	benchmarkTimeout = 15 * time.Minute
	// updateBytes is the size of what largeBuild adds to smallBuild.
	updateBytes = 6 * megabyte
)

var (
	wispPath = flag.String("wisp", "", "absolute path of the binary that benchmarks measure (default: that of this tree)")

	fieldConditions = link.Conditions{BitsPerSecond: 2e6, Delay: 300 * time.Millisecond, Queue: 2 * time.Second, Loss: 0.01}

	smallBuild = fileSizes{"library": megabyte}
	largeBuild = fileSizes{"library": megabyte, "model": updateBytes}
)

func selectWisp(b testing.TB) string {
	if *wispPath != "" {
		return *wispPath
	}
	return testenv.BuildWisp(b)
}

// startFieldSite returns an idle site behind fieldConditions, whose robots hold smallBuild.
func startFieldSite(b *testing.B, robotCount int, arguments ...string) *testSite {
	b.Helper()
	s := newSiteWithUplink(b, selectWisp, fieldConditions, benchmarkTimeout)
	for range robotCount {
		s.startRobot("", arguments...)
	}
	s.findLeader(robotCount - 1)
	s.releaseImage(smallBuild)
	s.requireImage(s.robots...)
	s.waitForIdleUplink()
	return s
}

func (s *testSite) waitForIdleUplink() {
	s.Helper()
	require.NoError(s, s.site.WaitForIdleUplink(s.lifetime, 3*time.Second))
}

// startLargeBuild returns once the site has received a third of largeBuild.
func (s *testSite) startLargeBuild() (leader *testRobot, followers []*testRobot) {
	s.Helper()
	leader, followers = s.findLeader(len(s.robots) - 1)
	s.releaseImage(largeBuild)
	s.waitForPayload(updateBytes / 3)
	return leader, followers
}

// measureIdleTime returns the longest time that the uplink has needed for the payload of one segment, once ctx ends.
func (s *testSite) measureIdleTime(ctx context.Context) (maxDuration time.Duration) {
	for previousBytes, previousTime := s.countPayload(), time.Now(); notify.Sleep(ctx, pollInterval) == nil; {
		if byteCount := s.countPayload(); byteCount >= previousBytes+protocol.SegmentSize {
			maxDuration, previousBytes, previousTime = max(maxDuration, time.Since(previousTime)), byteCount, time.Now()
		}
	}
	return maxDuration
}

func (s *testSite) countLeaseGrants() (grantCount int) {
	for _, r := range s.robots {
		grantCount += strings.Count(s.readLog(r), "acquired the site lease")
	}
	return grantCount
}

// BenchmarkFailure interrupts an update of six robots. Each fault returns the robots that remain.
func BenchmarkFailure(b *testing.B) {
	for name, injectFault := range map[string]func(s *testSite, leader *testRobot, followers []*testRobot) []*testRobot{
		"leader_paused": func(s *testSite, leader *testRobot, followers []*testRobot) []*testRobot {
			require.NoError(s, leader.Pause())
			return followers
		},
		"leader_off": func(s *testSite, leader *testRobot, followers []*testRobot) []*testRobot {
			s.cutPower(leader)
			return followers
		},
		"holders_off": func(s *testSite, leader *testRobot, followers []*testRobot) []*testRobot {
			s.cutPower(followers[:3]...)
			return append(followers[3:], leader)
		},
		"leader_and_holders_off": func(s *testSite, leader *testRobot, followers []*testRobot) []*testRobot {
			s.cutPower(leader, followers[0], followers[1], followers[2])
			return followers[3:]
		},
		"leader_partitioned_then_off": func(s *testSite, leader *testRobot, followers []*testRobot) []*testRobot {
			s.splitLAN(leader)
			time.Sleep(time.Duration(1+*linkSeed%12) * time.Second)
			s.cutPower(leader)
			return followers
		},
	} {
		b.Run(name, func(b *testing.B) {
			s := startFieldSite(b, 6)
			leader, followers := s.startLargeBuild()
			ctx, cancel := context.WithCancel(s.lifetime)
			defer cancel()
			idleTime := make(chan time.Duration, 1)
			go func() { idleTime <- s.measureIdleTime(ctx) }()

			s.requireImage(injectFault(s, leader, followers)...)
			cancel()
			b.ReportMetric((<-idleTime).Seconds(), "idle-s")
			b.ReportMetric(float64(s.countPayload()-updateBytes), "extra-bytes")
		})
	}
}

// BenchmarkUnreachableLeader measures how long a leader that reaches only the registry keeps the lease.
func BenchmarkUnreachableLeader(b *testing.B) {
	for name, isDownloading := range map[string]bool{"idle": false, "downloading": true} {
		b.Run(name, func(b *testing.B) {
			s := startFieldSite(b, 5)
			leader, _ := s.findLeader(4)
			if isDownloading {
				s.startLargeBuild()
			}

			grantCount, startTime := s.countLeaseGrants(), time.Now()
			for s.splitLAN(leader); s.countLeaseGrants() == grantCount; {
				require.NoError(b, notify.Sleep(s.lifetime, 10*pollInterval))
			}
			b.ReportMetric(time.Since(startTime).Seconds(), "takeover-s")
		})
	}
}

// BenchmarkUplinkOutage interrupts a download for 5 to 80 s.
func BenchmarkUplinkOutage(b *testing.B) {
	s := startFieldSite(b, 5)
	s.startLargeBuild()
	grantCount := s.countLeaseGrants()
	s.site.Uplink().SetOutage(true)
	time.Sleep(time.Duration(1+*linkSeed%16) * 5 * time.Second)
	s.site.Uplink().SetOutage(false)

	s.requireImage(s.robots...)
	b.ReportMetric(float64(s.countLeaseGrants()-grantCount), "lease-changes")
	b.ReportMetric(float64(s.countPayload()-updateBytes), "extra-bytes")
}

// BenchmarkRepair corrupts a file of 1 MB on every robot, and times "wisp verify" on a follower.
func BenchmarkRepair(b *testing.B) {
	s := startFieldSite(b, 5)
	_, followers := s.findLeader(4)
	for _, r := range s.robots {
		imageStore, err := store.OpenExisting(r.DataDirectory)
		require.NoError(b, err)
		path := imageStore.GetObjectPath(object.ComputeDigest(testenv.GenerateContent("library", megabyte)))
		require.NoError(b, immutable.ClearFlag(path))
		info, err := os.Stat(path)
		require.NoError(b, err)
		require.NoError(b, os.WriteFile(path, make([]byte, megabyte), 0))
		require.NoError(b, os.Chtimes(path, info.ModTime(), info.ModTime()))
	}

	startTime := time.Now()
	_, err := followers[0].RunCommand(s.lifetime, "verify")
	require.NoError(b, err)
	b.ReportMetric(time.Since(startTime).Seconds(), "repair-s")
	s.requireFiles(followers[0], smallBuild)
}
