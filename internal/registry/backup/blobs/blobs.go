// Package blobs defines the storage of a backup: immutable blobs with slash-separated names. Its operations are those that
// every object store has, and none needs a conditional write or a rename.
package blobs

import "context"

// Info describes a stored blob.
type Info struct {
	Name string
	Size int64
}

// Storage is safe for concurrent use. A name always stands for the same content, so a blob is written again only to repair it.
type Storage interface {
	// PutBlob atomically stores content. Once it returns, content is durable, and the storage has verified its copy.
	PutBlob(ctx context.Context, name string, content []byte) error
	// ReadBlob returns what the storage holds now, not a cached copy. For an absent blob, it fails with fs.ErrNotExist.
	ReadBlob(ctx context.Context, name string) ([]byte, error)
	// ReadRange returns exactly length bytes of a blob. They may come from a cache.
	ReadRange(ctx context.Context, name string, offset, length int64) ([]byte, error)
	// ListBlobs returns the blobs whose names start with directory and a slash, in the order of their names.
	ListBlobs(ctx context.Context, directory string) ([]Info, error)
}
