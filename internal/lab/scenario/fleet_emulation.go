package scenario

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"time"

	agentsite "github.com/wisp-registry/wisp/internal/agent/site"
	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/agent/updater"
	"github.com/wisp-registry/wisp/internal/lab/emulation"
	"github.com/wisp-registry/wisp/internal/lab/link"
	"github.com/wisp-registry/wisp/internal/lab/testbed"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// enrollmentConcurrency is the number of sites that one shard enrolls at a time.
const enrollmentConcurrency = 32

// emulationGCPercent trades memory for CPU time during a release, because each collection scans 39 stacks of every site.
const emulationGCPercent = 300

// emulatedSite is a site without agent processes.
type emulatedSite struct {
	*emulation.Site
	fleetSite
	lan *link.LAN
	// readyDuration is the time from the latest move of the site's tag until the site was ready.
	readyDuration time.Duration
}

// startEmulatedSites returns once each of s.drawnSites has its lease. The sites run until the testbed closes.
func (s *shard) startEmulatedSites(ctx context.Context) (err error) {
	debug.SetGCPercent(emulationGCPercent)
	config := emulation.Config{Verifier: new(emulation.Verifier)}
	if config.Registry, err = s.options.Registry.LoadClientConfig(); err != nil {
		return err
	}
	if host := s.testbed.Admin.Host; host != nil { // The registry is on the emulated network.
		config.Registry.PrepareSocket = host.ReplaceSocket
	}
	if config.Directory, err = os.MkdirTemp(s.Directory, "emulated"); err != nil {
		return err
	}
	if config.StoreTemplate, err = emulation.CreateStoreTemplate(filepath.Join(config.Directory, "template")); err != nil {
		return err
	}
	if config.Logger, err = s.testbed.OpenLogger(fmt.Sprint("emulated-sites-", s.message.Shard)); err != nil {
		return err
	}
	images, err := s.loadInitialImages(ctx, config)
	if err != nil {
		return err
	}

	for _, drawn := range s.drawnSites {
		uplink := drawn.Uplink.buildConfig()
		lan, err := s.testbed.Network.AddSite(uplink, link.LANConfig{MTU: ethernetMTU})
		if err != nil {
			return err
		}
		s.sites = append(s.sites, &site{Site: &testbed.Site{LAN: lan, Name: drawn.formatName()}, down: uplink.Down})
		s.emulatedSites = append(s.emulatedSites, &emulatedSite{fleetSite: drawn, lan: lan})
	}
	s.Logger.Info("enrolling the emulated sites", "sites", len(s.sites))
	err = testbed.RunForEach(ctx, enrollmentConcurrency, s.emulatedSites, func(ctx context.Context, target *emulatedSite) error {
		return target.enrollRobots(ctx, config, s.options.Registry.ListSiteEndpoints(), images)
	})
	if err != nil {
		return err
	}
	s.Logger.Info("starting the emulated sites")
	return testbed.RunForEach(ctx, -1, s.emulatedSites, func(ctx context.Context, target *emulatedSite) error {
		s.testbed.StartTask(target.Run)
		return target.WaitForLease(ctx)
	})
}

// loadInitialImages adds the fleet's initial images to config.Verifier, and returns them by reference.
func (s *shard) loadInitialImages(ctx context.Context, config emulation.Config) (map[string]agentsite.Image, error) {
	if err := s.pullInitialImages(ctx, s.fleet, config.Directory); err != nil {
		return nil, err
	}
	pulled, err := store.OpenExisting(config.Directory)
	if err != nil {
		return nil, err
	}
	images, _, err := updater.ListImages(ctx, pulled)
	imagesByReference := map[string]agentsite.Image{}
	for _, image := range images {
		if err := config.Verifier.AddImage(ctx, pulled, image.Manifest); err != nil {
			return nil, err
		}
		imagesByReference[image.Status.Reference.String()] = image
	}
	return imagesByReference, err
}

// enrollRobots completes config, which has the values that all sites share, and sets e.Site.
func (e *emulatedSite) enrollRobots(ctx context.Context, config emulation.Config, siteEndpoints []string, images map[string]agentsite.Image) (err error) {
	name := e.formatName()
	config.Directory, config.Logger = filepath.Join(config.Directory, name), config.Logger.With("site", name)
	for _, tag := range e.initialTags {
		config.InitialImages = append(config.InitialImages, images[formatStagedReference(tag)])
	}
	if config.FollowedTag, err = protocol.ParseReference(formatFleetReference(e.tagIndex)); err != nil {
		return err
	}
	if config.Host, err = e.lan.AddHost(); err != nil {
		return err
	}
	if config.Robots, err = emulation.EnrollSite(ctx, config.Registry, name, e.RobotCount, config.FollowedTag); err != nil {
		return err
	}
	config.Registry.Endpoints = siteEndpoints
	e.Site, err = emulation.NewSite(ctx, config)
	return err
}

// waitForEmulatedSites returns once each emulated site has the image of its tag. moves is empty in an idle step.
func (s *shard) waitForEmulatedSites(ctx context.Context, moves []tagMove) error {
	if len(moves) == 0 {
		return nil
	}
	start := time.Now()
	return testbed.RunForEach(ctx, -1, s.emulatedSites, func(ctx context.Context, target *emulatedSite) error {
		move := moves[target.tagIndex]
		err := target.WaitForImage(ctx, move.Image.Digest, move.Image.Sequence)
		target.readyDuration = move.Age + time.Since(start)
		return err
	})
}

// verifyEmulatedSites completes the results of the emulated sites in s.message.
func (s *shard) verifyEmulatedSites(ctx context.Context) error {
	for index, target := range s.emulatedSites {
		if err := target.WaitForLease(ctx); err != nil { // A disconnection counts once it has ended.
			return err
		}
		s.message.Sites[index].ReconnectSeconds = target.TakeMaxDisconnection().Seconds()
		s.message.EmulatedRobotCount += target.RobotCount
	}
	// Sites with equal downloads wait for each other, so the verifier limits the concurrency.
	return testbed.RunForEach(ctx, -1, s.emulatedSites, func(ctx context.Context, target *emulatedSite) error {
		if err := target.VerifyImage(ctx); err != nil {
			return fmt.Errorf("verify the download of %s: %w", target.formatName(), err)
		}
		return nil
	})
}

func (e *emulatedSite) listReadySeconds() []float64 {
	return slices.Repeat([]float64{e.readyDuration.Round(time.Millisecond).Seconds()}, e.RobotCount)
}
