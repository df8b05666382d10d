package cli

import (
	"bytes"
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/bundle"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
	"github.com/wisp-registry/wisp/internal/registry/fleet"
	"github.com/wisp-registry/wisp/internal/registry/kv"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
	"github.com/wisp-registry/wisp/internal/registry/server/servertest"
)

const benchmarkSiteCount, robotsPerSite = 12_500, 8

// largeFleet is a real node with emulated enrollments and sessions.
type largeFleet struct {
	*testing.B
	cluster *servertest.Cluster
	images  []protocol.ImageStatus
}

func (f *largeFleet) runCommand(arguments ...string) []byte {
	var output bytes.Buffer
	command := NewRootCommand()
	command.SetArgs(arguments)
	command.SetOut(&output)
	command.SetErr(io.Discard)
	require.NoError(f, command.ExecuteContext(f.Context()))
	return output.Bytes()
}

func startLargeFleet(b *testing.B, tagCount int) *largeFleet {
	var robots []metadata.Robot
	for index := range benchmarkSiteCount * robotsPerSite {
		robots = append(robots, buildRobot(index))
	}
	return startFleet(b, tagCount, robots)
}

func startFleet(b *testing.B, tagCount int, robots []metadata.Robot) *largeFleet {
	f := &largeFleet{B: b, cluster: servertest.Start(b, 1)}
	b.Setenv("WISP_REGISTRY", f.cluster.Endpoints[0])
	b.Setenv("WISP_TOKEN", f.cluster.AdminToken)
	b.Setenv("WISP_CA_FILE", f.cluster.Directory.CAPath())
	store := f.cluster.Nodes[0].Metadata
	for index := range tagCount {
		tag := protocol.Reference{Repository: fmt.Sprint("app", index), Tag: "stable"}
		f.runCommand("push", "rootfs:"+b.TempDir(), tag.String())
		event, err := store.Tags.GetTag(b.Context(), tag)
		require.NoError(b, err)
		f.images = append(f.images, protocol.ImageStatus{Reference: tag, Digest: event.Version, Sequence: event.Sequence})
	}

	var writes []kv.Operation
	for _, robot := range robots {
		writes = append(writes, kv.NewTable[metadata.Robot](store.KV, "robots").Put(robot.KeyDigest().Hex()[:32], robot))
	}
	for batch := range slices.Chunk(writes, kv.MaxTransactionSize) {
		_, err := store.KV.Commit(b.Context(), kv.Transaction{Then: batch})
		require.NoError(b, err)
	}
	return f
}

func buildRobot(index int) metadata.Robot {
	name := fmt.Sprintf("robot-%06d", index)
	key := object.ComputeDigest([]byte(name))
	return metadata.NewRobot(fmt.Sprintf("site-%05d", index/robotsPerSite), protocol.EnrollRequest{Robot: name, PublicKey: key[:]})
}

func (f *largeFleet) newFleetService() *fleet.Service {
	config := fleet.Config{Metadata: f.cluster.Nodes[0].Metadata, NodeName: f.cluster.Configs[0].Name, Logger: slog.New(slog.DiscardHandler)}
	service, err := fleet.NewService(f.Context(), config)
	require.NoError(f, err)
	return service
}

// reportStatus sends group as the leader of site would.
func (f *largeFleet) reportStatus(service *fleet.Service, site string, group protocol.StatusGroup) {
	reporter := service.OpenReporter(f.Context(), access.Principal{Site: site}, fleet.Grant{Key: site, Epoch: 1}, protocol.LeaseRequest{})
	reporter.HandleMessage(protocol.LeaderMessage{Status: []protocol.StatusGroup{group}})
}

// waitUntilReady returns once robotCount robots have the first tag's version.
func (f *largeFleet) waitUntilReady(robotCount int) {
	for !strings.Contains(string(f.runCommand("rollout", "wait", "app0:stable")), fmt.Sprint(robotCount, " of ", robotCount)) {
		continue // A robot follows the tag from its first report on.
	}
}

// reportRelease lets every site report f.images, waits until all robots are ready, and returns the number of writes.
func (f *largeFleet) reportRelease() (writeCount int64) {
	store := f.cluster.Nodes[0].Metadata
	service := f.newFleetService()
	defer service.Start()()
	startRevision, err := store.KV.ReadRevision(f.Context())
	require.NoError(f, err)

	agent := protocol.AgentInfo{Version: "2.0.0", FeatureLevel: protocol.CurrentFeatureLevel, Platform: "linux/arm64", Codecs: protocol.ListCodecIDs(bundle.SupportedCodecs())}
	for siteIndex := range benchmarkSiteCount {
		group, site := protocol.StatusGroup{State: protocol.RobotState{Images: f.images}, Agent: agent}, ""
		for index := range robotsPerSite {
			robot := buildRobot(siteIndex*robotsPerSite + index)
			group.Robots, group.KeyIDs, site = append(group.Robots, robot.Name), append(group.KeyIDs, protocol.ComputeKeyID(robot.PublicKey)), robot.Site
		}
		f.reportStatus(service, site, group)
	}
	f.waitUntilReady(benchmarkSiteCount * robotsPerSite)

	endRevision, err := store.KV.ReadRevision(f.Context())
	require.NoError(f, err)
	return endRevision - startRevision
}

func (f *largeFleet) fetchPage() []byte {
	request, err := http.NewRequestWithContext(f.Context(), http.MethodGet, f.cluster.Endpoints[0]+"/fleet", nil)
	require.NoError(f, err)
	request.SetBasicAuth("operator", f.cluster.AdminToken)
	response, err := (&http.Transport{TLSClientConfig: &tls.Config{RootCAs: f.cluster.Roots}, DisableKeepAlives: true}).RoundTrip(request)
	require.NoError(f, err)
	defer response.Body.Close()
	page, err := io.ReadAll(response.Body)
	require.NoError(f, err)
	return page
}

// BenchmarkStatusOf100000Robots times whole commands. The node and the command share this process.
func BenchmarkStatusOf100000Robots(b *testing.B) {
	for _, tagCount := range []int{1, 3} {
		b.Run(fmt.Sprint("tags=", tagCount), func(b *testing.B) {
			f := startLargeFleet(b, tagCount)
			writeCount := f.reportRelease()
			for _, view := range []struct {
				name, expected string
				load           func() []byte
			}{
				{"rollout", "100000 of 100000", func() []byte { return f.runCommand("rollout", "status", "app0:stable") }},
				{"page", "100,000 of 100,000", f.fetchPage},
				{"table", "robot-099999", func() []byte { return f.runCommand("fleet", "status") }},
				{"json", "robot-099999", func() []byte { return f.runCommand("fleet", "status", "--json") }},
			} {
				b.Run(view.name, func(b *testing.B) {
					for b.Loop() {
						require.True(b, bytes.Contains(view.load(), []byte(view.expected)))
					}
					b.ReportMetric(float64(writeCount), "report-writes")
				})
			}
		})
	}
}
