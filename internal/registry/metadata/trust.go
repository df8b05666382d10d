package metadata

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/wisp-registry/wisp/internal/notify"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

const trustChainKey = "chain"

// trustIndex holds what sites must learn: the longest trust chain of any node, and the revoked robots.
type trustIndex struct {
	mirror  *Mirror[protocol.TrustChain]
	changed notify.Signal

	mutex sync.Mutex
	// revokedKeys maps a site to sorted key digests. The slices are replaced, never modified.
	revokedKeys map[string][]object.Digest
}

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
	if s.trust.mirror, err = NewMirror(ctx, table); err != nil {
		return err
	}
	s.trust.revokedKeys = map[string][]object.Digest{}
	s.trust.mirror.Observe(func(Record[protocol.TrustChain]) { s.trust.changed.Broadcast() })
	s.tokenMirror.Observe(s.trust.observeToken)
	return nil
}

func haveCommonHistory(left, right protocol.TrustChain) bool {
	length := min(len(left), len(right))
	return length == 0 || slices.Equal(left[length-1].Signature, right[length-1].Signature)
}

func (t *trustIndex) observeToken(record Record[tokenState]) {
	if token := record.Value; token.Info.IsRevoked && !token.RobotKey.IsZero() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		keys := append(slices.Clone(t.revokedKeys[token.Info.Site]), token.RobotKey)
		slices.SortFunc(keys, object.Digest.Compare)
		t.revokedKeys[token.Info.Site] = slices.Compact(keys)
		t.changed.Broadcast()
	}
}

func (t *trustIndex) listRevokedKeys(site string) []object.Digest {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.revokedKeys[site]
}

// GetTrustUpdate returns this node's possibly stale view of the trust chain and of the revoked robots of site.
func (s *Store) GetTrustUpdate(site string) (update protocol.TrustUpdate) {
	if s.trust.mirror != nil {
		update.Chain = s.trust.mirror.Get(trustChainKey).Value
	}
	if keys := s.trust.listRevokedKeys(site); len(keys) > 0 {
		update.Revocations = protocol.Sign(s.signer, protocol.RevocationList{Site: site, Keys: keys})
	}
	return update
}

// WaitForTrustChange returns once the version of GetTrustUpdate differs from known, or ctx ends.
func (s *Store) WaitForTrustChange(ctx context.Context, site string, known protocol.TrustVersion) error {
	return s.trust.changed.WaitUntil(ctx, func() bool { return s.GetTrustUpdate(site).Version() != known })
}
