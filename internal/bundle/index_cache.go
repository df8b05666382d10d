package bundle

import (
	"context"
	"io"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/singleflight"

	"github.com/wisp-registry/wisp/internal/object"
)

// indexCache holds the indexes of recent objects. An index depends only on the content that its digest names, so
// all sources share one cache.
type indexCache[Index any] struct {
	build   func(ctx context.Context, file io.ReaderAt, size int64) (*Index, error)
	indexes *lru.Cache[object.Digest, *Index]
	loads   singleflight.Group
}

func newIndexCache[Index any](count int, build func(context.Context, io.ReaderAt, int64) (*Index, error)) *indexCache[Index] {
	indexes, _ := lru.New[object.Digest, *Index](count) // Only a count below 1 is an error.
	return &indexCache[Index]{build: build, indexes: indexes}
}

func (c *indexCache[Index]) loadIndex(ctx context.Context, source object.Source, digest object.Digest) (*Index, error) {
	for {
		isOwnLoad := false
		result, err, _ := c.loads.Do(string(digest[:]), func() (any, error) {
			isOwnLoad = true
			return c.buildIndex(ctx, source, digest)
		})
		// The failure of another caller, whose context may have ended, must not make this one choose a fallback.
		if err == nil || isOwnLoad {
			index, _ := result.(*Index)
			return index, err
		}
	}
}

func (c *indexCache[Index]) buildIndex(ctx context.Context, source object.Source, digest object.Digest) (_ *Index, err error) {
	defer RecoverPanic(&err)
	if index, found := c.indexes.Get(digest); found {
		return index, nil
	}
	reader, err := source.OpenObject(ctx, digest)
	if err != nil {
		return nil, err
	}
	defer reader.Close()

	index, err := c.build(ctx, reader, reader.Size())
	if err == nil {
		c.indexes.Add(digest, index)
	}
	return index, err
}
