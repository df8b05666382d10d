// Package emulation runs hundreds of sites in one process. A site's leader is the agent's own coordinator, executor,
// transfer store and client. The LAN, the other robots and the installation of images are emulated, and take no time.
package emulation

import (
	"context"
	"fmt"
	"log/slog"
	"reflect"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wisp-registry/wisp/internal/agent/coordinator"
	"github.com/wisp-registry/wisp/internal/agent/site"
	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/lab/link"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

const platform = "linux/" + runtime.GOARCH

// maxInitialManifestCount leaves room for releases. With more than protocol.MaxPlanBases, a leader searches its robots' files,
// which an emulated site does not have.
const maxInitialManifestCount = protocol.MaxPlanBases / 2

// Config configures a Site.
type Config struct {
	// Registry needs no token.
	Registry client.Config
	// Host is the leader's machine.
	Host *link.Host
	// Robots starts with the leader. InitialImages has one element for each.
	Robots        []Robot
	InitialImages []site.Image
	FollowedTag   protocol.Reference
	// Directory receives tag records and downloads.
	Directory     string
	StoreTemplate StoreTemplate
	Verifier      *Verifier
	Logger        *slog.Logger
}

// Site is safe for concurrent use.
type Site struct {
	leader
	config Config
	// latestDownload is what made the latest image ready.
	latestDownload atomic.Pointer[download]
	// maxDisconnection is a time.Duration.
	maxDisconnection atomic.Int64
}

// NewSite returns a site that does not contact the registry until Run.
func NewSite(ctx context.Context, config Config) (*Site, error) {
	config.InitialImages = limitDistinctImages(config.InitialImages)
	leader, err := newLeader(ctx, config)
	if err != nil {
		return nil, err
	}
	leader.coordinator.Publish(func(self *site.Member) {
		self.Agent, self.KeyID = protocol.AgentInfo{Version: "emulated", Platform: platform}, config.Robots[0].computeKeyID()
		self.Images, self.HasUnreferencedContent = config.InitialImages[:1], false
		for _, image := range config.InitialImages { // A real leader copies the bases that it lacks from its peers.
			if !self.HasManifest(image.Manifest) {
				self.Manifests = append(self.Manifests, image.Manifest)
			}
		}
	})
	return &Site{leader: leader, config: config}, nil
}

// limitDistinctImages replaces the images beyond maxInitialManifestCount distinct ones with the first.
func limitDistinctImages(images []site.Image) []site.Image {
	limited, isKept := slices.Clone(images), map[object.Digest]bool{}
	for index, image := range images {
		if len(isKept) < maxInitialManifestCount {
			isKept[image.Manifest] = true
		} else if !isKept[image.Manifest] {
			limited[index] = images[0]
		}
	}
	return limited
}

func (r Robot) computeKeyID() protocol.KeyID {
	return protocol.ComputeKeyID(protocol.EncodeRobotKey(r.key))
}

// Run follows the tag until ctx ends or an update fails.
func (s *Site) Run(ctx context.Context) error {
	defer s.registry.Close()
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return s.transfers.Run(ctx) })
	group.Go(func() error { return s.followTag(ctx) })
	for _, run := range []func(context.Context){s.coordinator.Run, s.updater.RunDownloads, s.updateFollowers, s.measureDisconnections} {
		group.Go(func() error { run(ctx); return nil })
	}
	return group.Wait()
}

// updateFollowers gives the other robots the leader's requests, plans and new images, until ctx ends.
func (s *Site) updateFollowers(ctx context.Context) {
	var published site.Member
	for {
		snapshot, err := s.coordinator.WaitUntil(ctx, func(snapshot coordinator.Snapshot) bool {
			return len(snapshot.View) != len(s.config.Robots) || !reflect.DeepEqual(published, describeFollower(snapshot.View[0]))
		})
		if err != nil {
			return
		}

		published = describeFollower(snapshot.View[0])
		members := slices.Repeat([]site.Member{published}, len(s.config.Robots))
		for index, robot := range s.config.Robots {
			members[index].Name, members[index].KeyID = robot.Robot, robot.computeKeyID()
			members[index].Images = slices.Concat(s.config.InitialImages[index:index+1], published.Images[1:])
		}
		s.coordinator.SetPeers(members[1:])
	}
}

