package backup

import (
	"context"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/errgroup"

	"github.com/wisp-registry/wisp/internal/base/durable"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// readConcurrency hides the latency of the disk, because reads bypass the page cache.
const readConcurrency = 32

var decoders = sync.Pool{New: func() any {
	decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(protocol.MaxUploadWindow)) // The options are valid.
	return decoder
}}

// getObjectPath names a file that holds a zstd-compressed object stream of one object. Concatenated files are
// therefore a request body of protocol.UploadObjects.
func (d localDirectory) getObjectPath(digest object.Digest) string {
	return d.getPath(objectDirectoryName, digest.Hex()[:2], digest.Hex())
}

// readObject passes an object to consume, and returns nil only if the whole file is intact on the disk.
func readObject(path string, digest object.Digest, consume func(io.Reader) error) error {
	file, err := durable.OpenUncached(path)
	if err != nil {
		return fmt.Errorf("%s is absent or corrupt: %w", path, err)
	}
	defer file.Close()
	decoder := decoders.Get().(*zstd.Decoder)
	defer decoders.Put(decoder)

	var digests []object.Digest
	if err = decoder.Reset(file); err == nil {
		err = object.ReadStream(decoder, func(info object.Info, content io.Reader) error {
			digests = append(digests, info.Digest)
			return consume(content)
		})
	}
	if err == nil && !slices.Equal(digests, []object.Digest{digest}) {
		err = object.ErrCorrupt
	}
	if err != nil {
		return fmt.Errorf("%s is absent or corrupt: %w", path, err)
	}
	return nil
}

func readObjectContent(path string, digest object.Digest) (content []byte, err error) {
	err = readObject(path, digest, func(reader io.Reader) (err error) {
		content, err = io.ReadAll(reader)
		return err
	})
	return content, err
}

func verifyObject(path string, digest object.Digest) error {
	return readObject(path, digest, func(io.Reader) error { return nil })
}

// OpenObject implements object.Source for manifest pages, which it reads into memory.
func (d localDirectory) OpenObject(_ context.Context, digest object.Digest) (object.Reader, error) {
	page, err := readObjectContent(d.getObjectPath(digest), digest)
	return object.NewBytesReader(page), err
}

// verifyObjects is the objectCheck that rehashes the files of d.
func (d localDirectory) verifyObjects(ctx context.Context, digests []object.Digest) (failures, error) {
	return checkObjects(ctx, digests, func(digest object.Digest) error { return verifyObject(d.getObjectPath(digest), digest) })
}

// checkObjects calls check concurrently, and returns its errors. It fails only if ctx ends.
func checkObjects(ctx context.Context, digests []object.Digest, check func(object.Digest) error) (failures, error) {
	failed := failures{}
	var mutex sync.Mutex
	var group errgroup.Group
	group.SetLimit(readConcurrency)
	for _, digest := range digests {
		group.Go(func() error {
			if ctx.Err() != nil {
				return ctx.Err()
			}
			if err := check(digest); err != nil {
				mutex.Lock()
				defer mutex.Unlock()
				failed[digest] = err
			}
			return ctx.Err()
		})
	}
	return failed, group.Wait()
}
