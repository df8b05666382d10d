package metadata

import (
	"context"
	"fmt"
	"slices"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/kv"
)

const (
	trustChainKey      = "chain"
	robotTrustChainKey = "robot-chain"
)

// TrustStore holds the chain of key rotations.
type TrustStore struct {
	subject
	chains *kv.Table[protocol.TrustChain]
	// trustMirror is nil until PublishTrustChain.
	trustMirror *kv.Mirror[protocol.TrustChain]
}

// PublishTrustChain records chain unless a longer one is recorded, so that every node announces new keys before
// any node uses them. Call it once, before the other methods that concern trust.
func (s *TrustStore) PublishTrustChain(ctx context.Context, chain protocol.TrustChain) error {
	recorded, err := s.chains.Update(ctx, trustChainKey, func(recorded protocol.TrustChain) protocol.TrustChain {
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
	if s.trustMirror, err = kv.NewMirror(ctx, s.chains); err != nil {
		return err
	}
	s.trustMirror.Observe(func(kv.Record[protocol.TrustChain]) { s.store.Robots.identities.trustChanged.Broadcast() })
	return nil
}

func haveCommonHistory(left, right protocol.TrustChain) bool {
	length := min(len(left), len(right))
	return length == 0 || slices.Equal(left[length-1].Signature, right[length-1].Signature)
}

// GetTrustUpdate returns this node's possibly stale view of the trust chain and of the revocations that site holds.
func (s *TrustStore) GetTrustUpdate(site string) (update protocol.TrustUpdate) {
	if s.trustMirror != nil {
		update.Chain = s.trustMirror.Get(trustChainKey).Value
	}
	list := s.store.Robots.identities.buildRevocationList(site)
	s.store.Sites.addAccess(&list)
	if list.Revision != 0 || list.CounterFloor != 0 {
		update.Revocations = protocol.Sign(s.signer, list)
	}
	return update
}

// WaitForTrustChange returns once site should receive a GetTrustUpdate whose version differs from known, or ctx ends.
func (s *TrustStore) WaitForTrustChange(ctx context.Context, site string, known protocol.TrustVersion) error {
	for {
		trustChanged, siteChanged := s.store.Robots.identities.trustChanged.Wait(), s.store.Robots.identities.siteChanged.Get(site).Wait()
		if s.GetTrustUpdate(site).Version() != known {
			return nil
		}
		select {
		case <-trustChanged:
		case <-siteChanged:
		case <-s.store.Robots.identities.revocationPushes:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// RecordRobotTrustChain stores the chain of a robot if it is the longest known extension of the cluster's chain. The caller
// has verified its signatures.
func (s *TrustStore) RecordRobotTrustChain(ctx context.Context, chain protocol.TrustChain) error {
	_, err := s.chains.Update(ctx, robotTrustChainKey, func(recorded protocol.TrustChain) protocol.TrustChain {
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
func (s *TrustStore) GetRobotTrustSignatures() (signatures [][]byte) {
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

func (s *TrustStore) extendsTrustChain(chain protocol.TrustChain) bool {
	published := s.trustMirror.Get(trustChainKey).Value
	return len(chain) > len(published) && haveCommonHistory(chain, published)
}
