package server

// "wisp registry init" gives each node a permit for one first start. A node that has served records that outside its data
// directory, which may be missing at a later start: in markers, and in the permit's original (see original_permit.go).

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/base/durable"
	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

const (
	permitFileName    = "first-start-permit"
	ordinaryPermit    = "Permit"
	restoreOnlyPermit = "Restore-only permit"
	emptyStartTimeout = 2 * time.Minute
)

// permitPattern matches the kind and the ID of a permit. The other bytes do not count, because deployment tools change
// white space and add comments. The ID is last, so a truncated file has no permit.
var permitPattern = regexp.MustCompile(`\b(` + ordinaryPermit + `|` + restoreOnlyPermit + `) ([A-Z2-7]{26,})\.`)

// emptyStartResult names the nodes of the new cluster.
type emptyStartResult struct {
	NodeNames []string `cbor:"1,keyasint"`
}

var startEmpty = protocol.NewRoute[protocol.Empty, emptyStartResult]("members/start-empty", protocol.ScopeNode)

// writePermits gives a new permit to each of nodes. With isForRestore, the cluster that they form awaits a restore.
func (d ClusterDirectory) writePermits(nodes []NodeAddress, isForRestore bool) error {
	kind := ordinaryPermit
	if isForRestore {
		kind = restoreOnlyPermit
	}
	for _, node := range toTopology(nodes).ListVoters() {
		content := fmt.Sprintf("Node %s may form a new cluster once. %s %s.\n", node.Name, kind, rand.Text())
		if err := writeOriginalPermit(filepath.Join(filepath.Dir(d.ConfigPath(node.Name)), permitFileName), content); err != nil {
			return err
		}
	}
	return nil
}

// permit is a node's first-start permit. It is zero for a directory from "wisp cluster add" or an earlier release.
type permit struct {
	isUnused     bool
	isForRestore bool
	// markerPaths are in writable directories.
	markerPaths []string
	// originalPath is the result of findUnusedOriginal. A permit for a restore needs none, because its cluster accepts no version.
	originalPath string
}

func (n *Node) readPermit() (result permit) {
	path := filepath.Join(n.config.directory, permitFileName)
	content, err := os.ReadFile(path)
	match := permitPattern.FindSubmatch(content)
	if err != nil || match == nil {
		return result
	}
	result.isForRestore = string(match[1]) == restoreOnlyPermit

	name := fmt.Sprintf("first-start-%.16s.used", object.ComputeDigest(match[2]).Hex())
	configured, defaults := n.listMarkerDirectories()
	if result.markerPaths = listWritablePaths(configured, name); len(result.markerPaths) == 0 {
		result.markerPaths = listWritablePaths(defaults, name)
	}
	if !result.isForRestore {
		result.originalPath = findUnusedOriginal(path, content, match[2])
	}

	// A node that is started by hand must find the markers of the packaged unit.
	packaged := []string{filepath.Join(n.config.directory, "..", "markers"), filepath.Clean(n.dataDirectory) + "-markers"}
	if slices.ContainsFunc(slices.Concat(configured, defaults, packaged), func(directory string) bool { return mayExist(filepath.Join(directory, name)) }) {
		return result
	}
	result.isUnused = result.originalPath != "" || (result.isForRestore && len(result.markerPaths) > 0)
	return result
}

func listWritablePaths(directories []string, name string) (paths []string) {
	for _, directory := range directories {
		if durable.MakeDirectory(directory, 0o700) == nil && unix.Access(directory, unix.W_OK) == nil {
			paths = append(paths, filepath.Join(directory, name))
		}
	}
	return paths
}

// mayExist is true after an I/O error, but not for a directory that this user cannot have written to.
func mayExist(path string) bool {
	_, err := os.Lstat(path)
	return !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, fs.ErrPermission) && !errors.Is(err, unix.ENOTDIR)
}

// listMarkerDirectories omits those in the data directory. The defaults are two, because a deployment may replace the
// node's directory with a new copy, which has the permit and no marker.
func (n *Node) listMarkerDirectories() (configured, defaults []string) {
	isInDataDirectory := func(directory string) bool { return isInsideDirectory(directory, n.dataDirectory) }
	if stateDirectory := os.Getenv("XDG_STATE_HOME"); stateDirectory != "" {
		defaults = []string{filepath.Join(stateDirectory, "wisp")}
	} else if homeDirectory, err := os.UserHomeDir(); err == nil {
		defaults = []string{filepath.Join(homeDirectory, ".local", "state", "wisp")}
	}
	// A node cannot start without its own directory, wherever that is.
	defaults = append(slices.DeleteFunc(defaults, isInDataDirectory), n.config.directory)
	return slices.DeleteFunc(slices.Clone(n.config.MarkerDirectories), isInDataDirectory), defaults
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

// recordFirstStart writes the missing markers of n.permit, and uses up its original. It fails if an unused permit stays so.
func (n *Node) recordFirstStart() error {
	content := fmt.Sprintf("Node %s has belonged to cluster %s, and forms no new one by itself.\n", n.config.Name, n.config.ClusterID)
	var failures []error
	for _, path := range n.permit.markerPaths {
		if _, err := os.Lstat(path); err == nil {
			continue
		}
		if err := durable.WriteFile(path, []byte(content), 0o644); err != nil {
			failures = append(failures, err)
		}
	}
	var err error
	if n.permit.originalPath != "" {
		err = overwriteFile(n.permit.originalPath, content)
	} else if len(failures) == len(n.permit.markerPaths) {
		err = errors.Join(failures...)
	}
	if err != nil && n.permit.isUnused {
		return fmt.Errorf("record the first start: %w", err)
	}
	return nil
}

func (n *Node) startEmpty(ctx context.Context, _ protocol.Empty) (emptyStartResult, error) {
	err := n.formEmptyCluster(ctx)
	return emptyStartResult{NodeNames: slices.Sorted(slices.Values(metadata.ListNodeNames(n.member.ListNodes())))}, err
}

// formEmptyCluster returns once this node serves.
func (n *Node) formEmptyCluster(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, emptyStartTimeout)
	defer cancel()
	var wasAwaited bool
	stopAwaitingRestore := func(ctx context.Context) (err error) {
		wasAwaited, err = n.Metadata.Backups.StopAwaitingRestore(ctx)
		return err
	}
	if n.useServices(ctx, stopAwaitingRestore) == nil && wasAwaited {
		return nil
	}
	if err := n.member.AllowEmptyStart(ctx); err != nil {
		return err
	}
	for n.useServices(ctx, stopAwaitingRestore) != nil {
		if notify.Sleep(ctx, forcedQuorumPollInterval) != nil {
			return protocol.Errorf(protocol.CodeUnavailable, "no cluster has formed within %s: %s", emptyStartTimeout, n.getWaitReason())
		}
	}
	return nil
}

// StartEmpty lets the running nodes of the cluster of config form a new, empty one, and waits until the node of config serves.
func StartEmpty(ctx context.Context, config Config) (nodeNames []string, err error) {
	result, err := callOwnNode(ctx, config, startEmpty)
	if err != nil {
		return nil, fmt.Errorf("start node %s with an empty data directory: %w", config.Name, err)
	}
	return result.NodeNames, nil
}
