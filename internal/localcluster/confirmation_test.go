package localcluster_test

import (
	"path/filepath"
	"testing"

	"github.com/wisp-registry/wisp/internal/registry/server"
)

func TestDestructiveCommandsRequireTheirPreconditions(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	cluster, directory := startCluster(t, root), filepath.Join(root, "config")
	cluster.requireFailure("add --accept-data-loss", "registry", "force-quorum", "--config", filepath.Join(directory, "node1", "config.toml"))

	cluster.addNode(server.ClusterDirectory(directory), "added")
	cluster.requireSuccess("cluster", "drain", "node1")
	cluster.requireSuccess("cluster", "drain", "node1", "--cancel")
	cluster.requireFailure("is not draining", "cluster", "remove", "node1")
}
