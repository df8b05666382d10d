package planner

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/wisp-registry/wisp/internal/bundle"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

const (
	// directoryDepth is the number of path components by which files are totaled.
	directoryDepth = 3
	// maxExplainedCount limits the files whose first bytes are read.
	maxExplainedCount = 1000
	// A file is expensive if it costs minExpensiveSize bytes and 1/minExpensiveShare of its size.
	minExpensiveSize, minExpensiveShare = 1 << 10, 100
)

// compressedFormats maps the signatures of compressed files to their names.
var compressedFormats = map[string]string{
	"\x1f\x8b": "gzip", "PK\x03\x04": "zip", "\x28\xb5\x2f\xfd": "zstd", "\x04\x22\x4d\x18": "LZ4", "\xfd7zXZ\x00": "xz", "BZh": "bzip2",
	"7z\xbc\xaf": "7z", "\x89PNG": "PNG", "\xff\xd8\xff": "JPEG", "hsqs": "squashfs",
}

// sumByDirectory returns the totals of files, the most expensive first.
func sumByDirectory(files []protocol.FileCost) []protocol.DirectoryCost {
	totals := map[string]protocol.DirectoryCost{}
	for _, file := range files {
		components := strings.Split(file.Path, "/")
		directory := strings.Join(components[:min(len(components)-1, directoryDepth)], "/")
		total := totals[directory]
		totals[directory] = protocol.DirectoryCost{
			Path: directory, FileCount: total.FileCount + 1, Size: total.Size + file.Size, DownloadBytes: total.DownloadBytes + file.DownloadBytes,
		}
	}
	return slices.SortedFunc(maps.Values(totals), func(left, right protocol.DirectoryCost) int {
		return cmp.Or(cmp.Compare(right.DownloadBytes, left.DownloadBytes), cmp.Compare(left.Path, right.Path))
	})
}

// explainCost returns why a file is expensive, or "" if it is not.
func (s *Service) explainCost(ctx context.Context, file fileCost) string {
	switch {
	case file.DownloadBytes < max(minExpensiveSize, file.Size/minExpensiveShare):
		return ""
	case !file.hasBase:
		return "no base: the old image has no similar file"
	case 2*file.DownloadBytes < file.Size && file.BasePath != "":
		return "new content"
	}

	format := s.findCompressedFormat(ctx, file.digest, file.Path, file.Size)
	switch isExpanded := slices.Contains(file.Codecs, bundle.CodecContainer.String()) || slices.Contains(file.Codecs, bundle.CodecArchive.String()); {
	case format != "" && !isExpanded:
		return format + " is not expanded: ship the file uncompressed"
	case !isExpanded && 20*file.DownloadBytes >= 19*file.Size:
		return "new content that is incompressible: is it encrypted or compressed?"
	}
	return "new content"
}

// findCompressedFormat returns "" for any other file.
func (s *Service) findCompressedFormat(ctx context.Context, digest object.Digest, name string, size int64) string {
	const maxSignatureSize = 8
	header, _ := bundle.ReadBase(ctx, s.config.Packs, bundle.Base{Digest: digest, Extents: []bundle.Extent{{Length: min(size, maxSignatureSize)}}})
	for signature, format := range compressedFormats {
		if bytes.HasPrefix(header, []byte(signature)) {
			return format
		}
	}
	if path.Ext(name) == ".br" { // It has no signature.
		return "brotli"
	}
	return ""
}
