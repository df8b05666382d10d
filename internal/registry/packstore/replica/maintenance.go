package replica

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"syscall"
	"time"

	"github.com/wisp-registry/wisp/internal/base/durable"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/registry/packstore/pack"
)

// ListFiles returns the replicas on disk, in no particular order and with Size zero. It ignores files with other names.
func (d *Directory) ListFiles() ([]File, error) {
	names, err := accessDisk(d, diskWriteTimeout, func() ([]string, error) { // It is many reads.
		directory, err := os.Open(d.replicaDirectory)
		if err != nil {
			return nil, err
		}
		defer directory.Close()
		return directory.Readdirnames(0)
	})
	files := make([]File, 0, len(names))
	for _, name := range names {
		if file, isValid := parseFileName(name); isValid {
			files = append(files, file)
		}
	}
	return files, err
}

// DeleteFile deletes file if it exists. A crash may undo it until SyncDeletions.
func (d *Directory) DeleteFile(file File) error {
	if err := d.modifyDisk(func() error { return os.Remove(d.getPath(file)) }); err != nil && !errors.Is(err, fs.ErrNotExist) {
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

// VerifyFile reads file from the disk and compares it with summary. A file that is corrupt, or that the disk cannot
// read, no longer passes CheckFiles, but stays for its intact chunks until repair has written a verified replacement.
// Its verification time is reset, so the first scrub after a restart finds it. Any other error decides nothing.
func (d *Directory) VerifyFile(file File, summary pack.Summary) (damage, err error) {
	_, err = callUnlessHung(d, func() (struct{}, error) {
		endOperation := d.hangs.beginOperation(diskReadTimeout)
		input, err := durable.OpenUncached(d.getPath(file))
		endOperation()
		if err == nil {
			defer input.Close()
			err = copyVerified(io.Discard, monitoredReader{input, &d.hangs}, summary)
		}
		return struct{}{}, err
	})

	verificationTime := time.Now()
	switch {
	case errors.Is(err, object.ErrCorrupt), IsDiskError(err):
		d.corruptFiles.Store(file.Name(), nil)
		verificationTime = time.Unix(0, 0)
	case err != nil:
		return nil, err
	default:
		d.corruptFiles.Delete(file.Name())
	}
	_ = d.modifyDisk(func() error { return os.Chtimes(d.getPath(file), time.Time{}, verificationTime) }) // A failure changes only the time of the next check.
	return err, nil
}

// IsDiskError reports whether err comes from a bad sector, or from filesystem metadata that fails its checks.
func IsDiskError(err error) bool {
	return errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EBADMSG) || errors.Is(err, syscall.EUCLEAN) || errors.Is(err, syscall.ENODATA)
}

// ReadFile returns the unverified content of file.
func (d *Directory) ReadFile(file File) ([]byte, error) {
	return accessDisk(d, diskReadTimeout, func() ([]byte, error) { return os.ReadFile(d.getPath(file)) })
}

// SyncDeletions makes the earlier calls of DeleteFile durable.
func (d *Directory) SyncDeletions() error {
	return d.modifyDisk(func() error { return durable.SyncDirectory(d.replicaDirectory) })
}
