package load

import (
	"context"
	"crypto/ed25519"
	"errors"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/wisp-registry/wisp/internal/agent/site"
	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/protocol"
)

const windowSegmentCount, stepSegmentCount = site.WindowSize / protocol.SegmentSize, 2

// runSiteLeader enrolls a robot in a new site, and downloads the plan under that site's lease.
func (g *generator) runSiteLeader(ctx context.Context) error {
	config := g.Client
	config.Token = protocol.GenerateToken()
	hash := protocol.HashToken(config.Token)
	err := runClient(g.Client, func(registry *client.Client) error {
		_, err := client.Call(ctx, registry, protocol.CreateToken, protocol.CreateTokenRequest{Hash: hash, Scope: protocol.ScopeSite, Site: "load-" + hash.Hex()[:16]})
		return err
	})
	if err == nil {
		config.Token, err = enrollRobot(ctx, config)
	}
	if err != nil {
		return err
	}
	return runClient(config, func(registry *client.Client) error {
		session, err := registry.OpenSession(ctx, protocol.LeaseRequest{})
		if err != nil {
			return err
		}
		defer session.Close()
		return g.downloadPlan(ctx, registry, session.Decision.Epoch)
	})
}

func enrollRobot(ctx context.Context, config client.Config) (robotToken string, err error) {
	_, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return "", err
	}
	err = runClient(config, func(registry *client.Client) error {
		enrollment, err := client.Call(ctx, registry, protocol.Enroll, protocol.EnrollRequest{Robot: "leader"}.Sign(key, config.Token))
		robotToken = enrollment.Token
		return err
	})
	return robotToken, err
}

// downloadInWindow requests a part as an agent does: in small concurrent ranges, within a window that advances in order.
func (g *generator) downloadInWindow(ctx context.Context, registry *client.Client, epoch uint64, descriptor protocol.Descriptor) error {
	group, ctx := errgroup.WithContext(ctx)
	window, previousDone := semaphore.NewWeighted(windowSegmentCount), make(chan struct{})
	close(previousDone)
	for nextSegment := 0; nextSegment < descriptor.SegmentCount(); {
		segmentCount := registry.PrepareDownload(g.ContentBytes, stepSegmentCount)
		if err := window.Acquire(ctx, int64(segmentCount)); err != nil {
			return errors.Join(group.Wait(), err)
		}
		firstSegment, predecessorDone, done := nextSegment, previousDone, make(chan struct{})
		group.Go(func() error {
			defer close(done)
			err := registry.ReadCredit(ctx, client.Credit{Epoch: epoch, Descriptor: descriptor, FirstSegment: firstSegment, SegmentCount: segmentCount}, g.countSegment)
			if err == nil {
				<-predecessorDone
				window.Release(int64(segmentCount))
			}
			return err
		})
		nextSegment, previousDone = nextSegment+segmentCount, done
	}
	return group.Wait()
}
