package markset_test

import (
	"encoding/binary"
	"math/rand/v2"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/spool"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/registry/gc/markset"
)

type fileCreator func(size int64) (*os.File, error)

func newFileCreator(t testing.TB) fileCreator {
	directory := t.TempDir()
	return func(int64) (*os.File, error) { return spool.CreateZeroed(directory, 0) }
}

func makeDigest(number int) (digest object.Digest) {
	binary.LittleEndian.PutUint64(digest[:], uint64(number))
	return digest
}

func listKeys(set *markset.Set, start, count int) (keys []markset.Key) {
	for number := range count {
		keys = append(keys, set.ComputeKey(makeDigest(start+number)))
	}
	return keys
}

func TestSetEqualsMap(t *testing.T) {
	const digestCount = 8000
	for name, createFile := range map[string]fileCreator{
		"files":         newFileCreator(t),
		"full disk":     func(int64) (*os.File, error) { return nil, syscall.ENOSPC },
		"failed writes": func(int64) (*os.File, error) { return os.Open(os.DevNull) },
	} {
		t.Run(name, func(t *testing.T) {
			set, random := markset.New(markset.Config{CreateFile: createFile, BufferLength: 300}), rand.New(rand.NewPCG(1, 2))
			defer set.Close()
			keys, expected := listKeys(set, 0, digestCount), make([]markset.Flags, digestCount)
			for range 20 {
				actual, err := set.FindFlags(keys)
				require.NoError(t, err)
				require.Equal(t, expected, actual)
				for range random.IntN(1000) {
					number, flags := random.IntN(digestCount), markset.Flags(1+random.IntN(2))
					set.Add(makeDigest(number), flags)
					expected[number] |= flags
				}
			}

			counter, err := set.NewCounter()
			require.NoError(t, err)
			actual, err := counter.CountKeys(append(keys, keys...))
			require.NoError(t, err)
			require.Equal(t, append(expected, make([]markset.Flags, digestCount)...), actual)
			actual, err = counter.CountKeys(keys)
			require.NoError(t, err)
			require.Equal(t, make([]markset.Flags, digestCount), actual)
		})
	}
}

func TestCorruptFileFailsEveryLaterLookup(t *testing.T) {
	for name, addedCount := range map[string]int{"found by a lookup": 0, "found by a merge": 100} {
		t.Run(name, func(t *testing.T) {
			var latest *os.File
			set := markset.New(markset.Config{BufferLength: 100, CreateFile: func(size int64) (_ *os.File, err error) {
				latest, err = newFileCreator(t)(size)
				return latest, err
			}})
			defer set.Close()
			for number := range 100 {
				set.Add(makeDigest(number), 1)
			}
			_, err := latest.WriteAt(make([]byte, 8), 80)
			require.NoError(t, err)
			for number := range addedCount {
				set.Add(makeDigest(100+number), 1)
			}

			_, err = set.FindFlags(listKeys(set, 0, 100))
			require.ErrorContains(t, err, "expected checksum")
			_, err = set.FindFlags(nil)
			require.ErrorContains(t, err, "expected checksum")
		})
	}
}

// BenchmarkMarkAndCount does for b.N objects what a collection does with a Set. Use -benchtime 200000000x.
func BenchmarkMarkAndCount(b *testing.B) {
	const batchLength = 2 << 20
	set := markset.New(markset.Config{CreateFile: newFileCreator(b)})
	defer set.Close()
	for number := range b.N {
		set.Add(makeDigest(number), 1)
	}
	counter, err := set.NewCounter()
	require.NoError(b, err)
	for start := 0; start < b.N; start += batchLength {
		_, err := counter.CountKeys(listKeys(set, start, min(batchLength, b.N-start)))
		require.NoError(b, err)
	}
}
