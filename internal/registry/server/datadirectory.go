package server

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"regexp"
	"slices"

	"github.com/gofrs/flock"

	"github.com/wisp-registry/wisp/internal/base/durable"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

// directoryFormats are those of a node's identity file. Releases 1 to 3 accept only the first, and release 4 the first two.
var directoryFormats = []int{1, metadata.Release4FormatVersion, metadata.Release5FormatVersion}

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

	if err == nil {
		index := slices.IndexFunc(directoryFormats, func(format int) bool { return actual == n.formatIdentity(format) })
		if index < 0 {
			return fmt.Errorf("data directory %s: expected identity %q, actual identity %q", n.dataDirectory, n.formatIdentity(directoryFormats[0]), actual)
		}
		n.directoryFormatIndex.Store(int64(index))
		return nil
	}
	if !errors.Is(err, fs.ErrNotExist) {
		n.logger.Warn("replacing the identity file", "error", err)
	}
	return n.writeIdentity()
}

func (n *Node) getIdentityPath() string { return filepath.Join(n.dataDirectory, "node-identity") }

func (n *Node) formatIdentity(format int) string {
	return fmt.Sprintf("format %d, cluster %s, node %s", format, n.config.ClusterID, n.config.Name)
}

func (n *Node) writeIdentity() error {
	format := directoryFormats[n.directoryFormatIndex.Load()]
	return durable.WriteChecksummed(n.getIdentityPath(), []byte(n.formatIdentity(format)), 0o644)
}

// upgradeIdentity raises the directory's format to minFormatVersion, which is that of the metadata. Earlier releases
// would refuse that metadata only after they have rewritten the recovery state.
func (n *Node) upgradeIdentity(minFormatVersion int) {
	index := int64(slices.Index(directoryFormats, minFormatVersion))
	if index <= n.directoryFormatIndex.Load() {
		return
	}
	n.directoryFormatIndex.Store(index)
	if err := n.writeIdentity(); err != nil {
		n.logger.Warn("cannot record the format of the data directory until the next start", "error", err)
	}
}
