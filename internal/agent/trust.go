package agent

import (
	"context"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cenkalti/backoff/v5"

	"github.com/wisp-registry/wisp/internal/agent/peer"
	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/notify"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/transport"
)

const (
	// trustTopic carries a protocol.TrustUpdate. Its name includes the format version.
	trustTopic         = "trust/v1"
	trustRetryInterval = 5 * time.Second
	// maxRenewalInterval limits the uplink traffic of a robot whose renewal keeps failing.
	maxRenewalInterval = time.Hour
)

// trustStore applies key rotations and revocations to an enrolled robot's identity, relays them to its peers,
// and renews its certificate. It implements coordinator.TrustStore and is safe for concurrent use.
type trustStore struct {
	config Config
	// mesh is set before any update is applied.
	mesh *peer.Mesh
	// current is replaced, under writeLock, and never modified.
	current   atomic.Pointer[identity]
	writeLock sync.Mutex
	changed   notify.Signal

	isTokenUnknown atomic.Bool
}

func newTrustStore(config Config, enrolled *identity) *trustStore {
	k := &trustStore{config: config}
	k.current.Store(enrolled)
	k.config.Registry.GetRoots = func() *x509.CertPool { return k.current.Load().selectRegistryRoots(config.Registry.Roots) }
	return k
}

// selectRegistryRoots prefers rotated authorities to the CA file. System roots, given as nil, are not replaced.
func (i *identity) selectRegistryRoots(configured *x509.CertPool) *x509.CertPool {
	if trust := i.Enrollment.Trust; configured != nil && trust.Number > 0 {
		return newCertificatePool(trust.RegistryAuthorities)
	}
	return configured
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

func (k *trustStore) ReportUnknownToken() {
	k.isTokenUnknown.Store(true)
	k.changed.Broadcast()
}

func (k *trustStore) ApplyUpdate(update protocol.TrustUpdate) error {
	return k.modifyIdentity(func(next *identity) { next.applyUpdate(update, true) })
}

// applyUpdate does not modify the slices of i. A list that revokes no further robot replaces the relayed one
// only if it is from the registry, so that robots do not pass lists back and forth.
func (i *identity) applyUpdate(update protocol.TrustUpdate, isFromRegistry bool) {
	enrollment := &i.Enrollment
	previousNumber := enrollment.Trust.Number
	if enrollment.Trust = enrollment.Trust.ApplyChain(update.Chain); enrollment.Trust.Number > previousNumber {
		enrollment.Update.Chain = slices.Concat(enrollment.Update.Chain, update.Chain[previousNumber:enrollment.Trust.Number])
	}
	list, err := update.Revocations.Verify(enrollment.Trust)
	if err != nil || list.Site != enrollment.Site {
		return
	}
	added := slices.DeleteFunc(list.Keys, i.isRevoked)
	if len(added) > 0 || isFromRegistry {
		i.RevokedKeys, enrollment.Update.Revocations = slices.Concat(i.RevokedKeys, added), update.Revocations
	}
}

// modifyIdentity persists new keys before they are used, because records that they verify are persisted too.
// Other changes apply even if the disk is full.
func (k *trustStore) modifyIdentity(modify func(*identity)) error {
	k.writeLock.Lock()
	defer k.writeLock.Unlock()
	previous := k.current.Load()
	next := *previous
	if modify(&next); slices.Equal(protocol.Marshal(next), protocol.Marshal(previous)) {
		return nil
	}
	err := next.writeFile(getIdentityPath(k.config.DataDirectory))
	if err == nil || next.Enrollment.Trust.Number == previous.Enrollment.Trust.Number {
		k.current.Store(&next)
		k.publishIdentity()
		k.config.Logger.Info("updated the robot's credentials", "trust_number", next.Enrollment.Trust.Number, "revoked_robot_count", len(next.RevokedKeys))
	}
	return err
}

func (k *trustStore) publishIdentity() {
	current := k.current.Load()
	k.mesh.SetCredentials(current.buildCertificate(), newCertificatePool(current.Enrollment.Trust.Authorities), current.RevokedKeys)
	k.mesh.SetState(trustTopic, protocol.Marshal(current.Enrollment.Update))
	k.changed.Broadcast()
}

// followPeers applies the updates that peers publish, until ctx ends.
func (k *trustStore) followPeers(ctx context.Context) {
	for ctx.Err() == nil {
		changed := k.mesh.Changed(trustTopic)
		var retry <-chan time.Time
		for _, member := range k.mesh.Members() {
			var update protocol.TrustUpdate
			if protocol.Unmarshal(member.States[trustTopic], &update) != nil || update.Subtract(k.GetUpdate().Version()) == nil {
				continue
			}
			if err := k.modifyIdentity(func(next *identity) { next.applyUpdate(update, false) }); err != nil {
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

// renewWhenNeeded contacts the registry after a rotation of the robot CA, and when the registry does not know
// the robot's token. It returns when ctx ends.
func (k *trustStore) renewWhenNeeded(ctx context.Context) {
	delays := backoff.NewExponentialBackOff()
	delays.MaxInterval = maxRenewalInterval
	isNeeded := func() bool { return k.isTokenUnknown.Swap(false) || !k.current.Load().hasNewestCertificate() }
	for k.changed.WaitUntil(ctx, isNeeded) == nil {
		if err := k.renewIdentity(ctx); err == nil && k.current.Load().hasNewestCertificate() {
			delays.Reset()
		} else if err != nil && !errors.Is(err, context.Canceled) {
			k.config.Logger.Warn("renew the robot's identity", "error", err)
		}
		if notify.Sleep(ctx, delays.NextBackOff()) != nil {
			return
		}
	}
}

func (i *identity) hasNewestCertificate() bool {
	var newestAuthority []byte
	for block, remainder := pem.Decode(i.Enrollment.Trust.Authorities); block != nil; block, remainder = pem.Decode(remainder) {
		newestAuthority = pem.EncodeToMemory(block)
	}
	chain, err := x509.ParseCertificates(i.Enrollment.Certificate)
	return err == nil && transport.VerifyChain(chain, newCertificatePool(newestAuthority)) == nil
}

func (k *trustStore) renewIdentity(ctx context.Context) error {
	registry, err := client.New(k.config.Registry)
	if err != nil {
		return err
	}
	defer registry.Close()
	current := k.current.Load()
	signer := protocol.Signer{ClusterID: current.Enrollment.Trust.ClusterID, Key: ed25519.NewKeyFromSeed(current.KeySeed)}
	request := protocol.RenewalRequest{Certificate: current.Enrollment.Certificate, TokenHash: protocol.HashToken(current.Enrollment.Token)}
	renewal, err := client.Call(ctx, registry, protocol.RenewIdentity, protocol.Sign(signer, request))
	if err != nil {
		return fmt.Errorf("request a certificate: %w", err)
	}
	return k.modifyIdentity(func(next *identity) { next.Enrollment.Certificate = renewal.Certificate })
}
