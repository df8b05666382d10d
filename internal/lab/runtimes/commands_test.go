package runtimes_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWipeRefusesOnlyRunningContainersOfContainerd(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.startDaemon("containerd")
	agent := f.startAgent()
	f.rollOutBuild("first")
	running := f.startWithSnapshotter()
	running.requireVersion(t, "first")
	killDaemon(agent)
	require.Error(t, f.newCommand("wisp", "wipe").Run())
	running.requireVersion(t, "first")

	agent = f.startAgent()
	f.waitForOutput("Committed", "ctr", "snapshots", "--snapshotter", "wisp", "list")
	require.NoError(t, running.stopContainer())
	require.NoError(t, f.startWithSnapshotter().stopContainer())
	killDaemon(agent)
	f.waitForOutput("", "wisp", "wipe") // Another mount namespace may just be ending.
}
