package server

// "wisp registry init" gives each node a permit for one first start. A node that has served records that in a marker
// outside its data directory, which may be missing at a later start. It cannot delete the permit instead: the
// configuration may be read-only, and operators copy it again after a key rotation.

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/durable"
	"github.com/wisp-registry/wisp/internal/notify"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

const (
	permitFileName    = "first-start-permit"
	emptyStartTimeout = 2 * time.Minute
)

var startEmpty = protocol.NewRoute[protocol.Empty, protocol.Empty]("members/start-empty", protocol.ScopeNode)

// writePermits gives a new permit to each of nodes.
func (d ClusterDirectory) writePermits(nodes []NodeAddress) error {
	for _, node := range nodes {
		content := fmt.Sprintf("Node %s may form a new cluster once. Permit %s\n", node.Name, rand.Text())
		if err := durable.WriteFile(filepath.Join(filepath.Dir(d.ConfigPath(node.Name)), permitFileName), []byte(content), 0o644); err != nil {
			return err
		}
	}
	return nil
}

// chooseMarkerPath returns the path of the marker to write, or "" if the node has no unused permit. A permit whose use
// could not be recorded counts as used.
func (n *Node) chooseMarkerPath() string {
	permit, err := os.ReadFile(filepath.Join(n.config.directory, permitFileName))
	if err != nil {
		return "" // "wisp cluster add" and earlier releases write no permit.
	}

	directories, name := n.listMarkerDirectories(), fmt.Sprintf("first-start-%.16s.used", object.ComputeDigest(permit).Hex())
	for _, directory := range directories {
		if mayExist(filepath.Join(directory, name)) {
			return ""
		}
	}
	for _, directory := range directories {
		if durable.MakeDirectory(directory, 0o700) == nil && unix.Access(directory, unix.W_OK) == nil {
			return filepath.Join(directory, name)
		}
	}
	n.logger.Warn(`this node cannot record its first start, so a new cluster needs "wisp registry start-empty": pass a writable --marker-dir`, "directories", directories)
	return ""
}

// mayExist is true after an I/O error, but not for a directory that this user cannot have written to.
func mayExist(path string) bool {
	_, err := os.Lstat(path)
	return !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, fs.ErrPermission) && !errors.Is(err, unix.ENOTDIR)
}

// listMarkerDirectories returns the directories that may have a marker, in the order of preference.
func (n *Node) listMarkerDirectories() (directories []string) {
	addUnlessInDataDirectory := func(directory string) {
		if !isInsideDirectory(directory, n.dataDirectory) {
			directories = append(directories, directory)
		}
	}

	for _, directory := range n.config.MarkerDirectories {
		addUnlessInDataDirectory(directory)
	}
	directories = append(directories, n.config.directory) // A node cannot start without this one, wherever it is.
	if stateDirectory := os.Getenv("XDG_STATE_HOME"); stateDirectory != "" {
		addUnlessInDataDirectory(filepath.Join(stateDirectory, "wisp"))
	} else if homeDirectory, err := os.UserHomeDir(); err == nil {
		addUnlessInDataDirectory(filepath.Join(homeDirectory, ".local", "state", "wisp"))
	}
	return directories
}

// isInsideDirectory compares inodes, because either path may have a symbolic link. path need not exist.
func isInsideDirectory(path, directory string) bool {
	directoryInfo, directoryErr := os.Stat(directory)
	path, err := filepath.Abs(path)
	for directoryErr == nil && err == nil && path != filepath.Dir(path) {
		if resolved, err := filepath.EvalSymlinks(path); err == nil {
			path = resolved
		}
		if info, err := os.Stat(path); err == nil && os.SameFile(info, directoryInfo) {
			return true
		}
		path = filepath.Dir(path)
	}
	return false
}

// writeMarker must succeed before the node serves. It does nothing if path is empty.
func (n *Node) writeMarker(path string) error {
	if path == "" {
		return nil
	}
	content := fmt.Sprintf("Node %s has belonged to cluster %s, and forms no new one by itself.\n", n.config.Name, n.config.ClusterID)
	if err := durable.WriteFile(path, []byte(content), 0o644); err != nil {
		return fmt.Errorf("record the first start: %w", err)
	}
	return nil
}

// startEmpty returns once this node serves.
func (n *Node) startEmpty(ctx context.Context, _ protocol.Empty) (protocol.Empty, error) {
	ctx, cancel := context.WithTimeout(ctx, emptyStartTimeout)
	defer cancel()
	if err := n.member.AllowEmptyStart(ctx); err != nil {
		return protocol.Empty{}, err
	}
	for n.useServices(ctx, n.checkQuorum) != nil {
		if notify.Sleep(ctx, overridePollInterval) != nil {
			return protocol.Empty{}, protocol.Errorf(protocol.CodeUnavailable, "no cluster has formed within %s: %s", emptyStartTimeout, n.getWaitReason())
		}
	}
	return protocol.Empty{}, nil
}

// StartEmpty lets the running nodes of the cluster of config form a new, empty one, and waits until the node of config serves.
func StartEmpty(ctx context.Context, config Config) error {
	if _, err := callOwnNode(ctx, config, startEmpty); err != nil {
		return fmt.Errorf("start node %s with an empty data directory: %w", config.Name, err)
	}
	return nil
}
