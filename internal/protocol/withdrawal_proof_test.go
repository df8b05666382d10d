package protocol_test

import (
	"crypto/ed25519"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

func TestRelayedWithdrawalResultCountsOnlyWithTheProofOfItsQuery(t *testing.T) {
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	trust := protocol.Trust{ClusterID: "cluster", SigningKeys: []ed25519.PublicKey{publicKey}}
	query := protocol.WithdrawalQuery{Tag: protocol.Reference{Repository: "app", Tag: "stable"}, Versions: []object.Digest{{1}, {2}}, NeedsProof: true}
	expected := protocol.WithdrawalResult{Site: "depot", Sequence: 7, Withdrawn: query.Versions[:1]}
	proof := protocol.Sign(protocol.Signer{ClusterID: trust.ClusterID, Key: privateKey}, protocol.WithdrawalProof{Query: query, Result: expected})

	actual, err := protocol.WithdrawalResult{Site: "depot", Sequence: 9, Proof: &proof}.VerifyProof(query, trust)
	require.NoError(t, err)
	require.Equal(t, expected, actual)

	_, err = expected.VerifyProof(query, trust)
	require.ErrorContains(t, err, "no proof")
	_, err = protocol.WithdrawalResult{Proof: &proof}.VerifyProof(query, protocol.Trust{ClusterID: trust.ClusterID})
	require.ErrorIs(t, err, protocol.ErrBadSignature)
	query.Versions = append(query.Versions, object.Digest{3})
	_, err = protocol.WithdrawalResult{Proof: &proof}.VerifyProof(query, trust)
	require.ErrorContains(t, err, "another query")
}
