package planner

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wisp-registry/wisp/internal/bundle"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
)

// A deferred bundle (bundle.Spec.QuickEffort) is modelled in the background. Until all of a plan's are, clients get a
// variant of the plan, which has the same recipe and another ID. See journal/deferred-bundles.md.

const variantFormat = "wisp.plan-variant.v1"

// bundleChoice says which encoding of a bundle a variant has.
type bundleChoice uint8

const (
	// choiceBest is the encoding of the plan itself.
	choiceBest bundleChoice = iota
	choiceQuick
	// choiceFirstReady is the best encoding if that is recorded when a site first asks, and otherwise the quick one. On
	// a slow link the background overtakes the site, and on a fast link nobody waits for it.
	choiceFirstReady
)

// planVariant is a plan with a choice for each of its bundles.
type planVariant struct {
	Parent  object.Digest  `cbor:"1,keyasint"`
	Choices []bundleChoice `cbor:"2,keyasint"`
	// Sites share the decisions of choiceFirstReady within a Round, which ends when one of them reaches the last bundle.
	// Otherwise a site on a fast network would decide for all later ones.
	Round int `cbor:"3,keyasint,omitempty"`
}

// computeKey returns the key of the record of v.
func (v planVariant) computeKey() object.Digest { return object.ComputeDigest(protocol.Marshal(v)) }

// selectVariant returns the artifact of the plan that the caller downloads. Only sites are behind
// slow links: any other caller would decode the models more slowly than it receives the quick encoding.
func (s *Service) selectVariant(ctx context.Context, computed computedPlan) (_ artifact, err error) {
	result, stored := computed.result, computed.stored
	if !slices.ContainsFunc(stored.Bundles, bundle.Spec.IsDeferred) {
		return result, nil
	}

	variant := stored.newVariant(choiceQuick)
	if computed.variant != nil {
		variant = *computed.variant
	} else if access.GetPrincipal(ctx).Scope == protocol.ScopeSite {
		// The sites that ask within one second share the metadata reads.
		cacheKey := object.ComputeDigest(fmt.Append(nil, stored.Plan.ID, time.Now().Unix()))
		variant, err = s.variants.getValue(ctx, cacheKey, func(ctx context.Context) (planVariant, error) { return s.findSiteVariant(ctx, stored) })
		if err != nil || slices.Max(variant.Choices) == choiceBest {
			return result, err
		}
		s.startDeferredBundles(stored, variant.Round)
	}

	key := variant.computeKey()
	return s.getRecordedArtifact(ctx, key, key, func(ctx context.Context) (artifact, error) {
		content := protocol.Marshal(storedPlan{Format: variantFormat, Variant: &variant})
		result.Plan = object.ComputeDigest(content)
		return s.saveRecord(ctx, job{Key: key}, result, [][]byte{content}, []object.Digest{result.Part.Digest, result.Descriptor, variant.Parent})
	})
}

// newVariant returns the variant of p that has choice for every deferred bundle.
func (p *storedPlan) newVariant(choice bundleChoice) planVariant {
	variant := planVariant{Parent: p.Plan.ID, Choices: make([]bundleChoice, len(p.Bundles))}
	for _, index := range p.listDeferredIndexes() {
		variant.Choices[index] = choice
	}
	return variant
}

