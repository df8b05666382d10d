package deflate

import (
	"bytes"
	"compress/gzip"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
)

// generateMatches returns literals with uneven frequencies, and matches of all lengths and distances.
func generateMatches(size int) []byte {
	random, plain := rand.New(rand.NewPCG(1, 2)), []byte{0}
	for len(plain) < size {
		for range random.IntN(12) {
			plain = append(plain, byte(random.IntN(1<<random.IntN(9))))
		}
		distance := 1 + random.IntN(min(len(plain), 1<<random.IntN(16)))
		for range random.IntN(1 << random.IntN(10)) {
			plain = append(plain, plain[len(plain)-distance])
		}
	}
	return plain
}

func buildGzipMember(t testing.TB, plain []byte, level int) []byte {
	var member bytes.Buffer
	writer, err := gzip.NewWriterLevel(&member, level)
	require.NoError(t, err)
	writer.Name = "name"
	_, err = writer.Write(plain)
	require.NoError(t, err)
	require.NoError(t, writer.Close())
	return member.Bytes()
}

func TestCopyGzipDecodesAllMembers(t *testing.T) {
	t.Parallel()
	plain := generateMatches(3 * gzipBatchSize)
	var compressed, expected []byte
	for _, level := range []int{gzip.HuffmanOnly, gzip.NoCompression, gzip.BestSpeed, gzip.DefaultCompression, 7} {
		for _, size := range []int{0, 1, 200, len(plain)} {
			compressed, expected = append(compressed, buildGzipMember(t, plain[:size], level)...), append(expected, plain[:size]...)
		}
	}
	var actual bytes.Buffer
	var points []AccessPoint
	options := GzipOptions{PointInterval: 2 * gzipBatchSize, RecordPoint: func(point AccessPoint) { points = append(points, point) }}
	require.NoError(t, CopyGzip(&actual, iotest.HalfReader(bytes.NewReader(compressed)), options))
	require.True(t, bytes.Equal(expected, actual.Bytes()))
	require.Greater(t, len(points), 4)
	for _, point := range points {
		actual.Reset()
		require.NoError(t, CopyGzip(&actual, bytes.NewReader(compressed[point.InputOffset:]), GzipOptions{Start: point}))
		require.True(t, bytes.Equal(expected[point.PlainOffset:], actual.Bytes()))
	}
}

func TestCopyGzipRefusesCorruptInput(t *testing.T) {
	t.Parallel()
	member := buildGzipMember(t, generateMatches(10_000), gzip.DefaultCompression)
	for _, index := range []int{1, 20, len(member) / 2, len(member) - 8, len(member) - 1} {
		require.Error(t, CopyGzip(io.Discard, bytes.NewReader(member[:index]), GzipOptions{}))
		corrupt := slices.Clone(member)
		corrupt[index] ^= 0xff
		require.Error(t, CopyGzip(io.Discard, bytes.NewReader(corrupt), GzipOptions{}))
	}
}

func FuzzRunsMatchSingleTokens(f *testing.F) {
	const headerSize = 15
	f.Add(buildGzipMember(f, generateMatches(10_000), gzip.DefaultCompression)[headerSize:])
	f.Fuzz(func(t *testing.T, data []byte) {
		expected, actual := Inflater{}, Inflater{Plain: make([]byte, 0, 8<<10), UsesRuns: true}
		require.Equal(t, expected.ReadBlock(data, 1<<20) == nil, actual.ReadBlock(data, 1<<20) == nil)
		require.Equal(t, expected.BitOffset, actual.BitOffset)
		require.True(t, bytes.Equal(expected.Plain, actual.Plain))
	})
}

func FuzzCopyGzip(f *testing.F) {
	small := buildGzipMember(f, generateMatches(300), gzip.DefaultCompression)
	f.Add(slices.Concat(small, buildGzipMember(f, nil, gzip.NoCompression), small))
	// This member has access points between its blocks.
	f.Add(buildGzipMember(f, bytes.Repeat([]byte("pattern"), gzipBatchSize/6), gzip.BestSpeed))
	f.Fuzz(func(t *testing.T, compressed []byte) {
		if len(compressed) == 0 || len(compressed) > 8<<10 {
			t.Skip()
		}
		var expected, actual bytes.Buffer
		reader, expectedErr := gzip.NewReader(bytes.NewReader(compressed))
		if expectedErr == nil {
			_, expectedErr = expected.ReadFrom(reader)
		}
		var points []AccessPoint
		options := GzipOptions{PointInterval: 1, RecordPoint: func(point AccessPoint) { points = append(points, point) }}
		if err := CopyGzip(&actual, bytes.NewReader(compressed), options); err != nil {
			require.Error(t, expectedErr, "CopyGzip: %v", err)
			return
		}
		require.True(t, expectedErr != nil || bytes.Equal(expected.Bytes(), actual.Bytes()))
		for _, point := range points {
			var resumed bytes.Buffer
			require.NoError(t, CopyGzip(&resumed, bytes.NewReader(compressed[point.InputOffset:]), GzipOptions{Start: point}))
			require.True(t, bytes.Equal(actual.Bytes()[point.PlainOffset:], resumed.Bytes()))
		}
	})
}
