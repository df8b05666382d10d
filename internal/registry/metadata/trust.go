package metadata

import (
	"context"
	"fmt"
	"slices"

	"github.com/wisp-registry/wisp/internal/protocol"
)

const (
	trustChainKey      = "chain"
	robotTrustChainKey = "robot-chain"
)

// PublishTrustChain records chain unless a longer one is recorded, so that every node announces new keys before
// any node uses them. Call it once, before the other methods that concern trust.
func (s *Store) PublishTrustChain(ctx context.Context, chain protocol.TrustChain) error {
	table := NewTable[protocol.TrustChain](s, "trust")
	recorded, err := table.Update(ctx, trustChainKey, func(recorded protocol.TrustChain) protocol.TrustChain {
		if len(chain) > len(recorded) && haveCommonHistory(chain, recorded) {
			return chain
		}
		return recorded
	})
	if err != nil {
		return err
	}
	if !haveCommonHistory(chain, recorded) {
		return fmt.Errorf("this node's keys (trust number %d) and the cluster's (trust number %d) were rotated from different copies of the cluster directory", len(chain), len(recorded))
	}
	if s.trustMirror, err = NewMirror(ctx, table); err != nil {
		return err
	}
	s.trustMirror.Observe(func(Record[protocol.TrustChain]) { s.identities.trustChanged.Broadcast() })
	return nil
}

func haveCommonHistory(left, right protocol.TrustChain) bool {
	length := min(len(left), len(right))
	return length == 0 || slices.Equal(left[length-1].Signature, right[length-1].Signature)
}

// GetTrustUpdate returns this node's possibly stale view of the trust chain and of the revocations that site holds.
func (s *Store) GetTrustUpdate(site string) (update protocol.TrustUpdate) {
	if s.trustMirror != nil {
		update.Chain = s.trustMirror.Get(trustChainKey).Value
	}
	if list := s.identities.buildRevocationList(site); list.Revision != 0 || list.CounterFloor != 0 {
		update.Revocations = protocol.Sign(s.signer, list)
	}
	return update
}

// WaitForTrustChange returns once site should receive a GetTrustUpdate whose version differs from known, or ctx ends.
func (s *Store) WaitForTrustChange(ctx context.Context, site string, known protocol.TrustVersion) error {
	for {
		trustChanged, siteChanged := s.identities.trustChanged.Wait(), s.identities.siteChanged.Get(site).Wait()
		if s.GetTrustUpdate(site).Version() != known {
			return nil
		}
		select {
		case <-trustChanged:
		case <-siteChanged:
		case <-s.identities.revocationPushes:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// RecordRobotTrustChain stores the chain of a robot if it is the longest known extension of the cluster's chain. The caller
// has verified its signatures.
func (s *Store) RecordRobotTrustChain(ctx context.Context, chain protocol.TrustChain) error {
	_, err := s.trustMirror.table.Update(ctx, robotTrustChainKey, func(recorded protocol.TrustChain) protocol.TrustChain {
		if s.extendsTrustChain(chain) && (len(chain) > len(recorded) || !s.extendsTrustChain(recorded)) {
			return chain
		}
		return recorded
	})
	if err != nil {
		return err
	}
	return s.trustMirror.Sync(ctx)
}

// GetRobotTrustSignatures returns the signatures of the chain of RecordRobotTrustChain, until the cluster's chain includes
// or contradicts it.
func (s *Store) GetRobotTrustSignatures() (signatures [][]byte) {
	if s.trustMirror == nil {
		return nil
	}
	if chain := s.trustMirror.Get(robotTrustChainKey).Value; s.extendsTrustChain(chain) {
		for _, signed := range chain {
			signatures = append(signatures, signed.Signature)
		}
	}
	return signatures
}

func (s *Store) extendsTrustChain(chain protocol.TrustChain) bool {
	published := s.trustMirror.Get(trustChainKey).Value
	return len(chain) > len(published) && haveCommonHistory(chain, published)
}
