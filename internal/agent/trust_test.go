package agent

import (
	"crypto/ed25519"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/protocol"
)

func TestFollowerKeepsRevocationsWithTheNewestSignature(t *testing.T) {
	t.Parallel()
	oldPublicKey, oldKey, _ := ed25519.GenerateKey(nil)
	newPublicKey, newKey, _ := ed25519.GenerateKey(nil)
	buildUpdate := func(key ed25519.PrivateKey, revision int64) protocol.TrustUpdate {
		return protocol.TrustUpdate{Revocations: protocol.Sign(protocol.Signer{Key: key}, protocol.RevocationList{Site: "depot", Revision: revision})}
	}

	for _, trustedKeys := range [][]ed25519.PublicKey{{newPublicKey, oldPublicKey}, {newPublicKey}} {
		follower := identity{Enrollment: protocol.Enrollment{Site: "depot", Trust: protocol.Trust{SigningKeys: trustedKeys}, Update: buildUpdate(oldKey, 2)}}
		follower.applyUpdate(buildUpdate(newKey, 1), false)
		require.Equal(t, buildUpdate(oldKey, 2), follower.Enrollment.Update)
		for _, key := range []ed25519.PrivateKey{newKey, oldKey} {
			follower.applyUpdate(buildUpdate(key, 2), false)
			require.Equal(t, buildUpdate(newKey, 2), follower.Enrollment.Update)
		}
	}
}
