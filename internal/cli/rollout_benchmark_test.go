package cli

import (
	"crypto/sha256"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
	"github.com/wisp-registry/wisp/internal/registry/fleet"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

// buildRobotOfSmallSite returns one of the two robots of a site whose name has 63 characters, and does not compress.
func buildRobotOfSmallSite(index int) metadata.Robot {
	robot := buildRobot(index)
	robot.Site = fmt.Sprintf("%x", sha256.Sum256(fmt.Append(nil, index/2)))[:63]
	return robot
}

// reportSiteVersions lets each robot report the version that its site is to get, and waits until the node has stored that.
func (f *largeFleet) reportSiteVersions(tag protocol.Reference, robots []metadata.Robot) {
	store := f.cluster.Nodes[0].Metadata
	service, err := fleet.NewService(f.Context(), fleet.Config{Metadata: store, NodeName: f.cluster.Configs[0].Name, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(f, err)
	defer service.Start()()
	event, err := store.Tags.GetTag(f.Context(), tag)
	require.NoError(f, err)

	for members := range slices.Chunk(robots, 2) {
		site, record := members[0].Site, event.GetSiteRecord(members[0].Site)
		image := protocol.ImageStatus{Reference: tag, Digest: record.Version, Sequence: record.Sequence}
		group := protocol.StatusGroup{State: protocol.RobotState{Images: []protocol.ImageStatus{image}}, Agent: protocol.AgentInfo{Version: "4.0.0"}}
		for _, robot := range members {
			group.Robots, group.KeyIDs = append(group.Robots, robot.Name), append(group.KeyIDs, robot.KeyID)
		}
		reporter := service.OpenReporter(f.Context(), access.Principal{Site: site}, fleet.Grant{Key: site, Epoch: record.Sequence}, protocol.LeaseRequest{})
		reporter.HandleMessage(protocol.LeaderMessage{Status: []protocol.StatusGroup{group}})
	}
	for {
		time.Sleep(5 * time.Second)
		status, err := service.GetStatus(f.Context(), protocol.FleetQuery{})
		require.NoError(f, err)
		if len(status.Tags) > 0 && status.Tags[0].UpToDateCount == len(robots) {
			return
		}
	}
}

func (f *largeFleet) measureTagRecords() (byteCount int) {
	records, err := f.cluster.Nodes[0].Metadata.Backups.ExportRecords(f.Context())
	require.NoError(f, err)
	for _, record := range records {
		if strings.HasPrefix(record.Key, "tag") {
			byteCount += len(record.Key) + len(record.Value)
		}
	}
	return byteCount
}

// BenchmarkRolloutOf50000Sites reports the slowest run of each whole command, which includes printing the status. The node and
// the command share this process. The first start adds most sites to the directory, and the first pause reaches all selected ones.
func BenchmarkRolloutOf50000Sites(b *testing.B) {
	const siteCount, pinCount = 50_000, 10_000
	var robots []metadata.Robot
	var pinnedSites []string
	for index := range 2 * siteCount {
		if robots = append(robots, buildRobotOfSmallSite(index)); index%2 == 0 && index < 2*pinCount {
			pinnedSites = append(pinnedSites, robots[index].Site)
		}
	}
	f := startFleet(b, 1, robots)
	tag, slowest := f.images[0].Reference, map[string]time.Duration{}
	pushCandidate := func(number int) {
		directory := b.TempDir()
		require.NoError(b, os.WriteFile(filepath.Join(directory, "build"), fmt.Append(nil, number), 0o600))
		f.runCommand("push", "rootfs:"+directory, "app0:candidate")
	}
	timeCommand := func(arguments ...string) {
		startTime := time.Now()
		f.runCommand(append([]string{"rollout"}, arguments...)...)
		slowest[arguments[0]] = max(slowest[arguments[0]], time.Since(startTime))
	}
	pushCandidate(0)
	timeCommand("pin", "app0:candidate", tag.String(), "--site", strings.Join(pinnedSites, ","))

	var rolloutCount, firstRolloutBytes int
	for b.Loop() {
		rolloutCount++
		pushCandidate(rolloutCount)
		timeCommand("start", "app0:candidate", tag.String(), "--percent", "50")
		timeCommand("expand", tag.String(), "--percent", "99")
		if rolloutCount == 1 {
			f.reportSiteVersions(tag, robots)
		}
		timeCommand("pause", tag.String())
		timeCommand("resume", tag.String())
		timeCommand("rollback", tag.String())
		if rolloutCount == 1 {
			firstRolloutBytes = f.measureTagRecords()
		}
	}
	for name, duration := range slowest {
		b.ReportMetric(duration.Seconds(), name+"-s")
	}
	b.ReportMetric(float64(firstRolloutBytes), "first-rollout-bytes")
	b.ReportMetric(float64(f.measureTagRecords()-firstRolloutBytes)/float64(max(1, rolloutCount-1)), "further-rollout-bytes")
}
