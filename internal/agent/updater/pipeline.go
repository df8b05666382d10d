package updater

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wisp-registry/wisp/internal/agent/site"
	"github.com/wisp-registry/wisp/internal/agent/transfer"
	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/notify"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// descriptorLookahead is the number of parts whose descriptors are requested ahead of their segments, so a
// part boundary costs no round trip.
const descriptorLookahead = 8

const rateInterval = 3 * time.Second

// downloadParts returns nil once this robot holds every segment of a plan.
func (d *download) downloadParts(ctx context.Context, current *transfer.Transfer) error {
	plan, self := current.Plan(), d.coordinator.Snapshot().View[0]
	// Bundles are useless without their bases. A robot that holds the base images need not wait for the recipe.
	lacksBase := slices.ContainsFunc(plan.Bases, func(base object.Digest) bool { return base != plan.Manifest && !self.HasManifest(base) })
	if lacksBase || plan.Mode == protocol.PlanManifestOnly {
		if err := d.downloadRecipe(ctx, current); err != nil {
			return err
		}
	}
	if progress := current.Progress(); !progress.IsComplete {
		if err := d.ensureDownloadSpace(ctx, max(plan.OutputSize-progress.LocalBytes, site.WindowSize)); err != nil {
			return err
		}
	}
	return d.runPipeline(ctx, current, plan.PartCount)
}

// downloadRecipe downloads part 0 of a plan and obtains the bases that it names.
func (d *download) downloadRecipe(ctx context.Context, current *transfer.Transfer) error {
	group, ctx := errgroup.WithContext(ctx)
	pipelineContext, stopPipeline := context.WithCancel(ctx)
	group.Go(func() error {
		defer stopPipeline()
		return d.obtainBases(ctx, current)
	})
	group.Go(func() error {
		if err := d.runPipeline(pipelineContext, current, 1); pipelineContext.Err() == nil {
			return err
		}
		return nil
	})
	return group.Wait()
}

// pipeline keeps the download window full of range requests.
type pipeline struct {
	*download
	transfer      *transfer.Transfer
	fail          context.CancelCauseFunc
	requests      sync.WaitGroup
	inFlightBytes atomic.Int64
	// windowChanged reports a decrease of inFlightBytes.
	windowChanged notify.Signal
}

// runPipeline downloads the first partCount parts, and returns nil once this robot holds the whole plan. It
// requests only the segments that no peer holds, which includes those whose last holder leaves.
func (d *download) runPipeline(ctx context.Context, current *transfer.Transfer, partCount int) error {
	ctx, cancel := context.WithCancelCause(ctx)
	p := &pipeline{download: d, transfer: current, fail: cancel}
	defer p.requests.Wait()
	defer cancel(nil)
	go p.publishRate(ctx)
	for {
		var isComplete bool
		err := p.waitUntil(ctx, func() bool {
			isComplete = current.Progress().IsComplete
			p.stepWindow() // The holders also change while nothing is requested.
			return isComplete || p.isDataMissing(partCount)
		})
		if err != nil || isComplete {
			return err
		}
		if err := p.requestParts(ctx, partCount); err != nil {
			return err
		}
		p.requests.Wait()
	}
}

// publishRate lets the next connection, of this robot or its successor, start at the current rate.
func (p *pipeline) publishRate(ctx context.Context) {
	for previousBytes := p.downloadedBytes.Load(); notify.Sleep(ctx, rateInterval) == nil; previousBytes = p.downloadedBytes.Load() {
		// A lower rate takes effect gradually, because the outage that precedes a reconnection is one.
		rate := (p.downloadedBytes.Load() - previousBytes) / int64(rateInterval/time.Second)
		p.coordinator.Publish(func(self *site.Member) { self.DownloadRate = max(rate, self.DownloadRate*9/10) })
	}
}

// isDataMissing reports whether a descriptor or segment of the first partCount parts must be downloaded.
func (p *pipeline) isDataMissing(partCount int) bool {
	for index := range partCount {
		if _, found := p.transfer.Descriptor(index); !found || len(p.transfer.FindMissing(index)) > 0 {
			return true
		}
	}
	return false
}

