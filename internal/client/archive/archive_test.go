package archive

import (
	"crypto/ed25519"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

func FuzzVerifyIndex(f *testing.F) {
	signer := protocol.Signer{ClusterID: "cluster", Key: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))}
	trust := protocol.Trust{ClusterID: signer.ClusterID, SigningKeys: []ed25519.PublicKey{signer.Key.Public().(ed25519.PublicKey)}}
	expected := []object.Info{object.ComputeInfo([]byte("recipe")), object.ComputeInfo([]byte("bundle"))}
	seed := index{
		FormatVersion: formatVersion, Reference: protocol.Reference{Repository: "app", Tag: "stable"},
		Plan: protocol.Sign(signer, protocol.Plan{PartCount: len(expected)}),
	}
	for partIndex, part := range expected {
		seed.Descriptors = append(seed.Descriptors, protocol.Sign(signer, protocol.Descriptor{Index: partIndex, Part: part}))
	}
	require.NoError(f, new(Archive).verifyIndex(seed, trust))
	f.Add(protocol.Marshal(seed))
	f.Fuzz(func(t *testing.T, data []byte) {
		var stored index
		var opened Archive
		if protocol.Unmarshal(data, &stored) == nil && opened.verifyIndex(stored, trust) == nil {
			require.Equal(t, expected, opened.parts)
		}
	})
}
