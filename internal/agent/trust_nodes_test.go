package agent

import (
	"crypto/ed25519"
	"crypto/x509"
	"crypto/x509/pkix"
	"net/url"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/protocol"
)

// twoNodes are the keys of a cluster, from which the first node is removed.
type twoNodes struct {
	removed, remaining protocol.Signer
	trust              protocol.Trust
}

func generateTwoNodes() twoNodes {
	removedPublicKey, removedKey, _ := ed25519.GenerateKey(nil)
	remainingPublicKey, remainingKey, _ := ed25519.GenerateKey(nil)
	trust := protocol.Trust{}.WithNodeKeys([]protocol.NodeKey{{Number: 1, Key: removedPublicKey}, {Number: 2, Key: remainingPublicKey}})
	return twoNodes{protocol.Signer{Key: removedKey}, protocol.Signer{Key: remainingKey}, trust}
}

func (n twoNodes) newRobot() *identity {
	return &identity{FormatVersion: identityFormatVersion, KeySeed: generateKeySeed(), Enrollment: protocol.Enrollment{Site: "depot", Trust: n.trust}}
}

func (n twoNodes) announceRemoval(enrolledKeys ...protocol.RobotKeyPrefix) protocol.TrustUpdate {
	list := protocol.RevocationList{Site: "depot", Revision: 2, NodeKeys: n.trust.ListNodeKeys()[:1], EnrolledKeys: enrolledKeys}
	return protocol.TrustUpdate{Revocations: protocol.Sign(n.remaining, list)}
}

func (n twoNodes) requireRevocation(t *testing.T, robot *identity) {
	t.Helper()
	record := protocol.Sign(n.removed, protocol.TagRecord{Sequence: 1})
	_, err := record.Verify(robot.Enrollment.Trust)
	require.ErrorIs(t, err, protocol.ErrBadSignature)
	_, err = record.Verify(robot.Enrollment.Trust.WithRetiredKeys())
	require.NoError(t, err, "a stored record must stay usable")
	_, err = protocol.Sign(n.remaining, protocol.TagRecord{Sequence: 1}).Verify(robot.Enrollment.Trust)
	require.NoError(t, err)
	require.Greater(t, robot.Enrollment.Trust.CountChanges(), n.trust.CountChanges())
}

func TestNothingReadmitsARevokedNode(t *testing.T) {
	t.Parallel()
	nodes := generateTwoNodes()
	robot := nodes.newRobot()
	robot.applyUpdate(protocol.TrustUpdate{Revocations: protocol.Sign(nodes.removed, protocol.RevocationList{Site: "depot", Revision: 100})}, false)
	robot.applyUpdate(nodes.announceRemoval(), false)
	nodes.requireRevocation(t, robot)
	require.Equal(t, nodes.announceRemoval(), robot.Enrollment.Update, "the robot must relay the removal")

	counterRevocation := protocol.RevocationList{Site: "depot", Revision: 101, NodeKeys: nodes.trust.ListNodeKeys()[1:]}
	robot.applyUpdate(protocol.TrustUpdate{Revocations: protocol.Sign(nodes.removed, counterRevocation)}, false)
	nodes.requireRevocation(t, robot)

	// The robot enrolls again, with a restored registry that lacks the removal.
	robot.Enrollment.Trust = nodes.trust
	robot.applyUpdate(protocol.TrustUpdate{Revocations: protocol.Sign(nodes.remaining, protocol.RevocationList{Site: "depot", CounterFloor: 1})}, true)
	nodes.requireRevocation(t, robot)
}

func TestRevokedNodeCannotAnnounceARotationThatItHasReceived(t *testing.T) {
	t.Parallel()
	nodes, rotated := generateTwoNodes(), generateTwoNodes()
	updatePublicKey, updateKey, _ := ed25519.GenerateKey(nil)
	nodes.trust.UpdateKey, rotated.trust.Number = updatePublicKey, 1
	robot := nodes.newRobot()
	robot.applyUpdate(nodes.announceRemoval(), false)
	robot.applyUpdate(protocol.TrustUpdate{Chain: protocol.TrustChain{protocol.Sign(protocol.Signer{Key: updateKey}, rotated.trust)}}, false)
	rotated.requireRevocation(t, robot)
}

