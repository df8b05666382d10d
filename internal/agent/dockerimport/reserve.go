package dockerimport

import (
	"os"
	"path/filepath"
	"strconv"

	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/base/durable"
)

// An engine writes a new file for each tag change, so the agent reserves space on its filesystem. Each attempt releases
// one file, because another program may take the space first. A failure here only leaves a later attempt without space.
const (
	reserveFileCount = 4
	reserveFileSize  = 512 << 10
)

func (s storage) getReservePath(index int) string {
	return filepath.Join(s.getImageDirectory(), "wisp-reserve-"+strconv.Itoa(index))
}

func (s storage) allocateReserve() {
	for index := range reserveFileCount {
		if file, err := os.OpenFile(s.getReservePath(index), os.O_WRONLY|os.O_CREATE, 0o600); err == nil {
			_ = unix.Fallocate(int(file.Fd()), 0, 0, reserveFileSize)
			file.Close()
		}
	}
}

// releaseReserve removes one file of the reserve if the filesystem is nearly full.
func (s storage) releaseReserve() {
	var filesystem unix.Statfs_t
	if unix.Statfs(s.getImageDirectory(), &filesystem) != nil {
		return
	}
	hasFreeBytes := int64(filesystem.Bavail)*filesystem.Frsize >= reserveFileSize
	hasFreeInodes := filesystem.Files == 0 || filesystem.Ffree > 0
	if hasFreeBytes && hasFreeInodes {
		return
	}
	for index := range reserveFileCount {
		if os.Remove(s.getReservePath(index)) == nil {
			_ = durable.SyncDirectory(s.getImageDirectory()) // ext4 reuses the blocks only after a commit.
			return
		}
	}
}
