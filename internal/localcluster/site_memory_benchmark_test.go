package localcluster_test

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"log/slog"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/lab/testbed"
	"github.com/wisp-registry/wisp/internal/localcluster"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// BenchmarkIdleSiteMemory reports what each idle site with one robot and one tag adds to three core nodes, and to their edges.
func BenchmarkIdleSiteMemory(b *testing.B) {
	for _, edgeCount := range []int{0, 2} {
		b.Run("edges="+strconv.Itoa(edgeCount), func(b *testing.B) {
			for b.Loop() {
				measureIdleSites(b, edgeCount)
			}
		})
	}
}

func measureIdleSites(b *testing.B, edgeCount int) {
	const siteCount, concurrentSiteCount = 2000, 32
	cluster, err := localcluster.Start(b.Context(), localcluster.Options{
		Executable: testenv.BuildWisp(b), Directory: b.TempDir(), EdgeCount: edgeCount, Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(b, err)
	defer cluster.Stop()
	siteConfig := cluster.ClientConfig
	if edgeCount > 0 {
		siteConfig.Endpoints = siteConfig.Endpoints[localcluster.DefaultNodeCount:]
	}
	admin, err := client.New(cluster.ClientConfig)
	require.NoError(b, err)
	defer admin.Close()

	initial := sumMetricsByRole(b, cluster, time.Time{})
	ctx, cancel := context.WithCancel(b.Context())
	defer cancel()
	var sites errgroup.Group
	sites.SetLimit(concurrentSiteCount)
	for index := range siteCount {
		sites.Go(func() error { return connectIdleSite(ctx, admin, siteConfig, fmt.Sprintf("site%d", index)) })
	}
	require.NoError(b, sites.Wait())

	const standbyDelay = 5 * time.Second
	for role, final := range sumMetricsByRole(b, cluster, time.Now().Add(standbyDelay)) {
		for unit, name := range map[string]string{
			"heap-B": "go_memstats_heap_alloc_bytes", "stack-B": "go_memstats_stack_inuse_bytes", "RSS-B": "process_resident_memory_bytes",
			"goroutines": "go_goroutines", "descriptors": "process_open_fds",
		} {
			b.ReportMetric((final[name]-initial[role][name])/siteCount, role.String()+"-"+unit+"/site")
		}
	}
}

// connectIdleSite enrolls a robot, and keeps its session open until ctx ends.
func connectIdleSite(ctx context.Context, admin *client.Client, config client.Config, site string) error {
	config.Token = protocol.GenerateToken()
	creation := protocol.CreateTokenRequest{Hash: protocol.HashToken(config.Token), Scope: protocol.ScopeSite, Site: site}
	if _, err := client.Call(ctx, admin, protocol.CreateToken, creation); err != nil {
		return err
	}
	_, key, _ := ed25519.GenerateKey(nil) // The default source never fails.
	installer, err := client.New(config)
	if err != nil {
		return err
	}
	enrollment, err := client.Call(ctx, installer, protocol.Enroll, protocol.EnrollRequest{Robot: "robot"}.Sign(key, config.Token))
	if installer.Close(); err != nil {
		return err
	}

	config.Token = enrollment.Token
	leader, err := client.New(config)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, leader.Close)
	session, err := leader.OpenSession(ctx, protocol.LeaseRequest{})
	if err != nil {
		return err
	}
	go func() {
		for err := error(nil); err == nil; {
			_, err = session.Receive()
		}
	}()
	return session.Send(protocol.LeaderMessage{Watch: []protocol.TagWatch{{Reference: protocol.Reference{Repository: "app", Tag: "stable"}}}})
}

// sumMetricsByRole reads each node just after its first garbage collection since minCollectionTime. Go runs one at least every two minutes.
func sumMetricsByRole(b *testing.B, cluster *localcluster.Cluster, minCollectionTime time.Time) map[protocol.NodeRole]map[string]float64 {
	samples := make([]map[string]float64, len(cluster.Nodes))
	var scrapes errgroup.Group
	for index, node := range cluster.Nodes {
		scrapes.Go(func() error {
			return testbed.WaitUntil(b.Context(), time.Second, func() (err error) {
				samples[index], err = testbed.ScrapeMetrics(b.Context(), cluster.ClientConfig, node.Endpoint)
				if err == nil && int64(samples[index]["go_memstats_last_gc_time_seconds"]) < minCollectionTime.Unix() {
					err = fmt.Errorf("node %s has not collected its garbage", node.Name)
				}
				return err
			})
		})
	}
	require.NoError(b, scrapes.Wait())

	sums := map[protocol.NodeRole]map[string]float64{}
	for index, node := range cluster.Nodes {
		if sums[node.Role] == nil {
			sums[node.Role] = map[string]float64{}
		}
		for name, value := range samples[index] {
			sums[node.Role][name] += value
		}
	}
	return sums
}
