package selfupdate

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/agent/store/storetest"
	"github.com/wisp-registry/wisp/internal/object"
)

func TestReportedTrialIsRepeatedAfterADelay(t *testing.T) {
	for name, test := range map[string]struct {
		uptime                time.Duration
		startCount            int
		hasLeader, isRepeated bool
	}{
		"after the delay":   {retryDelay, 1, true, true},
		"before the delay":  {0, 1, true, false},
		"without a leader":  {retryDelay, 1, false, false},
		"rebooting a robot": {retryDelay, store.MaxAttemptCount + 1, true, false},
	} {
		t.Run(name, func(t *testing.T) {
			directory, isRepeated := t.TempDir(), false
			imageStore, err := store.Open(directory)
			require.NoError(t, err)
			step := store.Activation{Active: storetest.NewImage("wisp").MakeReady(t, imageStore, "agent:stable", 1), Number: 1, Phase: store.PhaseApplying, Failure: "reported"}
			require.NoError(t, newBinaryDirectory(directory).writeSelection(selection{Trial: trial{
				Binary: object.ComputeDigest([]byte("wisp")), ActivationNumber: 1, NeedsLeader: true, StartCount: test.startCount, Failure: "timeout",
			}}))

			_, _ = Installer{ // Its error states why the step has no result.
				DataDirectory: directory, Store: imageStore, StartTime: time.Now().Add(-test.uptime),
				HasLeader: func() bool { return test.hasLeader }, Restart: func() { isRepeated = true },
			}.RunStep(t.Context(), step)
			require.Equal(t, test.isRepeated, isRepeated)
		})
	}
}

func TestTrialWithoutALeaderIsRepeatedOnceTheSiteHasOne(t *testing.T) {
	t.Parallel()
	dataDirectory, hasLeader := t.TempDir(), true // A leader keeps its lease during an outage, but a restarted agent acquires none.
	imageStore, err := store.Open(dataDirectory)
	require.NoError(t, err)
	step := store.Activation{Active: storetest.NewImage("wisp").MakeReady(t, imageStore, "agent:stable", 1), Number: 1, Phase: store.PhaseApplying}
	installer := Installer{
		DataDirectory: dataDirectory, Store: imageStore, StartTime: time.Now(),
		HasLeader: func() bool { return hasLeader }, Restart: func() { hasLeader = false },
	}

	for range store.MaxAttemptCount {
		_, err = installer.RunStep(t.Context(), step)
		require.ErrorIs(t, err, ErrRestart)

		// The new agent finishes its first step. The launcher ends the trial, and the previous binary finds no leader either.
		directory := newBinaryDirectory(dataDirectory)
		current, err := directory.readSelection()
		require.NoError(t, err)
		require.True(t, current.Trial.isRunning())
		step.Phase, current.Trial.StartCount, current.Trial.Failure = store.PhaseChecking, current.Trial.StartCount+1, "it was not healthy within 40s"
		require.NoError(t, directory.writeSelection(current))

		failure, err := installer.RunStep(t.Context(), step)
		require.NoError(t, failure)
		require.ErrorContains(t, err, "no site leader")
		hasLeader = true
	}
	failure, err := installer.RunStep(t.Context(), step)
	require.NoError(t, err)
	require.ErrorContains(t, failure, "not healthy within")
}
