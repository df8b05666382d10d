package store

import (
	"crypto/rand"
	"fmt"
	"os"
	"strings"
	"sync"

	"golang.org/x/sys/unix"
)

// readBootID identifies this boot. If the kernel's ID is unreadable, the result matches that of no other process.
var readBootID = sync.OnceValue(func() string {
	content, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return rand.Text()
	}
	return strings.TrimSpace(string(content))
})

// formatInodeID returns the device and inode numbers of path, which are zero if it is absent.
func formatInodeID(path string) string {
	var stat unix.Stat_t
	_ = unix.Stat(path, &stat)
	return fmt.Sprintf("%d-%d", stat.Dev, stat.Ino)
}
