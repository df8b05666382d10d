package ociimage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"

	"github.com/opencontainers/go-digest"
	v1 "github.com/opencontainers/image-spec/specs-go/v1"
)

// blobDirectory is the BlobStore of the "dir:" transport of podman, the only local one that keeps a manifest list and the
// format of its images. It has the open files by name. They are unlinked, so ending the process frees their space.
type blobDirectory map[string]*os.File

const manifestFileSuffix = ".manifest.json"

// exportBlobDirectory returns the source of the temporary directory that write fills.
func exportBlobDirectory(ctx context.Context, write func(directory string) error) (*Source, error) {
	directory, err := os.MkdirTemp("", "wisp-export-")
	if err != nil {
		return nil, err
	}
	files := blobDirectory{}
	if err = write(directory); err == nil {
		err = files.openFiles(directory)
	}
	source := &Source{closer: files}
	if err = errors.Join(err, os.RemoveAll(directory)); err == nil {
		source.Images, err = files.resolveImages(ctx)
	}
	if err != nil {
		return nil, errors.Join(err, files.Close())
	}
	return source, nil
}

func (d blobDirectory) openFiles(directory string) error {
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		file, err := os.Open(filepath.Join(directory, entry.Name()))
		if err != nil {
			return err
		}
		d[entry.Name()] = file
	}
	return err
}

func (d blobDirectory) resolveImages(ctx context.Context) ([]Image, error) {
	const rootName = "manifest.json"
	content, err := readDocument(d[rootName], new(v1.Index))
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", rootName, err)
	}
	root := v1.Descriptor{Digest: digest.FromBytes(content), Size: int64(len(content))}
	d[root.Digest.Encoded()+manifestFileSuffix] = d[rootName]
	delete(d, rootName)
	return ResolveImages(ctx, d, root)
}

func (blobDirectory) IsRemote() bool { return false }

func (d blobDirectory) OpenBlob(_ context.Context, descriptor v1.Descriptor) (io.ReadCloser, error) {
	name := descriptor.Digest.Encoded()
	if file := cmp.Or(d[name], d[name+manifestFileSuffix]); file != nil {
		return io.NopCloser(io.NewSectionReader(file, 0, math.MaxInt64)), nil
	}
	return nil, &fs.PathError{Op: "open exported blob", Path: name, Err: fs.ErrNotExist}
}

func (d blobDirectory) Close() (err error) {
	for _, file := range d {
		err = errors.Join(err, file.Close())
	}
	return err
}
