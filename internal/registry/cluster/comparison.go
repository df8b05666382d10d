package cluster

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/kv"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
	"github.com/wisp-registry/wisp/internal/transport"
)

const (
	comparisonInterval = time.Second
	// checksumTimeout is how long a member may take to reach the revision of a comparison.
	checksumTimeout = time.Second
)

// errDiverged reports a database that is consistent in itself, for example after a damaged row has decided a transaction.
var errDiverged = errors.New("the metadata differs from that of a majority of the nodes")

var getChecksum = protocol.NewRoute[checksumRequest, protocol.MetadataStatus]("members/checksum", protocol.ScopeNode)

type checksumRequest struct {
	Generation uint64 `cbor:"1,keyasint"`
	Revision   int64  `cbor:"2,keyasint"`
	// IsScrub makes the member verify its files first.
	IsScrub bool       `cbor:"3,keyasint,omitempty"`
	Caller  callerInfo `cbor:"4,keyasint,omitzero"`
	// Index, unless 0, raises Revision to the member's own once it has applied that entry. The member answers once its disk has them.
	Index uint64 `cbor:"5,keyasint,omitempty"`
}

func (m *Member) getChecksum(ctx context.Context, request checksumRequest) (status protocol.MetadataStatus, _ error) {
	m.recordCaller(request.Caller)
	status.StallDuration = m.getStallDuration()
	if damage := m.lastDamage.Load(); damage != nil {
		status.LastDamage = *damage
	}
	instance := m.instance.Load()
	if instance == nil || instance.generation != request.Generation || instance.getDamage() != nil {
		status.IsSeparate = instance.isServing()
		return status, nil
	}
	status.CommitDuration, status.HasRecentSlowCommit = instance.disk.getCommitDuration(), instance.disk.hasRecentSlowCommit()
	status.QuorumRoundTrip = time.Duration(m.quorumRoundTrip.Load())
	status.ReachedCount = int(instance.linkedCount.Load())

	if request.IsScrub {
		if err := m.scrubUnlessHung(ctx, instance); errors.Is(err, ErrStalled) {
			return status, nil
		} else if err != nil {
			status.Error = err.Error()
			return status, nil
		}
	}

	startTime := time.Now()
	if request.Index != 0 {
		revision, err := instance.readRevisionAfter(ctx, request.Index)
		if err != nil {
			return status, kv.ErrUnavailable
		}
		request.Revision = max(request.Revision, revision)
	}
	if status.Checksum = instance.waitForChecksum(ctx, request.Revision); status.Checksum != "" {
		status.Revision = request.Revision
	}
	if request.Index != 0 && instance.waitForLogSync(ctx, instance.getApplyingIndex()) != nil {
		return protocol.MetadataStatus{}, kv.ErrUnavailable
	}
	status.WaitDuration, status.ConfirmedRevision = time.Since(startTime), instance.confirmation.revision.Load()
	return status, nil
}

// waitForChecksum returns "" if revision is compacted, or is not reached within checksumTimeout.
func (i *etcdInstance) waitForChecksum(ctx context.Context, revision int64) string {
	ctx, cancel := context.WithTimeout(ctx, checksumTimeout)
	defer cancel()
	if checksum, isKnown := i.checksums.WaitForChecksum(ctx, revision); isKnown {
		return fmt.Sprintf("%016x", checksum)
	}
	return ""
}

// CompareMetadata returns the checksums of one revision, by the names of the nodes that answer. If isScrub is true, each
// node first verifies its files. If this node differs from a majority, it stops and copies their metadata.
func (m *Member) CompareMetadata(ctx context.Context, isScrub bool) map[string]protocol.MetadataStatus {
	statuses, _ := m.compareMetadata(ctx, isScrub)
	return statuses
}

