package packstore

import (
	"context"
	"math"

	"github.com/dustin/go-humanize"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/packstore/replica"
)

const (
	// A collection may use half of a reserve, of which updates may have used a half. It writes at most 1/repackReserveDivisor of it
	// before it frees space, which leaves as much for the growth of the metadata.
	repackReserveDivisor = 8
	// packSizeLimitStep keeps small changes of the free space from changing a nodeCondition, which starts a scan.
	packSizeLimitStep = 4 << 20
)

// measureNodes returns the space of each node that answers, by name.
func (c *cluster) measureNodes(ctx context.Context) map[string]replica.Space {
	return queryNodes(c, func(name string) (space replica.Space, err error) {
		err = c.callNode(name, func(node replica.Node) (err error) {
			space, err = node.MeasureSpace(ctx)
			return err
		})
		return space, err
	})
}

// computePackSizeLimit returns nodeCondition.packSizeLimit.
func computePackSizeLimit(space replica.Space) int64 {
	availableBytes := space.GetAvailableBytes(replica.WriteRequest{})
	if availableBytes >= 2*LargePackSize {
		return 0
	}
	return max(1, availableBytes-availableBytes%packSizeLimitStep)
}

// Space is the free space of the nodes at one time.
type Space struct {
	layout *layout
	nodes  map[string]replica.Space
}

// MeasureSpace asks every node for its free space.
func (s *Store) MeasureSpace(ctx context.Context) Space {
	return Space{s.cluster.getLayout(), s.cluster.measureNodes(ctx)}
}

// GetMaxRepackBytes returns how much a collection can copy at once, even after pushes and updates have filled the disks.
func (s Space) GetMaxRepackBytes() int64 {
	maxBytes := int64(math.MaxInt64)
	for _, node := range s.nodes {
		if node.ReserveBytes > 0 {
			maxBytes = min(maxBytes, node.ReserveBytes/repackReserveDivisor)
		}
	}
	return maxBytes
}

// GetLargePackSize returns the target size of a repacked pack, which a later collection must be able to rewrite on full disks.
func (s Space) GetLargePackSize() int64 {
	return min(max(s.GetMaxRepackBytes(), targetPackSize), LargePackSize)
}

// CheckRepack fails with protocol.CodeNoSpace if RepackObjects cannot store byteCount bytes. A node that has not answered may have space.
func (s Space) CheckRepack(byteCount int64) error {
	getAvailableBytes := func(name string) int64 {
		if node, hasAnswered := s.nodes[name]; hasAnswered {
			return node.GetAvailableBytes(replica.WriteRequest{MayUseReserve: true})
		}
		return byteCount
	}
	if !s.hasCapacity(byteCount, s.layout.writeQuorum, getAvailableBytes) {
		return protocol.Errorf(protocol.CodeNoSpace, "disk is full: rewriting a pack requires %s on %d of the nodes; add space, or delete more versions",
			humanize.IBytes(uint64(byteCount)), s.layout.writeQuorum)
	}
	return nil
}

// CanMerge reports whether the nodes that have answered can store all replicas of byteCount bytes.
func (s Space) CanMerge(byteCount int64) bool {
	return s.hasCapacity(byteCount, s.layout.replicationFactor, func(name string) int64 {
		if node := s.nodes[name]; node.IsWritable && !s.layout.isDraining(name) {
			return node.GetAvailableBytes(replica.WriteRequest{})
		}
		return 0
	})
}

// hasCapacity reports whether each of byteCount bytes can be stored in domainCount failure domains.
func (s Space) hasCapacity(byteCount int64, domainCount int, getAvailableBytes func(nodeName string) int64) bool {
	bytesByDomain := map[string]int64{}
	for name, domain := range s.layout.domains {
		bytesByDomain[domain] = min(byteCount, bytesByDomain[domain]+min(byteCount, getAvailableBytes(name)))
	}
	var totalBytes int64
	for _, domainBytes := range bytesByDomain {
		totalBytes += domainBytes
	}
	return totalBytes >= byteCount*int64(domainCount)
}
