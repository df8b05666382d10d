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

	return n.checkIdentity()
}

// checkIdentity writes the file again unless it is intact. It only guards against an operator's mistake, so its
// damage must not stop the node.
func (n *Node) checkIdentity() error {
	var actual string
	err := durable.ReadChecksummed(n.getIdentityPath(), func(content []byte) error {
		if actual = string(content); !identityPattern.MatchString(actual) {
			return fmt.Errorf("invalid identity %.100q", actual)
		}
		return nil
	})

	if expected := n.formatIdentity(); err == nil && actual != expected {
		return fmt.Errorf("data directory %s: expected identity %q, actual identity %q", n.dataDirectory, expected, actual)
	}
	if err == nil {
		return nil
	}
	if !errors.Is(err, fs.ErrNotExist) {
		n.logger.Warn("replacing the identity file", "error", err)
	}
	return n.writeIdentity()
}

func (n *Node) getIdentityPath() string { return filepath.Join(n.dataDirectory, "node-identity") }

func (n *Node) formatIdentity() string {
	return fmt.Sprintf("format 1, cluster %s, node %s", n.config.ClusterID, n.config.Name)
}

func (n *Node) writeIdentity() error {
	return durable.WriteChecksummed(n.getIdentityPath(), []byte(n.formatIdentity()), 0o644)
}