func TestUpgradedAgentAppliesARemovalThatRelease3HasOnlyStored(t *testing.T) {
	t.Parallel()
	nodes := generateTwoNodes()
	stored := nodes.newRobot()
	stored.Enrollment.Update, stored.Enrollment.Trust.KeyNumbers = nodes.announceRemoval(), nil
	robot, err := decodeIdentity(protocol.Marshal(stored))
	require.NoError(t, err)
	nodes.requireRevocation(t, robot)
}

func TestRobotRefusesTheCertificatesOfARevokedNode(t *testing.T) {
	t.Parallel()
	nodes := generateTwoNodes()
	robot := nodes.newRobot()
	store := newTrustStore(Config{}, robot)
	verifyNode := func(keyNumber int) error {
		return store.config.Registry.VerifyNode(&x509.Certificate{Subject: pkix.Name{SerialNumber: protocol.FormatKeyNumber(keyNumber)}})
	}
	verifyPeer := func(issuer protocol.Signer, publicKey string) error {
		name := protocol.Endorsement{Subject: []byte("subject"), PublicKey: []byte(publicKey)}.Sign(issuer)
		return store.verifyPeerIssuer(&x509.Certificate{RawSubject: []byte("subject"), RawSubjectPublicKeyInfo: []byte(publicKey), URIs: []*url.URL{name}})
	}
	require.NoError(t, verifyNode(1))
	require.NoError(t, store.verifyPeerIssuer(&x509.Certificate{}))

	robot.applyUpdate(nodes.announceRemoval(protocol.ComputeRobotKeyPrefix([]byte("enrolled"))), false)
	require.Error(t, verifyNode(1))
	require.NoError(t, verifyNode(2))
	require.Error(t, store.verifyPeerIssuer(&x509.Certificate{}))
	require.Error(t, verifyPeer(nodes.removed, "forged"))
	require.NoError(t, verifyPeer(nodes.removed, "enrolled"))
	require.NoError(t, verifyPeer(nodes.remaining, "later"))
}

func TestRevocationOfAnArchiveReachesPeersAndSplitsNoSite(t *testing.T) {
	t.Parallel()
	nodes := generateTwoNodes()
	loader, peer := nodes.newRobot(), nodes.newRobot()
	revoked := protocol.RevokedNodes{Keys: nodes.trust.ListNodeKeys()[:1]}
	loader.applyUpdate(protocol.TrustUpdate{RevokedNodes: protocol.Sign(generateTwoNodes().remaining, revoked)}, false)
	require.Equal(t, nodes.trust, loader.Enrollment.Trust)

	loader.applyUpdate(protocol.TrustUpdate{RevokedNodes: protocol.Sign(nodes.remaining, revoked)}, false)
	nodes.requireRevocation(t, loader)
	require.False(t, isIncluded(loader.Enrollment.Update, peer.Enrollment.Update))
	peer.applyUpdate(loader.Enrollment.Update, false)
	nodes.requireRevocation(t, peer)
	require.True(t, isIncluded(loader.Enrollment.Update, peer.Enrollment.Update))

	certificate := &x509.Certificate{URIs: []*url.URL{protocol.Endorsement{}.Sign(nodes.removed)}}
	require.NoError(t, peer.verifyEndorsement(certificate))
	peer.RevokedNodeKeys = append(peer.RevokedNodeKeys, protocol.NodeKey{Number: 3}) // A list has reported another node.
	require.NoError(t, peer.verifyEndorsement(certificate))
	peer.applyUpdate(nodes.announceRemoval(), true)
	require.Error(t, peer.verifyEndorsement(certificate))
}
