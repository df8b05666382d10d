package recipe_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/bundle"
	"github.com/wisp-registry/wisp/internal/delta/archivetest"
)

// As in a squashfs image whose files are edited and moved, one run of changed frames has the content of several runs of the base.
func TestRunOfFramesKeepsTheBasesOfItsWindows(t *testing.T) {
	t.Parallel()
	const memberSize, frameSize = 1200 << 10, 32 << 10
	limits := bundle.ScaleLimits(16)
	buildMember := func(seed uint64, edit string) (member []byte) {
		for plain := range slices.Chunk(append([]byte(edit), archivetest.GenerateText(seed, memberSize)...), frameSize) {
			member = append(member, buildZstd(t, plain, limits)...)
		}
		return member
	}
	prefix, suffix := append([]byte("hsqs"), archivetest.GenerateNoise(1, 1<<20)...), archivetest.GenerateNoise(2, 1<<20)
	base := slices.Concat(prefix, buildMember(1, ""), archivetest.GenerateNoise(3, 320<<10), buildMember(2, ""), suffix)
	target := slices.Concat(prefix, buildMember(1, "edited build"), buildMember(2, "edited build"), suffix)
	require.Greater(t, int64(len(target)), limits.MaxWholeSize)

	update := encodeLimitedUpdate(t, "root.squashfs", target, base, limits, bundle.SupportedCodecs())
	require.Less(t, update.downloadSize, len(target)/50)
}

func TestEqualPrefixOfADividedStreamIsCopied(t *testing.T) {
	t.Parallel()
	limits := bundle.ScaleLimits(64)
	var plain []byte
	for seed := range uint64(16) {
		plain = slices.Concat(plain, archivetest.GenerateText(seed, 70_000), make([]byte, 200_000))
	}
	base, target := buildGzip(t, plain, limits), buildGzip(t, slices.Insert(plain, len(plain)-250_000, []byte("edited build")...), limits)
	require.LessOrEqual(t, int64(len(target)), limits.MaxWholeSize)

	update := encodeLimitedUpdate(t, "disk.img.gz", target, base, limits, bundle.SupportedCodecs())
	var encodedSize int64
	for _, spec := range update.specs {
		for _, item := range spec.Items {
			encodedSize += item.ContentSize()
		}
	}
	require.Less(t, encodedSize, int64(len(target)/3))
	require.Less(t, update.downloadSize, len(target)/100)
}
