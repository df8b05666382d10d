package load

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/wisp-registry/wisp/internal/agent/site"
	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/lab/emulation"
	"github.com/wisp-registry/wisp/internal/lab/link"
	"github.com/wisp-registry/wisp/internal/protocol"
)

const windowSegmentCount, stepSegmentCount = site.WindowSize / protocol.SegmentSize, 2

// The pause between small updates exceeds the time after which a channel distrusts its rate.
const smallUpdateSegmentCount, minUpdatePause, updatePauseRange = 6, 4 * time.Second, 2 * time.Second

// updateSeries divides a download into small updates.
type updateSeries struct {
	startTime time.Time
	// remainingCount segments of the current update have no credit yet.
	remainingCount int
	seconds        []float64
}

// creditWindow limits a leader's credits to a window that advances in order.
type creditWindow struct {
	credits  *errgroup.Group
	segments *semaphore.Weighted
	// latestDone is closed when all credits so far have ended.
	latestDone chan struct{}
}

// runSiteLeader enrolls a robot in a new site, and downloads the plan under that site's lease.
func (g *generator) runSiteLeader(ctx context.Context, index int) error {
	robots, err := emulation.EnrollSite(ctx, g.Client, fmt.Sprintf("load-%x", rand.Uint64()), 1)
	if err != nil {
		return err
	}
	config := g.Client
	if config.Token = robots[0].Token; g.Network != nil {
		host, err := addSiteHost(g.Network, index)
		if err != nil {
			return err
		}
		config.PrepareSocket = host.ReplaceSocket
	}

	return runClient(config, func(registry *client.Client) error {
		for {
			// A lease request that timed out under overload may be granted after its repetition.
			if err := g.downloadUnderLease(ctx, registry); !protocol.HasCode(err, protocol.CodeStaleEpoch) {
				return err
			}
		}
	})
}

func (g *generator) downloadUnderLease(ctx context.Context, registry *client.Client) error {
	session, err := registry.OpenSession(ctx, protocol.LeaseRequest{})
	if err != nil {
		return err
	}
	defer session.Close()

	credits, ctx := errgroup.WithContext(ctx)
	g.window = &creditWindow{credits, semaphore.NewWeighted(windowSegmentCount), make(chan struct{})}
	close(g.window.latestDone)
	credits.Go(func() error { return g.downloadPlan(ctx, registry, session.Decision.Epoch) })
	return credits.Wait()
}

// addSiteHost returns a new host behind 5 Mbit/s, with 300 to 800 ms and 0 to 3% loss according to index.
func addSiteHost(network *link.Network, index int) (*link.Host, error) {
	conditions := link.Conditions{BitsPerSecond: 5e6, Delay: time.Duration(150+index%11*25) * time.Millisecond, Loss: float64(index%4) / 100}
	lan, err := network.AddSite(link.UplinkConfig{Down: conditions, Up: conditions}, link.LANConfig{})
	if err != nil {
		return nil, err
	}
	return lan.AddHost()
}

// waitForUpdate returns the bytes of the current update that have no credit. If there are none, it first completes that
// update and pauses.
func (g *generator) waitForUpdate(ctx context.Context) (unrequestedBytes int64, _ error) {
	updates := g.updates
	if updates == nil {
		return g.ContentBytes, nil
	}
	if updates.remainingCount <= 0 {
		if <-g.window.latestDone; updates.startTime.After(g.measureTime) && ctx.Err() == nil {
			updates.seconds = append(updates.seconds, time.Since(updates.startTime).Seconds())
		}
		if err := notify.Sleep(ctx, minUpdatePause+rand.N(updatePauseRange)); err != nil {
			return 0, err
		}
		updates.startTime, updates.remainingCount = time.Now(), smallUpdateSegmentCount
	}
	return int64(updates.remainingCount) * protocol.SegmentSize, nil
}

// creditPart requests a part as an agent does, in small concurrent credits. It does not wait for their segments.
func (g *generator) creditPart(ctx context.Context, registry *client.Client, epoch uint64, descriptor protocol.Descriptor) error {
	for nextSegment := 0; nextSegment < descriptor.SegmentCount(); {
		unrequestedBytes, err := g.waitForUpdate(ctx)
		if err != nil {
			return err
		}
		segmentCount := registry.PrepareDownload(unrequestedBytes, stepSegmentCount)
		if g.updates != nil {
			g.updates.remainingCount -= segmentCount
		}
		if err := g.window.segments.Acquire(ctx, int64(segmentCount)); err != nil {
			return err
		}
		firstSegment, predecessorDone, done := nextSegment, g.window.latestDone, make(chan struct{})
		g.window.credits.Go(func() error {
			defer close(done)
			credit := client.Credit{Epoch: epoch, Descriptor: descriptor, FirstSegment: firstSegment, SegmentCount: segmentCount, UnrequestedBytes: unrequestedBytes}
			err := registry.ReadCredit(ctx, credit, g.newSegmentCounter(registry))
			if err == nil {
				<-predecessorDone
				g.window.segments.Release(int64(segmentCount))
			}
			return err
		})
		nextSegment, g.window.latestDone = nextSegment+segmentCount, done
	}
	return nil
}
