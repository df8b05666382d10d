package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/errgroup"

	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

const temporaryDirectoryName = "temporary"

// The options are constant and valid, so the constructors cannot fail.
var (
	encoders = sync.Pool{New: func() any {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(1<<20))
		return encoder
	}}
	decoders = sync.Pool{New: func() any {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(protocol.MaxUploadWindow))
		return decoder
	}}
)

// getObjectPath names a file that holds a zstd-compressed object stream of one object. Concatenated files are
// therefore a request body of protocol.UploadObjects.
func (d Directory) getObjectPath(digest object.Digest) string {
	return d.getPath("objects", digest.Hex()[:2], digest.Hex())
}

// writeObject does not sync: a file that a power loss truncates fails verification and is copied again.
func (d Directory) writeObject(info object.Info, content io.Reader) error {
	file, err := os.CreateTemp(d.getPath(temporaryDirectoryName), "")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	encoder := encoders.Get().(*zstd.Encoder)
	defer encoders.Put(encoder)
	encoder.Reset(file)
	path := d.getObjectPath(info.Digest)
	if err := errors.Join(object.WriteStreamObject(encoder, info, content), encoder.Close(), file.Close(), os.MkdirAll(filepath.Dir(path), 0o700)); err != nil {
		return err
	}
	return os.Rename(file.Name(), path)
}

// readObject passes an object to consume, and returns nil only if the whole file is intact.
func (d Directory) readObject(digest object.Digest, consume func(io.Reader) error) error {
	file, err := os.Open(d.getObjectPath(digest))
	if err != nil {
		return err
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
		return fmt.Errorf("read %s: %w", file.Name(), err)
	}
	return nil
}

// OpenObject implements object.Source for manifest pages, which it reads into memory.
func (d Directory) OpenObject(_ context.Context, digest object.Digest) (object.Reader, error) {
	var page []byte
	err := d.readObject(digest, func(content io.Reader) (err error) {
		page, err = io.ReadAll(content)
		return err
	})
	return object.NewBytesReader(page), err
}

// findDamagedObjects rehashes objects and returns those that are absent or corrupt.
func (d Directory) findDamagedObjects(ctx context.Context, digests []object.Digest) ([]object.Digest, error) {
	damaged := make([]object.Digest, len(digests))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index, digest := range digests {
		group.Go(func() error {
			if ctx.Err() == nil && d.readObject(digest, func(io.Reader) error { return nil }) != nil {
				damaged[index] = digest
			}
			return ctx.Err()
		})
	}
	err := group.Wait()
	return slices.DeleteFunc(damaged, object.Digest.IsZero), err
}

// walkObjects passes each object of snapshot to visit once. It reads a page from d only after visit has returned.
func (d Directory) walkObjects(ctx context.Context, snapshot protocol.MetadataSnapshot, visit func(context.Context, []object.Digest) error) error {
	isVisited := map[object.Digest]bool{}
	visitOnce := func(ctx context.Context, digests []object.Digest) error {
		return visit(ctx, slices.DeleteFunc(digests, func(digest object.Digest) (wasVisited bool) {
			wasVisited, isVisited[digest] = isVisited[digest], true
			return wasVisited
		}))
	}
	walker := manifest.Walker{Source: d, VisitPages: visitOnce, VisitObjects: func(ctx context.Context, objects []object.Info) error {
		digests := make([]object.Digest, len(objects))
		for index, info := range objects {
			digests[index] = info.Digest
		}
		return visitOnce(ctx, digests)
	}}
	if err := walker.Walk(ctx, snapshot.Versions...); err != nil {
		return err
	}
	return visitOnce(ctx, slices.Clone(snapshot.Objects))
}

// Verify rehashes every object of the snapshot with the given number, or of the latest one for 0.
func (d Directory) Verify(ctx context.Context, number int) (Snapshot, error) {
	snapshot, content, err := d.readSnapshot(number)
	if err == nil {
		_, err = d.listVerifiedObjects(ctx, content)
	}
	return snapshot, err
}

func (d Directory) listVerifiedObjects(ctx context.Context, snapshot protocol.MetadataSnapshot) (all []object.Digest, err error) {
	err = d.walkObjects(ctx, snapshot, func(ctx context.Context, digests []object.Digest) error {
		all = append(all, digests...)
		damaged, err := d.findDamagedObjects(ctx, digests)
		if len(damaged) > 0 {
			return fmt.Errorf("the backup is damaged: %s is absent or corrupt", d.getObjectPath(damaged[0]))
		}
		return err
	})
	return all, err
}
