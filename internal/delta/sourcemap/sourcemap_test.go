package sourcemap

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/delta/archivetest"
)

const testMaxSize = 1 << 20

func TestGoldenExpandedForm(t *testing.T) {
	t.Parallel()
	document := archivetest.ReadGolden(t, "generated.map", func() []byte { return archivetest.GenerateSourceMap(1000, true) })
	expanded, err := Expand(nil, document, testMaxSize)
	require.NoError(t, err)
	require.Equal(t, archivetest.ReadGolden(t, "generated.expanded", func() []byte { return expanded }), expanded)
	restored, err := Restore(nil, expanded, len(document))
	require.NoError(t, err)
	require.Equal(t, document, restored)

	_, err = Expand(nil, document, len(expanded)-1)
	require.ErrorIs(t, err, ErrInvalid)
	_, err = Restore(nil, expanded, len(document)-10)
	require.ErrorIs(t, err, ErrInvalid)
}

func TestMalformedSegmentsAreRejected(t *testing.T) {
	t.Parallel()
	document := archivetest.GenerateSourceMap(1000, false)
	for _, segment := range []string{"", "AA", "AAAAAA", "A!AA", "g", "AAAAD", "gggggggA"} {
		_, err := Expand(nil, bytes.Replace(document, []byte(`"mappings":"`), []byte(`"mappings":"`+segment+","), 1), testMaxSize)
		require.ErrorIs(t, err, ErrInvalid, segment)
	}
}

func FuzzBothDirections(f *testing.F) {
	document := archivetest.GenerateSourceMap(1000, false)
	expanded, err := Expand(nil, document, testMaxSize)
	require.NoError(f, err)
	f.Add(document)
	f.Add(expanded)
	f.Fuzz(func(t *testing.T, data []byte) {
		restored, _ := Restore(nil, data, testMaxSize)
		expanded, _ := Expand(nil, data, testMaxSize)
		require.LessOrEqual(t, max(len(restored), len(expanded)), testMaxSize)
	})
}
