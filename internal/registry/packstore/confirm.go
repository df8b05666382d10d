package packstore

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/google/uuid"
	"golang.org/x/sync/errgroup"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
	"github.com/wisp-registry/wisp/internal/registry/packstore/catalog"
)

const maxConcurrentCopies = 4

// Confirmation is the result of Confirm.
type Confirmation struct {
	// Generation is the condition for committing a version that references the confirmed objects.
	Generation metadata.Generation
	// Missing lists, in request order, the objects that must be written again.
	Missing []object.Digest
	// Sizes has the size of each requested object, in request order, or -1 if it is missing.
	Sizes   []int64
	packIDs []uuid.UUID
}

// FindMissing returns, in order, the digests that are not completely in live packs that a reachable node holds.
func (s *Store) FindMissing(ctx context.Context, digests []object.Digest) ([]object.Digest, error) {
	return retryWhileUnavailable(ctx, func() ([]object.Digest, error) {
		found, err := s.buildInventory(ctx, digests, s.findLocationsWithChunks, 1)
		if err != nil {
			return nil, err
		}
		return found.selectCopies(digests).missing, nil
	})
}

// Confirm checks that each object is in live packs that 2 nodes in different failure domains (1 in a one-node cluster) hold now, fsynced, and that
// they read it and the pack's table intact from their disks. It copies a pack that only one reachable domain holds, and fails if no second domain accepts the copy. The
// objects are kept if a reference to them is committed at the returned generation. It does not follow references.
func (s *Store) Confirm(ctx context.Context, digests []object.Digest) (Confirmation, error) {
	return s.confirmObjects(ctx, digests, confirmationMethod{locate: s.findLocationsWithChunks, readsContent: true})
}

// ConfirmCached is Confirm for objects that can be computed again. It reads no replica.
func (s *Store) ConfirmCached(ctx context.Context, digests []object.Digest) (Confirmation, error) {
	return s.confirmObjects(ctx, digests, confirmationMethod{locate: s.findLocationsWithChunks})
}

type confirmationMethod struct {
	locate       locator
	readsContent bool
}

func (s *Store) confirmObjects(ctx context.Context, digests []object.Digest, method confirmationMethod) (Confirmation, error) {
	confirmation, err := retryWhileUnavailable(ctx, func() (Confirmation, error) { return s.confirmOnce(ctx, digests, method) })
	if err == nil && method.readsContent {
		err = s.promoteCachedPacks(ctx, confirmation)
	}
	return confirmation, err
}

// CommitConfirmed calls commit with a generation at which confirmation holds, and again whenever commit fails with
// metadata.ErrGenerationChanged. It returns that error only if a pack of confirmation was condemned. Unlike Confirm,
// a repetition takes time by the number of packs, not objects, so frequent collections cannot starve a large image.
func (s *Store) CommitConfirmed(ctx context.Context, confirmation Confirmation, commit func(metadata.Generation) error) (err error) {
	for generation := confirmation.Generation; err == nil; generation, err = s.renewConfirmation(ctx, confirmation) {
		if err := commit(generation); !errors.Is(err, metadata.ErrGenerationChanged) {
			return err
		}
	}
	return err
}

// renewConfirmation returns the current generation if previous holds at it.
func (s *Store) renewConfirmation(ctx context.Context, previous Confirmation) (current metadata.Generation, err error) {
	if current, err = s.metadata.Versions.GetGeneration(ctx); err != nil {
		return current, err
	}
	if err := s.catalog.Sync(ctx); err != nil {
		return current, err
	}
	for _, packID := range previous.packIDs {
		if s.catalog.GetPack(packID).Value.State != catalog.Live {
			return current, metadata.ErrGenerationChanged
		}
	}
	return current, nil
}

func (s *Store) confirmOnce(ctx context.Context, digests []object.Digest, method confirmationMethod) (Confirmation, error) {
	// The generation is read before the catalog. In the other order, a pack could be condemned in between.
	generation, err := s.metadata.Versions.GetGeneration(ctx)
	if err != nil {
		return Confirmation{}, err
	}
	if err := s.cluster.members.Sync(ctx); err != nil {
		return Confirmation{}, err
	}
	quorum := s.cluster.getLayout().writeQuorum
	found, err := s.buildInventory(ctx, digests, method.locate, quorum)
	if err != nil {
		return Confirmation{}, err
	}
	// Each iteration verifies further chunks, or leaves every selected pack with a quorum or with no holder, so the loop ends.
	verified := verifiedContent{}
	for err == nil {
		selected := found.selectCopies(digests)
		var unverified, belowQuorum []uuid.UUID
		for packID, entries := range selected.entries {
			if method.readsContent && verified.addEntries(found.records[packID], entries) {
				unverified = append(unverified, packID)
			} else if s.cluster.getLayout().countDomains(found.holders[packID]) < quorum {
				belowQuorum = append(belowQuorum, packID)
			}
		}
		switch {
		case len(unverified) > 0:
			err = s.verifyPacks(ctx, found, unverified, verified, quorum)
		case len(belowQuorum) > 0:
			err = s.copyPacks(ctx, found, belowQuorum, quorum)
		default:
			return Confirmation{Generation: generation, Missing: selected.missing, Sizes: selected.sizes, packIDs: slices.Collect(maps.Keys(selected.entries))}, nil
		}
	}
	return Confirmation{}, err
}

// copyPacks brings each pack to holders in quorum failure domains, and updates found. A pack with no intact replica gets no holder.
func (s *Store) copyPacks(ctx context.Context, found *inventory, packIDs []uuid.UUID, quorum int) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentCopies)
	holders := make([][]string, len(packIDs))
	for index, packID := range packIDs {
		group.Go(func() (err error) {
			holders[index], err = s.copyPack(ctx, found.records[packID], found.holders[packID], quorum)
			switch {
			case IsDataLoss(err):
				return nil
			case errors.Is(err, catalog.ErrRetired):
				return protocol.Errorf(protocol.CodeUnavailable, "copy a pack: %w", err)
			}
			return err
		})
	}
	err := group.Wait()
	for index, packID := range packIDs {
		found.holders[packID] = holders[index]
	}
	return err
}