// compareMetadata also returns the round trip to the nearest majority, or zero if none answered.
func (m *Member) compareMetadata(ctx context.Context, isScrub bool) (_ map[string]protocol.MetadataStatus, quorumRoundTrip time.Duration) {
	instance := m.getEstablishedInstance()
	if instance == nil {
		return nil, 0
	}
	nodes := m.ListNodes()
	request := checksumRequest{Generation: instance.generation, Revision: instance.checksums.GetRevision(), IsScrub: isScrub, Caller: m.getCallerInfo()}

	statuses, startTime := map[string]protocol.MetadataStatus{}, time.Now()
	var roundTrips []time.Duration
	var mutex sync.Mutex
	var queries sync.WaitGroup
	for _, node := range nodes {
		queries.Go(func() {
			if status, err := callNode(ctx, m, node, getChecksum, m.getChecksum, request); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				statuses[node.Name], roundTrips = status, append(roundTrips, time.Since(startTime)-status.WaitDuration)
			}
		})
	}
	queries.Wait()
	if slices.Sort(roundTrips); len(roundTrips) > len(nodes)/2 {
		quorumRoundTrip = roundTrips[len(nodes)/2]
	}

	own := statuses[m.config.Self.Name].Checksum
	if agreed := findMajorityChecksum(statuses, len(nodes)); own != "" && agreed != "" && own != agreed {
		instance.reportDamage(fmt.Errorf("%w: revision %d: expected checksum %s, actual checksum %s", errDiverged, request.Revision, agreed, own))
	}
	return statuses, quorumRoundTrip
}

// findMajorityChecksum returns "" unless more than half of nodeCount nodes report the same checksum.
func findMajorityChecksum(statuses map[string]protocol.MetadataStatus, nodeCount int) string {
	counts := map[string]int{}
	for _, status := range statuses {
		if counts[status.Checksum]++; counts[status.Checksum] > nodeCount/2 {
			return status.Checksum
		}
	}
	return ""
}

// runComparisons compares this member with the others until ctx ends. Without a majority, a difference does not show
// which member is wrong, so each one verifies its own files.
func (m *Member) runComparisons(ctx context.Context) {
	var previousRoundTrip time.Duration
	var connectivity connectivityCounts
	for silence := new(silenceTimer); notify.Sleep(ctx, comparisonInterval) == nil; {
		queryContext, cancel := context.WithTimeout(ctx, stateQueryTimeout)
		instance := m.instance.Load()
		statuses, roundTrip := m.compareMetadata(queryContext, false)
		cancel()
		if instance != nil && len(statuses) > 0 {
			names := slices.Collect(maps.Keys(statuses))
			instance.reachedNames.Store(&names)
			instance.linkedCount.Store(int64(instance.countLinkedNodes(names)))
		}
		m.quorumRoundTrip.Store(int64(min(roundTrip, previousRoundTrip))) // One late answer does not count.
		previousRoundTrip = roundTrip

		if instance != nil && protocol.HaveDifferentChecksums(slices.Collect(maps.Values(statuses))) {
			instance.requestScrub()
		}
		m.trackSilence(ctx, statuses, silence)
		m.isolateSilentNode(ctx)
		m.yieldIfSlow(ctx, statuses)
		if names := connectivity.listBetterConnectedNodes(statuses, m.config.Self.Name); len(names) > 0 && !m.isBusy() {
			m.moveLeadership(ctx, names)
		}
	}
}

// callNode invokes route on node. This node's own answer comes from handle.
func callNode[Request, Response any](ctx context.Context, m *Member, node metadata.Node, route protocol.Route[Request, Response],
	handle func(context.Context, Request) (Response, error), request Request,
) (Response, error) {
	if node.Name == m.config.Self.Name {
		return handle(ctx, request)
	}
	peer := transport.RequirePeer(m.config.Transport, node.Name)
	response, err := route.Invoke(ctx, peer, node.Endpoint, request)
	if protocol.HasCode(err, protocol.CodeForbidden) {
		epochs, _ := getKnownEpochs.Invoke(ctx, peer, node.Endpoint, protocol.Empty{}) // The next call repeats it.
		m.learnEpochs(epochs)
	}
	return response, err
}
