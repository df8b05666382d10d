package agent

import (
	"context"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cenkalti/backoff/v5"

	"github.com/wisp-registry/wisp/internal/agent/coordinator"
	"github.com/wisp-registry/wisp/internal/agent/site"
	"github.com/wisp-registry/wisp/internal/notify"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/transport"
)

// maxRenewalInterval limits the uplink traffic of a robot whose renewal keeps failing.
const maxRenewalInterval = time.Hour

// errIdentityChanged ends a robot whose key, name or site has changed. The daemon starts it again.
var errIdentityChanged = errors.New("the robot has enrolled again")

// maintainIdentity renews or replaces the robot's enrollment whenever that is needed. It returns errIdentityChanged,
// or nil when ctx ends.
func (k *trustStore) maintainIdentity(ctx context.Context) error {
	k.saveIfChanged()

	delays := backoff.NewExponentialBackOff()
	delays.MaxInterval = maxRenewalInterval
	for k.changed.WaitUntil(ctx, k.needsRegistry) == nil {
		err := k.updateIdentity(ctx)
		switch {
		case errors.Is(err, errIdentityChanged):
			return err
		case err != nil && ctx.Err() == nil:
			k.config.Logger.Warn("renew the robot's identity", "error", err)
		case !k.needsRegistry():
			delays.Reset()
		}
		if notify.Sleep(ctx, delays.NextBackOff()) != nil {
			break
		}
	}
	return nil
}

func (k *trustStore) saveIfChanged() {
	k.writeLock.Lock()
	defer k.writeLock.Unlock()
	if current := k.current.Load(); current.isUnsaved {
		if err := current.writeFile(getIdentityPath(k.config.DataDirectory)); err != nil {
			k.config.Logger.Warn("save the robot's identity", "error", err)
		}
	}
}

func (k *trustStore) needsRegistry() bool { return k.needsEnrollment() || k.needsRenewal() }

func (k *trustStore) needsEnrollment() bool {
	return !k.isSiteTokenRefused.Load() && k.current.Load().needsEnrollment(k.config)
}

func (k *trustStore) needsRenewal() bool {
	current := k.current.Load()
	return k.isUnconfirmed.Load() || !current.hasNewestCertificate() || current.ConfirmedFloor < current.getRevocationList().CounterFloor
}

func (k *trustStore) updateIdentity(ctx context.Context) error {
	if k.needsEnrollment() {
		return k.replaceEnrollment(ctx)
	}

	err := k.renewIdentity(ctx)
	if !protocol.IsRetryable(err) {
		k.isUnconfirmed.Store(false)
	}
	if isReplaced := protocol.HasCode(err, protocol.CodeUnauthenticated) || protocol.HasCode(err, protocol.CodeConflict); isReplaced && !k.isSiteTokenRefused.Load() {
		return errors.Join(err, k.replaceEnrollment(ctx))
	}
	return err
}

// replaceEnrollment enrolls with the site token, and returns errIdentityChanged if that succeeds.
func (k *trustStore) replaceEnrollment(ctx context.Context) error {
	enrolled, err := k.current.Load().enrollRobot(ctx, k.config)
	if err != nil {
		k.isSiteTokenRefused.Store(coordinator.IsRefusal(err))
		return fmt.Errorf("enroll with a site token: %w", err)
	}

	k.writeLock.Lock()
	defer k.writeLock.Unlock()
	if err := enrolled.writeFile(getIdentityPath(k.config.DataDirectory)); err != nil {
		return err
	}
	k.isReplaced = true
	return errIdentityChanged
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
	current := k.current.Load()
	request := protocol.RenewalRequest{
		Certificate: current.Enrollment.Certificate, TokenHash: protocol.HashToken(current.Enrollment.Token),
		StoreLocation: computeStoreLocation(k.config), FollowedTags: listFollowedTags(k.config),
		Revocations: slices.Concat(current.EarlierRevocations, []protocol.Signed[protocol.RevocationList]{current.Enrollment.Update.Revocations}),
	}
	signer := protocol.Signer{ClusterID: current.Enrollment.Trust.ClusterID, Key: current.getKey()}
	config := k.config
	config.Registry.Token = "" // The site token may be revoked.
	renewal, err := callRegistry(ctx, config, protocol.RenewIdentity, protocol.Sign(signer, request))
	if err != nil {
		return fmt.Errorf("request a certificate: %w", err)
	}

	return k.modifyIdentity(func(next *identity) {
		next.Enrollment.Certificate, next.ConfirmedFloor = renewal.Certificate, max(next.ConfirmedFloor, renewal.CounterFloor)
		if next.ConfirmedFloor >= next.getRevocationList().CounterFloor {
			next.EarlierRevocations = nil
		}
	})
}

// ReportUnknownToken implements coordinator.TrustStore.
func (k *trustStore) ReportUnknownToken() {
	k.isUnconfirmed.Store(true)
	k.changed.Broadcast()
}

// ReportDuplicate implements coordinator.TrustStore.
func (k *trustStore) ReportDuplicate() {
	if k.current.Load().isDuplicate() {
		return
	}
	k.config.Logger.Warn("duplicate identity: another robot has the same key, so this robot enrolls separately")
	if err := k.modifyIdentity(func(next *identity) { next.NextKeySeed = generateKeySeed() }); err != nil {
		k.config.Logger.Warn("save the robot's identity", "error", err)
	}
}

// IsReplacingKey implements coordinator.TrustStore.
func (k *trustStore) IsReplacingKey() bool {
	return k.current.Load().isDuplicate() && k.needsEnrollment()
}

// handleNamesake implements peer.Config.HandleNamesake. Of two robots with one key, one enrolls again. With different
// keys, both ask the registry, which refuses one.
func (k *trustStore) handleNamesake(publicKey []byte, isFirst bool) {
	if !slices.Equal(publicKey, protocol.EncodeRobotKey(k.current.Load().getKey())) {
		k.ReportUnknownToken()
	} else if !isFirst {
		k.ReportDuplicate()
	}
}

// publishAgent keeps the robot's description current at its site until ctx ends.
func (r *robot) publishAgent(ctx context.Context) {
	_ = r.trustStore.changed.WaitUntil(ctx, func() bool { // The only error is that of ctx.
		r.publishAgentOnce()
		return false
	})
}

func (r *robot) publishAgentOnce() {
	current := r.trustStore.current.Load()
	r.coordinator.Publish(func(self *site.Member) {
		self.Agent = protocol.AgentInfo{Version: r.trustStore.config.Version, Platform: r.trustStore.config.Platform, IsDuplicate: current.isDuplicate()}
		self.KeyID = protocol.ComputeKeyID(protocol.EncodeRobotKey(current.getKey()))
	})
}
