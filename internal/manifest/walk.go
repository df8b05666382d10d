package manifest

import (
	"context"
	"fmt"
	"slices"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/wire"
)

// Walker visits the objects that versions and manifests reference, one tree level at a time. It reads each
// page once across all its successful walks. It parses pages but, unlike Load, does not validate manifests.
// It is not safe for concurrent use.
type Walker struct {
	Source object.Source
	// VisitPages, if not nil, receives the unvisited pages of each level, roots included, before they are
	// read from Source, so it may fetch them. A version object and an OCI config are pages too.
	VisitPages func(ctx context.Context, pages []object.Digest) error
	// VisitObjects, if not nil, receives the file contents and attachments that a batch of pages
	// references. They are not read and may repeat.
	VisitObjects func(ctx context.Context, objects []object.Info) error
	// VisitedCapacity, unless 0, bounds the visited set as object.RecentSet.Capacity does. An evicted page is read again.
	VisitedCapacity int

	visited object.RecentSet
}

// Walk visits everything reachable from roots, which are version digests or manifest root digests. An
// unreadable page is an error. An error empties the visited set, because it then contains pages whose
// descendants were not visited.
func (w *Walker) Walk(ctx context.Context, roots ...object.Digest) error {
	for level := w.appendUnvisited(nil, roots); len(level) > 0; {
		var err error
		if level, err = w.visitLevel(ctx, level); err != nil {
			w.visited.Clear()
			return err
		}
	}
	return nil
}

// Skip makes later walks omit pages and what only they reference.
func (w *Walker) Skip(pages []object.Digest) {
	w.appendUnvisited(nil, pages)
}

func (w *Walker) appendUnvisited(level, pages []object.Digest) []object.Digest {
	w.visited.Capacity = w.VisitedCapacity
	for _, page := range pages {
		if w.visited.Add(page) {
			level = append(level, page)
		}
	}
	return level
}

func (w *Walker) visitLevel(ctx context.Context, level []object.Digest) (nextLevel []object.Digest, err error) {
	if w.VisitPages != nil {
		if err := w.VisitPages(ctx, slices.Clone(level)); err != nil {
			return nil, err
		}
	}
	for batch := range slices.Chunk(level, pageBatchLength) {
		var references pageReferences
		if err := readPages(ctx, w.Source, batch, MaxPageSize, references.addPage); err != nil {
			return nil, err
		}
		nextLevel = w.appendUnvisited(nextLevel, references.pages)
		if w.VisitObjects != nil && len(references.objects) > 0 {
			if err := w.VisitObjects(ctx, references.objects); err != nil {
				return nil, err
			}
		}
	}
	return nextLevel, nil
}

// pageReferences accumulates what pages reference directly.
type pageReferences struct {
	pages   []object.Digest
	objects []object.Info
}

func (r *pageReferences) addPage(kind pageKind, body *wire.Reader) {
	switch kind {
	case kindVersion:
		version := readVersion(body)
		for _, platform := range version.Platforms {
			r.pages = append(r.pages, platform.Manifest)
		}
		for _, attachment := range version.Attachments {
			r.objects = append(r.objects, attachment.Object)
		}
	case kindRoot, kindIndex:
		r.pages = append(r.pages, readChildren(body)...)
	case kindEntries:
		r.objects = appendEntryObjects(r.objects, body, body.ReadCount(min(body.Len(), maxTreePageSize)/minEncodedEntrySize))
	case kindConfig, kindModTimes:
		body.ReadRaw(body.Len())
	default:
		body.SetError(fmt.Errorf("unknown page kind %d", kind))
	}
}
