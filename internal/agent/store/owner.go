package store

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// findOtherOwner returns the owner of the store if that is not this process, as when root runs a command beside an
// agent without root.
func (s *Store) findOtherOwner() (userID, groupID int, found bool) {
	var stat unix.Stat_t
	err := unix.Stat(s.directory, &stat)
	return int(stat.Uid), int(stat.Gid), err == nil && int(stat.Uid) != os.Geteuid()
}

// applyStoreOwner lets the owner of the store read and remove a new file.
func (s *Store) applyStoreOwner(path string) error {
	if userID, groupID, found := s.findOtherOwner(); found && os.Geteuid() == 0 {
		return os.Lchown(path, userID, groupID)
	}
	return nil
}

// ApplyOwnerToTree is applyStoreOwner for directory and everything below it.
func (s *Store) ApplyOwnerToTree(directory string) error {
	userID, groupID, found := s.findOtherOwner()
	if !found || os.Geteuid() != 0 {
		return nil
	}
	parent, err := os.OpenRoot(filepath.Dir(directory))
	if err != nil {
		return err
	}
	defer parent.Close()
	return fs.WalkDir(parent.FS(), filepath.Base(directory), func(path string, _ fs.DirEntry, err error) error {
		return errors.Join(err, parent.Lchown(path, userID, groupID))
	})
}
