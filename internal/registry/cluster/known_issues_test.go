package cluster

import (
	"errors"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/storage/schema"

	"github.com/wisp-registry/wisp/internal/registry/metadata"
	"github.com/wisp-registry/wisp/internal/testenv"
)

func TestKnownIssueThirdNodeReplacesANodeOfAPair(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3, excludeQuickly)
	c.stopMembers(2)
	c.waitForPair()
	c.stopMembers(1)

	err := c.startMembers(refusalTimeout, 2)
	testenv.ExpectFailure(t, err == nil, err)
}

func TestKnownIssueLargeDatabaseSurvivesACrashWhileANodeIsDown(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3, func(config *Config) { config.exclusionDelay = defaultExclusionDelay })
	database := c.members[0].instance.Load().Backend()
	transaction := database.BatchTx()
	transaction.LockOutsideApply()
	transaction.UnsafeCreateBucket(schema.Test)
	transaction.UnsafePut(schema.Test, []byte("padding"), make([]byte, maxExclusionBytes))
	transaction.Unlock()
	database.ForceCommit()
	c.waitUntilEqual()
	c.stopMembers(2)
	require.Eventually(t, c.members[0].hasSilentNode.Load, testTimeout, stepInterval)
	time.Sleep(refusalTimeout)
	c.stopMembers(1)

	err := c.startMembers(refusalTimeout, 1)
	testenv.ExpectFailure(t, err == nil, err)
}

func TestKnownIssueRecoveryWhenHalfOfTheNodesNeverStarted(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	for _, member := range c.members {
		member.SetNodes(slices.Concat(member.ListNodes(), formerPeers, []metadata.Node{{Name: "z"}}))
	}
	c.stopAll()

	err := c.startMembers(refusalTimeout, 0, 1, 2)
	testenv.ExpectFailure(t, err == nil, err)
}

// Release 2 also establishes an override whose command has ended, and then acknowledges writes in it.
func TestKnownIssueAbandonedOverrideOfRelease2FormsItsQuorum(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	c.execute(0, clientv3.OpPut(historyIDKey, "id"))
	c.waitForStoredChecksums()
	c.stopMembers(0)
	c.execute(1, clientv3.OpPut("key", "value"))
	c.stopAll()

	c.serveRoutes(0, c.runRelease2Override(true))
	c.startStopped()
	testenv.ExpectFailure(t, c.readAll(1)["key"] == "value", "the acknowledged write was erased")
}

// Requests wait until both nodes have written the whole database, one after the other.
func TestKnownIssueRestartInAPairKeepsTheDatabaseOfTheRunningNode(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3, excludeQuickly)
	c.stopMembers(2)
	c.waitForPair()
	database, err := os.Open(c.findFile(0, databasePattern)) // An open file keeps its inode number.
	require.NoError(t, err)
	defer database.Close()
	c.stopMembers(1)
	require.NoError(t, c.startMembers(testTimeout, 1))

	previous, previousErr := database.Stat()
	current, currentErr := os.Stat(c.findFile(0, databasePattern))
	require.NoError(t, errors.Join(previousErr, currentErr))
	testenv.ExpectFailure(t, os.SameFile(previous, current), "the running node has rewritten its database")
}
