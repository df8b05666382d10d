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
	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/transport"
)

const (
	// maxRenewalInterval limits the uplink traffic of a robot whose renewal keeps failing.
	maxRenewalInterval = time.Hour
	// urgentRenewalInterval replaces it while the robot's sessions are refused, after a restore, and while a robot
	// that isExcludedFromSite cannot reach the registry.
	urgentRenewalInterval = 30 * time.Second
)

// errIdentityChanged ends a robot whose key, name or site has changed. The daemon starts it again.
var errIdentityChanged = errors.New("the robot has enrolled again")

var errEnrolledElsewhere = protocol.Errorf(protocol.CodeConflict, "duplicate identity: the robot's key is enrolled under another name or at another site")

// maintainIdentity renews or replaces the robot's enrollment whenever that is needed. It returns errIdentityChanged,
// or nil when ctx ends.
func (k *trustStore) maintainIdentity(ctx context.Context) error {
	k.saveIfChanged()

	delays := backoff.NewExponentialBackOff()
	delays.MaxInterval = maxRenewalInterval
	for k.changed.WaitUntil(ctx, k.needsRegistry) == nil {
		inputs := k.getRenewalInputs()
		err := k.updateIdentity(ctx)
		switch {
		case errors.Is(err, errIdentityChanged):
			return err
		case errors.Is(err, errKeyOfOtherMachine):
			k.config.Logger.Warn("the robot enrolls separately", "error", err)
			k.setNextKey(generateKeySeed(), false)
		case err != nil && ctx.Err() == nil:
			k.config.Logger.Warn("renew the robot's identity", "error", err)
		case !k.needsRegistry():
			delays.Reset()
		}
		delay := delays.NextBackOff()
		if inputs.isExcludedFromSite && isRegistryUnavailable(err) {
			delay = min(delay, urgentRenewalInterval)
		}
		if k.waitForRetry(ctx, delay, inputs) != nil {
			break
		}
	}
	return nil
}

// renewalInputs change when a failed renewal is worth repeating.
type renewalInputs struct {
	refusalCount, counterFloor uint64
	isExcludedFromSite         bool
}

func (k *trustStore) getRenewalInputs() renewalInputs {
	return renewalInputs{k.refusalCount.Load(), k.current.Load().getRevocationList().CounterFloor, k.isExcludedFromSite()}
}

// isExcludedFromSite reports whether the robot cannot join its configured site until it enrolls or replaces a retired certificate.
func (k *trustStore) isExcludedFromSite() bool {
	current := k.current.Load()
	return k.needsEnrollment() || !current.hasCertificateFrom(current.Enrollment.Trust.Authorities)
}

// waitForRetry waits for delay, or for only urgentRenewalInterval once previous is outdated. It returns the error of ctx.
func (k *trustStore) waitForRetry(ctx context.Context, delay time.Duration, previous renewalInputs) error {
	timeout, cancel := context.WithTimeout(ctx, delay)
	defer cancel()
	if notify.Sleep(timeout, urgentRenewalInterval) == nil {
		_ = k.changed.WaitUntil(timeout, func() bool { return k.getRenewalInputs() != previous }) // The timeout also ends the wait.
	}
	return ctx.Err()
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
	hasCurrentCertificate := current.hasNewestCertificate() && current.hasEndorsedCertificate()
	return k.isUnconfirmed.Load() || !hasCurrentCertificate || current.ConfirmedFloor < current.getRevocationList().CounterFloor
}

func (k *trustStore) updateIdentity(ctx context.Context) error {
	if k.needsEnrollment() {
		return k.replaceEnrollment(ctx)
	}

	err := k.renewIdentity(ctx)
	if !isRegistryUnavailable(err) {
		k.isUnconfirmed.Store(false)
	}
	if coordinator.IsRefusal(err) {
		k.refusal.Store(&err)
	}
	// The first time, this robot may have lost the answer to its own enrollment, or its disk may be an older copy.
	if errors.Is(err, errEnrolledElsewhere) && hasProcessEnrolled.Load() {
		k.ReportDuplicate(false)
	}
	if isReplaced := protocol.HasCode(err, protocol.CodeUnauthenticated) || protocol.HasCode(err, protocol.CodeConflict); isReplaced && !k.isSiteTokenRefused.Load() {
		return errors.Join(err, k.replaceEnrollment(ctx))
	}
	return err
}

// describeRefusal returns why the registry does not list this robot, or "". k may be nil.
func (k *trustStore) describeRefusal() string {
	if k == nil {
		return ""
	}
	if err := k.refusal.Load(); err != nil {
		return fmt.Sprint("the registry refuses this robot: ", *err)
	}
	return ""
}

// replaceEnrollment enrolls with the site token, and returns errIdentityChanged if that succeeds.
func (k *trustStore) replaceEnrollment(ctx context.Context) error {
	enrolled, err := k.current.Load().enrollRobot(ctx, k.config)
	if err != nil {
		if k.isSiteTokenRefused.Store(coordinator.IsRefusal(err)); k.isSiteTokenRefused.Load() && k.current.Load().IsKeyChangeOptional {
			k.setNextKey(nil, false)
		}
		return fmt.Errorf("enroll with a site token: %w", err)
	}
	return k.replaceIdentity(enrolled)
}

