// Package load loads a registry with many clients that use the real protocol, each on its own connection.
// They verify every segment, and neither decode nor store it.
package load

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/bundle"
	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/lab/link"
	"github.com/wisp-registry/wisp/internal/lab/scenario"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

const (
	tagReadInterval   = 10 * time.Millisecond
	pacedSegmentCount = 4
	maxClientCount    = 100_000
)

var errFinished = errors.New("the run has finished")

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
	// SmallUpdatePercent of the site leaders download smallUpdateSegmentCount segments at a time, with pauses.
	SmallUpdatePercent int
	// Network, unless nil, gets one site with an uplink for each site leader. Tags are then not read, because the
	// emulation would delay the reader.
	Network *link.Network
	// Duration, if positive, is the length of the measurement, which starts after Warmup. No client may finish earlier.
	Warmup, Duration time.Duration
}

// Result is the measurement of one run.
type Result struct {
	Seconds           float64               `json:"seconds"`
	PayloadBytes      int64                 `json:"payload_bytes"`
	GigabitsPerSecond float64               `json:"gigabits_per_second"`
	ClientSeconds     scenario.Distribution `json:"client_seconds"`
	// ClientMbps has the rate of each client that does not pause, if Config.Duration is set.
	ClientMbps []float64 `json:"client_mbps,omitempty"`
	// TCPClientCount is the number of clients that have received a segment while their transport was TCP.
	TCPClientCount int `json:"tcp_client_count"`
	// SmallUpdateSeconds has the duration of each small update.
	SmallUpdateSeconds []float64 `json:"small_update_seconds,omitempty"`
	// TagReadMilliseconds is measured at one more client, so it bounds the time at the server.
	TagReadMilliseconds scenario.Distribution `json:"tag_read_ms"`
}

// generator is one client.
type generator struct {
	Config
	measureTime  time.Time
	payloadBytes atomic.Int64
	// window is nil unless the client leads a site.
	window     *creditWindow
	hasUsedTCP atomic.Bool
	// updates is nil unless the client downloads small updates.
	updates *updateSeries
}

// Run returns when every client has finished or one has failed, or at the end of config.Duration.
func Run(ctx context.Context, config Config) (Result, error) {
	if config.ClientCount < 0 || config.ClientCount > maxClientCount || config.ContentBytes < 0 {
		return Result{}, fmt.Errorf("%d clients and %d content bytes: expected 0 to %d clients and a size that is not negative", config.ClientCount, config.ContentBytes, maxClientCount)
	}
	measureTime := time.Now().Add(config.Warmup)
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	if config.Duration > 0 {
		defer time.AfterFunc(config.Warmup+config.Duration, func() { stop(errFinished) }).Stop()
	}

	var clients, reader sync.WaitGroup
	var readMilliseconds []float64
	if config.Network == nil {
		reader.Go(func() { stop(readTags(ctx, config, measureTime, &readMilliseconds)) })
	}
	generators, clientSeconds := make([]*generator, config.ClientCount), make([]float64, config.ClientCount)
	for index := range generators {
		generators[index] = &generator{Config: config, measureTime: measureTime}
		if 100*index < config.SmallUpdatePercent*config.ClientCount {
			generators[index].updates = &updateSeries{}
		}
		clients.Go(func() {
			if err := generators[index].runDownload(ctx, index); err != nil || config.Duration > 0 {
				stop(cmp.Or(err, fmt.Errorf("client %d finished before the end of the measurement", index)))
			}
			clientSeconds[index] = time.Since(measureTime).Seconds()
		})
	}
	if clients.Wait(); config.Duration <= 0 {
		stop(errFinished)
	}
	<-ctx.Done()
	if reader.Wait(); !errors.Is(context.Cause(ctx), errFinished) {
		return Result{}, context.Cause(ctx)
	}
	return summarizeRun(config.Duration, generators, clientSeconds, readMilliseconds), nil
}

func summarizeRun(duration time.Duration, generators []*generator, clientSeconds, readMilliseconds []float64) Result {
	result := Result{ClientSeconds: scenario.NewDistribution(clientSeconds), TagReadMilliseconds: scenario.NewDistribution(readMilliseconds)}
	result.Seconds = cmp.Or(max(duration, 0).Seconds(), result.ClientSeconds.Max)
	for _, g := range generators {
		megabitsPerSecond := 8e-6 * float64(g.payloadBytes.Load()) / result.Seconds
		result.PayloadBytes += g.payloadBytes.Load()
		result.GigabitsPerSecond += megabitsPerSecond / 1000
		if g.hasUsedTCP.Load() {
			result.TCPClientCount++
		}
		if g.updates != nil {
			result.SmallUpdateSeconds = append(result.SmallUpdateSeconds, g.updates.seconds...)
		} else if duration > 0 {
			result.ClientMbps = append(result.ClientMbps, megabitsPerSecond)
		}
	}
	return result
}

// readTags appends the time of each read that ends after measureTime to readMilliseconds, until one fails.
func readTags(ctx context.Context, config Config, measureTime time.Time, readMilliseconds *[]float64) error {
	return runClient(config.Client, func(registry *client.Client) (err error) {
		for ; err == nil; err = cmp.Or(err, notify.Sleep(ctx, tagReadInterval)) {
			startTime := time.Now()
			if _, err = client.Call(ctx, registry, protocol.Resolve, config.Reference); time.Now().After(measureTime) {
				*readMilliseconds = append(*readMilliseconds, 1000*time.Since(startTime).Seconds())
			}
		}
		return fmt.Errorf("read the tag: %w", err)
	})
}

func (g *generator) runDownload(ctx context.Context, index int) error {
	if g.HasSiteLeaders {
		return g.runSiteLeader(ctx, index)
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
	if g.window != nil {
		return descriptor.Part.Size, g.creditPart(ctx, registry, epoch, descriptor)
	}
	rangeLength, interval := descriptor.SegmentCount(), time.Duration(0)
	if g.ClientMbps > 0 {
		rangeLength = pacedSegmentCount
		interval = link.Conditions{BitsPerSecond: 1e6 * g.ClientMbps}.TransmissionTime(pacedSegmentCount * protocol.SegmentSize)
	}
	for first, dueTime := 0, time.Now(); err == nil && first < descriptor.SegmentCount(); first += rangeLength {
		if err = notify.Sleep(ctx, time.Until(dueTime)); err == nil {
			err = registry.ReadCredit(ctx, client.Credit{Epoch: epoch, Descriptor: descriptor, FirstSegment: first, SegmentCount: rangeLength}, g.newSegmentCounter(registry))
		}
		dueTime = dueTime.Add(interval)
	}
	return descriptor.Part.Size, err
}

func (g *generator) newSegmentCounter(registry *client.Client) func(int, []byte) error {
	return func(_ int, data []byte) error {
		if time.Now().After(g.measureTime) {
			g.payloadBytes.Add(int64(len(data)))
		}
		if registry.GetTransport().Name == protocol.TransportTCP {
			g.hasUsedTCP.Store(true)
		}
		return nil
	}
}
