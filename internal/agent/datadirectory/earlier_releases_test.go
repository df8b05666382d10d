package datadirectory_test

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/agent/store/storetest"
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

// requireStart compares the map in the image that the command selects. An empty expected stands for a refusal.
func (c earlierCommand) requireStart(expected string) {
	c.t.Helper()
	directory := filepath.Join(c.t.TempDir(), "export")
	output, _ := c.runCommand("export", c.Reference.String(), directory)
	actual, _ := os.ReadFile(filepath.Join(directory, "floor/map"))
	require.Equal(c.t, expected, string(actual), output)
}

func (f *fixture) getStatus() store.ReferenceStatus {
	statuses, err := f.store.ListReferences()
	require.NoError(f.t, err)
	return statuses[f.Reference.String()]
}

// applyActiveImage performs the step of the hook, and requires that the command never starts an image beside other files.
func (c earlierCommand) applyActiveImage(expected string) {
	c.t.Helper()
	step := c.getStatus().Activation
	require.NoError(c.t, c.store.BeginStep(c.t.Context(), step))
	c.requireStart("")
	require.NoError(c.t, c.Publish(c.t.Context(), c.store, step.Active))
	c.requireStart(expected)
	c.requireMap(expected)
	require.NoError(c.t, c.store.FinishStep(step, nil))
}

func TestLockOfAnEarlierReleaseActivatesNoImageWithoutItsFiles(t *testing.T) {
	forEachEarlierCommand(t, func(t *testing.T, c earlierCommand) {
		c.publishMap("first")
		second := storetest.NewImage("second").MakeReady(t, c.store, c.Reference.String(), 2)
		expected := c.getStatus()
		c.requireSuccess("lock", "--", "true")
		c.requireStart("first")
		require.Equal(t, expected, c.getStatus())
		require.Equal(t, second, expected.Selected)
		require.NotEqual(t, second, expected.Active)
	})
}

func TestEarlierReleaseStartsAFirstImageOnlyWithItsFiles(t *testing.T) {
	forEachEarlierCommand(t, func(_ *testing.T, c earlierCommand) {
		c.storeMap("first")
		c.requireStart("")
		c.applyActiveImage("first")
	})
}

func TestActivateOfAnEarlierReleaseTakesEffectWithTheFiles(t *testing.T) {
	forEachEarlierCommand(t, func(t *testing.T, c earlierCommand) {
		require.NoError(t, c.store.ConfigureActivation(true, []string{c.Reference.String()}))
		c.publishMap("first")
		first, second := c.getStatus().Active, c.readyMap("second")
		require.Equal(t, first, c.getStatus().Selected)

		for range 2 {
			c.requireSuccess("activate", c.Reference.String())
			c.requireStart("first")
			require.Equal(t, second, c.getStatus().Active)
			require.NoError(t, c.store.RefreshHiddenPointers())
		}
		c.applyActiveImage("second")

		require.NoError(t, c.store.FinishStep(c.getStatus().Activation, errors.New("unhealthy")))
		c.requireSuccess("lock", "--", "true")
		c.requireStart("second")
		require.Equal(t, first, c.getStatus().Selected)

		c.store.SetPermit(store.Permit{Conditions: c.getStatus().ChangeConditions, ExpiryTime: time.Now().Add(time.Hour)})
		require.NoError(t, c.store.ActivatePending(t.Context()))
		c.requireStart("second")
		c.applyActiveImage("first")
		output, _ := c.runCommand("status")
		require.Contains(t, output, "unhealthy")
	})
}

func TestWriteOfAnEarlierReleaseKeepsAHiddenImage(t *testing.T) {
	forEachEarlierCommand(t, func(t *testing.T, c earlierCommand) {
		storetest.NewImage("other").MakeReady(t, c.store, "other:stable", 1)
		c.publishMap("first")
		c.readyMap("second")
		expected := c.getStatus()
		require.NoError(t, c.store.SetLimits(store.Limits{MinFreeBytes: new(int64(1 << 50))})) // The removal collects all that it may.
		c.requireSuccess("remove", "other:stable")
		require.Equal(t, expected, c.getStatus())

		c.requireSuccess("remove", c.Reference.String())
		require.Zero(t, c.getStatus().Current)
		required, err := c.store.ListRequiredManifests()
		require.NoError(t, err)
		require.Empty(t, required)
	})
}
