package store

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"

	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
)

const (
	// maxOlderImageCount bounds the duration of collections and checks when builds differ little.
	maxOlderImageCount = 16
	// maxUnreferencedAge is measured in new ready images, because a robot has no reliable clock.
	maxUnreferencedAge = 3
)

// objectSizes maps objects to their disk usage in bytes.
type objectSizes map[object.Digest]int64

func (o objectSizes) sumBytes() (total int64) {
	for _, size := range o {
		total += size
	}
	return total
}

func (o objectSizes) sumSpace() Space { return Space{Bytes: o.sumBytes(), Inodes: int64(len(o))} }

// marker removes the objects of images from a set of unmarked objects.
type marker struct {
	store    *Store
	walker   manifest.Walker
	unmarked objectSizes
	// surplusBytes is set by markImages: the size of the objects that no ready image uses.
	surplusBytes int64
	// isPartial is set by markImages if a previous or adopted image may use an unmarked object.
	isPartial bool
}

func newMarker(source *Store, unmarked objectSizes) *marker {
	return &marker{store: source, walker: manifest.Walker{Source: source}, unmarked: unmarked}
}

// markImage adds the objects of an image that no earlier call marked to marked, unless that is nil.
func (m *marker) markImage(ctx context.Context, held HeldManifest, marked objectSizes) error {
	markDigests := func(digests ...object.Digest) {
		for _, digest := range digests {
			if size, found := m.unmarked[digest]; found && marked != nil {
				marked[digest] = size
			}
			delete(m.unmarked, digest)
		}
	}
	m.walker.VisitPages = func(_ context.Context, pages []object.Digest) error {
		markDigests(pages...)
		return nil
	}
	m.walker.VisitObjects = func(_ context.Context, objects []object.Info) error {
		markDigests(object.ListDigests(objects)...)
		return nil
	}
	markDigests(held.Version)
	if err := m.walker.Walk(ctx, held.Manifest); err != nil {
		return fmt.Errorf("mark manifest %s of version %s: %w", held.Manifest, held.Version, err)
	}
	return nil
}

// olderImage is an image that may be evicted, with the objects that no retained or newer image uses.
type olderImage struct {
	manifestRecord
	objects objectSizes
}

func isRetired(image olderImage) bool { return image.IsRetired }

// isOlderImage reports whether no reference, adoption or container runtime retains record.
func (s *state) isOlderImage(record manifestRecord) bool {
	return s.isUnreferencedImage(record) && !slices.Contains(s.RetainedVersions, record.Version)
}

// isUnreferencedImage reports whether no reference or adoption retains record.
func (s *state) isUnreferencedImage(record manifestRecord) bool {
	if record.AdoptionCount > 0 {
		return false
	}
	for _, p := range s.Pointers {
		if slices.Contains([]object.Digest{p.Current.Manifest, p.Previous.Manifest, p.Active.Manifest, p.Fallback.Manifest}, record.Manifest) {
			return false
		}
	}
	return true
}

// isRequired reports whether record is in use, or a start or rollback may select it. Such an image is repaired.
func (s *state) isRequired(record manifestRecord, pinnedRoots []object.Digest) bool {
	return slices.Contains(pinnedRoots, record.Manifest) || slices.Contains(s.RetainedVersions, record.Version) ||
		slices.ContainsFunc(s.listRequiredImages(), func(image Image) bool { return image.getHeldManifest() == record.HeldManifest })
}

// markImages marks the required and previous images, and then returns the others, newest first. It
// measures only the objects that the current ones do not use.
func (m *marker) markImages(ctx context.Context, current *state, pinnedRoots []object.Digest) ([]olderImage, error) {
	for _, existing := range current.Pointers {
		if err := m.markImage(ctx, existing.Current.getHeldManifest(), nil); err != nil {
			return nil, err
		}
	}
	if err := m.store.measureObjects(ctx, m.unmarked); err != nil {
		return nil, err
	}
	m.surplusBytes = m.unmarked.sumBytes()

	for _, record := range current.Manifests {
		if current.isRequired(record, pinnedRoots) {
			if err := m.markImage(ctx, record.HeldManifest, nil); err != nil {
				return nil, err
			}
		}
	}
	for _, root := range pinnedRoots { // A rebuilt state may lack them.
		if err := m.markImage(ctx, HeldManifest{Manifest: root}, nil); err != nil {
			return nil, err
		}
	}
	// The registry does not repair the remaining images, so their absent pages must not block collection. A failed read does.
	var olderImages []olderImage
	for _, record := range current.Manifests {
		if current.isOlderImage(record) && !slices.Contains(pinnedRoots, record.Manifest) {
			olderImages = append(olderImages, olderImage{record, objectSizes{}})
		} else if err := m.markImage(ctx, record.HeldManifest, nil); ignoreAbsence(err) != nil || isDiskError(err) {
			return nil, err
		} else if err != nil {
			m.isPartial = true
		}
	}
	for _, image := range olderImages {
		if err := m.markImage(ctx, image.HeldManifest, image.objects); err != nil && !errors.Is(err, object.ErrNotFound) {
			return nil, err
		}
	}
	return olderImages, nil
}

