package powerloss_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/base/durable"
	"github.com/wisp-registry/wisp/internal/lab/fault/disk"
	"github.com/wisp-registry/wisp/internal/lab/testbed"
	"github.com/wisp-registry/wisp/internal/object"
)

const (
	waitTimeout       = 4 * time.Minute
	pollInterval      = 50 * time.Millisecond
	phasePollInterval = 2 * time.Millisecond
	// hookScript takes a directory and the hook's name. It logs its start, and fails for the versions that have a marker file.
	hookScript = `cd '%s' && echo "%[2]s $WISP_DIGEST" >> hooks.log && sleep 0.3 && test ! -e "%[2]s-$WISP_DIGEST"`
	// containerScript ends as soon as it cannot read its image.
	containerScript = `while /busybox cat /own /shared > /dev/null; do : > /volume/heartbeat; /busybox sleep 0.2; done`
)

// robot follows its own release and its own image of the agent, which its site's leader downloads.
type robot struct {
	*testbed.Robot
	t      *testing.T
	bed    *testbed.Testbed
	disk   *disk.Disk
	counts *counters
	// directory is outside of disk, so it keeps all writes.
	directory                        string
	releaseReference, agentReference string

	versionCount, activationCutCount int
	// healthyRelease and healthyBinary are the last that passed. latestRelease is the last that was published.
	healthyRelease, latestRelease *version
	healthyBinary                 object.Digest
	// containerExit receives the result of "wisp run".
	containerExit chan error
}

// newRobot returns a stopped robot. The caller must call removeRobot.
func newRobot(t *testing.T, bed *testbed.Testbed, site *testbed.Site, index int, counts *counters) *robot {
	name := fmt.Sprint("robot", index)
	r := &robot{t: t, bed: bed, counts: counts, directory: t.TempDir(), releaseReference: name + "/stack:stable", agentReference: name + "/agent:stable"}
	r.healthyBinary = object.ComputeDigest(readFile(t, *executable))
	var err error
	r.Robot, err = site.AddRobot("--follow", r.releaseReference, "--self-update", r.agentReference,
		"--on-activate", fmt.Sprintf(hookScript, r.directory, "activate"), "--health-check", fmt.Sprintf(hookScript, r.directory, "check"))
	require.NoError(t, err)
	if r.IsSupervised = true; *hookTimeout != 0 {
		r.SetFlag("--hook-timeout", hookTimeout.String())
	}
	r.disk, err = disk.Create(r.DataDirectory)
	require.NoError(t, err)
	return r
}

// startFirstRelease starts the agent and a container. Later failures of the robot belong to t.
func (r *robot) startFirstRelease(t *testing.T) {
	r.t = t
	r.healthyRelease = r.pushVersion(correctRelease)
	r.publishVersion(r.healthyRelease)
	r.startAgent()
	r.waitForPhase(r.healthyRelease, phaseFinished)
	r.startContainer()
}

func (r *robot) removeRobot(t *testing.T) {
	if r.t.Failed() {
		log, _ := os.ReadFile(r.LogPath) // The agent may never have started.
		t.Logf("the agent's log:\n%s", log)
	}
	if r.IsActive() {
		require.NoError(t, r.Kill(context.Background()))
	}
	r.terminateProcesses(syscall.SIGTERM)
	require.NoError(t, r.disk.Close())
}

func (r *robot) waitUntil(interval time.Duration, check func() error) {
	r.t.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), waitTimeout)
	defer cancel()
	require.NoError(r.t, testbed.WaitUntil(ctx, interval, check))
}

// getOfflineClient returns a client that cannot repair anything from the registry.
func (r *robot) getOfflineClient() testbed.Client {
	return r.WithEnvironment("WISP_REGISTRY=", "WISP_TOKEN=")
}

func (r *robot) runCommand(arguments ...string) {
	r.t.Helper()
	_, err := r.getOfflineClient().RunCommand(r.bed.Context(), arguments...)
	require.NoError(r.t, err)
}

