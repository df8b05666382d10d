package bundle_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/bundle"
	"github.com/wisp-registry/wisp/internal/delta/archivetest"
	"github.com/wisp-registry/wisp/internal/delta/gpu/gputest"
	"github.com/wisp-registry/wisp/internal/object"
)

type filePair struct{ base, target []byte }

// generatePair returns two versions of a file that suits codec.
func generatePair(t testing.TB, codec bundle.Codec, size int) (pair filePair) {
	text := archivetest.GenerateText(1, size)
	edited := slices.Concat(text[:size/8], []byte("max_speed: 1.5\n"), text[size/8:size/2], text[size/2+40:])
	switch codec {
	case bundle.CodecStored:
		return filePair{nil, archivetest.GenerateNoise(0, size/64)}
	case bundle.CodecZstd:
		return filePair{nil, text[:size/16]}
	case bundle.CodecDelta:
		return filePair{text, edited}
	case bundle.CodecContainer:
		return filePair{archivetest.BuildGzip(t, text), archivetest.BuildGzip(t, edited)}
	case bundle.CodecArchive:
		return filePair{archivetest.BuildXZ(t, archivetest.BuildPackage(t, "base", text)), archivetest.BuildXZ(t, archivetest.BuildPackage(t, "target", edited))}
	case bundle.CodecExecutable:
		return filePair{text, edited}
	case bundle.CodecGPU:
		return filePair{gputest.GenerateFatbins(size/512*2, 0), gputest.GenerateFatbins(size/512*2, 1)}
	}
	random := rand.New(rand.NewPCG(1, 2))
	for range size / 4 {
		weight := random.NormFloat64() * 0.02
		pair.base = binary.LittleEndian.AppendUint32(pair.base, math.Float32bits(float32(weight)))
		pair.target = binary.LittleEndian.AppendUint32(pair.target, math.Float32bits(float32(weight+random.NormFloat64()*0.0002)))
	}
	return pair
}

// newDeltaSpec returns a spec of whole files and a store that holds them and their bases.
func newDeltaSpec(pairs ...filePair) (spec bundle.Spec, store *object.MemoryStore) {
	store = &object.MemoryStore{}
	for _, pair := range pairs {
		spec.Items = append(spec.Items, bundle.NewItem(store.Add(pair.target), store.Add(pair.base)))
	}
	return spec, store
}

func checkRoundTrip(t testing.TB, spec bundle.Spec, source object.Source, codecs []bundle.Codec, expected []byte) ([]byte, bundle.Report) {
	var encoded bytes.Buffer
	report, err := bundle.Encode(t.Context(), &encoded, spec, source, codecs)
	require.NoError(t, err)
	actual := object.NewHasher()
	require.NoError(t, bundle.Decode(t.Context(), actual, bytes.NewReader(encoded.Bytes()), spec, source, t.TempDir()))
	require.Equal(t, object.ComputeInfo(expected), actual.Info())
	return encoded.Bytes(), report
}

func TestEachItemGetsItsBestOfferedCodec(t *testing.T) {
	t.Parallel()
	const stored, zstd, delta, container, weights = bundle.CodecStored, bundle.CodecZstd, bundle.CodecDelta, bundle.CodecContainer, bundle.CodecWeights
	text, archive, model := generatePair(t, delta, 256<<10), generatePair(t, container, 256<<10), generatePair(t, weights, 256<<10)
	spec, store := newDeltaSpec(text, archive, model)
	content := slices.Concat(text.target, archive.target, model.target)
	previousSize := math.MaxInt
	for _, testCase := range []struct{ offered, expected []bundle.Codec }{
		{nil, []bundle.Codec{stored, stored, stored}},
		{[]bundle.Codec{zstd}, []bundle.Codec{zstd, zstd, zstd}},
		{[]bundle.Codec{zstd, weights}, []bundle.Codec{zstd, zstd, weights}},
		{[]bundle.Codec{zstd, delta, weights}, []bundle.Codec{delta, delta, weights}},
		{bundle.SupportedCodecs(), []bundle.Codec{delta, container, weights}},
	} {
		encoded, report := checkRoundTrip(t, spec, store, testCase.offered, content)
		require.Empty(t, report.Fallbacks)
		for index, expected := range testCase.expected {
			require.Equal(t, expected, report.Costs[index].Codec, "item %d with codecs %v", index, testCase.offered)
		}
		require.Less(t, len(encoded), previousSize)
		previousSize = len(encoded)
		repeated, _ := checkRoundTrip(t, spec, store, testCase.offered, content)
		require.True(t, bytes.Equal(encoded, repeated), "the encoding is not deterministic")
	}
}

