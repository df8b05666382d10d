package index

import "github.com/cockroachdb/pebble/v2/vfs"

// divertingFilesystem passes failed writes and syncs to divert instead of Pebble, which would exit the process or
// retry forever. That is safe because an index with a failure answers nothing until its files are discarded, and
// because Pebble's checksums reject them after a crash.
type divertingFilesystem struct {
	vfs.FS
	// divert returns the error that Pebble receives.
	divert func(error) error
}

func (f divertingFilesystem) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.wrapFile(f.FS.Create(name, category))
}

func (f divertingFilesystem) OpenDir(name string) (vfs.File, error) {
	return f.wrapFile(f.FS.OpenDir(name))
}

func (f divertingFilesystem) Unwrap() vfs.FS { return f.FS }

func (f divertingFilesystem) wrapFile(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return divertingFile{file, f.divert}, nil
}

type divertingFile struct {
	vfs.File
	divert func(error) error
}

func (f divertingFile) Write(content []byte) (int, error) {
	size, err := f.File.Write(content)
	if err = f.divert(err); err != nil {
		return size, err
	}
	return len(content), nil
}

func (f divertingFile) Sync() error { return f.divert(f.File.Sync()) }

func (f divertingFile) SyncData() error { return f.divert(f.File.SyncData()) }

func (f divertingFile) SyncTo(length int64) (isFullSync bool, err error) {
	isFullSync, err = f.File.SyncTo(length)
	return isFullSync, f.divert(err)
}

func (f divertingFile) Close() error { return f.divert(f.File.Close()) }
