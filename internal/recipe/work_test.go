package recipe_test

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/delta/archivetest"
	"github.com/wisp-registry/wisp/internal/object"
)

// countingSource counts the bytes that are read from its objects.
type countingSource struct {
	object.Source
	readSize atomic.Int64
}

func (s *countingSource) OpenObject(ctx context.Context, digest object.Digest) (object.Reader, error) {
	reader, err := s.Source.OpenObject(ctx, digest)
	return countingReader{reader, &s.readSize}, err
}

type countingReader struct {
	object.Reader
	readSize *atomic.Int64
}

func (r countingReader) Read(buffer []byte) (int, error) {
	count, err := r.Reader.Read(buffer)
	r.readSize.Add(int64(count))
	return count, err
}

func (r countingReader) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := r.Reader.ReadAt(buffer, offset)
	r.readSize.Add(int64(count))
	return count, err
}

// treePair generates an old and a new tree whose names and contents suggest many expensive bases.
type treePair struct {
	random   *rand.Rand
	old, new fileContents
}

func (p treePair) drawContent(minSize, maxSize int) []byte {
	prefix := []string{"", "", "\x7fELF", "\x1f\x8b\x08", "PK\x03\x04"}[p.random.IntN(5)]
	return append([]byte(prefix), testenv.GenerateContent(p.random.Int(), minSize+p.random.IntN(maxSize-minSize))...)
}

// addChange adds one large file, and many smaller ones that relate to it.
func (p treePair) addChange(directory string) {
	large := p.drawContent(1<<20, 6<<20)
	extension, maxSize := []string{".txt", ".so", ".gz"}[p.random.IntN(3)], 1<<(6+p.random.IntN(12))
	getPath := func(index int) string { return fmt.Sprintf("%s/%d%s", directory, index, extension) }
	count := min(len(large)/maxSize, 300)
	pieces := fileContents{}
	for index := range count {
		pieces[getPath(index+1)] = editContent(large[index*maxSize:][:maxSize])
	}

	switch p.random.IntN(4) {
	case 0: // New files beside an unchanged one.
		p.old[getPath(0)], p.new[getPath(0)] = large, large
		for name := range count {
			p.new[getPath(name+1)] = p.drawContent(maxSize/2, maxSize)
		}
	case 1: // A split.
		p.old[getPath(0)] = large
		maps.Copy(p.new, pieces)
	case 2: // A join.
		maps.Copy(p.old, pieces)
		p.new[getPath(0)] = large
	default: // Copies of one large file shrink.
		for name, content := range pieces {
			p.old[name], p.new[name] = large, content
		}
	}
}

func measureObjects(objects []object.Info) (size int64) {
	for _, info := range objects {
		size += info.Size
	}
	return size
}

func TestWorkIsLinearInTheSizeOfBothTrees(t *testing.T) {
	t.Parallel()
	// perFileAllowance covers the base of a tiny file.
	const planFactor, codecFactor, perFileAllowance, maxBundleInput = 4, 6, 16 << 10, 80 << 20
	for seed := range uint64(24) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			pair, registry := treePair{rand.New(rand.NewPCG(seed, 0)), fileContents{}, fileContents{}}, &object.MemoryStore{}
			for index := range 1 + pair.random.IntN(2) {
				pair.addChange(fmt.Sprintf("%smaps%d", strings.Repeat("deep/", pair.random.IntN(2)*200), index))
			}
			base, target := pair.old.storeImage(t, registry), pair.new.storeImage(t, registry)
			treeSize := measureObjects(slices.Concat(base.Objects(), target.Objects()))

			source := &countingSource{Source: registry}
			built := buildRecipe(t, source, target, base)
			require.LessOrEqual(t, source.readSize.Load(), planFactor*treeSize, "bytes that planning reads")

			update := newDownload(t.Context(), t, built, registry)
			source = &countingSource{Source: &update.bases}
			actual, err := update.Apply(t.Context(), update.openBundle, source, &object.MemoryStore{})
			require.NoError(t, err)
			require.Equal(t, target, actual)

			var inputSize int64
			for _, spec := range built.Bundles {
				inputSize += spec.MeasureInput()
				require.LessOrEqual(t, spec.MeasureInput(), int64(maxBundleInput), "input of one bundle")
			}
			limit := codecFactor*treeSize + perFileAllowance*int64(len(pair.new))
			require.LessOrEqual(t, inputSize, limit, "bytes that encoding reads")
			require.LessOrEqual(t, source.readSize.Load(), limit, "bytes that decoding reads")
		})
	}
}

func TestSmallFilesCutFromALargeOneKeepTheirBase(t *testing.T) {
	t.Parallel()
	const tileCount, tileSize = 400, 5000
	large, tiles, registry := archivetest.GenerateNoise(1, tileCount*tileSize), fileContents{}, &object.MemoryStore{}
	for index := range tileCount {
		tiles[fmt.Sprintf("maps/%d.txt", index+1)] = large[index*tileSize:][:tileSize]
	}
	built := buildRecipe(t, registry, tiles.storeImage(t, registry), fileContents{"maps/0.txt": large}.storeImage(t, registry))
	require.Less(t, measureDownload(t, built, registry), tileCount*40)
}