func TestBudgetsExcludeContextModelling(t *testing.T) {
	t.Parallel()
	var table []byte
	for index := range 2000 {
		table = fmt.Appendf(table, "waypoint_%d: {x: %.3f}\n", index, math.Sqrt(float64(index)))
	}
	for name, testCase := range map[string]struct {
		pair     filePair
		effort   bundle.Effort
		expected bundle.Codec
	}{
		"within both budgets":    {filePair{nil, table}, bundle.EffortFull, bundle.CodecDelta},
		"over the encode budget": {filePair{nil, table}, bundle.EffortHigh, bundle.CodecZstd},
		"over the decode budget": {filePair{nil, bytes.Repeat(archivetest.GenerateText(1, 1<<10), 16<<10)}, bundle.EffortFull, bundle.CodecZstd},
		"base at low effort":     {generatePair(t, bundle.CodecDelta, 64<<10), bundle.EffortLow, bundle.CodecDelta},
	} {
		spec, store := newDeltaSpec(testCase.pair)
		spec.Effort = testCase.effort
		_, report := checkRoundTrip(t, spec, store, bundle.SupportedCodecs(), testCase.pair.target)
		require.Equal(t, testCase.expected, report.Costs[0].Codec, name)
	}
}

func TestPreferBytesRemovesTheDecodeBudget(t *testing.T) {
	t.Parallel()
	content := bytes.Repeat(archivetest.GenerateText(1, 1<<10), 2<<10)
	spec, store := newDeltaSpec(filePair{nil, content})
	withinBudget, report := checkRoundTrip(t, spec, store, bundle.ListCodecs(false), content)
	require.Equal(t, bundle.CodecZstd, report.Costs[0].Codec)
	shortest, report := checkRoundTrip(t, spec, store, bundle.ListCodecs(true), content)
	require.Equal(t, bundle.CodecDelta, report.Costs[0].Codec)
	require.Less(t, len(shortest), len(withinBudget))
	require.NotEqual(t, spec.Key(bundle.ListCodecs(false)), spec.Key(bundle.ListCodecs(true)))
}

// faultySource replaces the object with digest by the result of openFaulty, after intactOpenCount opens.
type faultySource struct {
	object.Source
	digest          object.Digest
	intactOpenCount int64
	openFaulty      func() (object.Reader, error)
	openCount       atomic.Int64
}

func (s *faultySource) OpenObject(ctx context.Context, digest object.Digest) (object.Reader, error) {
	if digest == s.digest && s.openCount.Add(1) > s.intactOpenCount {
		return s.openFaulty()
	}
	return s.Source.OpenObject(ctx, digest)
}

func TestFailuresCostOnlyBytes(t *testing.T) {
	t.Parallel()
	pair := generatePair(t, bundle.CodecDelta, 64<<10)
	spec, store := newDeltaSpec(pair)
	altered := bytes.Clone(pair.base)
	altered[len(altered)*3/4]++
	// The encoder opens the base first, and the verifying decoder second.
	for name, source := range map[string]*faultySource{
		"missing base":      {openFaulty: func() (object.Reader, error) { return nil, object.ErrNotFound }},
		"truncated base":    {openFaulty: func() (object.Reader, error) { return object.NewBytesReader(pair.base[:100]), nil }},
		"different output":  {intactOpenCount: 1, openFaulty: func() (object.Reader, error) { return object.NewBytesReader(altered), nil }},
		"panicking decoder": {intactOpenCount: 1, openFaulty: func() (object.Reader, error) { panic("index out of range") }},
	} {
		source.Source, source.digest = store, spec.Items[0].Base.Digest
		_, report := checkRoundTrip(t, spec, source, bundle.SupportedCodecs(), pair.target)
		require.Len(t, report.Fallbacks, 1, name)
		require.False(t, report.Costs[0].UsesBase, name)
	}
}

func TestBaseCollectedDuringEncodingCostsOnlyItsOwnDelta(t *testing.T) {
	t.Parallel()
	var pairs []filePair
	for _, base := range [][]byte{archivetest.GenerateNoise(1, 32<<10), archivetest.GenerateNoise(2, 64<<10)} {
		pairs = append(pairs, filePair{base, slices.Concat(base, []byte("edit"))})
	}
	spec, store := newDeltaSpec(pairs...)
	for intactOpenCount := range int64(2) {
		source := &faultySource{
			Source: store, digest: spec.Items[0].Base.Digest, intactOpenCount: intactOpenCount,
			openFaulty: func() (object.Reader, error) { return nil, object.ErrNotFound },
		}
		encoded, report := checkRoundTrip(t, spec, source, bundle.SupportedCodecs(), slices.Concat(pairs[0].target, pairs[1].target))
		require.True(t, report.Costs[1].UsesBase)
		require.Less(t, len(encoded), 33<<10)
	}
}

