package server

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"regexp"

	"github.com/gofrs/flock"

	"github.com/wisp-registry/wisp/internal/durable"
)

var identityPattern = regexp.MustCompile(`^format \d+, cluster \S+, node \S+$`)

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

	return n.checkIdentity(filepath.Join(n.dataDirectory, "node-identity"))
}

// checkIdentity writes the file again unless it is intact. It only guards against an operator's mistake, so its
// damage must not stop the node.
func (n *Node) checkIdentity(path string) error {
	var actual string
	err := durable.ReadChecksummed(path, func(content []byte) error {
		if actual = string(content); !identityPattern.MatchString(actual) {
			return fmt.Errorf("invalid identity %.100q", actual)
		}
		return nil
	})

	expected := fmt.Sprintf("format 1, cluster %s, node %s", n.config.ClusterID, n.config.Name)
	if err == nil && actual != expected {
		return fmt.Errorf("data directory %s: expected identity %q, actual identity %q", n.dataDirectory, expected, actual)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		n.logger.Warn("replacing the identity file", "error", err)
	}

	// Rewriting an intact file adds the checksum that release 1 did not write. A full disk must not delay the start for that.
	if writeErr := durable.WriteChecksummed(path, []byte(expected), 0o644); err != nil {
		return writeErr
	}
	return nil
}
