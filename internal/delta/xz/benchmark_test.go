package xz

import (
	"bytes"
	"flag"
	"os"
	"path/filepath"
	"testing"
)

var filePattern = flag.String("files", "", "glob pattern of files with xz streams, for BenchmarkFiles")

// BenchmarkFiles rebuilds each block of some files, and reports the size of the records.
func BenchmarkFiles(b *testing.B) {
	paths, _ := filepath.Glob(*filePattern)
	if len(paths) == 0 {
		b.Skip("-files matches no file")
	}
	var blocks []analyzedBlock
	var size, plainSize, recordSize int
	for _, path := range paths {
		content, err := os.ReadFile(path)
		if err != nil {
			b.Fatal(err)
		}
		blocks = append(blocks, analyzeBlocks(b, content)...)
	}
	for _, current := range blocks {
		size, plainSize, recordSize = size+len(current.data), plainSize+len(current.plain), recordSize+len(current.record)
	}

	b.SetBytes(int64(plainSize))
	for b.Loop() {
		for _, current := range blocks {
			current.checkRebuild(b)
		}
	}
	b.ReportMetric(float64(len(blocks)), "blocks")
	b.ReportMetric(float64(size), "compressed-bytes")
	b.ReportMetric(float64(recordSize), "record-bytes")
}

type analyzedBlock struct{ data, plain, record []byte }

// analyzeBlocks returns the blocks of all streams in content.
func analyzeBlocks(t testing.TB, content []byte) (blocks []analyzedBlock) {
	t.Helper()
	for {
		var isFound bool
		if _, content, isFound = bytes.Cut(content, []byte(Signature)); !isFound {
			return blocks
		}
		for next := StreamHeaderSize - len(Signature); next > 0 && HasBlockHeader(content[next:]); {
			content = content[next:]
			size, plainSize, err := MeasureBlock(content, MaxPlainSize)
			if err != nil {
				t.Fatal(err)
			}
			next = FindNextBlock(content, size)
			current := analyzedBlock{plain: make([]byte, plainSize)}
			if size, err = Decompress(current.plain, content); err != nil {
				t.Fatal(err)
			}
			current.data = content[:size]
			if current.record, err = Analyze(t.Context(), current.data, current.plain, ""); err != nil {
				t.Fatal(err)
			}
			blocks = append(blocks, current)
		}
	}
}

func (b analyzedBlock) checkRebuild(t testing.TB) {
	t.Helper()
	if rebuilt, err := Rebuild(t.Context(), nil, b.plain, b.record, len(b.data), ""); err != nil || !bytes.Equal(rebuilt, b.data) {
		t.Fatalf("rebuilt %d bytes that differ from the block of %d bytes, error %v", len(rebuilt), len(b.data), err)
	}
}
