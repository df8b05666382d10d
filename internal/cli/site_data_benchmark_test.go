package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

const dataSiteCount = 50_000

// measureRecords returns the total and the largest size of the keys and values of the metadata.
func (f *largeFleet) measureRecords() (totalBytes, maxBytes int) {
	records, _, err := f.cluster.Nodes[0].Metadata.KV.AllTables().List(f.Context(), "")
	require.NoError(f, err)
	for _, record := range records {
		size := len(record.Key) + len(record.Value)
		if totalBytes += size; strings.Contains(record.Key, protocol.SiteDataPrefix) {
			maxBytes = max(maxBytes, size)
		}
	}
	return totalBytes, maxBytes
}

// commitSiteData gives the site of each robot a version without stored files, which the robot then reports.
func (f *largeFleet) commitSiteData(robots []metadata.Robot) {
	store := f.cluster.Nodes[0].Metadata
	service := f.newFleetService()
	defer service.Start()()
	generation, err := store.Versions.GetGeneration(f.Context())
	require.NoError(f, err)

	var group errgroup.Group
	group.SetLimit(64)
	for _, robot := range robots {
		group.Go(func() error {
			version := manifest.Version{Platforms: []manifest.PlatformManifest{{Platform: manifest.AnyPlatform, Manifest: object.ComputeDigest([]byte(robot.Site))}}}
			commit := metadata.VersionCommit{RequestID: protocol.GenerateRequestID(), Repository: protocol.SiteDataPrefix + robot.Site + "/maps", Tag: "current", Generation: generation}
			commit.Content, _ = version.Encode() // The commit's digest would reveal a failure.
			record, err := store.Versions.CommitVersion(f.Context(), commit)
			status := protocol.StatusGroup{
				Robots: []string{robot.Name}, KeyIDs: []protocol.KeyID{protocol.ComputeKeyID(robot.PublicKey)}, Agent: protocol.AgentInfo{Version: "4.0.0"},
				State: protocol.RobotState{Images: append([]protocol.ImageStatus{{Reference: record.Reference(), Digest: record.Version, Sequence: record.Sequence}}, f.images...)},
			}
			f.reportStatus(service, robot.Site, status)
			return err
		})
	}
	require.NoError(f, group.Wait())
	f.waitUntilReady(len(robots))
}

// BenchmarkSiteDataOf50000Sites times whole commands. The node and the command share this process.
func BenchmarkSiteDataOf50000Sites(b *testing.B) {
	var robots []metadata.Robot
	for index := range dataSiteCount {
		robots = append(robots, buildRobot(index*robotsPerSite))
	}
	f, directory, pushCount := startFleet(b, 1, robots), b.TempDir(), 0
	pushMap := func() {
		pushCount++
		require.NoError(b, os.WriteFile(filepath.Join(directory, "map"), fmt.Append(nil, pushCount), 0o600))
		f.runCommand("push", "files:"+directory, "maps:current", "--site", robots[0].Site)
	}
	pushMap()
	initialBytes, _ := f.measureRecords()
	f.commitSiteData(robots)
	totalBytes, maxBytes := f.measureRecords()

	for name, run := range map[string]func(){
		"push":    pushMap,
		"rollout": func() { f.runCommand("rollout", "status", "app0:stable") },
		"page":    func() { require.Less(b, len(f.fetchPage()), 1<<20) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				run()
			}
			b.ReportMetric(float64(totalBytes-initialBytes)/dataSiteCount, "metadata-B/site")
			b.ReportMetric(float64(maxBytes), "max-record-B")
		})
	}
}
