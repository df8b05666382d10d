package workload

import (
	"context"
	"fmt"
	"maps"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/lab/history"
	"github.com/wisp-registry/wisp/internal/lab/testbed"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// A node with a receive delay of 120 ms needs about two such delays from the confirmation of a push to its commit. So for
// racingPusherCount times pushStartInterval, some push is nearly always between the two.
const (
	racingPusherCount = 20
	pushStartInterval = 150 * time.Millisecond
)

// CommitRace makes a collection condemn files that a push has confirmed and not yet committed. No other client may collect.
type CommitRace struct {
	collector *worker
	pushers   []*racingPusher
}

// racingPusher is the only writer of its tag.
type racingPusher struct {
	*worker
	tag protocol.Reference
	// latest has the files of the latest push. Its reference is zero unless that push was acknowledged and is not deleted.
	latest pushedVersion
}

// NewCommitRace pushes the first version of each pusher.
func (r *Registry) NewCommitRace(ctx context.Context) (*CommitRace, error) {
	race := &CommitRace{collector: r.newWorker("racing-collector", 0)}
	for index := range racingPusherCount {
		name := fmt.Sprintf("racing-pusher%d", index+1)
		race.pushers = append(race.pushers, &racingPusher{worker: r.newWorker(name, index), tag: GetFollowedTag(name)})
	}
	return race, testbed.RunForEach(ctx, racingPusherCount, race.pushers, func(ctx context.Context, p *racingPusher) (err error) {
		p.latest.files = p.drawImage()
		p.latest.reference, err = p.pushUntilAcknowledged(ctx, p.latest.files, nil, p.tag)
		return err
	})
}

// DeleteVersions makes the files of the latest pushes garbage.
func (c *CommitRace) DeleteVersions(ctx context.Context) error {
	return c.visitAcknowledged(ctx, func(ctx context.Context, p *racingPusher) error {
		version := p.latest.reference
		p.latest.reference = protocol.Reference{}
		if err := requireSuccess(p.deleteReference(ctx, p.tag)); err != nil {
			return err
		}
		return requireSuccess(p.deleteReference(ctx, version))
	})
}

// PushAndCollect pushes the deleted files again through the node with slowNodeIndex, at staggered times. When the first
// push has ended, it collects through the next node, and then calls endDelay.
func (c *CommitRace) PushAndCollect(ctx context.Context, slowNodeIndex int, endDelay func()) error {
	var group errgroup.Group
	for index, p := range c.pushers {
		group.Go(func() error {
			if err := notify.Sleep(ctx, time.Duration(index)*pushStartInterval); err != nil {
				return err
			}
			p.pushThroughNode(ctx, slowNodeIndex)
			if index == 0 {
				c.collector.selectCommandNode((slowNodeIndex + 1) % len(c.collector.endpoints))
				c.collector.collectGarbage(ctx)
				endDelay()
			}
			return nil
		})
	}
	return group.Wait()
}

// AuditVersions requires that the latest acknowledged pushes can be fetched.
func (c *CommitRace) AuditVersions(ctx context.Context) error {
	return c.visitAcknowledged(ctx, func(ctx context.Context, p *racingPusher) error { return p.auditVersion(ctx, p.latest.reference) })
}

func (c *CommitRace) visitAcknowledged(ctx context.Context, visit func(context.Context, *racingPusher) error) error {
	return testbed.RunForEach(ctx, racingPusherCount, c.pushers, func(ctx context.Context, p *racingPusher) error {
		if p.latest.reference.Digest.IsZero() {
			return nil
		}
		return visit(ctx, p)
	})
}

func (p *racingPusher) pushThroughNode(ctx context.Context, nodeIndex int) {
	ctx, cancel := context.WithTimeout(ctx, commandTimeout)
	defer cancel()
	p.selectCommandNode(nodeIndex)
	p.latest.files = maps.Clone(p.latest.files)
	p.latest.files["unique"] = drawFile(p.random, smallFileSize)
	if push := p.pushImage(ctx, p.latest.files, nil, p.tag); push.Outcome == history.OutcomeOK {
		p.latest.reference, _ = getVersionReference(push) // The command has printed a valid digest.
	}
}
