package planner_test

import (
	"flag"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/server/servertest"
)

var imageSources = flag.String("images", "", "comma-separated sources of consecutive images, as for wisp push")

// BenchmarkEncodeUpdates reports, for each update, the time from the end of its push until three nodes have its plan, its
// first bundle and all its bundles.
func BenchmarkEncodeUpdates(b *testing.B) {
	if *imageSources == "" {
		b.Skip("requires -images")
	}
	cluster := servertest.Start(b, 3)
	f, sources := fixture{b, cluster, cluster.NewClient(cluster.AdminToken)}, strings.Split(*imageSources, ",")
	base := f.pushImage("stable", sources[0]).Manifest

	for updateIndex, source := range sources[1:] {
		request := f.pushImage("stable", source)
		request.Bases, base = []object.Digest{base}, request.Manifest
		startTime := time.Now()
		reportTime := func(name string) {
			b.ReportMetric(time.Since(startTime).Seconds(), fmt.Sprintf("s/update%d-%s", updateIndex+1, name))
		}

		plan, err := servertest.CallRoute(b, f.registry, protocol.CreatePlan, request).Plan.DecodeUnverified()
		require.NoError(b, err)
		reportTime("plan")
		for index := 1; index < plan.PartCount; index++ {
			if f.describeBundle(f.registry, protocol.DescriptorRequest{Plan: plan.ID, Index: index}); index == 1 {
				reportTime("first")
			}
		}
		reportTime("all")
	}
}

// BenchmarkPlanFor12500Sites has one node answer 12,500 concurrent requests for one plan, with its parts.
func BenchmarkPlanFor12500Sites(b *testing.B) {
	const siteCount, concurrency = 12_500, 200
	cluster := servertest.Start(b, 3)
	f := fixture{b, cluster, cluster.NewClient(cluster.AdminToken)}
	base := f.pushBuild("stable", 0).Manifest

	for buildNumber := 1; b.Loop(); buildNumber++ {
		request := f.pushBuild("stable", buildNumber)
		request.Bases, request.InlineBytes, base = []object.Digest{base}, protocol.MaxInlineBytes, request.Manifest
		var sites errgroup.Group
		sites.SetLimit(concurrency)
		for range siteCount {
			sites.Go(func() error {
				_, err := client.Call(b.Context(), f.registry, protocol.CreatePlan, request)
				return err
			})
		}
		require.NoError(b, sites.Wait())
		require.Equal(b, 2*buildNumber, f.countArtifacts())
	}
}
