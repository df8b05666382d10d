package blobs

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/wisp-registry/wisp/internal/base/durable"
)

// TemporaryDirectoryName holds the unfinished writes of a Directory. Its only writer may empty it.
const TemporaryDirectoryName = "temporary"

// Directory is a Storage with one file for each blob.
type Directory string

func (d Directory) getPath(name string) string { return filepath.Join(string(d), name) }

// PutBlob implements Storage.
func (d Directory) PutBlob(ctx context.Context, name string, content []byte) error {
	path, temporaryPath := d.getPath(name), d.getPath(TemporaryDirectoryName+"/"+rand.Text())
	if err := errors.Join(ctx.Err(), durable.MakeDirectory(filepath.Dir(path), 0o700), os.MkdirAll(filepath.Dir(temporaryPath), 0o700)); err != nil {
		return err
	}
	defer os.Remove(temporaryPath)
	if err := durable.WriteVerified(temporaryPath, content, 0o600); err != nil {
		return err
	}
	if err := os.Rename(temporaryPath, path); err != nil {
		return err
	}
	return durable.SyncDirectory(filepath.Dir(path))
}

// ReadBlob implements Storage.
func (d Directory) ReadBlob(ctx context.Context, name string) ([]byte, error) {
	info, err := os.Stat(d.getPath(name))
	if err = errors.Join(ctx.Err(), err); err != nil {
		return nil, err
	}
	file, err := durable.OpenUncached(d.getPath(name))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	content := make([]byte, info.Size())
	_, err = io.ReadFull(file, content)
	return content, err
}

// ReadRange implements Storage.
func (d Directory) ReadRange(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	file, err := os.Open(d.getPath(name))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	content := make([]byte, length)
	_, err = file.ReadAt(content, offset)
	return content, err
}

// ListBlobs implements Storage. A file whose size is unreadable has size -1.
func (d Directory) ListBlobs(ctx context.Context, directory string) (listed []Info, err error) {
	err = fs.WalkDir(os.DirFS(string(d)), directory, func(name string, entry fs.DirEntry, err error) error {
		switch {
		case name == directory && errors.Is(err, fs.ErrNotExist):
			return nil
		case err != nil || entry.IsDir():
			return errors.Join(err, ctx.Err())
		}
		blob := Info{Name: name, Size: -1}
		if info, err := entry.Info(); err == nil {
			blob.Size = info.Size()
		}
		listed = append(listed, blob)
		return nil
	})
	return listed, err
}
