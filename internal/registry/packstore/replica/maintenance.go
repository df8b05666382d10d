package replica

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/google/uuid"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/registry/packstore/pack"
)

// ListFiles returns the replicas on disk in name order, with Size zero. It ignores files with other names.
func (d *Directory) ListFiles() (files []File, err error) {
	entries, err := os.ReadDir(d.replicaDirectory)
	for _, entry := range entries {
		packText, replicaText, _ := strings.Cut(strings.TrimSuffix(entry.Name(), ".pack"), ".")
		// An invalid ID fails the comparison of the names.
		packID, _ := uuid.Parse(packText)
		replicaID, _ := uuid.Parse(replicaText)
		if file := (File{PackID: packID, ReplicaID: replicaID}); file.Name() == entry.Name() {
			files = append(files, file)
		}
	}
	return files, err
}

// DeleteFile deletes file if it exists. A crash may undo it.
func (d *Directory) DeleteFile(file File) error {
	if err := os.Remove(d.getPath(file)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	d.corruptFiles.Delete(file.Name())
	return nil
}

// GetVerificationTime returns when file was written or last passed VerifyFile, which is its modification time.
func (d *Directory) GetVerificationTime(file File) (time.Time, error) {
	info, err := os.Stat(d.getPath(file))
	if err != nil {
		return time.Time{}, err
	}
	return info.ModTime(), nil
}

// VerifyFile reads file and compares it with summary. A corrupt file no longer passes CheckFiles, but stays
// readable for its intact chunks. Its verification time is reset, so the first scrub after a restart finds it.
func (d *Directory) VerifyFile(file File, summary pack.Summary) (isCorrupt bool, err error) {
	input, err := os.Open(d.getPath(file))
	if err == nil {
		defer input.Close()
		err = copyVerified(io.Discard, input, summary)
	}
	switch {
	case errors.Is(err, object.ErrCorrupt), errors.Is(err, syscall.EIO):
		d.corruptFiles.Store(file.Name(), nil)
		return true, os.Chtimes(d.getPath(file), time.Time{}, time.Unix(0, 0))
	case err != nil:
		return false, err
	}
	d.corruptFiles.Delete(file.Name())
	return false, os.Chtimes(d.getPath(file), time.Time{}, time.Now())
}

// MoveFile moves file into directory, which is on the same filesystem.
func (d *Directory) MoveFile(file File, directory string) error {
	return os.Rename(d.getPath(file), filepath.Join(directory, file.Name()))
}
