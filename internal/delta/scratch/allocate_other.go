//go:build !linux

package scratch

import "os"

func allocateFile(file *os.File, size int64) error { return file.Truncate(size) }
