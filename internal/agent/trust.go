package agent

import (
	"context"
	"crypto/x509"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wisp-registry/wisp/internal/agent/peer"
	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/protocol"
)

const (
	// trustTopic carries a protocol.TrustUpdate. Its name includes the format version.
	trustTopic         = "trust/v1"
	trustRetryInterval = 5 * time.Second
)

// trustStore applies key rotations and revocations to an enrolled robot's identity, relays them to its peers,
// and keeps its enrollment valid. It implements coordinator.TrustStore and is safe for concurrent use.
type trustStore struct {
	config Config
	// mesh and repeatStatus, which is Coordinator.RepeatStatus, are set before any update is applied.
	mesh         *peer.Mesh
	repeatStatus func()
	// current is replaced, under writeLock, and never modified.
	current   atomic.Pointer[identity]
	writeLock sync.Mutex
	changed   notify.Signal

	// isReplaced, under writeLock, reports that the identity file holds a later enrollment than current.
	isReplaced bool
	// isUnconfirmed reports that the registry may not know the enrollment.
	isUnconfirmed atomic.Bool
	// isSiteTokenRefused reports that the configured token cannot enroll this robot.
	isSiteTokenRefused atomic.Bool
	// refusalCount counts the calls of ReportUnknownToken.
	refusalCount atomic.Uint64
	// nodeRefusals holds a value if the robot has refused a revoked node since it last returned its lists.
	nodeRefusals chan struct{}
	// refusal, unless nil, is the registry's final answer to the latest renewal.
	refusal atomic.Pointer[error]
}

// newTrustStore takes a config with the site token.
func newTrustStore(config Config, enrolled *identity) *trustStore {
	k := &trustStore{config: config, nodeRefusals: make(chan struct{}, 1)}
	k.current.Store(enrolled)
	for _, suffix := range []string{"", identityCopySuffix} { // An earlier release may have written the files.
		reserveIdentityGrowth(getIdentityPath(config.DataDirectory) + suffix)
	}
	k.isUnconfirmed.Store(!enrolled.isDuplicate() && enrolled.isDescriptionOutdated(config))
	k.config.Registry.GetClusterRoots = func() (current, all *x509.CertPool) { return k.current.Load().getClusterRoots() }
	k.config.Registry.VerifyNode = k.verifyNode
	return k
}

// getClusterRoots implements client.Config.GetClusterRoots. The first rotation lists the original authority too.
func (i *identity) getClusterRoots() (current, all *x509.CertPool) {
	if i.Enrollment.Trust.Number == 0 {
		return nil, nil
	}
	current = newCertificatePool(i.Enrollment.Trust.RegistryAuthorities)
	all = current.Clone()
	for _, signed := range i.Enrollment.Update.Chain {
		trust, _ := signed.DecodeUnverified() // It was verified before it was stored.
		all.AppendCertsFromPEM(trust.RegistryAuthorities)
	}
	return current, all
}

// newCertificatePool returns a pool that accepts nothing if authorities has no PEM certificate.
func newCertificatePool(authorities []byte) *x509.CertPool {
	pool := x509.NewCertPool()
	pool.AppendCertsFromPEM(authorities)
	return pool
}

func (k *trustStore) GetTrust() protocol.Trust { return k.current.Load().Enrollment.Trust }

func (k *trustStore) GetUpdate() protocol.TrustUpdate { return k.current.Load().Enrollment.Update }

func (k *trustStore) Changed() <-chan struct{} { return k.changed.Wait() }

func (k *trustStore) ApplyUpdate(update protocol.TrustUpdate) error {
	return k.modifyIdentity(func(next *identity) { next.applyUpdate(update, true) })
}

// applyChain applies the validly signed key changes of chain, which may come from anywhere.
func (k *trustStore) applyChain(chain protocol.TrustChain) error {
	return k.applyRelayedUpdate(protocol.TrustUpdate{Chain: chain})
}

// applyRelayedUpdate applies the validly signed parts of an update from a peer or an archive.
func (k *trustStore) applyRelayedUpdate(update protocol.TrustUpdate) error {
	return k.modifyIdentity(func(next *identity) { next.applyUpdate(update, false) })
}

// getRevocationList returns the list that the robot relays, which was verified before it was stored.
func (i *identity) getRevocationList() protocol.RevocationList {
	list, _ := i.Enrollment.Update.Revocations.DecodeUnverified() // It fails only without a list.
	return list
}

// listRevocationLists returns the lists that a registry which has lost writes may lack.
func (i *identity) listRevocationLists() []protocol.Signed[protocol.RevocationList] {
	return append(slices.Clip(i.EarlierRevocations), i.Enrollment.Update.Revocations)
}

