package updater

import (
	"context"

	"github.com/wisp-registry/wisp/internal/agent/site"
	"github.com/wisp-registry/wisp/internal/agent/transfer"
	"github.com/wisp-registry/wisp/internal/bundle"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/recipe"
)

// The deltas of a bundle share the state of their coder, so one lost base makes the later ones useless too. A new plan would send
// all of them again. See journal/damaged-bases.md.

const (
	// maxRestoredBaseSize limits the lost bases that are read from the registry for one plan. They bypass the window and replication.
	maxRestoredBaseSize = site.WindowSize / 2
	// maxRestoredBaseCount limits their number, because each costs a round trip and about 250 bytes.
	maxRestoredBaseCount = maxRestoredPageCount
)

// decodeBlockedPlans puts among the bases of the download the files of its complete plans that lack only small bases.
func (s *search) decodeBlockedPlans(ctx context.Context) error {
	for _, plan := range s.coordinator.Snapshot().View[:1].ListPlans(s.manifest) {
		if !plan.IsComplete || plan.Mode == protocol.PlanManifestOnly || s.isDecoded[plan.ID] {
			continue
		}
		if err := s.decodeWithRestoredBases(ctx, plan.ID); err != nil && !isContentUnavailable(err) {
			return err
		}
	}
	return nil
}

func (s *search) decodeWithRestoredBases(ctx context.Context, planID object.Digest) error {
	source := s.config.Transfers.FindTransfer(planID)
	if source == nil {
		return nil
	}
	decoder, err := s.newPlanDecoder()
	if err != nil {
		return err
	}
	defer decoder.bases.Close()

	update, err := decoder.bases.decodeRecipe(ctx, source)
	if err != nil {
		return err
	}
	isLost, err := s.findMissing(ctx, object.ListDigests(update.BaseObjects()))
	if err != nil || !isRestoreCheaper(update, source, isLost) {
		return err
	}

	s.isDecoded[planID] = true // A failed attempt is not repeated.
	for _, root := range source.Plan().ListImageBases() {
		base, err := decoder.bases.obtainManifest(ctx, root)
		if err != nil {
			return err
		}
		for _, info := range base.Objects() {
			if !isLost[info.Digest] {
				continue
			}
			if err := s.downloadObject(ctx, root, info.Digest, decoder.bases); err != nil {
				return err
			}
			delete(isLost, info.Digest)
		}
	}
	return decoder.decodePlan(ctx, planID, protocol.NewFullSegmentSet(), selectWholeFile, s.bases)
}

// isRestoreCheaper reports whether the lost bases are few and small, and smaller than the other deltas that they block can be.
func isRestoreCheaper(update *recipe.Update, source *transfer.Transfer, isLost map[object.Digest]bool) bool {
	lostSize, isRestorable := measureLostBases(update.BaseObjects(), isLost)
	if !isRestorable {
		return false
	}
	var blockedSize int64
	for index := range update.BundleCount() {
		if descriptor, found := source.Descriptor(index + 1); found {
			blockedSize += min(descriptor.Part.Size, measureBlockedDeltas(update.GetSpec(index), isLost))
		}
	}
	return lostSize < blockedSize
}

// measureLostBases returns the size of those of bases that isLost selects, and whether there are any, within both limits.
func measureLostBases(bases []object.Info, isLost map[object.Digest]bool) (size int64, isRestorable bool) {
	lostCount := 0
	for _, base := range bases {
		if isLost[base.Digest] {
			size, lostCount = size+base.Size, lostCount+1
		}
	}
	return size, lostCount > 0 && lostCount <= maxRestoredBaseCount && size <= maxRestoredBaseSize
}

// measureBlockedDeltas returns the content size of the deltas that have their bases, and follow one in spec that has not.
func measureBlockedDeltas(spec bundle.Spec, isLost map[object.Digest]bool) (size int64) {
	isBlocked := false
	for _, item := range spec.Items {
		switch {
		case !item.HasBase() || item.Kind == bundle.KindCopied:
		case isLost[item.Base.Digest]:
			isBlocked = true
		case isBlocked:
			size += item.Target.Length
		}
	}
	return size
}
