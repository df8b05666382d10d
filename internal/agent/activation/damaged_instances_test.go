package activation

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/agent/store/storetest"
	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/object"
)

// addDamagedInstance returns the directory of the instances.
func (r *testRobot) addDamagedInstance(image store.Image) string {
	instances, _ := r.store.InstanceDirectories()
	require.NoError(r, os.MkdirAll(filepath.Join(instances, image.Manifest.Hex()+"-A"), 0o700))
	require.NoError(r, r.store.MarkDamagedInstances(func(object.Digest) bool { return true }))
	r.supervisor.ListDamagedInstances = func(ctx context.Context) []store.DamagedInstance {
		damaged, err := r.store.ListDamagedInstances(ctx)
		require.NoError(r, err)
		return damaged
	}
	return instances
}

func TestDamagedInstanceRestartsTheStepsOnlyOnceTheHookMayRun(t *testing.T) {
	t.Parallel()
	for _, hasEnded := range []bool{false, true} {
		t.Run(fmt.Sprint("ended=", hasEnded), func(t *testing.T) {
			r := newTestRobot(t)
			options, dockedPath := r.supervisor.Options, filepath.Join(r.directory, "docked")
			options.ActivationCheck = "test -e " + dockedPath
			r.startSupervisor(options)
			image := r.releaseImage("first")
			r.requireRunning(image)

			instances := r.addDamagedInstance(image)
			require.True(t, r.runSteps(3).NeedsRepeatedCheck())

			expectedHookCount := 2
			if hasEnded {
				require.NoError(t, os.RemoveAll(instances))
				expectedHookCount = 1
			}
			require.NoError(t, os.WriteFile(dockedPath, nil, 0o600))
			r.requireRunning(image)
			require.Equal(t, expectedHookCount, strings.Count(r.readFile("log"), "activate"))
		})
	}
}

func TestDamagedInstanceRestartsTheStepsOnceAfterTheRepair(t *testing.T) {
	t.Parallel()
	r := newTestRobot(t)
	image := r.releaseImage("first")
	number := r.requireRunning(image).Number
	storetest.CorruptObject(t, r.store, object.ComputeDigest([]byte("first")), true)
	_, err := r.store.Verify(t.Context())
	require.NoError(t, err)
	r.addDamagedInstance(image)
	require.Equal(t, number, r.runSteps(3).Number)
	require.False(t, r.supervisor.ListDamagedInstances(t.Context())[0].IsRestartRequested)

	storetest.NewImage("first").MakeReady(t, r.store, followedTag, r.sequence)
	for range 2 {
		require.Equal(t, number+1, r.requireRunning(image).Number)
		require.Equal(t, 2, strings.Count(r.readFile("log"), "activate"))
	}
}

func TestHealthChecksContinueWhileADamagedInstanceAwaitsTheUpdateLock(t *testing.T) {
	t.Parallel()
	r := newTestRobot(t)
	image := r.releaseImage("first")
	number := r.requireRunning(image).Number
	lock, err := r.store.LockUpdates()
	require.NoError(t, err)
	r.addDamagedInstance(image)
	r.supervisor.HealthInterval = time.Nanosecond
	ctx, cancel := context.WithCancel(t.Context())
	done := make(chan struct{})
	go func() { defer close(done); r.supervisor.Run(ctx) }()
	defer func() { cancel(); <-done }()

	testenv.WaitUntil(t, func() bool { return strings.Count(r.readFile("log"), "check") >= 4 })
	require.Equal(t, number, r.getStatus().Number)
	require.NoError(t, r.store.UnlockUpdates(t.Context(), lock))
	testenv.WaitUntil(t, func() bool { return strings.Count(r.readFile("log"), "activate") == 2 })
}
