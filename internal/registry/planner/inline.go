package planner

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/bundle"
	"github.com/wisp-registry/wisp/internal/protocol"
)

const (
	maxInlineBundleCount = 16
	// inlineTimeout limits the wait for the encoders. That wait withholds at most protocol.MaxInlineBytes from the uplink,
	// and giving it up costs a small plan two round trips.
	inlineTimeout = 15 * time.Second
	// earlyPartDelay lets a plan that is encoded at once travel in one message.
	earlyPartDelay = 100 * time.Millisecond
	// A pushed plan waits for its first bundle for less than an uplink's round trip. That bundle's descriptor has a thousandth
	// of its size, and is wasted if the site discards the plan.
	firstBundleTimeout, maxFirstBundleSize = 400 * time.Millisecond, 16 << 20
	// Deltas with more input than maxFirstDeltaInput take longer than that to encode.
	maxFirstDeltaInput = 12 << 20
	// maxCompressionRatio is more than files without a base achieve. A plan with more of those is not waited for.
	maxCompressionRatio = 16
)

// CreatePlan answers a plan request of the caller in ctx.
func (s *Service) CreatePlan(ctx context.Context, request protocol.PlanRequest) (protocol.PlanResponse, error) {
	return s.StreamPlan(ctx, request, nil)
}

// StreamPlan is CreatePlan that passes parts to sendParts, unless that is nil, while it waits for the others. The response
// has their descriptors and omits their content.
func (s *Service) StreamPlan(ctx context.Context, request protocol.PlanRequest, sendParts func([][]byte)) (protocol.PlanResponse, error) {
	return addRepair(s, func(ctx context.Context, request protocol.PlanRequest) (protocol.PlanResponse, error) {
		return s.createPlan(ctx, request, sendParts)
	})(ctx, request)
}

// inlinePart is a bundle of a plan that may be small. content is nil if the bundle is too large or unavailable: the client
// then requests it, and gets any error.
type inlinePart struct {
	index      int
	descriptor protocol.Signed[protocol.Descriptor]
	content    []byte
}

// listInlineParts returns protocol.PlanResponse.Bundles and Parts. Parts is empty unless the whole plan fits in maxBytes.
func (s *Service) listInlineParts(ctx context.Context, stored *storedPlan, maxBytes int64, sendParts func([][]byte),
) (descriptors []protocol.Signed[protocol.Descriptor], parts [][]byte) {
	bundles, parts := s.collectSmallParts(ctx, stored, maxBytes, sendParts)
	if len(bundles) < len(stored.Bundles) {
		descriptors, parts = s.listEncodedBundles(ctx, stored), nil
		if len(descriptors) == 0 && sendParts != nil && maxBytes > 0 {
			descriptors = s.waitForFirstBundle(ctx, stored)
		}
	}

	listedCount := len(descriptors)
	for _, part := range bundles {
		if part.index > listedCount {
			descriptors = append(descriptors, part.descriptor)
		}
	}
	return descriptors, parts
}

// waitForFirstBundle returns the descriptor of part 1, or nothing. With it, the first credits need no further round trip.
func (s *Service) waitForFirstBundle(ctx context.Context, stored *storedPlan) []protocol.Signed[protocol.Descriptor] {
	if first := stored.Bundles[0]; first.MeasureInput() > maxFirstDeltaInput && len(bundle.ListBaseDigests([]bundle.Spec{first.RemoveCopies()})) > 0 {
		return nil
	}
	waitContext, cancel := context.WithTimeout(ctx, firstBundleTimeout)
	defer cancel()
	result, err := s.getArtifact(waitContext, stored.newBundleJob(1))
	if err != nil || result.Part.Size > maxFirstBundleSize {
		return nil
	}
	descriptor, err := s.signDescriptor(ctx, result, stored.Plan.ID, 1)
	if err != nil {
		return nil // The client requests it, and gets the error.
	}
	return []protocol.Signed[protocol.Descriptor]{descriptor}
}

