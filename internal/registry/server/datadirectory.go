package server

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"

	"github.com/wisp-registry/wisp/internal/durable"
)

// lockDataDirectory gives this process exclusive use of the data directory, and refuses one that belongs
// to another node or cluster.
func (n *Node) lockDataDirectory() error {
	if err := durable.MakeDirectory(n.dataDirectory, 0o700); err != nil {
		return err
	}
	lock := flock.New(filepath.Join(n.dataDirectory, "node.lock"))
	if isLocked, err := lock.TryLock(); err != nil {
		return fmt.Errorf("lock data directory: %w", err)
	} else if !isLocked {
		return fmt.Errorf("data directory %s is in use by another process", n.dataDirectory)
	}
	n.deferClose(lock.Close)

	path := filepath.Join(n.dataDirectory, "node-identity")
	expected := fmt.Sprintf("format 1, cluster %s, node %s", n.config.ClusterID, n.config.Name)
	actual, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return durable.WriteFile(path, []byte(expected), 0o644)
	}
	if err == nil && string(actual) != expected {
		return fmt.Errorf("data directory %s: expected identity %q, actual identity %q", n.dataDirectory, expected, actual)
	}
	return err
}
