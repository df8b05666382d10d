package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/kv"
)

// labelFleet gives each site two labels, and each robot one.
func (f *largeFleet) labelFleet() {
	store := f.cluster.Nodes[0].Metadata
	type labelRecord = map[int]protocol.Labels
	sites, robots := kv.NewTable[labelRecord](store.KV, "site-labels"), kv.NewTable[labelRecord](store.KV, "robot-labels")
	var writes []kv.Operation
	for index := range benchmarkSiteCount * robotsPerSite {
		robot := buildRobot(index)
		writes = append(writes, robots.Put(robot.KeyDigest().Hex(), labelRecord{1: {"hardware": []string{"orin", "xavier"}[index%2]}}))
		if siteIndex := index / robotsPerSite; index%robotsPerSite == 0 {
			writes = append(writes, sites.Put(robot.Site, labelRecord{1: {"region": []string{"eu", "us"}[siteIndex%2], "customer": fmt.Sprint(siteIndex % 100)}}))
		}
	}
	for batch := range slices.Chunk(writes, kv.MaxTransactionSize) {
		_, err := store.KV.Commit(f.Context(), kv.Transaction{Then: batch})
		require.NoError(f, err)
	}
}

// BenchmarkSelectorOver100000Robots reports the slowest run of each whole command, which includes printing the status. The node
// and the command share this process. The first selection of a robot adds it to the directory.
func BenchmarkSelectorOver100000Robots(b *testing.B) {
	f := startLargeFleet(b, 1)
	f.reportRelease()
	f.labelFleet()
	slowest := map[string]time.Duration{}
	timeCommand := func(name, expected string, arguments ...string) {
		startTime := time.Now()
		output := f.runCommand(arguments...)
		slowest[name] = max(slowest[name], time.Since(startTime))
		require.Contains(b, string(output), expected, name)
	}

	for number := 0; b.Loop(); number++ {
		directory := b.TempDir()
		require.NoError(b, os.WriteFile(filepath.Join(directory, "build"), fmt.Append(nil, number), 0o600))
		f.runCommand("push", "rootfs:"+directory, "app0:candidate")
		timeCommand("status", "50000", "fleet", "status", "--summary", "--selector", "hardware=orin")
		timeCommand("canaries", fmt.Sprint("0 of ", benchmarkSiteCount), "rollout", "start", "app0:candidate", "app0:stable", "--robots-per-site", "1", "--selector", "hardware=orin", "--force")
		timeCommand("half", "0 of 50000", "rollout", "expand", "app0:stable", "--selector", "hardware=orin,region in (eu,us)", "--force")
		timeCommand("sites", "0 of 75000", "rollout", "expand", "app0:stable", "--selector", "region=eu", "--force")
		timeCommand("rollback", "of 100000", "rollout", "rollback", "app0:stable")
	}
	for name, duration := range slowest {
		b.ReportMetric(duration.Seconds(), name+"-s")
	}
	b.ReportMetric(float64(f.measureTagRecords()), "tag-bytes")
}
