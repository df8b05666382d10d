package backup

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/ociimage/layerrecipe"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/distribution"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

const pageBatchLength = 256

// Damage is what a snapshot references, and the backup does not hold intact.
type Damage struct {
	Versions []protocol.DamagedVersion `json:"damaged_versions"`
	// Blobs are referenced outside versions, as OCI layers and artifacts are.
	Blobs []object.Digest `json:"damaged_blobs"`
}

// newDamage returns an empty Damage whose lists are not nil.
func newDamage() Damage {
	return Damage{Versions: []protocol.DamagedVersion{}, Blobs: []object.Digest{}}
}

// IsEmpty reports whether the snapshot is intact.
func (d Damage) IsEmpty() bool { return len(d.Versions)+len(d.Blobs) == 0 }

// failures has the reason why each of some objects is not intact in the backup.
type failures map[object.Digest]error

func (f failures) removeFailed(digests []object.Digest) []object.Digest {
	return slices.DeleteFunc(slices.Clone(digests), func(digest object.Digest) bool { return f[digest] != nil })
}

// An objectCheck returns those of digests that the backup does not hold intact. It may copy them first.
type objectCheck func(ctx context.Context, digests []object.Digest) (failures, error)

// skipIntactObjects returns a check that skips and extends isIntact.
func skipIntactObjects(isIntact map[object.Digest]bool, check objectCheck) objectCheck {
	return func(ctx context.Context, digests []object.Digest) (failures, error) {
		digests = slices.DeleteFunc(slices.Clone(digests), func(digest object.Digest) bool { return isIntact[digest] })
		failed, err := check(ctx, digests)
		for _, digest := range digests {
			isIntact[digest] = err == nil && failed[digest] == nil
		}
		return failed, err
	}
}

// damageSearch walks the pages of a snapshot, one level at a time, and continues past damage.
type damageSearch struct {
	directory localDirectory
	check     objectCheck
	isChecked map[object.Digest]bool
	failed    failures
	pages     map[object.Digest]*pageNode
}

type pageNode struct {
	// children are the pages whose damage is not yet part of failure.
	children []object.Digest
	failure  error
}

// findDamage passes each object of content to check once, and reads a page only after its check.
func (d localDirectory) findDamage(ctx context.Context, content protocol.MetadataSnapshot, check objectCheck) (Damage, error) {
	s := &damageSearch{directory: d, check: check, isChecked: map[object.Digest]bool{}, failed: failures{}, pages: map[object.Digest]*pageNode{}}
	for pending := s.addPages(nil, content.Versions); len(pending) > 0; {
		batch := pending[:min(len(pending), pageBatchLength)]
		if err := s.visitPages(ctx, batch); err != nil {
			return Damage{}, err
		}
		pending = pending[len(batch):]
		for _, page := range batch {
			pending = s.addPages(pending, s.pages[page].children)
		}
	}

	// The backup may hold what the registry has lost.
	lister := layerrecipe.Lister{Source: s, Objects: slices.Clip(content.Objects)}
	for _, root := range content.UnreadableRecipes {
		if err := lister.AddRecipe(ctx, root); err != nil && !errors.Is(err, errFailedCheck) {
			return Damage{}, err
		}
	}
	content.Objects = lister.Objects
	if err := s.checkOnce(ctx, content.Objects); err != nil {
		return Damage{}, err
	}
	if len(s.failed) == 0 {
		return newDamage(), nil
	}
	return describeDamage(ctx, content, d, s.failed, s.findFailure), nil
}

var errFailedCheck = errors.New("the object is not intact in the backup")

// OpenObject implements object.Source for objects that pass the check.
func (s *damageSearch) OpenObject(ctx context.Context, digest object.Digest) (object.Reader, error) {
	if err := s.checkOnce(ctx, []object.Digest{digest}); err != nil || s.failed[digest] != nil {
		return nil, cmp.Or(err, errFailedCheck)
	}
	return s.directory.OpenObject(ctx, digest)
}

// addPages appends those of pages that are new to pending.
func (s *damageSearch) addPages(pending, pages []object.Digest) []object.Digest {
	for _, page := range pages {
		if s.pages[page] == nil {
			s.pages[page], pending = &pageNode{}, append(pending, page)
		}
	}
	return pending
}

func (s *damageSearch) checkOnce(ctx context.Context, digests []object.Digest) error {
	var unchecked []object.Digest
	for _, digest := range digests {
		if !s.isChecked[digest] {
			s.isChecked[digest], unchecked = true, append(unchecked, digest)
		}
	}
	failed, err := s.check(ctx, unchecked)
	maps.Copy(s.failed, failed)
	return err
}

func (s *damageSearch) visitPages(ctx context.Context, pages []object.Digest) error {
	if err := s.checkOnce(ctx, pages); err != nil {
		return err
	}

	files := make([][]object.Digest, len(pages))
	var reads errgroup.Group
	reads.SetLimit(readConcurrency)
	for index, page := range pages {
		node := s.pages[page]
		if node.failure = s.failed[page]; node.failure == nil {
			reads.Go(func() error {
				children, objects, err := manifest.ReadReferences(ctx, s.directory, page)
				node.children, files[index] = children, object.ListDigests(objects)
				return err
			})
		}
	}
	if err := reads.Wait(); err != nil {
		return err
	}

	err := s.checkOnce(ctx, slices.Concat(files...))
	for index, page := range pages {
		for _, file := range files[index] {
			s.pages[page].failure = cmp.Or(s.pages[page].failure, s.failed[file])
		}
	}
	return err
}

// findFailure returns the failure of page or of one of its descendants.
func (s *damageSearch) findFailure(page object.Digest) error {
	node := s.pages[page]
	if node == nil {
		return nil
	}
	for _, child := range node.children {
		node.failure = cmp.Or(node.failure, s.findFailure(child))
	}
	node.children = nil
	return node.failure
}

// describeDamage names the versions for which findFailure fails, or whose OCI images need an object of failed.
func describeDamage(ctx context.Context, content protocol.MetadataSnapshot, source object.Source, failed failures, findFailure func(version object.Digest) error) Damage {
	damage, imageFailures := newDamage(), distribution.FindDamagedVersions(ctx, content.Records, source, failed)
	for version, references := range metadata.ListVersionReferences(content.Records) {
		failure := cmp.Or(findFailure(version), imageFailures[version])
		if failure == nil {
			continue
		}
		for _, reference := range references {
			damage.Versions = append(damage.Versions, protocol.DamagedVersion{Reference: reference, Error: failure.Error()})
		}
	}
	slices.SortFunc(damage.Versions, func(left, right protocol.DamagedVersion) int {
		return strings.Compare(left.Reference.String(), right.Reference.String())
	})

	for _, blob := range listDistinctDigests(content.Objects) {
		if failed[blob] != nil {
			damage.Blobs = append(damage.Blobs, blob)
		}
	}
	return damage
}

func listDistinctDigests(digests []object.Digest) []object.Digest {
	return slices.Compact(slices.SortedFunc(slices.Values(digests), object.Digest.Compare))
}