// replaceIdentity stores enrolled, and returns errIdentityChanged if that succeeds.
func (k *trustStore) replaceIdentity(enrolled *identity) error {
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
	return i.hasCertificateFrom(newestAuthority)
}

func (i *identity) hasCertificateFrom(authorities []byte) bool {
	chain, err := x509.ParseCertificates(i.Enrollment.Certificate)
	return err == nil && transport.VerifyChain(chain, newCertificatePool(authorities)) == nil
}

func (k *trustStore) renewIdentity(ctx context.Context) error {
	current := k.current.Load()
	request := protocol.RenewalRequest{
		Certificate: current.Enrollment.Certificate, TokenHash: protocol.HashToken(current.Enrollment.Token),
		StoreLocation: computeStoreLocation(k.config), FollowedTags: listFollowedTags(k.config),
		Revocations: current.listRevocationLists(),
	}
	request.AcceptsChanges, request.ConfirmedFloor, request.IsFirstOfProcess = true, current.ConfirmedFloor, !hasProcessEnrolled.Load()
	if current.isDuplicate() {
		request.StoreLocation = current.StoreLocation // The enrollment describes the other robot.
	} else {
		request.Machine = describeMachine(k.config)
	}
	heldRecords := listHeldWithdrawals(k.config)
	for _, record := range heldRecords {
		request.HeldRecordIDs = append(request.HeldRecordIDs, protocol.ComputeRecordID(record))
	}
	signer := protocol.Signer{ClusterID: current.Enrollment.Trust.ClusterID, Key: current.getKey()}
	config := k.config
	config.Registry.Token = "" // The site token may be revoked.
	renewal, err := callRegistry(ctx, config, protocol.RenewIdentity, protocol.Sign(signer, request))
	if err != nil {
		return fmt.Errorf("request a certificate: %w", err)
	}
	if renewal.IsKeyOfOtherMachine {
		return errKeyOfOtherMachine
	}
	if renewal.IsEnrolledElsewhere {
		return errEnrolledElsewhere
	}
	if renewal.CounterFloor > request.ConfirmedFloor {
		if err := returnWithdrawals(ctx, config, heldRecords, renewal.CounterFloor, signer, request); err != nil {
			return err
		}
	}
	return k.applyRenewal(request, renewal)
}

func (k *trustStore) applyRenewal(request protocol.RenewalRequest, renewal protocol.Renewal) error {
	hasProcessEnrolled.Store(true)
	k.refusal.Store(nil)
	k.config.Logger.Debug("renewed the robot's identity", "name", renewal.Robot, "has_stored_machine", renewal.HasStoredMachine)
	if renewal.CounterFloor > request.ConfirmedFloor { // An unfinished restore may have refused the site token.
		k.isSiteTokenRefused.Store(false)
	}

	renamed := *k.current.Load()
	if renamed.recordRenewal(request, renewal); renamed.Enrollment.Robot != k.current.Load().Enrollment.Robot {
		renamed.Enrollment.FormerNames = nil
		return k.replaceIdentity(&renamed)
	}
	k.repeatStatus() // The registry has ignored the reports of a robot that it did not list.
	return k.modifyIdentity(func(next *identity) { next.recordRenewal(request, renewal) })
}

func (i *identity) recordRenewal(request protocol.RenewalRequest, renewal protocol.Renewal) {
	i.Enrollment.Certificate, i.ConfirmedFloor = renewal.Certificate, max(i.ConfirmedFloor, renewal.CounterFloor)
	if i.ConfirmedFloor >= i.getRevocationList().CounterFloor {
		i.EarlierRevocations = nil
	}
	i.Enrollment.Robot, i.StoreLocation = renewal.Robot, request.StoreLocation
	if i.Machine = (protocol.Machine{}); renewal.HasStoredMachine {
		i.Machine = request.Machine
	}
}

// ReportUnknownToken implements coordinator.TrustStore.
func (k *trustStore) ReportUnknownToken() {
	k.refusalCount.Add(1)
	k.requestRenewal()
}

func (k *trustStore) requestRenewal() {
	k.isUnconfirmed.Store(true)
	k.changed.Broadcast()
}

// ReportDuplicate implements coordinator.TrustStore.
func (k *trustStore) ReportDuplicate(isOtherACopy bool) {
	if !k.isDuplicate() {
		k.config.Logger.Warn("duplicate identity: another robot has the same key, so this robot enrolls separately")
		k.setNextKey(generateKeySeed(), isOtherACopy)
	}
}

func (k *trustStore) isDuplicate() bool { return k.current.Load().isDuplicate() }

func (k *trustStore) setNextKey(seed []byte, isOptional bool) {
	if err := k.modifyIdentity(func(next *identity) { next.NextKeySeed, next.IsKeyChangeOptional = seed, isOptional }); err != nil {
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
		k.requestRenewal()
	} else if !isFirst {
		k.ReportDuplicate(false)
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
		self.Agent.Version, self.Agent.Platform, self.Agent.IsDuplicate = r.trustStore.config.Version, r.trustStore.config.Platform, current.isDuplicate()
		self.Agent.FeatureLevel = protocol.CurrentFeatureLevel
		self.KeyID = protocol.ComputeKeyID(protocol.EncodeRobotKey(current.getKey()))
	})
}
