package metadata

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/x509"
	"slices"

	"github.com/wisp-registry/wisp/internal/base/notify"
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
	initialTrust protocol.Trust
	// certificateNumber is this node's.
	certificateNumber int
	chains            *kv.Table[protocol.TrustChain]
	// trustMirror is nil until PublishTrustChain.
	trustMirror *kv.Mirror[protocol.TrustChain]
}

// PublishTrustChain records chain unless a longer one is recorded, so that every node announces new keys before
// any node uses them. Call it once, before the other methods that concern trust.
func (s *TrustStore) PublishTrustChain(ctx context.Context, chain protocol.TrustChain) (err error) {
	if err := s.extendChain(ctx, chain); err != nil {
		return err
	}
	if s.trustMirror, err = kv.NewMirror(ctx, s.chains); err != nil {
		return err
	}
	s.trustMirror.Observe(func(kv.Record[protocol.TrustChain]) { s.store.Robots.identities.trustChanged.Broadcast() })
	return nil
}

// AnnounceKeyNumber publishes the shortest valid prefix of chain that has a key of number, if there is one. Robots learn of a
// revoked number only by its announced key, and neither an edge nor a node that never starts calls PublishTrustChain.
func (s *TrustStore) AnnounceKeyNumber(ctx context.Context, number int, chain protocol.TrustChain) error {
	for trust := s.initialTrust; len(trust.KeyNumbers) > 0 && trust.Number < len(chain) && !slices.Contains(trust.KeyNumbers, number); {
		next := trust.ApplyChain(chain[:trust.Number+1])
		if next.Number == trust.Number {
			return protocol.Errorf(protocol.CodeConflict, "key change %d of the request does not follow the cluster's: use a current copy of the cluster directory", trust.Number+1)
		}
		if trust = next; slices.Contains(trust.KeyNumbers, number) {
			return cmp.Or(s.extendChain(ctx, chain[:trust.Number]), s.trustMirror.Sync(ctx))
		}
	}
	return nil
}

func (s *TrustStore) extendChain(ctx context.Context, chain protocol.TrustChain) error {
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
		return protocol.Errorf(protocol.CodeConflict, "this node's keys (trust number %d) and the cluster's (trust number %d) were rotated from different copies of the cluster directory", len(chain), len(recorded))
	}
	return nil
}

func haveCommonHistory(left, right protocol.TrustChain) bool {
	length := min(len(left), len(right))
	return length == 0 || slices.Equal(left[length-1].Signature, right[length-1].Signature)
}

func (s *TrustStore) getChain() protocol.TrustChain {
	if s.trustMirror == nil {
		return nil
	}
	return s.trustMirror.Get(trustChainKey).Value
}

// getAnnouncedTrust includes rotations with which only other nodes have been restarted.
func (s *TrustStore) getAnnouncedTrust() protocol.Trust {
	return s.initialTrust.ApplyChain(s.getChain())
}

// GetTrust returns this node's possibly stale view of the keys that robots trust. Those of revoked nodes are retired in it.
func (s *TrustStore) GetTrust() protocol.Trust {
	return s.getAnnouncedTrust().RetireKeys(s.ListRevokedKeys())
}

// ListRevokedKeys returns the signing keys that no retirement has ended and whose numbers are revoked.
func (s *TrustStore) ListRevokedKeys() []protocol.NodeKey {
	keys, _ := s.listRevokedKeys()
	return keys
}

// listRevokedKeys is ListRevokedKeys with the revision of the latest revocation.
func (s *TrustStore) listRevokedKeys() (keys []protocol.NodeKey, revision int64) {
	numbers, revision := s.store.Nodes.listRevokedNumbers()
	if len(numbers) == 0 {
		return nil, 0
	}
	return slices.DeleteFunc(s.getAnnouncedTrust().ListNodeKeys(), func(key protocol.NodeKey) bool { return !slices.Contains(numbers, key.Number) }), revision
}

// listRevokedCertificates returns protocol.RevocationList.CertificateNumbers.
func (s *TrustStore) listRevokedCertificates() []int {
	numbers := s.store.Nodes.ListRevokedNumbers()
	if len(numbers) == 0 || !s.getAnnouncedTrust().HasSharedKey() {
		return nil
	}
	slices.Sort(numbers)
	return numbers
}

// IsOwnKeyRevoked reports whether robots refuse this node's signatures or its certificate.
func (s *TrustStore) IsOwnKeyRevoked() bool {
	keys := s.ListRevokedKeys()
	isKeyRevoked := len(keys) > 0 && protocol.ContainsKey(keys, s.signer.Key.Public().(ed25519.PublicKey))
	return isKeyRevoked || slices.Contains(s.listRevokedCertificates(), s.certificateNumber)
}

// VerifyEndorsement refuses a robot's certificate that a revoked node may have issued. It accepts any certificate while
// no key is revoked, because those of release 3 have no endorsement.
func (s *TrustStore) VerifyEndorsement(certificate *x509.Certificate) error {
	if len(s.ListRevokedKeys()) == 0 {
		return nil
	}
	return protocol.VerifyEndorsement(certificate, s.GetTrust())
}

// GetTrustUpdate returns this node's possibly stale view of the trust chain and of the revocations that site holds.
func (s *TrustStore) GetTrustUpdate(site string) protocol.TrustUpdate {
	update := protocol.TrustUpdate{Chain: s.getChain()}
	list := s.store.Robots.identities.buildRevocationList(site)
	s.store.Sites.addAccess(&list)
	keys, revision := s.listRevokedKeys()
	list.NodeKeys, list.Revision = keys, list.Revision+revision // A sum rises with each of the mirrors.
	list.CertificateNumbers = s.listRevokedCertificates()
	if len(keys) > 0 {
		for _, robot := range s.store.Robots.ListRobots(site) {
			if robot.IsActive() {
				list.EnrolledKeys = append(list.EnrolledKeys, protocol.ComputeRobotKeyPrefix(robot.PublicKey))
			}
		}
	}
	if s.initialTrust.Number > 0 {
		copy(list.RotationID[:], s.initialTrust.UpdateKey)
	}

	// A robot would keep a list with a revoked signature, because its TrustVersion is that of the other nodes' list.
	if isEmpty := list.Revision == 0 && list.CounterFloor == 0; !isEmpty && !s.IsOwnKeyRevoked() {
		update.Revocations = protocol.Sign(s.signer, list)
	}
	return update
}

// WatchTrustVersion returns the version of GetTrustUpdate, and subscribes watcher to the changes that site should receive at once.
func (s *TrustStore) WatchTrustVersion(watcher *notify.Watcher, site string) protocol.TrustVersion {
	watcher.Subscribe(&s.store.Robots.identities.trustChanged)
	s.store.Robots.SubscribeToRobots(watcher, site)
	return s.GetTrustUpdate(site).Version()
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

// IsChainUnproven reports whether a robot's chain of chainLength has key changes that are neither published nor proved.
func (s *TrustStore) IsChainUnproven(chainLength int) bool {
	return chainLength > len(s.getChain()) && chainLength > len(s.GetRobotTrustSignatures())
}

func (s *TrustStore) extendsTrustChain(chain protocol.TrustChain) bool {
	published := s.trustMirror.Get(trustChainKey).Value
	return len(chain) > len(published) && haveCommonHistory(chain, published)
}
