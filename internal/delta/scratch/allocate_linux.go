package scratch

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

func allocateFile(file *os.File, size int64) error {
	if err := unix.Fallocate(int(file.Fd()), 0, 0, size); !errors.Is(err, unix.EOPNOTSUPP) {
		return err
	}
	return file.Truncate(size)
}