func TestCopiedItemsOccupyNoBytes(t *testing.T) {
	t.Parallel()
	copied, added := filePair{archivetest.GenerateNoise(0, 1<<20), archivetest.GenerateNoise(0, 1<<20)}, filePair{nil, []byte("new")}
	spec, store := newDeltaSpec(copied, added, copied, copied, added, copied)
	for index, item := range spec.Items {
		if item.HasBase() {
			spec.Items[index].Kind = bundle.KindCopied
		}
	}
	expected := bytes.Repeat(slices.Concat(copied.target, added.target, copied.target), 2)
	encoded, _ := checkRoundTrip(t, spec, store, bundle.SupportedCodecs(), expected)
	require.Equal(t, "\x01\x00\x02\x06newnew", string(encoded))
}

func TestOnlyUndecodableBundlesAreCorrupt(t *testing.T) {
	t.Parallel()
	for _, codec := range bundle.ListSectionCodecs() {
		pair, encoded := readGoldenBundle(t, codec)
		spec, store := newDeltaSpec(pair)
		require.ErrorIs(t, bundle.Decode(t.Context(), io.Discard, bytes.NewReader(encoded[:len(encoded)/2]), spec, store, t.TempDir()), object.ErrCorrupt, codec)

		expected := errors.New("disk full")
		reader, output := io.Pipe()
		reader.CloseWithError(expected)
		err := bundle.Decode(t.Context(), output, bytes.NewReader(encoded), spec, store, t.TempDir())
		require.ErrorIs(t, err, expected, codec)
		require.NotErrorIs(t, err, object.ErrCorrupt, codec)
	}
}

func TestLargeContainerDecodesThroughTemporaryFile(t *testing.T) {
	t.Parallel()
	member := archivetest.BuildGzip(t, slices.Concat(archivetest.GenerateText(1, 64<<10), make([]byte, 2<<20)))
	edited := archivetest.BuildGzip(t, slices.Concat([]byte("edit"), archivetest.GenerateText(1, 64<<10), make([]byte, 2<<20)))
	pair := filePair{bytes.Repeat(member, 41), bytes.Repeat(edited, 41)}
	spec, store := newDeltaSpec(pair)
	encoded, report := checkRoundTrip(t, spec, store, []bundle.Codec{bundle.CodecDelta, bundle.CodecContainer}, pair.target)
	err := bundle.Decode(t.Context(), io.Discard, bytes.NewReader(encoded), spec, store, t.TempDir()+"/absent")
	require.ErrorIs(t, err, fs.ErrNotExist)
	require.NotErrorIs(t, err, object.ErrCorrupt)
	require.Empty(t, report.Fallbacks)
	require.Equal(t, bundle.CodecContainer, report.Costs[0].Codec)
}

func TestRelease3IsNotSentTheArchiveCodec(t *testing.T) {
	t.Parallel()
	codecsOfRelease3 := []bundle.Codec{0, 1, 2, 11, 12, 6, 5}
	require.Equal(t, codecsOfRelease3, bundle.ListPortableCodecs())
	require.Equal(t, append(slices.Clone(codecsOfRelease3), 7, 16), bundle.SupportedCodecs())
	for name, pair := range map[string]filePair{
		"xz":         generatePair(t, bundle.CodecArchive, 16<<10),
		"tar":        {archivetest.BuildPackage(t, "base", nil), archivetest.BuildPackage(t, "target", nil)},
		"source map": {archivetest.GenerateSourceMap(5000, false), archivetest.GenerateSourceMap(5000, true)},
	} {
		spec, store := newDeltaSpec(pair)
		encoded, report := checkRoundTrip(t, spec, store, bundle.SupportedCodecs(), pair.target)
		require.Empty(t, report.Fallbacks, name)
		require.Equal(t, bundle.CodecArchive, bundle.Codec(encoded[1]), name)
		older, _ := checkRoundTrip(t, spec, store, codecsOfRelease3, pair.target)
		require.LessOrEqual(t, bundle.Codec(older[1]), bundle.CodecDelta, name)
		require.Less(t, len(encoded), len(older), name)
	}
}

func TestBytecodeIsExpandedOnlyIfItsCodeChanged(t *testing.T) {
	t.Parallel()
	base := archivetest.ReadGolden(t, "../../delta/bytecode/testdata/python312.bytecode", nil)
	for expected, target := range map[bundle.Codec][]byte{
		bundle.CodecDelta:   slices.Concat(base[:8], []byte("time"), base[12:]),
		bundle.CodecArchive: bytes.Replace(base, []byte("heading"), []byte("bearing"), 1),
	} {
		spec, store := newDeltaSpec(filePair{base, target})
		_, report := checkRoundTrip(t, spec, store, bundle.SupportedCodecs(), target)
		require.Equal(t, expected, report.Costs[0].Codec)
	}
}
