// Package load loads a registry with many clients that use the real protocol, each on its own connection.
// They verify every segment, and neither decode nor store it.
package load

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wisp-registry/wisp/internal/bundle"
	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/lab/link"
	"github.com/wisp-registry/wisp/internal/lab/scenario"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/notify"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

const (
	tagReadInterval   = 10 * time.Millisecond
	pacedSegmentCount = 4
	maxClientCount    = 100_000
)

// Config describes one run, in which all clients start at once.
type Config struct {
	Client      client.Config
	Reference   protocol.Reference
	ClientCount int
	// ContentBytes is how much of the image's bundles each client downloads, rounded up to whole bundles.
	// If it is zero, each client downloads the whole manifest instead.
	ContentBytes int64
	// ClientMbps, if positive, paces each client, which then requests one range of pacedSegmentCount segments at a time.
	ClientMbps float64
	// HasSiteLeaders makes each client the leader of a new site, which stays enrolled. It needs an admin token.
	// Only the link then limits a client's rate.
	HasSiteLeaders bool
}

// Result is the measurement of one run.
type Result struct {
	Seconds           float64               `json:"seconds"`
	PayloadBytes      int64                 `json:"payload_bytes"`
	GigabitsPerSecond float64               `json:"gigabits_per_second"`
	ClientSeconds     scenario.Distribution `json:"client_seconds"`
	// TagReadMilliseconds is measured at one more client, so it bounds the time at the server.
	TagReadMilliseconds scenario.Distribution `json:"tag_read_ms"`
}

type generator struct {
	Config
	payloadBytes atomic.Int64
}

// Run returns when every client has finished or one has failed.
func Run(ctx context.Context, config Config) (Result, error) {
	if config.ClientCount < 1 || config.ClientCount > maxClientCount || config.ContentBytes < 0 {
		return Result{}, fmt.Errorf("%d clients and %d content bytes: expected 1 to %d clients and a size that is not negative", config.ClientCount, config.ContentBytes, maxClientCount)
	}
	g, start := &generator{Config: config}, time.Now()
	clientSeconds := make([]float64, config.ClientCount)
	var finishedCount atomic.Int64
	var readMilliseconds []float64
	group, ctx := errgroup.WithContext(ctx)
	for index := range clientSeconds {
		group.Go(func() error {
			defer finishedCount.Add(1)
			err := g.runDownload(ctx)
			clientSeconds[index] = time.Since(start).Seconds()
			return err
		})
	}
	group.Go(func() error {
		return runClient(g.Client, func(registry *client.Client) (err error) {
			for ; err == nil && finishedCount.Load() < int64(config.ClientCount); err = notify.Sleep(ctx, tagReadInterval) {
				readStart := time.Now()
				if _, err := client.Call(ctx, registry, protocol.Resolve, config.Reference); err != nil {
					return fmt.Errorf("read the tag: %w", err)
				}
				readMilliseconds = append(readMilliseconds, 1000*time.Since(readStart).Seconds())
			}
			return err
		})
	})
	if err := group.Wait(); err != nil {
		return Result{}, err
	}
	seconds, payloadBytes := slices.Max(clientSeconds), g.payloadBytes.Load()
	return Result{seconds, payloadBytes, 8e-9 * float64(payloadBytes) / seconds, scenario.NewDistribution(clientSeconds), scenario.NewDistribution(readMilliseconds)}, nil
}

func (g *generator) runDownload(ctx context.Context) error {
	if g.HasSiteLeaders {
		return g.runSiteLeader(ctx)
	}
	return runClient(g.Client, func(registry *client.Client) error { return g.downloadPlan(ctx, registry, 0) })
}

func runClient(config client.Config, run func(*client.Client) error) error {
	registry, err := client.New(config)
	if err != nil {
		return err
	}
	defer registry.Close()
	return run(registry)
}

// requestPlan asks for the version's first platform, as a robot without any image does.
func (g *generator) requestPlan(ctx context.Context, registry *client.Client, epoch uint64) (response protocol.PlanResponse, err error) {
	resolution, err := client.Call(ctx, registry, protocol.Resolve, g.Reference)
	if err != nil {
		return response, err
	}
	version, err := manifest.DecodeVersion(resolution.Version)
	if err != nil {
		return response, err
	}
	request := protocol.PlanRequest{Epoch: epoch, Repository: g.Reference.Repository, Version: object.ComputeDigest(resolution.Version), Manifest: version.Platforms[0].Manifest}
	if g.ContentBytes == 0 {
		request.Mode = protocol.PlanManifestOnly
	}
	request.Codecs = protocol.ListCodecIDs(bundle.SupportedCodecs())
	return client.Call(ctx, registry, protocol.CreatePlan, request)
}

func (g *generator) downloadPlan(ctx context.Context, registry *client.Client, epoch uint64) error {
	response, err := g.requestPlan(ctx, registry, epoch)
	if err != nil {
		return err
	}
	plan, err := response.Plan.DecodeUnverified()
	if err != nil {
		return err
	}
	_, err = g.downloadPart(ctx, registry, epoch, response.Recipe)
	for index, remainingBytes := 1, g.ContentBytes; err == nil && index < plan.PartCount && remainingBytes > 0; index++ {
		descriptor, err := client.Call(ctx, registry, protocol.GetDescriptor, protocol.DescriptorRequest{Epoch: epoch, Plan: plan.ID, Index: index})
		if err != nil {
			return err
		}
		size, err := g.downloadPart(ctx, registry, epoch, descriptor)
		if err != nil {
			return err
		}
		remainingBytes -= size
	}
	return err
}

func (g *generator) downloadPart(ctx context.Context, registry *client.Client, epoch uint64, signed protocol.Signed[protocol.Descriptor]) (size int64, err error) {
	descriptor, err := signed.DecodeUnverified()
	if err != nil {
		return 0, err
	}
	if g.HasSiteLeaders {
		return descriptor.Part.Size, g.downloadInWindow(ctx, registry, epoch, descriptor)
	}
	rangeLength, interval := descriptor.SegmentCount(), time.Duration(0)
	if g.ClientMbps > 0 {
		rangeLength = pacedSegmentCount
		interval = link.Conditions{BitsPerSecond: 1e6 * g.ClientMbps}.TransmissionTime(pacedSegmentCount * protocol.SegmentSize)
	}
	for first, dueTime := 0, time.Now(); err == nil && first < descriptor.SegmentCount(); first += rangeLength {
		if err = notify.Sleep(ctx, time.Until(dueTime)); err == nil {
			err = registry.ReadCredit(ctx, client.Credit{Epoch: epoch, Descriptor: descriptor, FirstSegment: first, SegmentCount: rangeLength}, g.countSegment)
		}
		dueTime = dueTime.Add(interval)
	}
	return descriptor.Part.Size, err
}

func (g *generator) countSegment(_ int, data []byte) error {
	g.payloadBytes.Add(int64(len(data)))
	return nil
}
