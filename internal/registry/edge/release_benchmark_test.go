package edge_test

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/bundle"
	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/client/push"
	"github.com/wisp-registry/wisp/internal/lab/emulation"
	"github.com/wisp-registry/wisp/internal/ociimage"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/server/servertest"
)

var benchmarkSiteCount = flag.Int("sites", 4000, "number of sites in BenchmarkControlPath")

var fleetTag = protocol.Reference{Repository: "app", Tag: "fleet"}

// benchmarkSite is a leader that stores nothing.
type benchmarkSite struct {
	registry *client.Client
	session  *client.Session
	recipe   protocol.Descriptor
}

// BenchmarkControlPath times the session starts, an announcement of 48 KiB and the credits of many sites, behind one edge of
// three core nodes. All run in this process, on loopback, and each credit is for a recipe of about a hundred bytes.
func BenchmarkControlPath(b *testing.B) {
	const creditCount = 25
	cluster := servertest.Start(b, 3)
	edge, admin := cluster.AddEdge("edge"), cluster.NewClient(cluster.AdminToken)
	sites := make([]benchmarkSite, *benchmarkSiteCount)
	runPhase := func(name string, concurrency int, run func(index int, site *benchmarkSite) error) {
		var group errgroup.Group
		group.SetLimit(concurrency)
		seconds, initialCPU, startTime := make([]float64, len(sites)), readCPUTime(b), time.Now()
		for index := range sites {
			group.Go(func() error {
				defer func() { seconds[index] = time.Since(startTime).Seconds() }()
				return run(index, &sites[index])
			})
		}
		require.NoError(b, group.Wait())
		slices.Sort(seconds)
		b.ReportMetric(seconds[len(seconds)*99/100], name+"-p99-s")
		b.ReportMetric(float64((readCPUTime(b)-initialCPU).Microseconds())/float64(len(sites)), name+"-CPU-µs/site")
	}

	runPhase("enrollment", 64, func(index int, site *benchmarkSite) error {
		robots, err := emulation.EnrollSite(b.Context(), cluster.NewClientConfig(cluster.AdminToken), fmt.Sprint("site-", index), 1)
		if err == nil {
			site.registry = edge.NewClient(b, robots[0].Token)
			_, err = client.Call(b.Context(), site.registry, protocol.Ping, protocol.Empty{})
		}
		return err
	})
	staged := pushRandomFile(b, admin, 48<<10)
	runPhase("session", -1, func(_ int, site *benchmarkSite) error { return site.openSession(b) })
	time.Sleep(2 * time.Second) // The watches have no acknowledgement.

	var move errgroup.Group
	move.Go(func() error {
		_, err := client.Call(b.Context(), admin, protocol.SetTag, protocol.SetTagRequest{RequestID: protocol.GenerateRequestID(), Source: staged, Target: fleetTag})
		return err
	})
	runPhase("announcement", -1, func(_ int, site *benchmarkSite) error { return site.receivePlan() })
	require.NoError(b, move.Wait())
	runPhase("credits", -1, func(_ int, site *benchmarkSite) (err error) {
		for count := 0; count < creditCount && err == nil; count++ {
			credit := client.Credit{Epoch: site.session.Decision.Epoch, Descriptor: site.recipe, SegmentCount: 1}
			err = site.registry.ReadCredit(b.Context(), credit, func(int, []byte) error { return nil })
		}
		return err
	})
}

func readCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func pushRandomFile(b *testing.B, admin *client.Client, size int) protocol.Reference {
	directory, staged := b.TempDir(), protocol.Reference{Repository: fleetTag.Repository, Tag: "staged"}
	require.NoError(b, os.WriteFile(filepath.Join(directory, "file"), testenv.GenerateContent(1, size), 0o600))
	source, err := ociimage.Open(b.Context(), "rootfs:"+directory, "")
	require.NoError(b, err)
	defer source.Close()
	_, err = push.PublishImages(b.Context(), admin, source.Images, staged, push.Options{})
	require.NoError(b, err)
	return staged
}

func (s *benchmarkSite) openSession(b *testing.B) (err error) {
	offer := &protocol.PlanOffer{
		Targets: []protocol.OfferedTarget{{Reference: fleetTag, Platform: "linux/" + runtime.GOARCH}},
		Codecs:  protocol.ListCodecIDs(bundle.SupportedCodecs()), InlineBytes: protocol.MaxInlineBytes,
	}
	request := protocol.LeaseRequest{FeatureLevel: 1, ProcessNonce: 1, Transfers: protocol.TransferUpdate{ID: 1, Offer: offer}}
	if s.session, err = s.registry.OpenSession(b.Context(), request); err != nil {
		return err
	}
	return s.session.Send(protocol.LeaderMessage{Watch: []protocol.TagWatch{{Reference: fleetTag}}})
}

func (s *benchmarkSite) receivePlan() error {
	for {
		message, err := s.session.Receive()
		if err != nil {
			return err
		}
		if plan := message.Plan; plan != nil && plan.Response != nil {
			s.recipe, err = plan.Response.Recipe.DecodeUnverified()
			return err
		} else if plan != nil && len(plan.EarlyParts) == 0 {
			return fmt.Errorf("the registry has sent no plan for manifest %s", plan.Manifest)
		}
	}
}
