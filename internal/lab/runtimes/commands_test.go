package runtimes_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/store/storetest"
)

func TestActivateReturnsAfterTheEnginesTagHasMoved(t *testing.T) {
	forEachEngine(t, func(t *testing.T, e *engine) {
		newBusyboxImage(t, storetest.NewImage(), "1").MakeReady(t, e.store, reference, 1)
		require.NoError(t, e.store.ConfigureActivation(true, nil))
		agent := e.startAgent("--containerd-address=", "--"+e.name+"-address", e.socketPath, "--manual-activation")
		e.waitForOutput("localhost/app", e.name, "images")
		for sequence := uint64(2); sequence <= 3; sequence++ {
			newBusyboxImage(t, storetest.NewImage(), fmt.Sprint(sequence)).MakeReady(t, e.store, reference, sequence)
			e.runProgram("wisp", "activate", reference)
			require.Equal(t, fmt.Sprint(sequence), e.readVersion())
		}

		killDaemon(agent)
		require.Error(t, e.newCommand("wisp", "activate", reference).Run(), "no process moves the tag")
	})
}

func TestActivateReturnsAfterTheRecordHasMoved(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	storetest.NewImage("1").MakeReady(t, f.store, reference, 1)
	require.NoError(t, f.store.ConfigureActivation(true, nil))
	containerd, agent := f.startDaemon("containerd"), f.startAgent("--manual-activation")
	f.waitForOutput(containerdName, "ctr", "images", "list")
	for sequence := uint64(2); sequence <= 4; sequence++ {
		image := storetest.NewImage(fmt.Sprint(sequence)).MakeReady(t, f.store, reference, sequence)
		f.runProgram("wisp", "activate", reference)
		require.Contains(t, f.runProgram("ctr", "images", "list", "name=="+containerdName), image.Version.String())
	}

	killDaemon(containerd)
	require.Error(t, f.newCommand("wisp", "activate", reference).Run())
	f.startDaemon("containerd")
	f.waitForOutput("", "ctr", "version")
	f.runProgram("wisp", "activate", reference)

	killDaemon(agent)
	require.Error(t, f.newCommand("wisp", "activate", reference).Run(), "no process moves the record")
}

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
