package planner

import (
	"context"
	"iter"
	"slices"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"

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
}

// selectVariant returns the artifact of the plan that the caller downloads, given that of stored. Only sites are behind
// slow links: any other caller would decode the models more slowly than it receives the quick encoding.
func (s *Service) selectVariant(ctx context.Context, result artifact, stored *storedPlan) (artifact, error) {
	isSite := access.GetPrincipal(ctx).Scope == protocol.ScopeSite
	variant := planVariant{Parent: stored.Plan.ID, Choices: make([]bundleChoice, len(stored.Bundles))}
	var isRecorded map[string]bool
	for index, spec := range stored.Bundles {
		if !spec.IsDeferred() {
			continue
		}
		if !isSite {
			variant.Choices[index] = choiceQuick
			continue
		}

		if isRecorded == nil {
			records, _, err := s.artifactTable.List(ctx, "")
			if isRecorded = indexKeys(records); err != nil {
				return artifact{}, err
			}
		}
		if !isRecorded[stored.bundleKeys[index].Hex()] {
			variant.Choices[index] = choiceFirstReady
		}
	}
	if slices.Max(append(variant.Choices, choiceBest)) == choiceBest {
		return result, nil
	}

	if isSite {
		s.startDeferredBundles(stored)
	}
	key := object.ComputeDigest(protocol.Marshal(variant))
	return s.getRecordedArtifact(ctx, key, key, func(ctx context.Context) (artifact, error) {
		content := protocol.Marshal(storedPlan{Format: variantFormat, Variant: &variant})
		result.Plan = object.ComputeDigest(content)
		return s.saveRecord(ctx, key, result, [][]byte{content}, []object.Digest{result.Part.Digest, result.Descriptor, variant.Parent})
	})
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
			stored.bundleKeys[index] = parent.getChoiceKey(index)
		}
	}
	return &stored, nil
}

// getChoiceKey returns the key of choiceFirstReady for the bundle of p with a zero-based index.
func (p *storedPlan) getChoiceKey(index int) object.Digest {
	return object.ComputeDigest(append([]byte("first ready"), p.bundleKeys[index][:]...))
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
	return s.saveRecord(ctx, choice.Key, result, nil, []object.Digest{result.Part.Digest, result.Descriptor})
}

// startDeferredBundles encodes the deferred bundles of stored in the background, unless this node is doing so. The
// result is ready once that has ended.
func (s *Service) startDeferredBundles(stored *storedPlan) <-chan singleflight.Result {
	return s.deferredRuns.DoChan(stored.Plan.ID.Hex(), func() (any, error) {
		return s.tasks.runTask(func(ctx context.Context) (any, error) { return nil, s.encodeDeferredBundles(ctx, stored) })
	})
}

// orderDeferredBundles yields zero-based indexes from both ends in turn. The front lets the background overtake a site,
// and the back is of use to one that it cannot overtake. Bundles that a site has reached, or soon will, come last.
func orderDeferredBundles(bundles []bundle.Spec, isChosen func(index int) bool) iter.Seq[int] {
	// A site advances by about siteMargin bundles while one is modelled.
	const siteMargin = 4
	return func(yield func(int) bool) {
		var passed []int
		for front, back, isFront := 0, len(bundles)-1, true; front <= back; {
			index := front
			if isFront {
				front++
			} else {
				index, back = back, back-1
			}

			switch {
			case !bundles[index].IsDeferred():
			case isChosen(index) || isChosen(max(index-siteMargin, 0)):
				passed = append(passed, index)
			case !yield(index):
				return
			default:
				isFront = !isFront
			}
		}
		slices.Values(passed)(yield)
	}
}

func (s *Service) encodeDeferredBundles(ctx context.Context, stored *storedPlan) error {
	// A short queue lets the order follow the site.
	const concurrency = 8
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(concurrency)
	isChosen := func(index int) bool {
		record, _ := s.artifactTable.Get(ctx, stored.getChoiceKey(index).Hex()) // An error affects only the order.
		return record.Exists()
	}

	for index := range orderDeferredBundles(stored.Bundles, isChosen) {
		if ctx.Err() != nil {
			break
		}
		group.Go(func() error {
			// The slots keep the jobs of all plans well below the length of a queue.
			if err := s.deferredSlots.Acquire(ctx, 1); err != nil {
				return err
			}
			defer s.deferredSlots.Release(1)

			bundleJob := stored.newBundleJob(index + 1)
			bundleJob.IsPrecomputed, bundleJob.IsDeferred = true, true
			_, err := s.findOrAssign(ctx, bundleJob)
			return err
		})
	}

	err := group.Wait()
	if err != nil && s.tasks.lifetime.Err() == nil && !protocol.HasCode(err, protocol.CodeNotFound) {
		s.config.Logger.Warn("encode deferred bundles", "plan", stored.Plan.ID, "error", err)
	}
	return err
}