// collectSmallParts returns the bundles in the order in which they are encoded, until the next would exceed maxBytes. unsent
// has the content, of them and the recipe, that it has not passed to sendParts.
func (s *Service) collectSmallParts(ctx context.Context, stored *storedPlan, maxBytes int64, sendParts func([][]byte)) (bundles []inlinePart, unsent [][]byte) {
	if maxBytes <= 0 {
		return nil, nil
	}
	if len(stored.Bundles) > maxInlineBundleCount || stored.countBytesWithoutBase() > maxCompressionRatio*maxBytes {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, inlineTimeout)
	defer cancel()

	recipe, err := s.loadObject(ctx, stored.Recipe)
	remainingBytes := maxBytes - int64(len(recipe))
	if err != nil || remainingBytes < 0 {
		return nil, nil
	}
	collection := s.joinCollection(stored)
	for unsent = [][]byte{recipe}; ; {
		changed := collection.changed.Wait()
		for _, part := range collection.listParts()[len(bundles):] {
			if remainingBytes -= int64(len(part.content)); part.content == nil || remainingBytes < 0 {
				return bundles, unsent
			}
			bundles, unsent = append(bundles, part), append(unsent, part.content)
		}
		if len(bundles) == len(stored.Bundles) {
			return bundles, unsent
		}

		// A recipe alone would use up the credit for the first segments of a plan that proves too large.
		isLikelyToFit := len(bundles) > 0 || stored.countBytesWithoutBase() <= maxBytes
		var sendTimer <-chan time.Time
		if sendParts != nil && len(unsent) > 0 && isLikelyToFit {
			sendTimer = time.After(earlyPartDelay)
		}
		select {
		case <-changed:
		case <-sendTimer:
			sendParts(unsent)
			unsent = nil
		case <-ctx.Done():
			return bundles, unsent
		}
	}
}

// partCollection has the bundles of one plan in the order in which they were read. It is safe for concurrent use.
type partCollection struct {
	changed notify.Signal
	mutex   sync.Mutex
	parts   []inlinePart
}

func (c *partCollection) listParts() []inlinePart {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.parts
}

func (c *partCollection) addPart(part inlinePart) {
	defer c.changed.Broadcast()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.parts = append(c.parts, part)
}

// joinCollection starts to read the bundles of stored, unless this node is doing so. A release makes thousands of sites wait for
// one plan, and each would otherwise have a goroutine and a metadata read for every bundle.
func (s *Service) joinCollection(stored *storedPlan) *partCollection {
	collection := &partCollection{}
	if len(stored.Bundles) == 0 {
		return collection
	}
	if running, found := s.collections.LoadOrStore(stored.Plan.ID, collection); found {
		return running.(*partCollection)
	}
	var remainingCount atomic.Int32
	remainingCount.Store(int32(len(stored.Bundles)))
	for index := range stored.Bundles {
		go func() {
			result, _ := s.tasks.runTask(func(ctx context.Context) (any, error) { return s.readInlinePart(ctx, stored, index+1), nil })
			part, _ := result.(inlinePart)   // It has no content if the service has stopped.
			if remainingCount.Add(-1) == 0 { // A request that follows a response must not get that response's parts.
				s.collections.Delete(stored.Plan.ID)
			}
			collection.addPart(part)
		}()
	}
	return collection
}

func (s *Service) readInlinePart(ctx context.Context, stored *storedPlan, index int) inlinePart {
	result, err := s.getArtifact(ctx, stored.newBundleJob(index))
	if err != nil || result.Part.Size > protocol.MaxInlineBytes {
		return inlinePart{}
	}
	descriptor, descriptorErr := s.signDescriptor(ctx, result, stored.Plan.ID, index)
	content, contentErr := s.loadObject(ctx, result.Part.Digest)
	if descriptorErr != nil || contentErr != nil {
		return inlinePart{}
	}
	return inlinePart{index, descriptor, content}
}

func (p *storedPlan) countBytesWithoutBase() (byteCount int64) {
	for _, spec := range p.Bundles {
		for _, item := range spec.Items {
			if !item.HasBase() {
				byteCount += item.ContentSize()
			}
		}
	}
	return byteCount
}
