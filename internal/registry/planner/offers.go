package planner

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

const (
	// offerTimeout is longer than encoding one bundle takes.
	offerTimeout = 2 * time.Minute
	// offerInterval is how long the next job of a queue waits for a worker before it is offered to the other nodes again.
	offerInterval = 50 * time.Millisecond
)

// computeOrOffer computes a bundle on this node unless a node with less load can start it first. A release
// has few bundles, so hashing alone often assigns most of the work to one node.
func (s *Service) computeOrOffer(ctx context.Context, job job) (artifact, error) {
	offer := job
	offer.LoadLimit = 1
	if result, err := s.computeLocally(ctx, offer); !protocol.HasCode(err, protocol.CodeOverloaded) {
		return result, err
	}
	peers, err := s.rankNodes(ctx, job)
	if err != nil {
		return artifact{}, err
	}
	peers = slices.DeleteFunc(peers, func(node metadata.Node) bool { return node.Name == s.config.NodeName })

	for job.queueTime = time.Now(); ; {
		var busyPeers []metadata.Node
		for _, node := range peers {
			offer.LoadLimit = max(s.workers.measureLoad(), 1)
			result, err := s.computeOnNode(ctx, node, offer, offerTimeout)
			if err == nil {
				return result, nil
			}
			if protocol.HasCode(err, protocol.CodeOverloaded) && !s.config.Packs.HasSlowLink(node.Name) {
				busyPeers = append(busyPeers, node)
			}
		}
		// A rare job is not worth the requests.
		peers, job.isMovable = busyPeers, len(busyPeers) > 0 && !job.IsRare
		if result, err := s.computeLocally(ctx, job); !errors.Is(err, errNoFreeWorker) {
			return result, err
		}
	}
}
