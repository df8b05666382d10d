package planner

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/wisp-registry/wisp/internal/bundle"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// copiedCodecName is reported for the ranges of a file that a robot copies from its base.
const copiedCodecName = "copy"

// diffImages encodes the plan that a site with only the old image would download, and describes it.
func (s *Service) diffImages(ctx context.Context, request protocol.DiffRequest) (diff protocol.ImageDiff, err error) {
	if request.FileLimit < 0 || request.FileLimit > protocol.MaxDiffFileCount {
		return diff, protocol.Errorf(protocol.CodeInvalid, "file limit %d is outside the range of 0 to %d", request.FileLimit, protocol.MaxDiffFileCount)
	}
	var roots [2]object.Digest
	var manifests [2]*manifest.Manifest
	for index, reference := range [...]protocol.Reference{request.New, request.Old} {
		version, err := s.resolveVersion(ctx, reference)
		if err != nil {
			return diff, err
		}
		request.Platform = cmp.Or(request.Platform, version.Platforms[0].Platform)
		if roots[index], err = version.SelectPlatform(request.Platform); err != nil {
			return diff, protocol.Errorf(protocol.CodeNotFound, "%s: %w", reference, err)
		}
		if manifests[index], err = s.loadManifest(ctx, roots[index]); err != nil {
			return diff, err
		}
	}
	planJob, err := s.newPlanJob(ctx, newPlanRequest(roots[0], roots[1:]))
	if err != nil {
		return diff, err
	}
	stored, parts, err := s.computeAllParts(ctx, planJob, s.getArtifact)
	if err != nil {
		return diff, err
	}
	files, err := s.listFileCosts(ctx, stored, parts, manifests[0], manifests[1])
	if err != nil {
		return diff, err
	}
	diff = protocol.ImageDiff{
		Platform: request.Platform, MetadataBytes: parts[0].Part.Size, ImageBytes: manifests[0].TotalSize(),
		ChangedBytes: stored.Plan.OutputSize, ChangedFileCount: len(files), DownloadBytes: sumDistinctParts(parts),
	}
	for index, file := range files {
		if index < min(request.FileLimit, maxExplainedCount) {
			file.Reason = s.explainCost(ctx, file)
		}
		diff.Files = append(diff.Files, file.FileCost)
	}
	diff.Directories = sumByDirectory(diff.Files)
	diff.Files, diff.Directories = diff.Files[:min(len(files), request.FileLimit)], diff.Directories[:min(len(diff.Directories), request.FileLimit)]
	diff.Savings, err = s.listSavings(ctx, files, manifests[0], manifests[1], diff.DownloadBytes)
	return diff, err
}

// sumDistinctParts returns the bytes that a site receives for parts. It downloads equal parts once.
func sumDistinctParts(parts []artifact) (size int64) {
	isCounted := map[object.Digest]bool{}
	for _, part := range parts {
		if !isCounted[part.Part.Digest] {
			size += part.Part.Size
		}
		isCounted[part.Part.Digest] = true
	}
	return size
}

// fileCost has what explains a protocol.FileCost.
type fileCost struct {
	protocol.FileCost
	digest object.Digest
	// hasBase is also set if the codec did not use the base.
	hasBase bool
}

// listFileCosts returns the cost of each bundled content, the highest first. Of equal parts, only the first has a cost.
func (s *Service) listFileCosts(ctx context.Context, stored *storedPlan, parts []artifact, target, base *manifest.Manifest) ([]fileCost, error) {
	files, isCounted := map[object.Digest]fileCost{}, map[object.Digest]bool{}
	targetIndexes, baseIndexes := manifest.Bases{target}.IndexObjects(), manifest.Bases{base}.IndexObjects()
	for index, spec := range stored.Bundles {
		descriptor, err := s.loadDescriptor(ctx, parts[index+1])
		if err != nil {
			return nil, err
		}
		var costs []bundle.ItemCost
		if err := protocol.Unmarshal(descriptor.Costs, &costs); err != nil {
			return nil, err
		}
		for _, item := range spec.Items {
			cost, codecName := bundle.ItemCost{UsesBase: item.Base.Digest != item.Target.Digest}, copiedCodecName
			if item.Kind != bundle.KindCopied {
				cost, codecName, costs = costs[0], costs[0].Codec.String(), costs[1:]
			}
			file := files[item.Target.Digest]
			file.Path, file.Size = target.Entries[targetIndexes[item.Target.Digest]].Path, item.TargetSize
			if !isCounted[descriptor.Part.Digest] {
				file.DownloadBytes += cost.Size
			}
			file.digest, file.hasBase = item.Target.Digest, file.hasBase || (item.HasBase() && item.Base.Digest != item.Target.Digest)
			if baseIndex, isOld := baseIndexes[item.Base.Digest]; cost.UsesBase && isOld {
				file.BasePath = base.Entries[baseIndex].Path
			} else if cost.UsesBase {
				file.BasePath = target.Entries[targetIndexes[item.Base.Digest]].Path
			}
			if !slices.Contains(file.Codecs, codecName) {
				file.Codecs = append(file.Codecs, codecName)
			}
			files[item.Target.Digest] = file
		}
		isCounted[descriptor.Part.Digest] = true
	}
	return slices.SortedFunc(maps.Values(files), func(left, right fileCost) int {
		return cmp.Or(cmp.Compare(right.DownloadBytes, left.DownloadBytes), cmp.Compare(left.Path, right.Path))
	}), nil
}
