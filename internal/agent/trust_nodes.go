package agent

// What a robot refuses once it has learned that a node was removed: that node's signatures, its TLS certificate, and the
// robot certificates that it could still issue.

import (
	"context"
	"crypto/x509"
	"fmt"
	"slices"

	"github.com/cenkalti/backoff/v5"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// revokeNodeKeys applies the revoked nodes of a verified list. Their keys count as retired, so the records that the robot has
// stored stay usable, and its leader has the registry sign them again. It does not modify the slices of i.
func (i *identity) revokeNodeKeys(list protocol.RevocationList) {
	for _, key := range list.NodeKeys {
		i.addRevokedKey(key)
		i.UnlistedKeyNumbers = slices.DeleteFunc(slices.Clone(i.UnlistedKeyNumbers), func(number int) bool { return number == key.Number })
	}
	for _, number := range list.CertificateNumbers {
		if !slices.Contains(i.RevokedCertificateNumbers, number) {
			i.RevokedCertificateNumbers = append(slices.Clip(i.RevokedCertificateNumbers), number)
		}
	}
	for _, key := range list.EnrolledKeys {
		if !slices.Contains(i.EnrolledKeys, key) {
			i.EnrolledKeys = append(slices.Clip(i.EnrolledKeys), key)
		}
	}
	i.retireRevokedKeys()
}

// applyRevokedNodes applies a valid record of an archive, and relays it if it revokes another node. It does not modify the slices of i.
func (i *identity) applyRevokedNodes(signed protocol.Signed[protocol.RevokedNodes]) {
	if signed.IsZero() {
		return
	}
	revoked, err := signed.Verify(i.Enrollment.Trust)
	if err != nil {
		return
	}
	for _, key := range revoked.Keys {
		if !i.isKeyNumberRevoked(key.Number) {
			i.UnlistedKeyNumbers, i.Enrollment.Update.RevokedNodes = append(slices.Clip(i.UnlistedKeyNumbers), key.Number), signed
		}
		i.addRevokedKey(key)
	}
	i.retireRevokedKeys()
}

func (i *identity) addRevokedKey(key protocol.NodeKey) {
	if !protocol.ContainsKey(i.RevokedNodeKeys, key.Key) {
		i.RevokedNodeKeys = append(slices.Clip(i.RevokedNodeKeys), key)
	}
}

// retireRevokedKeys also revokes the other keys of a revoked number. The registry does not list the key of a rotation that
// no node has announced, but the removed machine may have received it, and can announce it.
func (i *identity) retireRevokedKeys() {
	for _, key := range i.Enrollment.Trust.ListNodeKeys() {
		if i.isKeyNumberRevoked(key.Number) {
			i.addRevokedKey(key)
		}
	}
	i.Enrollment.Trust = i.Enrollment.Trust.RetireKeys(i.RevokedNodeKeys)
}

func (i *identity) isKeyNumberRevoked(number int) bool {
	return slices.ContainsFunc(i.RevokedNodeKeys, func(key protocol.NodeKey) bool { return key.Number == number })
}

func (i *identity) isSignedByRevokedNode(list protocol.Signed[protocol.RevocationList]) bool {
	_, err := list.Verify(i.Enrollment.Trust.WithNodeKeys(i.RevokedNodeKeys))
	return err == nil
}

// verifyNode implements client.Config.VerifyNode. A removed machine at one of the robot's endpoints would otherwise receive
// its tokens, and could enroll it with other keys.
func (i *identity) verifyNode(leaf *x509.Certificate) error {
	// The retirement of the shared key also ends those certificates, and any number that a thief of that key has listed.
	isCertificateRevoked := i.Enrollment.Trust.HasSharedKey() && slices.Contains(i.RevokedCertificateNumbers, protocol.ParseCertificateNumber(leaf))
	if number := protocol.ParseKeyNumber(leaf); i.isKeyNumberRevoked(number) || isCertificateRevoked {
		return fmt.Errorf("node %q with key number %d was removed from the registry", leaf.Subject.CommonName, number)
	}
	return nil
}

func (k *trustStore) verifyNode(leaf *x509.Certificate) error {
	err := k.current.Load().verifyNode(leaf)
	if err != nil {
		select {
		case k.nodeRefusals <- struct{}{}:
		default:
		}
	}
	return err
}

// reportRevokedNodes returns the robot's lists whenever it has refused a node, until ctx ends. A restore from an outdated copy of
// the secrets can give current nodes revoked numbers, and only a robot can tell them.
func (k *trustStore) reportRevokedNodes(ctx context.Context) {
	config := k.config
	config.Registry.Token, config.Registry.VerifyNode = "", nil
	delays := backoff.NewExponentialBackOff()
	delays.InitialInterval, delays.MaxInterval = trustRetryInterval, maxRenewalInterval
	for {
		select {
		case <-ctx.Done():
			return
		case <-k.nodeRefusals:
		}
		if _, err := callRegistry(ctx, config, protocol.ReturnRevocations, k.current.Load().listRevocationLists()); err != nil {
			k.config.Logger.Debug("return the revocation lists", "error", err)
		}
		_ = notify.Sleep(ctx, delays.NextBackOff()) // The only error is that of ctx.
	}
}

// verifyEndorsement accepts any certificate until a list has revoked a node, because those of release 3 have no endorsement.
func (i *identity) verifyEndorsement(leaf *x509.Certificate) error {
	unlistedKeys := slices.DeleteFunc(slices.Clone(i.RevokedNodeKeys), func(key protocol.NodeKey) bool { return !slices.Contains(i.UnlistedKeyNumbers, key.Number) })
	if len(unlistedKeys) == len(i.RevokedNodeKeys) {
		return nil
	}
	trust := i.Enrollment.Trust
	return protocol.VerifyEndorsement(leaf, trust.WithNodeKeys(append(trust.ListNodeKeys(), unlistedKeys...)))
}

func (i *identity) hasEndorsedCertificate() bool {
	leaf, err := x509.ParseCertificate(i.Enrollment.Certificate)
	return err == nil && i.verifyEndorsement(leaf) == nil
}

// verifyPeerIssuer implements peer.Config.VerifyIssuer. A robot that the registry has listed needs no new certificate.
func (k *trustStore) verifyPeerIssuer(leaf *x509.Certificate) error {
	current := k.current.Load()
	if slices.Contains(current.EnrolledKeys, protocol.ComputeRobotKeyPrefix(leaf.RawSubjectPublicKeyInfo)) {
		return nil
	}
	return current.verifyEndorsement(leaf)
}
