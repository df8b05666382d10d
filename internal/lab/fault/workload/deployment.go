package workload

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wisp-registry/wisp/internal/base/relay"
	"github.com/wisp-registry/wisp/internal/lab/testbed"
)

// Deployment describes a workload for processes that something else starts, and injects faults into.
type Deployment struct {
	Config
	Duration time.Duration
	// Site, unless empty, names a site of RobotCount empty robots that follow GetFollowedTag(Site).
	Site       string
	RobotCount int
	// RelayAddresses has one listen address for each registry endpoint. They are the site's only endpoints.
	RelayAddresses []string
	Logger         *slog.Logger
}

// RecordWorkload runs the workload for d.Duration and audits the result.
func (d Deployment) RecordWorkload(ctx context.Context) error {
	registry, err := NewRegistry(ctx, d.Config)
	if err != nil {
		return err
	}
	defer registry.Close()
	runUpdate := func(context.Context) error { return nil }
	if d.Site != "" {
		site, err := d.startSite(ctx, registry)
		if err != nil {
			return err
		}
		runUpdate = site.RunPlainUpdate
	}
	d.Logger.Info("the load starts", "duration", d.Duration)
	group, groupContext := errgroup.WithContext(ctx)
	load, cancel := context.WithTimeout(groupContext, d.Duration)
	defer cancel()
	group.Go(func() error { return registry.RunClients(groupContext, load) })
	group.Go(func() error {
		return RepeatUntilDone(load, NewRandom(d.Seed, "updates"), time.Second, func() error { return runUpdate(groupContext) })
	})
	if err := group.Wait(); err != nil {
		return err
	}
	return registry.AuditFinalState(ctx)
}

func (d Deployment) startSite(ctx context.Context, registry *Registry) (*Site, error) {
	if len(d.RelayAddresses) != len(registry.endpoints) {
		return nil, fmt.Errorf("expected %d relay addresses, one for each endpoint, actual count %d", len(registry.endpoints), len(d.RelayAddresses))
	}
	probe := &relayProbe{deployment: d}
	for index, address := range d.RelayAddresses {
		if _, err := probe.uplink.AddEndpoint(ctx, address, registry.endpoints[index]); err != nil {
			return nil, err
		}
	}
	site, err := registry.NewSite(d.Site, probe)
	if err != nil {
		return nil, err
	}
	return site, site.RunPlainUpdate(ctx)
}

// relayProbe implements SiteProbe with a relay and "wisp fleet status".
type relayProbe struct {
	deployment Deployment
	uplink     relay.Uplink
}

func (p *relayProbe) CountPayload() int64 { return p.uplink.Down.Load() }

func (*relayProbe) PollReadiness(uint64) (isAnyReady, areAllReady bool) { return false, false }

func (p *relayProbe) CheckReadiness(ctx context.Context, sequence uint64) error {
	fleet, err := testbed.RunJSON[struct{ Robots []testbed.Status }](ctx, p.deployment.Admin, "fleet", "status")
	if err != nil {
		return err
	}
	reference := GetFollowedTag(p.deployment.Site).String()
	ready := slices.DeleteFunc(fleet.Robots, func(robot testbed.Status) bool {
		return !slices.ContainsFunc(robot.Images, func(image testbed.Image) bool { return image.Reference == reference && image.Sequence >= sequence })
	})
	if len(ready) < p.deployment.RobotCount {
		return fmt.Errorf("%d of %d robots have sequence %d", len(ready), p.deployment.RobotCount, sequence)
	}
	return nil
}
