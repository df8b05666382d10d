package planner

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/wisp-registry/wisp/internal/bundle"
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
	if file.DownloadBytes < max(minExpensiveSize, file.Size/minExpensiveShare) {
		return ""
	}
	kind := s.findContentKind(ctx, file.digest, file.Path, file.Size)
	isExpanded := slices.Contains(file.Codecs, bundle.CodecContainer.String()) || slices.Contains(file.Codecs, bundle.CodecArchive.String())
	switch {
	case kind.advice != "":
		return kind.name + ": " + kind.advice
	case !file.hasBase:
		return "no base: the old image has no similar file"
	case kind.name != "" && isExpanded:
		return "new content, after expanding " + kind.name
	case isExpanded, 2*file.DownloadBytes < file.Size && file.BasePath != "":
		return "new content"
	case kind.name != "":
		return kind.name + " is not expanded: ship the file uncompressed"
	case 20*file.DownloadBytes >= 19*file.Size:
		return "new content that is incompressible: is it encrypted or compressed?"
	}
	return "new content"
}
