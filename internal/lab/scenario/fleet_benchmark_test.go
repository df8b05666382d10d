package scenario

import (
	"context"
	"flag"
	"fmt"
	"log/slog"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/lab/testbed"
)

var (
	emulatedSiteCount = flag.Int("emulated-sites", 300, "number of sites in the benchmarks of emulated fleets")
	wispExecutable    = flag.String("wisp", "", "binary of the registry in the benchmarks of emulated fleets (default: this commit's)")
)

// loggedSiteCount is the number of the slowest sites that are logged for each release.
const loggedSiteCount = 6

// settlingTime lets the sites open their standby connections, and exceeds the time after which a channel forgets its rate.
const settlingTime = 12 * time.Second

// startEmulatedFleet returns a shard without sites, and three nodes on its network. The layout has the initial image
// and releaseCount builds of 200 KB.
func startEmulatedFleet(b *testing.B, releaseCount int) (_ *shard, tags []string) {
	testenv.RequireRoot(b)
	testenv.AllowImmutableFiles(b)
	fleet, err := ParseFleet(fmt.Appendf(nil, `version = 1
		sites = %d
		emulated_sites = %d
		emulated_shards = 1
		robots = %d
		site_robots = [1, 30]
		initial_tags = ["build-0"]
		steps = [{ action = "idle", seconds = 1 }]`, *emulatedSiteCount+1, *emulatedSiteCount, 2**emulatedSiteCount))
	require.NoError(b, err)
	for index := range 1 + releaseCount {
		tags = append(tags, fmt.Sprint("build-", index))
	}
	options := Options{
		Executable: *wispExecutable, Layout: writeBuilds(b, tags, slices.Repeat([]int64{200e3}, len(tags))...), Directory: b.TempDir(), Logger: slog.New(slog.DiscardHandler),
	}
	if options.Executable == "" {
		options.Executable = testenv.BuildWisp(b)
	}
	s := &shard{runner: runner{Options: options, pushedDigests: map[string]string{}}, fleet: fleet}
	s.testbed, err = testbed.Start(b.Context(), testbed.Config{Executable: s.Executable, Directory: s.Directory, NodeCount: 3, Seed: fleet.Seed})
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, s.testbed.Close()) })
	s.options = FleetOptions{Registry: s.testbed.DescribeRegistry(), ShardCount: 2}
	_, err = s.pushImage(b.Context(), tags[0], formatStagedReference(tags[0]))
	require.NoError(b, err)
	s.selectSites()
	return s, tags[1:]
}

// measureRelease returns the sorted seconds from the start of "wisp tag set" until each site is ready. It calls
// injectFault just before that command.
func measureRelease(b *testing.B, s *shard, tag string, injectFault func()) (seconds []float64) {
	ctx, cancel := context.WithTimeout(s.testbed.Context(), 2*time.Minute)
	defer cancel()
	_, err := s.pushImage(ctx, tag, formatStagedReference(tag))
	require.NoError(b, err)
	time.Sleep(settlingTime)

	injectFault()
	startTime := time.Now()
	moved, err := testbed.RunJSON[testbed.Tag](ctx, s.testbed.Admin, "tag", "set", repository+"@"+s.pushedDigests[tag], formatFleetReference(0))
	require.NoError(b, err)
	move := tagMove{Image: testbed.Image{Tag: moved}, Age: time.Since(startTime)}
	require.NoError(b, s.waitForEmulatedSites(ctx, []tagMove{move}))
	for _, target := range s.emulatedSites {
		require.NoError(b, target.VerifyImage(ctx))
		seconds = append(seconds, target.readyDuration.Seconds())
	}
	slices.Sort(seconds)
	for _, target := range s.emulatedSites {
		if disconnection := target.TakeMaxDisconnection(); target.readyDuration.Seconds() >= seconds[max(0, len(seconds)-loggedSiteCount)] {
			b.Logf("%s, %.1f Mbit/s, %.0f ms, %.1f%% loss: ready after %.1f s, of which %.1f s without a session", target.formatName(),
				target.Uplink.Mbps, target.Uplink.RTTMilliseconds, target.Uplink.LossPercent, target.readyDuration.Seconds(), disconnection.Seconds())
		}
	}
	b.Logf("%s: moved after %.1f s; ready after p50 %.1f s, p90 %.1f s, p99 %.1f s, max %.1f s", tag, move.Age.Seconds(),
		seconds[len(seconds)/2], seconds[len(seconds)*9/10], getP99(seconds), seconds[len(seconds)-1])
	return seconds
}

func getP99(sorted []float64) float64 { return sorted[(len(sorted)*99-1)/100] }

// BenchmarkReleaseAtPowerLoss sends 200 KB to emulated sites three times: as the first download, without a fault, and
// just after a node has lost power.
func BenchmarkReleaseAtPowerLoss(b *testing.B) {
	for nodeIndex := range 3 {
		b.Run(fmt.Sprint("node", nodeIndex+1), func(b *testing.B) {
			s, tags := startEmulatedFleet(b, 3)
			require.NoError(b, s.startEmulatedSites(s.testbed.Context()))
			b.ReportMetric(getP99(measureRelease(b, s, tags[0], func() {})), "first-p99-s")
			b.ReportMetric(getP99(measureRelease(b, s, tags[1], func() {})), "no-fault-p99-s")
			b.ReportMetric(getP99(measureRelease(b, s, tags[2], func() {
				require.NoError(b, faultTarget{process: s.testbed.Nodes[nodeIndex]}.setKilledSilently(b.Context(), true))
			})), "power-loss-p99-s")
		})
	}
}

// BenchmarkEmulatedSite reports what each emulated site costs the process of its shard.
func BenchmarkEmulatedSite(b *testing.B) {
	const idleTime = 20 * time.Second
	s, tags := startEmulatedFleet(b, 1)
	measureUsage := func(units map[string]string, run func()) {
		initial := readUsage(b)
		run()
		final := readUsage(b)
		for name, unit := range units {
			b.ReportMetric((final[name]-initial[name])/float64(*emulatedSiteCount), unit+"/site")
		}
	}
	measureUsage(map[string]string{"cpu": "start-CPU-ms", "heap": "heap-B", "stack": "stack-B", "goroutines": "goroutines", "descriptors": "descriptors"}, func() {
		require.NoError(b, s.startEmulatedSites(s.testbed.Context()))
		time.Sleep(settlingTime)
	})
	measureUsage(map[string]string{"cpu": "idle-20s-CPU-ms"}, func() { time.Sleep(idleTime) })
	measureUsage(map[string]string{"cpu": "release-CPU-ms", "heap": "release-heap-B"}, func() { measureRelease(b, s, tags[0], func() {}) })
}

// readUsage collects garbage first.
func readUsage(b *testing.B) map[string]float64 {
	runtime.GC()
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	process, err := procfs.Self()
	require.NoError(b, err)
	statistics, err := process.Stat()
	require.NoError(b, err)
	descriptorCount, err := process.FileDescriptorsLen()
	require.NoError(b, err)
	return map[string]float64{
		"cpu": 1000 * statistics.CPUTime(), "heap": float64(memory.HeapAlloc), "stack": float64(memory.StackInuse),
		"goroutines": float64(runtime.NumGoroutine()), "descriptors": float64(descriptorCount),
	}
}