// applyUpdate does not modify the slices or maps of i. A list replaces the relayed one only if it is from the registry
// or prefersList holds, so that robots do not pass lists back and forth.
func (i *identity) applyUpdate(update protocol.TrustUpdate, isFromRegistry bool) {
	enrollment := &i.Enrollment
	previousNumber := enrollment.Trust.Number
	if enrollment.Trust = enrollment.Trust.ApplyChain(update.Chain); enrollment.Trust.Number > previousNumber {
		enrollment.Update.Chain = slices.Concat(enrollment.Update.Chain, update.Chain[previousNumber:enrollment.Trust.Number])
	}
	i.retireRevokedKeys()
	i.applyRevokedNodes(update.RevokedNodes)
	list, err := update.Revocations.Verify(enrollment.Trust)
	if err != nil || list.Site != enrollment.Site {
		return
	}

	i.revokeNodeKeys(list)
	i.RevokedKeys = slices.Concat(i.RevokedKeys, slices.DeleteFunc(list.Keys, i.isRevoked))
	for name, floor := range list.Names {
		merged := map[string]uint64{}
		maps.Copy(merged, i.RevokedNames)
		merged[name], i.RevokedNames = max(merged[name], floor), merged
	}
	relayed := i.getRevocationList()
	if list.CounterFloor > relayed.CounterFloor && !enrollment.Update.Revocations.IsZero() {
		earlier := append(slices.Clone(i.EarlierRevocations), enrollment.Update.Revocations)
		i.EarlierRevocations = earlier[:min(len(earlier), protocol.MaxRevocationListCount-1)]
	}
	if isFromRegistry || i.prefersList(update.Revocations, list) {
		enrollment.Update.Revocations = update.Revocations
	}
}

// prefersList orders all lists, so that the robots of a site agree on one: by their age, then by their keys, of which the
// newest come first. A list of a revoked node comes last, because that node may have claimed any age.
func (i *identity) prefersList(signed protocol.Signed[protocol.RevocationList], list protocol.RevocationList) bool {
	trust, relayed := i.Enrollment.Trust, i.Enrollment.Update.Revocations
	isRevoked, isRelayedRevoked := i.isSignedByRevokedNode(signed), i.isSignedByRevokedNode(relayed)
	switch relayedList := i.getRevocationList(); {
	case isRevoked != isRelayedRevoked:
		return isRelayedRevoked
	case list.IsNewerThan(relayedList):
		return true
	case relayedList.IsNewerThan(list):
		return false
	default:
		return signed.FindSigningKey(trust) < relayed.FindSigningKey(trust)
	}
}

// modifyIdentity persists new keys before they are used, because records that they verify are persisted too.
// Other changes apply even if the disk is full.
func (k *trustStore) modifyIdentity(modify func(*identity)) error {
	k.writeLock.Lock()
	defer k.writeLock.Unlock()
	previous := k.current.Load()
	next := *previous
	if modify(&next); k.isReplaced || slices.Equal(protocol.Marshal(next), protocol.Marshal(previous)) {
		return nil
	}
	err := next.writeFile(getIdentityPath(k.config.DataDirectory))
	if err == nil || next.Enrollment.Trust.Number == previous.Enrollment.Trust.Number {
		k.current.Store(&next)
		k.publishIdentity()
		k.logChange(*previous, next)
	}
	return err
}

// logChange omits a change of only the relayed revocation list, which affects no credential of the site.
func (k *trustStore) logChange(previous, next identity) {
	previous.Enrollment.Update.Revocations = next.Enrollment.Update.Revocations
	if !slices.Equal(protocol.Marshal(next), protocol.Marshal(previous)) {
		k.config.Logger.Info("updated the robot's credentials", "trust_number", next.Enrollment.Trust.Number, "revoked_robot_count", len(next.RevokedKeys),
			"revoked_node_key_count", len(next.RevokedNodeKeys))
	}
}

func (k *trustStore) publishIdentity() {
	current := k.current.Load()
	k.mesh.SetCredentials(current.buildCertificate(), newCertificatePool(current.Enrollment.Trust.Authorities), current.RevokedKeys, current.RevokedNames)
	k.mesh.SetState(trustTopic, protocol.Marshal(current.Enrollment.Update))
	k.changed.Broadcast()
}

// followPeers applies the updates that peers publish, until ctx ends.
func (k *trustStore) followPeers(ctx context.Context) {
	for ctx.Err() == nil {
		changed := k.mesh.Changed(trustTopic)
		var retry <-chan time.Time
		isRead := map[string]bool{} // Members normally publish equal bytes.
		for _, member := range k.mesh.Members() {
			if isRead[string(member.States[trustTopic])] {
				continue
			}
			isRead[string(member.States[trustTopic])] = true
			var update protocol.TrustUpdate
			if protocol.Unmarshal(member.States[trustTopic], &update) != nil || isIncluded(update, k.GetUpdate()) {
				continue
			}
			if err := k.applyRelayedUpdate(update); err != nil {
				k.config.Logger.Warn("save a trust update", "error", err)
				retry = time.After(trustRetryInterval)
			}
		}
		select {
		case <-ctx.Done():
		case <-changed:
		case <-retry:
		}
	}
}

// isIncluded reports whether known has all of update, with the same signatures.
func isIncluded(update, known protocol.TrustUpdate) bool {
	hasRevokedNodes := update.RevokedNodes.IsZero() || slices.Equal(update.RevokedNodes.Payload, known.RevokedNodes.Payload)
	return hasRevokedNodes && len(update.Chain) <= len(known.Chain) && slices.Equal(update.Revocations.Signature, known.Revocations.Signature)
}
