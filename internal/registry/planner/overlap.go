package planner

import (
	"context"
	"maps"
	"slices"

	"github.com/wisp-registry/wisp/internal/bundle"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// comparePlans reads only the plans and a few samples, so its work is in proportion to their changes.
func (s *Service) comparePlans(ctx context.Context, request protocol.ComparisonRequest) (shared []protocol.SharedParts, err error) {
	if err := s.config.CheckEpoch(ctx, request.Epoch); err != nil {
		return nil, err
	}
	if len(request.Others) > protocol.MaxComparedPlans {
		return nil, protocol.Errorf(protocol.CodeInvalid, "a comparison names %d plans; the limit is %d", len(request.Others), protocol.MaxComparedPlans)
	}
	stored, err := s.loadVisiblePlan(ctx, request.Plan)
	if err != nil {
		return nil, err
	}

	required := stored.indexOutputs()
	for _, otherID := range request.Others {
		other, err := s.loadVisiblePlan(ctx, otherID)
		if protocol.HasCode(err, protocol.CodeNotFound) {
			continue
		}
		if err != nil {
			return nil, err
		}

		similar, possible := findSimilarFiles(ctx, s.config.Packs, stored.listLargeOutputs(other.indexOutputs()), other.listLargeOutputs(required))
		parts := protocol.SharedParts{Plan: otherID, Parts: other.selectParts(slices.Collect(maps.Keys(required))), BaseParts: other.selectParts(similar)}
		for _, digest := range possible {
			parts.PossibleBases = append(parts.PossibleBases, other.selectParts([]object.Digest{digest}))
		}
		if !parts.Parts.IsEmpty() || len(similar)+len(possible) > 0 {
			shared = append(shared, parts)
		}
	}
	return shared, nil
}

// indexOutputs returns, for each file that p yields, the indexes of the bundles that yield its ranges.
func (p *storedPlan) indexOutputs() map[object.Digest][]int {
	outputs := map[object.Digest][]int{}
	for index, spec := range p.Bundles {
		for _, item := range spec.Items {
			outputs[item.Target.Digest] = append(outputs[item.Target.Digest], index)
		}
	}
	return outputs
}

// selectParts returns the parts of p that decoding the files of required needs: their bundles, and those that yield bases
// of any item in a selected bundle.
func (p *storedPlan) selectParts(required []object.Digest) (parts protocol.SegmentSet) {
	outputs, isSelected := p.indexOutputs(), make([]bool, len(p.Bundles))
	var unvisited []int
	selectFile := func(digest object.Digest) {
		unvisited = append(unvisited, outputs[digest]...)
		delete(outputs, digest)
	}
	for _, digest := range required {
		selectFile(digest)
	}

	for ; len(unvisited) > 0; unvisited = unvisited[1:] {
		if index := unvisited[0]; !isSelected[index] {
			isSelected[index], parts = true, parts.Union(protocol.NewPartSet(index+1, index+2))
			for _, digest := range bundle.ListBaseDigests(p.Bundles[index : index+1]) {
				selectFile(digest)
			}
		}
	}
	return parts
}