func describeFollower(leader site.Member) site.Member {
	leader.Lease, leader.DownloadRate = site.LeaseState{Leader: leader.Lease.Leader, Epoch: leader.Lease.Epoch, FailureCount: leader.Lease.FailureCount}, 0
	return leader
}

// measureDisconnections times each period from the leader's noticing a failure until its next grant, until ctx ends.
func (s *Site) measureDisconnections(ctx context.Context) {
	for err := s.WaitForLease(ctx); err == nil; {
		// WaitForLease reports the end of ctx.
		_, _ = s.coordinator.WaitUntil(ctx, func(snapshot coordinator.Snapshot) bool { return !isConnected(snapshot) })
		startTime := time.Now()
		err = s.WaitForLease(ctx)
		s.maxDisconnection.Store(max(s.maxDisconnection.Load(), int64(time.Since(startTime))))
	}
}

func isConnected(snapshot coordinator.Snapshot) bool {
	return snapshot.Decision.Lease.Role == site.RoleLeader && !snapshot.Decision.Lease.IsDisconnected
}

// WaitForLease returns once the leader has a session and the lease.
func (s *Site) WaitForLease(ctx context.Context) error { return s.waitUntil(ctx, isConnected) }

// TakeMaxDisconnection returns the longest period without a session that has ended since the previous call.
func (s *Site) TakeMaxDisconnection() time.Duration { return time.Duration(s.maxDisconnection.Swap(0)) }

// WaitForImage returns once the robots have the followed tag at the given digest and sequence.
func (s *Site) WaitForImage(ctx context.Context, digest string, sequence uint64) error {
	return s.waitUntil(ctx, func(snapshot coordinator.Snapshot) bool {
		return slices.ContainsFunc(snapshot.View[0].Images[1:], func(image site.Image) bool {
			return image.Status.Sequence == sequence && image.Status.Digest.String() == digest
		})
	})
}

// VerifyImage decodes what the site downloaded for its latest image. Call it after WaitForImage.
func (s *Site) VerifyImage(ctx context.Context) error {
	return s.config.Verifier.verifyDownload(ctx, s.latestDownload.Load())
}

func (s *Site) waitUntil(ctx context.Context, condition func(coordinator.Snapshot) bool) error {
	if snapshot, err := s.coordinator.WaitUntil(ctx, condition); err != nil {
		return fmt.Errorf("site %s, with stall reason %q: %w", s.config.Robots[0].Site, snapshot.Decision.StallReason, err)
	}
	return nil
}

func (s *Site) followTag(ctx context.Context) error {
	for sequence := uint64(0); ; {
		snapshot, err := s.coordinator.WaitUntil(ctx, func(snapshot coordinator.Snapshot) bool {
			return snapshot.Tags[s.config.FollowedTag].Sequence > sequence
		})
		if err != nil {
			return err
		}
		release := snapshot.Tags[s.config.FollowedTag]
		if err := s.installRelease(ctx, release); err != nil {
			return err
		}
		sequence = release.Sequence
	}
}

// installRelease requests a version that the site lacks, and reports it as ready once a plan for it is complete.
func (s *Site) installRelease(ctx context.Context, release coordinator.Release) error {
	version, err := manifest.DecodeVersion(release.GetEncodedVersion())
	if err != nil {
		return err
	}
	root, err := version.SelectPlatform(platform)
	if err != nil {
		return err
	}
	if err := s.coordinator.AddRequest(ctx, site.Target{Repository: release.Reference.Repository, Version: release.Digest, Manifest: root, Platform: platform}); err != nil {
		return err
	}
	defer s.coordinator.RemoveRequest(root)

	isComplete := func(plan site.Plan) bool { return plan.Manifest == root && plan.IsComplete }
	snapshot, err := s.coordinator.WaitUntil(ctx, func(snapshot coordinator.Snapshot) bool {
		return slices.ContainsFunc(snapshot.View[0].Plans, isComplete)
	})
	if err != nil {
		return err
	}
	held := snapshot.View[0]
	recorded, err := s.config.Verifier.recordDownload(ctx, s.transfers.FindTransfer(held.Plans[slices.IndexFunc(held.Plans, isComplete)].ID), held.Manifests)
	if err != nil {
		return err
	}

	s.latestDownload.Store(recorded)
	s.coordinator.Publish(func(self *site.Member) {
		self.Manifests = slices.Concat([]object.Digest{root}, self.Manifests)
		self.Images = []site.Image{self.Images[0], {Status: release.ImageStatus, Manifest: root}}
	})
	return nil
}