type collectionPlan struct {
	evicted []manifestRecord
	garbage objectSizes
	// unreferenced holds the objects that remain although no remaining image uses them.
	unreferenced objectSizes
	isReserved   map[object.Digest]bool
	// keepsObjects means that an unreadable page may list any object, so only RequiredFree justifies a deletion.
	keepsObjects bool
	// surplusBytes is that of the marker, so it includes garbage.
	surplusBytes int64
}

// planCollection requires the exclusive object lock.
func (s *Store) planCollection(ctx context.Context, options CollectOptions) (*collectionPlan, error) {
	current, err := s.readState()
	if err != nil {
		return nil, err
	}
	plan := &collectionPlan{garbage: objectSizes{}}
	if plan.isReserved, err = s.readReservations(); err != nil {
		return nil, err
	}
	pinnedRoots, err := s.listPinnedManifests(current.Manifests)
	if err != nil {
		return nil, err
	}
	pinnedRoots = append(pinnedRoots, s.findMountPins(current.Manifests)...)
	if plan.unreferenced, err = s.scanObjects(ctx); err != nil {
		return nil, err
	}
	imageMarker := newMarker(s, plan.unreferenced)
	olderImages, err := imageMarker.markImages(ctx, current, pinnedRoots)
	if err != nil {
		return nil, err
	}
	plan.surplusBytes, plan.keepsObjects = imageMarker.surplusBytes, imageMarker.isPartial && !options.DiscardsUnlisted
	free, _, err := s.measureFilesystem()
	if err != nil {
		return nil, err
	}

	isExpired := current.UnreferencedAge >= maxUnreferencedAge && plan.unreferenced.sumBytes() <= current.UnreferencedBytes
	if !plan.keepsObjects && (isExpired || options.DiscardsUnreferenced) {
		free = free.Add(plan.discardObjects(plan.selectUnreserved(plan.unreferenced)))
	}
	free = plan.evictImages(olderImages, options, free)
	if candidates := plan.selectUnreserved(plan.unreferenced); !free.isAtLeast(options.RequiredFree) && free.Add(candidates.sumSpace()).isAtLeast(options.RequiredFree) {
		plan.discardObjects(candidates)
	}
	return plan, nil
}

// evictImages evicts the oldest images until the rest fit the limits, and returns the resulting free space. The
// order matters: an image may use objects that are attributed to a newer one.
func (p *collectionPlan) evictImages(images []olderImage, options CollectOptions, free Space) Space {
	var usedBytes int64
	for _, image := range images {
		usedBytes += image.objects.sumBytes()
	}
	for index, image := range slices.Backward(images) {
		if index < maxOlderImageCount && !options.EvictsAll && !slices.ContainsFunc(images[:index+1], isRetired) && usedBytes <= options.BudgetBytes && free.isAtLeast(options.MinFree) {
			break
		}
		p.evicted = append(p.evicted, image.manifestRecord)
		maps.Copy(p.unreferenced, image.objects)
		usedBytes -= image.objects.sumBytes()
		if !p.keepsObjects {
			free = free.Add(p.discardObjects(p.selectUnreserved(image.objects)))
		}
	}
	return free
}

func (p *collectionPlan) selectUnreserved(objects objectSizes) objectSizes {
	unreserved := maps.Clone(objects)
	maps.DeleteFunc(unreserved, func(digest object.Digest, _ int64) bool { return p.isReserved[digest] })
	return unreserved
}

func (p *collectionPlan) discardObjects(objects objectSizes) (freed Space) {
	for digest, size := range objects {
		p.garbage[digest] = size
		delete(p.unreferenced, digest)
	}
	return objects.sumSpace()
}

func (p *collectionPlan) applyToState(current *state) (isModified bool) {
	unreferencedBytes, hasUnreferenced := p.unreferenced.sumBytes(), len(p.unreferenced) > 0
	surplusBytes := p.surplusBytes - p.garbage.sumBytes()
	if len(p.evicted) == 0 && unreferencedBytes == current.UnreferencedBytes && hasUnreferenced == current.HasUnreferencedContent &&
		current.UnclaimedCount == 0 && current.ReplacedBytes == current.LastReplacedBytes && current.SurplusBytes == surplusBytes {
		return false
	}
	if unreferencedBytes > current.UnreferencedBytes {
		current.UnreferencedAge = 0
	}
	current.UnreferencedBytes, current.HasUnreferencedContent = unreferencedBytes, hasUnreferenced
	current.UnclaimedCount, current.ReplacedBytes, current.SurplusBytes = 0, current.LastReplacedBytes, surplusBytes
	current.Manifests = slices.DeleteFunc(current.Manifests, func(record manifestRecord) bool {
		return slices.ContainsFunc(p.evicted, func(evicted manifestRecord) bool { return reflect.DeepEqual(evicted, record) })
	})
	return true
}

// HasUnreferencedImage reports whether the store holds an image that no reference needs, and that is not adopted.
func (s *Store) HasUnreferencedImage() (bool, error) {
	current, err := s.readState()
	if err != nil {
		return false, err
	}
	return slices.ContainsFunc(current.Manifests, current.isUnreferencedImage), nil
}
