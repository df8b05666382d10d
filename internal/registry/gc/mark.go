package gc

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/packstore"
	"github.com/wisp-registry/wisp/internal/registry/packstore/pack"
)

// maxMarkAttempts allows for roots that are deleted, and collected by another collector, while they are marked.
const maxMarkAttempts = 5

type markFlags uint8

const (
	// flagRequired is set for objects that cannot be recomputed, and flagCached for Roots.CachedObjects and Roots.Images.
	flagRequired markFlags = 1 << iota
	flagCached
	// flagCounted is set once a pack's usage includes the object. Further copies are garbage.
	flagCounted
)

// marker accumulates the objects that are reachable from roots. It never unmarks, and reads each page once.
type marker struct {
	service *Service
	// versions walks committed versions, and images the other Roots.Images.
	versions, images manifest.Walker
	marks            map[object.Digest]markFlags
	// marksLock protects marks during a walk. It is never held during I/O.
	marksLock sync.Mutex
	isDryRun  bool
	// isExcluded has the keys of the versions that a dry run treats as deleted.
	isExcluded map[string]bool
	// keptVersions are those of the latest markRoots.
	keptVersions []versionRecord
}

func newMarker(service *Service, isDryRun bool) *marker {
	m := &marker{service: service, isDryRun: isDryRun, marks: map[object.Digest]markFlags{}, isExcluded: map[string]bool{}}
	required, cached := treeMarker{m, flagRequired}, treeMarker{m, flagCached}
	m.versions = manifest.Walker{Source: required, VisitObjects: required.markObjects}
	m.images = manifest.Walker{Source: cached, VisitObjects: cached.markObjects}
	return m
}

// markRoots marks every root committed before the call. It fails if a page or chunk list is unreadable,
// because the objects that it references are then unknown.
func (m *marker) markRoots(ctx context.Context) (err error) {
	for range maxMarkAttempts {
		if err = m.markVersions(ctx); err == nil {
			err = m.markProviderRoots(ctx)
		}
		if !packstore.IsDataLoss(err) {
			return err
		}
	}
	return protocol.Errorf(protocol.CodeConflict, "a referenced object is unreadable; run wisp fsck, then push the damaged versions again or delete them: %w", err)
}

func (m *marker) markVersions(ctx context.Context) error {
	records, _, err := m.service.metadata.Versions.Table().List(ctx, "")
	if err != nil {
		return err
	}
	m.keptVersions = slices.DeleteFunc(records, func(record versionRecord) bool { return m.isExcluded[record.Key] })
	var versions []object.Digest
	for _, record := range m.keptVersions {
		versions = append(versions, record.Value.Reference().Digest)
	}
	return m.versions.Walk(ctx, versions...)
}

func (m *marker) listProviderRoots(ctx context.Context) (Roots, error) {
	if m.isDryRun {
		return m.service.estimateProviderRoots(ctx, m.keptVersions)
	}
	return m.service.ListProviderRoots(ctx)
}

func (m *marker) markProviderRoots(ctx context.Context) error {
	roots, err := m.listProviderRoots(ctx)
	if err != nil {
		return err
	}
	if len(roots.UnreadableRecipes) > 0 {
		return fmt.Errorf("read layer recipe %s: %w", roots.UnreadableRecipes[0], object.ErrNotFound)
	}
	for _, digest := range roots.Objects {
		if err := m.markUnlessAbsent(ctx, digest); err != nil {
			return err
		}
	}
	for _, digest := range roots.CachedObjects {
		if err := m.markWithChunks(ctx, digest, flagCached); err != nil && !packstore.IsDataLoss(err) {
			return err
		}
	}
	return m.markImages(ctx, slices.Concat(roots.Images, roots.CachedImages))
}

// markUnlessAbsent skips an object that no pack lists, because it has no chunks to keep.
func (m *marker) markUnlessAbsent(ctx context.Context, digest object.Digest) error {
	err := m.markWithChunks(ctx, digest, flagRequired)
	if packstore.IsDataLoss(err) && m.service.packs.IsUnlisted(ctx, digest) {
		return nil
	}
	return err
}

// markImages marks what remains of the images whose versions were deleted. Robots may report any digest.
func (m *marker) markImages(ctx context.Context, images []object.Digest) error {
	for _, image := range images {
		if m.marks[image]&flagRequired != 0 {
			continue
		}
		if err := m.images.Walk(ctx, image); protocol.HasCode(err, protocol.CodeUnavailable) || ctx.Err() != nil {
			return cmp.Or(err, ctx.Err())
		}
	}
	return nil
}

// treeMarker sets flag for the pages and objects of a walk.
type treeMarker struct {
	*marker
	flag markFlags
}

// OpenObject marks each page that the walker reads. Only then is its size known, and a config may have chunks.
func (m treeMarker) OpenObject(ctx context.Context, page object.Digest) (object.Reader, error) {
	reader, err := m.service.packs.OpenObject(ctx, page)
	if err != nil {
		return nil, err
	}
	if err := m.markObjects(ctx, []object.Info{{Digest: page, Size: reader.Size()}}); err != nil {
		return nil, errors.Join(err, reader.Close())
	}
	return reader, nil
}

// markObjects is safe for concurrent use. A commit has checked the sizes of objects.
func (m treeMarker) markObjects(ctx context.Context, objects []object.Info) error {
	var large []object.Digest
	m.marksLock.Lock()
	for _, info := range objects {
		if info.Size <= pack.ChunkSize {
			m.marks[info.Digest] |= m.flag
		} else {
			large = append(large, info.Digest)
		}
	}
	m.marksLock.Unlock()

	for _, digest := range large {
		if err := m.markWithChunks(ctx, digest, m.flag); err != nil && (m.flag == flagRequired || !packstore.IsDataLoss(err)) {
			return err
		}
	}
	return nil
}

func (m *marker) markWithChunks(ctx context.Context, digest object.Digest, flag markFlags) error {
	m.marksLock.Lock()
	isMarked := m.marks[digest]&flag != 0
	m.marksLock.Unlock()
	if isMarked {
		return nil
	}
	chunks, err := m.service.packs.ListChunks(ctx, digest)
	if err != nil {
		return err
	}

	m.marksLock.Lock()
	defer m.marksLock.Unlock()
	for _, chunk := range chunks {
		m.marks[chunk] |= flag
	}
	m.marks[digest] |= flag
	return nil
}