func (p *pipeline) requestParts(ctx context.Context, partCount int) error {
	describedCount := 0
	for index := range partCount {
		for ; describedCount < min(index+descriptorLookahead, partCount); describedCount++ {
			p.requestDescriptor(ctx, describedCount)
		}
		var descriptor protocol.Descriptor
		err := p.waitUntil(ctx, func() (found bool) {
			descriptor, found = p.transfer.Descriptor(index)
			return found
		})
		if err == nil {
			err = p.requestSegments(ctx, descriptor)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (p *pipeline) requestDescriptor(ctx context.Context, index int) {
	if _, found := p.transfer.Descriptor(index); found {
		return
	}
	p.startRequest(func() error {
		request := protocol.DescriptorRequest{Epoch: p.epoch, Plan: p.transfer.ID(), Index: index}
		signed, err := client.Call(ctx, p.config.Registry, protocol.GetDescriptor, request)
		if err != nil {
			return err
		}
		return p.transfer.PutDescriptor(index, signed)
	})
}

// requestSegments starts the range requests of one part. It does not wait for the responses.
func (p *pipeline) requestSegments(ctx context.Context, descriptor protocol.Descriptor) error {
	for nextSegment := 0; ; {
		var next transfer.Range
		var minSegmentCount, maxSegmentCount int
		var remainingBytes int64
		if !p.coordinator.IsRateLimited() { // A limited download needs no additional connections.
			remainingBytes = p.estimateRemainingBytes(descriptor)
		}
		err := p.waitUntil(ctx, func() bool {
			next = findNextRange(p.transfer.FindMissing(descriptor.Index), nextSegment)
			// The window follows FindMissing, so it is closed if next is missing only because a holder has left.
			minSegmentCount, maxSegmentCount = p.config.Registry.PrepareDownload(remainingBytes, p.stepWindow())
			return maxSegmentCount >= min(minSegmentCount, next.SegmentCount)
		})
		if err != nil || next.SegmentCount == 0 {
			return err
		}
		if p.coordinator.IsRateLimited() {
			maxSegmentCount = 1 // Each response is a burst at the link's rate.
		}
		next.SegmentCount = min(next.SegmentCount, maxSegmentCount)
		if err := p.requestRange(ctx, descriptor, next); err != nil {
			return err
		}
		nextSegment = next.FirstSegment + next.SegmentCount
	}
}

// estimateRemainingBytes returns the size of the missing segments in the next parts, from current on. If the
// window may be full before their descriptors arrive, it takes those parts to be as large as current.
func (p *pipeline) estimateRemainingBytes(current protocol.Descriptor) (byteCount int64) {
	for index := current.Index; index < min(current.Index+descriptorLookahead, p.transfer.Plan().PartCount); index++ {
		if _, found := p.transfer.Descriptor(index); !found && current.Part.Size >= site.WindowSize/2 {
			byteCount += current.Part.Size
		}
		for _, missing := range p.transfer.FindMissing(index) {
			byteCount += int64(missing.SegmentCount) * protocol.SegmentSize
		}
	}
	return byteCount - p.inFlightBytes.Load()
}

// findNextRange returns the first range of missing at or after nextSegment.
func findNextRange(missing []transfer.Range, nextSegment int) transfer.Range {
	for _, candidate := range missing {
		first, end := max(candidate.FirstSegment, nextSegment), candidate.FirstSegment+candidate.SegmentCount
		if first < end {
			return transfer.Range{FirstSegment: first, SegmentCount: end - first}
		}
	}
	return transfer.Range{}
}

// requestRange starts a range request once the uplink policy allows it.
func (p *pipeline) requestRange(ctx context.Context, descriptor protocol.Descriptor, segments transfer.Range) error {
	offset, _ := descriptor.SegmentRange(segments.FirstSegment)
	byteCount := min(int64(segments.SegmentCount)*protocol.SegmentSize, descriptor.Part.Size-offset)
	if err := p.coordinator.ReserveUplink(ctx, byteCount); err != nil {
		return err
	}
	p.coordinator.ReportRequest(byteCount)
	p.inFlightBytes.Add(byteCount)
	p.startRequest(func() error {
		initialBytes := p.downloadedBytes.Load()
		defer time.AfterFunc(slowRequestTimeout, func() { p.handleSlowRequest(p.downloadedBytes.Load() - initialBytes) }).Stop()
		return p.config.Registry.ReadSegments(p.leaseContext, p.epoch, descriptor, segments.FirstSegment, segments.SegmentCount,
			func(index int, data []byte) error { return p.storeSegment(descriptor.Index, index, data) })
	})
	return nil
}

// handleSlowRequest ends the pipeline after its running requests, so the change of leader repeats no byte.
// receivedBytes arrived during the request. If they exceed two windows, only that request's connection is slow.
func (p *pipeline) handleSlowRequest(receivedBytes int64) {
	if receivedBytes <= 2*site.WindowSize && p.coordinator.Snapshot().View.ShouldSlowLeaderYield() {
		p.fail(errSlowDownload)
	}
}

func (p *pipeline) storeSegment(partIndex, segmentIndex int, data []byte) error {
	byteCount := int64(len(data))
	if p.coordinator.Snapshot().Decision.IsRepeated {
		p.repeatedBytes.Add(byteCount)
		repeatedBytesCounter.Add(float64(byteCount))
	}
	if err := p.transfer.PutSegment(partIndex, segmentIndex, data); err != nil {
		return err
	}
	p.downloadedBytes.Add(byteCount)
	p.inFlightBytes.Add(-byteCount)
	p.windowChanged.Broadcast()
	return nil
}

func (p *pipeline) startRequest(request func() error) {
	p.requests.Go(func() {
		if err := request(); err != nil {
			p.fail(err)
		}
	})
}

func (p *pipeline) waitUntil(ctx context.Context, condition func() bool) error {
	for ctx.Err() == nil {
		siteChanged, transferChanged, windowChanged := p.coordinator.Changed(), p.config.Transfers.Changed(), p.windowChanged.Wait()
		if condition() {
			return nil
		}
		select {
		case <-siteChanged:
		case <-transferChanged:
		case <-windowChanged:
		case <-ctx.Done():
		}
	}
	return context.Cause(ctx)
}
