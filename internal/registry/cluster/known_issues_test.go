package cluster

import (
	"errors"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/storage/schema"

	"github.com/wisp-registry/wisp/internal/base/testenv"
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

func TestKnownIssueLargeDatabaseSurvivesACrashBesideANodeOfRelease3(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3, func(config *Config) {
		config.exclusionDelay, config.disablesIsolation = defaultExclusionDelay, config.Self.Name == "b"
	})
	database := c.members[0].instance.Load().Backend()
	transaction := database.BatchTx()
	transaction.LockOutsideApply()
	transaction.UnsafeCreateBucket(schema.Test)
	transaction.UnsafePut(schema.Test, []byte("padding"), make([]byte, maxExclusionBytes))
	transaction.Unlock()
	database.ForceCommit()
	c.waitUntilEqual()
	c.stopMembers(2)
	require.Eventually(t, func() bool {
		silentName := c.members[0].silentName.Load()
		return silentName != nil && *silentName == "c"
	}, testTimeout, stepInterval)
	time.Sleep(refusalTimeout)
	c.stopMembers(1)

	err := c.startMembers(refusalTimeout, 1)
	testenv.ExpectFailure(t, err == nil, err)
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
