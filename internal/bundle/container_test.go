package bundle

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"context"
	"fmt"
	"io"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/spool"
	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/delta/archivetest"
	"github.com/wisp-registry/wisp/internal/delta/scratch"
	"github.com/wisp-registry/wisp/internal/object"
)

func buildCompressedTar(t *testing.T, names ...string) (compressed []byte, expandedSize int) {
	var plain, output bytes.Buffer
	archive := tar.NewWriter(&plain)
	for _, name := range names {
		content := fmt.Appendf(nil, "%x", testenv.GenerateContent(name, 100_000))
		require.NoError(t, archive.WriteHeader(&tar.Header{Name: name, Size: int64(len(content))}))
		_, err := archive.Write(content)
		require.NoError(t, err)
	}
	require.NoError(t, archive.Close())
	compressor := gzip.NewWriter(&output)
	_, err := compressor.Write(plain.Bytes())
	require.NoError(t, err)
	require.NoError(t, compressor.Close())
	return output.Bytes(), plain.Len()
}

// The planner keeps a file whole up to GetMaxExpandedSize, whichever codecs are offered.
func TestEveryItemThatFitsTheDecoderIsExpanded(t *testing.T) {
	t.Parallel()
	base, _ := buildCompressedTar(t, "a", "b", "c")
	target, expandedSize := buildCompressedTar(t, "c", "a", "d")
	const marginSize = 1 << 10
	for spareMemory, isExpanded := range map[int]bool{-marginSize: false, marginSize: true, archiveMemory - marginSize: true, archiveMemory + marginSize: true} {
		e := encoder{codecs: SupportedCodecs(), spoolDirectory: t.TempDir(), expansionBudget: MaxExpandedSize, limits: DefaultLimits}
		e.limits.decoderMemory = int64(len(target) + expandedSize + spareMemory)
		e.memory.reserve = func(int64) error { return nil }
		current := &input{base: base, target: target}
		e.expandInputs(t.Context(), []*input{current})
		require.Equal(t, isExpanded, current.expansion != nil, "spare memory %d", spareMemory)

		require.NoError(t, e.alignInput(t.Context(), current))
		if isExpanded && spareMemory < archiveMemory {
			require.Equal(t, CodecContainer, current.getDeltaCodec(), "spare memory %d", spareMemory)
		}
	}
}

func TestFailedTemporaryFileFailsTheEncoding(t *testing.T) {
	t.Parallel()
	source, text := &object.MemoryStore{}, archivetest.GenerateText(1, 600<<10)
	spec := Spec{Items: []Item{NewItem(source.Add(archivetest.BuildXZ(t, text[1:])), source.Add(archivetest.BuildXZ(t, text)))}}
	resources := Resources{ReserveMemory: func(int64) error { return nil }, SpoolDirectory: filepath.Join(t.TempDir(), "absent")}
	_, err := EncodeWithin(t.Context(), io.Discard, spec, source, SupportedCodecs(), resources)
	require.ErrorIs(t, err, scratch.ErrTemporaryFile)
}

// meteredContext measures the temporary files whenever a decoder checks for cancellation.
type meteredContext struct {
	context.Context //nolint:containedctx // It is a context.
	meter           *spool.Meter
	maxSize         *atomic.Int64
}

func (c meteredContext) Err() error {
	c.maxSize.Store(max(c.maxSize.Load(), c.meter.MeasureBytes()))
	return c.Context.Err()
}

// measureTemporaryFiles returns the temporary bytes that the encoder states for an update from base to target, and those of its decoding.
func measureTemporaryFiles(t *testing.T, target, base []byte) (statedSize, actualSize int64) {
	source, directory := &object.MemoryStore{}, t.TempDir()
	spec := Spec{Items: []Item{NewItem(source.Add(target), source.Add(base))}}
	var encoded, decoded bytes.Buffer
	report, err := Encode(t.Context(), &encoded, spec, source, ListCodecs(true))
	require.NoError(t, err)
	require.Less(t, encoded.Len(), len(target)/10, "the streams are not expanded: %v", report.Fallbacks)

	ctx := meteredContext{t.Context(), spool.StartMeter(directory), new(atomic.Int64)}
	defer ctx.meter.Stop()
	require.NoError(t, Decode(ctx, &decoded, &encoded, spec, source, directory))
	require.True(t, bytes.Equal(target, decoded.Bytes()))
	return report.TemporarySize, ctx.maxSize.Load()
}

// buildNestedArchive returns a .tar.gz file with an xz file of text, and zeroCount zero bytes.
func buildNestedArchive(t *testing.T, text []byte, zeroCount int) []byte {
	return archivetest.BuildGzip(t, archivetest.BuildTar(t, archivetest.BuildXZ(t, text), make([]byte, zeroCount)))
}

func TestReportStatesTheTemporaryFilesOfDecoding(t *testing.T) {
	t.Parallel()
	text := archivetest.GenerateText(1, 600<<10)
	for name, build := range map[string]func(edit string) []byte{
		"xz": func(edit string) []byte { return archivetest.BuildXZ(t, append([]byte(edit), text...)) },
		"nested twice": func(edit string) []byte {
			return archivetest.BuildGzip(t, archivetest.BuildTar(t, buildNestedArchive(t, append([]byte(edit), text...), 5<<20), make([]byte, 6<<20)))
		},
	} {
		statedSize, actualSize := measureTemporaryFiles(t, build("second"), build("first"))
		require.Positive(t, actualSize, name)
		require.InEpsilon(t, actualSize, statedSize, 0.05, name)
	}
}

func TestArchiveThatFitsTheDecoderNeedsNoTemporaryFile(t *testing.T) {
	t.Parallel()
	text := archivetest.GenerateText(1, 50_000)
	target := buildNestedArchive(t, text[1:], 5<<20)
	for name, base := range map[string][]byte{"equal size": buildNestedArchive(t, text, 5<<20), "larger base": buildNestedArchive(t, text, 10<<20)} {
		statedSize, actualSize := measureTemporaryFiles(t, target, base)
		require.Zero(t, statedSize, name)
		require.Zero(t, actualSize, name)
	}
}