func (r *robot) startAgent() {
	r.Host.SetConnected(true)
	require.NoError(r.t, r.Start())
}

func (r *robot) startContainer() {
	exit, client := make(chan error, 1), r.getOfflineClient()
	go func() {
		_, err := client.RunCommand(r.bed.Context(), "run", r.releaseReference, "--member", memberNames[0], "--network", "none",
			"--stop-timeout", "100ms", "--volume", r.directory+":/volume", "--", "/busybox", "sh", "-c", containerScript)
		exit <- err
	}()
	r.containerExit = exit
	r.verifyContainer()
}

// cutPower keeps the container until the disk has stopped, because unmounting its overlay would sync the disk.
func (r *robot) cutPower() {
	require.Empty(r.t, r.containerExit, "the container has exited before the power loss")
	require.NoError(r.t, r.Kill(r.bed.Context())) // The agent receives SIGKILL when its launcher exits.
	r.Host.SetConnected(false)
	r.signalProcesses(syscall.SIGSTOP)
	require.NoError(r.t, r.disk.DropUnsyncedWrites())
	r.terminateProcesses(syscall.SIGKILL)
	require.Error(r.t, <-r.containerExit)
}

// listProcesses returns the IDs of the processes that inherit the robot's data directory: launcher, agent, hooks and commands.
func (r *robot) listProcesses() (processIDs []int) {
	paths, _ := filepath.Glob("/proc/[0-9]*/environ") // The pattern is valid.
	for _, path := range paths {
		environment, _ := os.ReadFile(path) // The process may have exited.
		if slices.ContainsFunc(bytes.Split(environment, []byte{0}), func(variable []byte) bool { return string(variable) == "WISP_DATA_DIR="+r.DataDirectory }) {
			processID, _ := strconv.Atoi(filepath.Base(filepath.Dir(path))) // The kernel names it.
			processIDs = append(processIDs, processID)
		}
	}
	return processIDs
}

func (r *robot) signalProcesses(signal syscall.Signal) (processIDs []int) {
	processIDs = r.listProcesses()
	for _, processID := range processIDs {
		_ = syscall.Kill(processID, signal) // The process may have exited.
	}
	return processIDs
}

func (r *robot) terminateProcesses(signal syscall.Signal) {
	r.waitUntil(pollInterval, func() error {
		if processIDs := r.signalProcesses(signal); len(processIDs) > 0 {
			return fmt.Errorf("processes %v remain after signal %d", processIDs, signal)
		}
		return nil
	})
}

// waitForPhase returns the first phase of v that is target or later. It bypasses package store, whose readers sync
// the state file and would hide a missing sync in the agent.
func (r *robot) waitForPhase(v *version, target phase) (actual phase) {
	r.t.Helper()
	r.waitUntil(phasePollInterval, func() error {
		var state struct{ Pointers map[string]store.Pointer }
		content, err := os.ReadFile(store.GetStatePath(r.DataDirectory))
		if err = errors.Join(err, durable.DecodeJSON(bytes.TrimRight(content, " "), &state)); err != nil {
			return err
		}
		if actual = v.computePhase(state.Pointers[v.reference], r.readSelection()); actual < target {
			return fmt.Errorf("%s: expected phase %q, actual phase %q", v.defect, target, actual)
		}
		return nil
	})
	return actual
}

func (r *robot) listReferences() map[string]store.ReferenceStatus {
	imageStore, err := store.OpenExisting(r.DataDirectory)
	require.NoError(r.t, err)
	references, err := imageStore.ListReferences()
	require.NoError(r.t, err)
	return references
}

func (r *robot) readSelection() (selected selection) {
	if err := durable.ReadJSON(filepath.Join(r.DataDirectory, "binaries", "selection.json"), &selected); !errors.Is(err, fs.ErrNotExist) {
		require.NoError(r.t, err)
	}
	return selected
}
