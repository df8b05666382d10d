package protocol

import (
	"bufio"
	"bytes"
	"crypto/ed25519"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/wisp-registry/wisp/internal/object"
)

func TestSignatureBindsPayloadTypeAndCluster(t *testing.T) {
	t.Parallel()
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	trust := Trust{ClusterID: "first", SigningKeys: []ed25519.PublicKey{publicKey}}
	expected := TagRecord{Repository: "robot", Tag: "stable", Sequence: 7}
	signed := Sign(Signer{ClusterID: "first", Key: privateKey}, expected)

	actual, err := signed.Verify(trust)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	_, err = Signed[Plan](signed).Verify(trust)
	require.ErrorIs(t, err, ErrBadSignature)
	_, err = signed.Verify(Trust{ClusterID: "second", SigningKeys: trust.SigningKeys})
	require.ErrorIs(t, err, ErrBadSignature)
	signed.Payload[len(signed.Payload)-1] ^= 1
	_, err = signed.Verify(trust)
	require.ErrorIs(t, err, ErrBadSignature)
}

func TestIndexSetRoundTrip(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		expected := rapid.SliceOfN(rapid.Bool(), 1, 100).Draw(t, "members")
		set := NewIndexSet(len(expected), func(index int) bool { return expected[index] })
		actual, err := set.Expand(len(expected))
		require.NoError(t, err)
		require.Equal(t, expected, actual)
		_, err = set.Expand(len(expected) - 1)
		require.Error(t, err)
	})
}

func TestDescriptorVerifiesEachSegment(t *testing.T) {
	t.Parallel()
	for _, size := range []int{1, SegmentSize, SegmentSize + 1, 3 * SegmentSize} {
		content := bytes.Repeat([]byte("abcdefg"), size)[:size]
		descriptor := NewDescriptor(object.Digest{}, 0, content)
		for index := range descriptor.SegmentCount() {
			offset, length := descriptor.SegmentRange(index)
			require.NoError(t, descriptor.VerifySegment(index, content[offset:][:length]))
			require.ErrorIs(t, descriptor.VerifySegment(index+1, content[offset:][:length]), object.ErrCorrupt)
		}
	}
}

func FuzzParseReference(f *testing.F) {
	f.Add("team/robot:stable")
	f.Add("robot@" + object.ComputeDigest(nil).String())
	f.Fuzz(func(t *testing.T, text string) {
		if reference, err := ParseReference(text); err == nil {
			require.Equal(t, text, reference.String())
		}
	})
}

func FuzzReadFrame(f *testing.F) {
	var seed bytes.Buffer
	require.NoError(f, WriteFrame(&seed, LeaderMessage{Watch: []TagWatch{{Reference: Reference{Repository: "robot", Tag: "stable"}}}}))
	f.Add(seed.Bytes())
	f.Fuzz(func(t *testing.T, data []byte) {
		var expected, actual LeaderMessage
		if ReadFrame(bufio.NewReader(bytes.NewReader(data)), &expected) == nil {
			require.NoError(t, Unmarshal(Marshal(expected), &actual))
			require.Equal(t, Marshal(expected), Marshal(actual))
		}
	})
}
