package store

import (
	"os"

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
