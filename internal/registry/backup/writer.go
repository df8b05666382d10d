package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/errgroup"

	"github.com/wisp-registry/wisp/internal/base/durable"
	"github.com/wisp-registry/wisp/internal/object"
)

var encoders = sync.Pool{New: func() any {
	encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(1<<20)) // The options are valid.
	return encoder
}}

// objectWriter adds files to a locked localDirectory. It is safe for concurrent use.
type objectWriter struct {
	directory localDirectory
	// unverified maps the path of each file that has not been synced and read back to its object.Digest.
	unverified sync.Map
}

func newObjectWriter(directory localDirectory) (*objectWriter, error) {
	// Linux reports a failed writeback to the next sync. That of an earlier run says nothing about this one.
	_ = durable.SyncFilesystem(string(directory))

	path := directory.getPath(temporaryDirectoryName)
	return &objectWriter{directory: directory}, errors.Join(os.RemoveAll(path), os.MkdirAll(path, 0o700))
}

// writeObject leaves the sync of a new file to verifyWrites. It replaces an existing file only by a verified one,
// because the old file may be intact although a read of it has failed.
func (w *objectWriter) writeObject(path string, info object.Info, content io.Reader) error {
	file, err := os.CreateTemp(w.directory.getPath(temporaryDirectoryName), "")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	defer file.Close()

	encoder := encoders.Get().(*zstd.Encoder)
	defer encoders.Put(encoder)
	encoder.Reset(file)
	if err := errors.Join(object.WriteStreamObject(encoder, info, content), encoder.Close()); err != nil {
		return err
	}

	if _, statErr := os.Lstat(path); errors.Is(statErr, fs.ErrNotExist) {
		w.unverified.Store(path, info.Digest)
	} else if err := errors.Join(file.Sync(), verifyObject(file.Name(), info.Digest)); err != nil {
		return &fs.PathError{Op: "replace", Path: path, Err: err}
	}
	if err := errors.Join(file.Close(), os.MkdirAll(filepath.Dir(path), 0o700)); err != nil {
		return err
	}
	return os.Rename(file.Name(), path)
}

// verifyWrites syncs the directory, and reads the new files back from the disk.
func (w *objectWriter) verifyWrites(ctx context.Context) error {
	if err := durable.SyncFilesystem(string(w.directory)); err != nil {
		return err
	}

	reads, readContext := errgroup.WithContext(ctx)
	reads.SetLimit(readConcurrency)
	for path, digest := range w.unverified.Range {
		if readContext.Err() != nil {
			break
		}
		reads.Go(func() error { return verifyObject(path.(string), digest.(object.Digest)) })
	}
	if err := reads.Wait(); err != nil {
		return fmt.Errorf("the backup disk did not store a file: %w", err)
	}
	return ctx.Err()
}
