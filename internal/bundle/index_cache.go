package bundle

import (
	"context"
	"errors"
	"io"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/singleflight"

	"github.com/wisp-registry/wisp/internal/object"
)

// indexCache holds the indexes of recent objects. An index depends only on the content that its digest names, so
// all sources share one cache.
type indexCache[Index any] struct {
	indexes *lru.Cache[object.Digest, *Index]
	loads   singleflight.Group
}

// buildIndexFunc reads the index of a file of size bytes.
type buildIndexFunc[Index any] func(ctx context.Context, file io.ReaderAt, size int64) (*Index, error)

func newIndexCache[Index any](count int) *indexCache[Index] {
	indexes, _ := lru.New[object.Digest, *Index](count) // Only a count below 1 is an error.
	return &indexCache[Index]{indexes: indexes}
}

func (c *indexCache[Index]) loadIndex(ctx context.Context, source object.Source, digest object.Digest, build buildIndexFunc[Index]) (*Index, error) {
	for {
		isOwnLoad := false
		result, err, _ := c.loads.Do(string(digest[:]), func() (any, error) {
			isOwnLoad = true
			return c.buildIndex(ctx, source, digest, build)
		})
		// The failure of another caller, whose context may have ended, must not make this one choose a fallback.
		if err == nil || isOwnLoad {
			index, _ := result.(*Index)
			return index, err
		}
	}
}

func (c *indexCache[Index]) buildIndex(ctx context.Context, source object.Source, digest object.Digest, build buildIndexFunc[Index]) (_ *Index, err error) {
	defer RecoverPanic(&err)
	if index, found := c.indexes.Get(digest); found {
		return index, nil
	}
	reader, err := source.OpenObject(ctx, digest)
	if err != nil {
		return nil, err
	}
	defer reader.Close()

	file := &checkedReader{file: reader}
	index, err := build(ctx, file, reader.Size())
	if err == nil && !file.hasFailed.Load() {
		c.indexes.Add(digest, index)
	}
	return index, err
}

// checkedReader records a failed read, which a parser may take for the end of its format.
type checkedReader struct {
	file      io.ReaderAt
	hasFailed atomic.Bool
}

func (r *checkedReader) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := r.file.ReadAt(buffer, offset)
	if err != nil && !errors.Is(err, io.EOF) {
		r.hasFailed.Store(true)
	}
	return count, err
}
