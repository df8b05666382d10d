package selfupdate

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/agent/store/storetest"
	"github.com/wisp-registry/wisp/internal/base/testenv"
)

func TestKnownIssueUplinkOutageFailsTheTrialOfAHealthyBinary(t *testing.T) {
	t.Parallel()
	dataDirectory, hasLeader := t.TempDir(), true // A leader keeps its lease during an outage, but a restarted agent acquires none.
	imageStore, err := store.Open(dataDirectory)
	require.NoError(t, err)
	step := store.Activation{Active: storetest.NewImage("wisp").MakeReady(t, imageStore, "agent:stable", 1), Number: 1, Phase: store.PhaseApplying}
	installer := Installer{
		DataDirectory: dataDirectory, Store: imageStore, StartTime: time.Now(),
		HasLeader: func() bool { return hasLeader }, Restart: func() { hasLeader = false },
	}
	_, err = installer.RunStep(t.Context(), step)
	require.ErrorIs(t, err, ErrRestart)

	// The launcher ends the trial, and starts the previous binary, which finds no leader either.
	directory := newBinaryDirectory(dataDirectory)
	current, err := directory.readSelection()
	require.NoError(t, err)
	current.Trial.StartCount, current.Trial.Failure = 1, "it was not healthy within 40s"
	require.NoError(t, directory.writeSelection(current))

	failure, _ := installer.RunStep(t.Context(), step) // Its error states why the step has no result.
	testenv.ExpectFailure(t, failure == nil, failure)
}
