package runtimes_test

import (
	"bufio"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const waitScriptPath = "../../../packaging/root/usr/share/wisp/wait-for-snapshotter.sh"

func TestDockerUnitWaitsOnlyForTheSnapshotterThatItUses(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	script, err := filepath.Abs(waitScriptPath)
	require.NoError(t, err)
	f.environment = append(f.environment, "CONTAINERD_ADDRESS="+f.directory+"/containerd.sock")
	f.writeFile("wisp.json", `{"features": {"containerd-snapshotter": true}, "storage-driver" : "wisp"}`)
	f.writeFile("overlay.json", `{"storage-driver": "overlay2"}`)
	f.startDaemon("containerd")
	agent := f.startAgent()
	f.waitForOutput("", "ctr", "--namespace", "moby", "snapshots", "--snapshotter", "wisp", "prepare", "container")
	require.Empty(t, f.runProgram("sh", script, "wisp.json"))

	killDaemon(agent)
	f.waitUntil(func(t *assert.CollectT) { // Until containerd has noticed, its error names no socket.
		command := f.newCommand("ctr", "--namespace", "moby", "snapshots", "--snapshotter", "wisp", "list")
		command.Stderr = nil
		output, _ := command.CombinedOutput()
		require.Contains(t, string(output), "snapshotter.sock")
	})
	for _, name := range []string{"overlay.json", "absent.json"} {
		require.Empty(t, f.runProgram("sh", script, name))
	}

	waiter := f.newCommand("sh", script, "wisp.json")
	output, err := waiter.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, waiter.Start())
	t.Cleanup(func() { killDaemon(waiter) })
	line, err := bufio.NewReader(output).ReadString('\n')
	require.NoError(t, err)
	require.Contains(t, line, "waiting")

	f.startAgent()
	require.NoError(t, waiter.Wait())
	require.Contains(t, f.runProgram("ctr", "--namespace", "moby", "snapshots", "--snapshotter", "wisp", "list"), "container")
}
