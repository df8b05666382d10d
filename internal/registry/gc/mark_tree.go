package gc

import (
	"context"
	"errors"

	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/registry/gc/markset"
	"github.com/wisp-registry/wisp/internal/registry/packstore"
	"github.com/wisp-registry/wisp/internal/registry/packstore/pack"
)

// treeMarker sets flag for the pages and objects of a walk. Its methods are safe for concurrent use.
type treeMarker struct {
	marker *marker
	flag   markset.Flags
	walker manifest.Walker
	// recentObjects has objects that are marked with their chunks.
	recentObjects object.RecentSet
}

func newTreeMarker(m *marker, flag markset.Flags) *treeMarker {
	t := &treeMarker{marker: m, flag: flag, recentObjects: object.RecentSet{Capacity: m.service.Limits.CachedObjectCount}}
	t.walker = manifest.Walker{Source: t, VisitObjects: t.markObjects, VisitedCapacity: m.service.Limits.CachedPageCount}
	return t
}

// OpenObject marks each page that the walker reads. Only then is its size known, and a config may have chunks.
func (t *treeMarker) OpenObject(ctx context.Context, page object.Digest) (object.Reader, error) {
	reader, err := t.marker.service.packs.OpenObject(ctx, page)
	if err != nil {
		return nil, err
	}
	if err := t.markObjects(ctx, []object.Info{{Digest: page, Size: reader.Size()}}); err != nil {
		return nil, errors.Join(err, reader.Close())
	}
	return reader, nil
}

// markObjects relies on the sizes of objects, which a commit has checked.
func (t *treeMarker) markObjects(ctx context.Context, objects []object.Info) error {
	for _, digest := range t.markSmallObjects(objects) {
		err := t.markWithChunks(ctx, digest)
		if isTolerated := t.flag == flagCached && packstore.IsDataLoss(err); err != nil && !isTolerated {
			return err
		}
	}
	return nil
}

// markSmallObjects returns the others, which have chunks.
func (t *treeMarker) markSmallObjects(objects []object.Info) (large []object.Digest) {
	t.marker.mutex.Lock()
	defer t.marker.mutex.Unlock()
	for _, info := range objects {
		if info.Size > pack.ChunkSize {
			large = append(large, info.Digest)
		} else if t.recentObjects.Add(info.Digest) {
			t.marker.sink.addMark(info.Digest, t.flag)
		}
	}
	return large
}

func (t *treeMarker) markWithChunks(ctx context.Context, digest object.Digest) error {
	t.marker.mutex.Lock()
	isMarked := t.recentObjects.Contains(digest)
	t.marker.mutex.Unlock()
	if isMarked {
		return nil
	}
	chunks, err := t.marker.service.packs.ListChunks(ctx, digest)
	if err != nil {
		return err
	}

	t.marker.mutex.Lock()
	defer t.marker.mutex.Unlock()
	for _, chunk := range chunks {
		t.marker.sink.addMark(chunk, t.flag)
	}
	t.marker.sink.addMark(digest, t.flag)
	t.recentObjects.Add(digest)
	return nil
}
