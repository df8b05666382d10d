// Package durable provides file operations whose results survive power loss.
package durable

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
	"golang.org/x/sys/unix"
)

// WriteFile replaces path atomically. Once it returns, power loss cannot restore the old content.
func WriteFile(path string, content []byte, mode fs.FileMode) error {
	directory := filepath.Dir(path)
	if err := renameio.WriteFile(path, content, mode, renameio.WithTempDir(directory)); err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	return SyncDirectory(directory)
}

// MakeDirectory creates path and its missing parents, and syncs each new directory entry.
func MakeDirectory(path string, mode fs.FileMode) error {
	path = filepath.Clean(path)
	parent := filepath.Dir(path)
	if _, err := os.Stat(parent); errors.Is(err, fs.ErrNotExist) {
		if err := MakeDirectory(parent, mode); err != nil {
			return err
		}
	}
	if info, err := os.Stat(path); err == nil && info.IsDir() {
		return nil
	}
	if err := os.MkdirAll(path, mode); err != nil {
		return err
	}
	return SyncDirectory(parent)
}

// SyncDirectory makes the entries of directory durable. It does not sync the content of its files.
func SyncDirectory(directory string) error {
	return syncPath(directory, (*os.File).Sync)
}

// SyncFilesystem makes every completed write to the filesystem that holds path durable.
func SyncFilesystem(path string) error {
	return syncPath(path, func(file *os.File) error { return unix.Syncfs(int(file.Fd())) })
}

func syncPath(path string, sync func(*os.File) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := sync(file); err != nil {
		return fmt.Errorf("sync %s: %w", path, err)
	}
	return nil
}
