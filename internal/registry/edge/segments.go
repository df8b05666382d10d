package edge

import (
	"context"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
	"github.com/wisp-registry/wisp/internal/registry/delivery"
	"github.com/wisp-registry/wisp/internal/registry/lease"
)

const (
	// maxCheckAge bounds how long a large credit outlasts its token or its site's access. Fencing does not depend on it.
	maxCheckAge  = time.Second
	fetchTimeout = 2 * time.Minute
)

// segmentSource implements delivery.Config by calls to core nodes. It is safe for concurrent use.
type segmentSource struct {
	lifetime context.Context
	cores    *coreSet
	checks   *checkQueue
	sender   *lease.Sender
	parts    *partCache
	grants   *grantCache
	// rateLimits maps each site that had a limit at its latest credit to that limit, an int64 in bits per second.
	rateLimits sync.Map
}

// checkedLog is a delivery.SentLog that first calls checkAccess.
type checkedLog struct {
	sentLog     *lease.SentLog
	checkAccess func() error
}

func (l checkedLog) RecordSent(planID object.Digest, segments protocol.SegmentSet) error {
	if err := l.checkAccess(); err != nil {
		return err
	}
	return l.sentLog.RecordSent(planID, segments)
}

func (s *segmentSource) beginRead(ctx context.Context, epoch uint64) (delivery.SentLog, error) {
	outcome, err := s.checkStream(ctx, check{Scope: protocol.StreamSegments.Scope, IsCredit: true, Epoch: epoch})
	if err != nil {
		return nil, err
	}
	if outcome.LeaseKey != "" {
		s.sender.RecordRequest(ctx)
	}
	if outcome.BitsPerSecond > 0 {
		s.rateLimits.Store(outcome.Site, outcome.BitsPerSecond)
	} else {
		s.rateLimits.Delete(outcome.Site)
	}

	return checkedLog{sentLog: outcome.sentLog, checkAccess: func() (err error) {
		if checkTime := getCredential(ctx).checkTime.Load(); checkTime == nil || time.Since(*checkTime) > maxCheckAge {
			_, err = s.checkStream(ctx, check{Scope: protocol.StreamSegments.Scope})
		}
		return err
	}}, nil
}

// checkStream also fails if the caller's repositories have changed, because the stream's parts were authorized for the earlier ones.
func (s *segmentSource) checkStream(ctx context.Context, request check) (checkOutcome, error) {
	current := getCredential(ctx)
	outcome, err := s.checks.runCheck(ctx, current, request)
	if err == nil && !slices.Equal(outcome.Repositories, access.GetPrincipal(ctx).Repositories) {
		err = protocol.Errorf(protocol.CodeUnavailable, "the repositories of site %s have changed: repeat the request", outcome.Site)
	}
	if err != nil {
		current.checkTime.Store(nil) // The stream's other credits must not rely on an earlier check.
	}
	return outcome, err
}

func (s *segmentSource) getUplinkPolicy(site string) (policy protocol.UplinkPolicy) {
	if limit, found := s.rateLimits.Load(site); found {
		policy.BitsPerSecond = limit.(int64)
	}
	return policy
}

// openPart first authorizes a caller with repository patterns, because the cache is shared by all.
func (s *segmentSource) openPart(ctx context.Context, part protocol.PartRequest) (delivery.Part, error) {
	request := partRequest{Authorization: getCredential(ctx).authorization, Part: part}
	if caller := access.GetPrincipal(ctx); caller.IsLimited() {
		if err := s.grants.checkAccess(ctx, caller.Repositories, part, func() (protocol.RepositoryPatterns, error) {
			ctx, cancel := context.WithTimeout(s.lifetime, fetchTimeout) // Other requests may wait for the result.
			defer cancel()
			return callCore(ctx, s.cores, part.Plan.Hex(), authorizePart, request)
		}); err != nil {
			return delivery.Part{}, err
		}
	}
	return s.parts.openPart(ctx, part.Part, partSource{
		fetchPart: func() (partBlocks, error) {
			return fetchContent(s, request, func(body io.Reader) (partBlocks, error) { return readPartBlocks(body, part.Part) })
		},
		fetchBlock: func(index int64, digest object.Digest) ([]byte, error) {
			request := request
			request.BlockIndex = index
			return fetchContent(s, request, func(body io.Reader) ([]byte, error) { return findBlock(body, digest) })
		},
	})
}

// fetchContent outlasts the request that needs it, because others may wait for it. All edges ask the same core node for a part.
func fetchContent[Content any](s *segmentSource, request partRequest, readContent func(io.Reader) (Content, error)) (content Content, err error) {
	ctx, cancel := context.WithTimeout(s.lifetime, fetchTimeout)
	defer cancel()
	err = s.cores.tryUpstreams(ctx, request.Part.Part.Hex(), func(core *upstream) error {
		ctx, cancel := core.withLifetime(ctx, classBulk)
		defer cancel()
		body, err := readPart.Open(ctx, core.getTransport(classBulk), core.node.Endpoint, request)
		if err != nil {
			return err
		}
		defer body.Close()
		if content, err = readContent(body); err != nil {
			return fmt.Errorf("node %s: %w", core.node.Name, err)
		}
		return nil
	})
	return content, err
}