// listDeferredIndexes returns the zero-based indexes of the deferred bundles of p.
func (p *storedPlan) listDeferredIndexes() (indexes []int) {
	for index, spec := range p.Bundles {
		if spec.IsDeferred() {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// findSiteVariant returns the variant that has choiceBest for the recorded bundles of stored, in the current round.
func (s *Service) findSiteVariant(ctx context.Context, stored *storedPlan) (planVariant, error) {
	const concurrency = 16
	variant, indexes := stored.newVariant(choiceFirstReady), stored.listDeferredIndexes()
	var group errgroup.Group
	group.SetLimit(concurrency)
	for _, index := range indexes {
		group.Go(func() error {
			record, err := s.artifactTable.Get(ctx, stored.bundleKeys[index].Hex())
			if record.Exists() {
				variant.Choices[index] = choiceBest
			}
			return err
		})
	}
	if err := group.Wait(); err != nil || slices.Max(variant.Choices) == choiceBest {
		return variant, err
	}

	lastIndex := indexes[len(indexes)-1]
	variant.Choices[lastIndex] = choiceFirstReady // Its decision ends the round.
	for s.isChosen(ctx, stored, variant.Round, lastIndex) {
		variant.Round++
	}
	return variant, nil
}

// isChosen reports whether a site has requested a bundle in round. An error counts as no: it affects only the encoding.
func (s *Service) isChosen(ctx context.Context, stored *storedPlan, round, index int) bool {
	record, _ := s.artifactTable.Get(ctx, stored.getChoiceKey(round, index).Hex())
	return record.Exists()
}

// loadVariant returns the parent of variant with other bundle keys.
func (s *Service) loadVariant(ctx context.Context, id object.Digest, variant *planVariant) (*storedPlan, error) {
	parent, err := s.loadPlan(ctx, variant.Parent)
	if err != nil {
		return nil, err
	}

	stored := *parent
	stored.Plan.ID, stored.Variant, stored.parent, stored.bundleKeys = id, variant, parent, slices.Clone(parent.bundleKeys)
	if len(variant.Choices) != len(parent.Bundles) {
		return nil, protocol.Errorf(protocol.CodeNotFound, "object %s is not a variant of plan %s", id, variant.Parent)
	}
	for index, choice := range variant.Choices {
		switch choice {
		case choiceBest:
		case choiceQuick:
			stored.bundleKeys[index] = parent.newQuickJob(index + 1).Key
		case choiceFirstReady:
			stored.bundleKeys[index], stored.Plan.HasDeferredParts = parent.getChoiceKey(variant.Round, index), true
		}
	}
	stored.getSigned = s.newPlanSigner(stored.Plan)
	return &stored, nil
}

// getChoiceKey returns the key of choiceFirstReady for the bundle of p with a zero-based index.
func (p *storedPlan) getChoiceKey(round, index int) object.Digest {
	return object.ComputeDigest(fmt.Appendln(nil, "first ready", p.Plan.ID, round, index))
}

func (p *storedPlan) getChoice(partIndex int) bundleChoice {
	if p.Variant == nil {
		return choiceBest
	}
	return p.Variant.Choices[partIndex-1]
}

// newQuickJob returns the job for the quick encoding of a deferred bundle of p, which is no variant.
func (p *storedPlan) newQuickJob(partIndex int) job {
	key := p.Bundles[partIndex-1].SelectQuick().Key(convertCodecs(p.Plan.Codecs))
	return job{Key: key, Plan: p.Plan.ID, Index: partIndex, IsQuick: true}
}

// prepareChoice starts the quick encoding of a bundle of parent, unless the best one is recorded.
func (s *Service) prepareChoice(parent *storedPlan, partIndex int) {
	bestKey := parent.bundleKeys[partIndex-1]
	cacheKey := object.ComputeDigest(append([]byte("prepared"), bestKey[:]...))
	s.artifacts.startLoad(cacheKey, func(ctx context.Context) (artifact, error) { return s.findReadyEncoding(ctx, parent, partIndex) })
}

// findReadyEncoding returns the best encoding of a bundle of parent if that is recorded, and otherwise the quick one.
func (s *Service) findReadyEncoding(ctx context.Context, parent *storedPlan, partIndex int) (artifact, error) {
	if best, err := s.artifactTable.Get(ctx, parent.bundleKeys[partIndex-1].Hex()); err != nil || best.Exists() {
		return best.Value, err
	}
	return s.getArtifact(ctx, parent.newQuickJob(partIndex))
}

// chooseFirstReady records, under the key of choice, the artifact of one of the two encodings of its bundle.
func (s *Service) chooseFirstReady(ctx context.Context, choice job) (artifact, error) {
	parent, err := s.loadPlan(ctx, choice.Plan)
	if err != nil {
		return artifact{}, err
	}
	result, err := s.findReadyEncoding(ctx, parent, choice.Index)
	if err != nil {
		return artifact{}, err
	}
	return s.saveRecord(ctx, choice, result, nil, []object.Digest{result.Part.Digest, result.Descriptor})
}
