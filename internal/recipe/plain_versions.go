package recipe

import (
	"context"
	"fmt"

	"github.com/wisp-registry/wisp/internal/delta/container"
	"github.com/wisp-registry/wisp/internal/object"
)

// One edit changes all later bytes of a compressed stream, so the versions of a file with streams are compared by their plain bytes.

const (
	// maxComparedPlainSize limits the plain bytes of one version that are read, because that delays the plan.
	maxComparedPlainSize = 256 << 20
	// minPlainAnchorDivisor excludes a file whose streams have few anchors relative to its chunks.
	minPlainAnchorDivisor = 16
)

// rateVersions returns a score for each of versions, which is higher the more it has of target. lists has their chunks, with nil for
// an unreadable one, and targetList those of target.
func rateVersions(ctx context.Context, source object.Source, target object.Info, targetList *chunkList, versions []object.Info, lists []*chunkList) []int {
	scores, bestScore := make([]int, len(versions)), 0
	for index, list := range lists {
		if list != nil {
			scores[index] = list.countMatches(targetList.chunks)
			bestScore = max(bestScore, scores[index])
		}
	}
	// An equal chunk has two matches.
	if bestScore >= 2*(len(targetList.chunks)-1) || targetList.isExecutable || getResources(source).skipsStreams {
		return scores
	}

	interval := selectVersionChunkSize(target.Size)
	anchors := readPlainAnchors(ctx, source, target, interval)
	if len(anchors) <= len(targetList.chunks)/minPlainAnchorDivisor {
		return scores
	}
	for index, version := range versions {
		scores[index] += 2 * anchors.countShared(readPlainAnchors(ctx, source, version, interval))
	}
	return scores
}

// readPlainAnchors returns the anchors of the streams in info, or nil if it is unreadable.
func readPlainAnchors(ctx context.Context, source object.Source, info object.Info, interval int) streamAnchors {
	result, err := loadSummary(ctx, source, summaryKey{info.Digest, kindPlainAnchors - interval}, func() (summary, error) {
		reader, err := source.OpenObject(ctx, info.Digest)
		if err != nil {
			return summary{}, err
		}
		defer reader.Close()
		anchors, maxPlainSize := streamAnchors{}, min(maxComparedPlainSize, int64(interval)*maxChunkCount/8)
		if err := container.VisitStreams(ctx, reader, reader.Size(), maxPlainSize, getResources(source).SpoolDirectory, anchors.newVisitor(interval)); err != nil {
			return summary{}, err
		}
		return summary{anchors: &anchors}, nil
	})
	if err != nil {
		getResources(source).ReportFallback(fmt.Errorf("read the streams of object %s: %w", info.Digest, err))
		return nil
	}
	return *result.anchors
}
