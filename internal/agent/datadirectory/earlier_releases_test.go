package datadirectory_test

import (
	"bytes"
	"cmp"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/agent/store/storetest"
	"github.com/wisp-registry/wisp/internal/base/durable"
	"github.com/wisp-registry/wisp/internal/base/testenv"
)

// earlierCommand is the installed command of a robot whose agent has updated itself.
type earlierCommand struct {
	*fixture
	binary string
}

func forEachEarlierCommand(t *testing.T, test func(t *testing.T, c earlierCommand)) {
	t.Parallel()
	for name, build := range map[string]func(testing.TB) string{"release 3": testenv.BuildRelease3, "release 4": testenv.BuildRelease4} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := earlierCommand{newFixture(t, t.TempDir()), build(t)}
			require.NoError(t, c.store.ConfigureActivation(false, []string{c.Reference.String()}))
			test(t, c)
		})
	}
}

func (c earlierCommand) runCommand(arguments ...string) (string, error) {
	output, err := exec.Command(c.binary, append([]string{"--data-dir", c.getDataDirectory()}, arguments...)...).CombinedOutput()
	return string(output), err
}

func (c earlierCommand) requireSuccess(arguments ...string) {
	c.t.Helper()
	output, err := c.runCommand(arguments...)
	require.NoError(c.t, err, output)
}

// readStartedMap returns the map in the image that the command selects, or the output of its refusal.
func (c earlierCommand) readStartedMap() string {
	directory := filepath.Join(c.t.TempDir(), "export")
	output, _ := c.runCommand("export", c.Reference.String(), directory)
	content, _ := os.ReadFile(filepath.Join(directory, "floor/map"))
	return cmp.Or(string(content), output)
}

func (f *fixture) getStatus() store.ReferenceStatus {
	statuses, err := f.store.ListReferences()
	require.NoError(f.t, err)
	return statuses[f.Reference.String()]
}

// failSecondMap returns the status after a second version has been published, and has failed its check.
func (c earlierCommand) failSecondMap() store.ReferenceStatus {
	c.publishMap("first")
	require.NoError(c.t, c.Publish(c.t.Context(), c.store, c.storeMap("second")))
	require.NoError(c.t, c.store.FinishStep(c.getStatus().Activation, nil))
	require.NoError(c.t, c.store.FinishStep(c.getStatus().Activation, errors.New("unhealthy")))
	return c.getStatus()
}

// requireStoredPointer compares the pointer in the state file, from which an agent of an earlier release continues.
func (c earlierCommand) requireStoredPointer(expected store.Pointer) {
	c.t.Helper()
	paths, err := filepath.Glob(c.getDataDirectory() + "/*/state.json")
	require.NoError(c.t, err)
	require.Len(c.t, paths, 1)
	content, err := os.ReadFile(paths[0])
	require.NoError(c.t, err)
	var stored struct {
		Pointers map[string]store.Pointer `json:"pointers"`
	}
	require.NoError(c.t, durable.DecodeJSON(bytes.TrimRight(content, " "), &stored))
	require.Equal(c.t, expected, stored.Pointers[c.Reference.String()])
}

func TestLockOfAnEarlierReleaseActivatesNoImageWithoutItsFiles(t *testing.T) {
	forEachEarlierCommand(t, func(t *testing.T, c earlierCommand) {
		c.publishMap("first")
		second := storetest.NewImage("second").MakeReady(t, c.store, c.Reference.String(), 2)
		expected := c.getStatus()
		c.requireSuccess("lock", "--", "true")
		require.Equal(t, "first", c.readStartedMap())
		require.Equal(t, expected, c.getStatus())
		require.Equal(t, second, expected.Selected)
		require.NotEqual(t, second, expected.Active)
	})
}

func TestKnownIssueEarlierReleaseStartsAnImageWithoutItsFiles(t *testing.T) {
	forEachEarlierCommand(t, func(t *testing.T, c earlierCommand) {
		c.publishMap("first")
		c.readyMap("second")
		c.requireSuccess("activate", c.Reference.String())
		c.requireMap("first")
		testenv.ExpectFailure(t, c.readStartedMap() == "first", "starts of the earlier release get the image before its files")
	})
}

func TestEarlierReleaseStartsAnImageDuringEachStepOfAnUpdate(t *testing.T) {
	forEachEarlierCommand(t, func(t *testing.T, c earlierCommand) {
		c.publishMap("first")
		second := c.storeMap("second")
		require.NoError(t, c.store.BeginStep(t.Context(), c.getStatus().Activation))
		require.Contains(t, []string{"first", "second"}, c.readStartedMap())
		require.NoError(t, c.Publish(t.Context(), c.store, second))
		require.Equal(t, "second", c.readStartedMap())
	})
}

func TestPendingRollbackIsStoredForAnEarlierRelease(t *testing.T) {
	forEachEarlierCommand(t, func(t *testing.T, c earlierCommand) {
		status := c.failSecondMap()
		require.NotEqual(t, status.Active, status.Selected)
		require.Equal(t, status.Fallback, status.Selected)
		c.requireStoredPointer(status.Pointer)
	})
}

func TestFallbackIsStoredWithoutAFailureForAnEarlierRelease(t *testing.T) {
	forEachEarlierCommand(t, func(t *testing.T, c earlierCommand) {
		failed := c.failSecondMap()
		c.store.SetPermit(store.Permit{Conditions: failed.ChangeConditions, ExpiryTime: time.Now().Add(time.Hour)})
		require.NoError(t, c.store.ActivatePending(t.Context()))
		require.NoError(t, c.Publish(t.Context(), c.store, failed.Fallback))
		for range 2 {
			require.NoError(t, c.store.FinishStep(c.getStatus().Activation, nil))
		}
		require.Equal(t, "first", c.readStartedMap())
		require.Empty(t, c.getStatus().Failure)
		c.requireStoredPointer(c.getStatus().Pointer)
	})
}
