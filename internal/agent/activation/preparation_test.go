package activation

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/store"
)

// addDirectory gives the followed tag a directory whose copies end with the result of prepareFiles.
func (r *testRobot) addDirectory(prepareFiles func(store.Image) error) {
	directory, options := store.PublishedDirectory{LinkPath: filepath.Join(r.directory, "current")}, r.supervisor.Options
	require.NoError(r, r.store.SetPublishedDirectories(map[string]store.PublishedDirectory{followedTag: directory}))
	actions := options.getActions(followedTag)
	actions.PrepareFiles = func(_ context.Context, image store.Image) error { return prepareFiles(image) }
	actions.PublishFiles = func(_ context.Context, image store.Image) error {
		return errors.Join(os.RemoveAll(directory.LinkPath), os.Symlink(directory.FormatCopyID(image.Manifest), directory.LinkPath))
	}
	options.ReferenceActions = map[string]Actions{followedTag: actions}
	r.startSupervisor(options)
}

func TestImageBecomesActiveOnlyWithItsFiles(t *testing.T) {
	t.Parallel()
	r := newTestRobot(t)
	var copyErr error
	r.addDirectory(func(store.Image) error { return copyErr })
	var registered store.Image
	r.supervisor.RegisterImage = func(_ context.Context, reference string) (err error) {
		registered, err = r.store.ResolveImage(reference)
		return err
	}
	first := r.releaseImage("first")
	r.requireRunning(first)

	copyErr = errors.New("no space")
	second := r.releaseImage("second")
	status := r.requireRunning(first)
	_, reason := status.DescribeWait()
	require.Contains(t, reason, "no space")
	require.False(t, status.IsRestarting() || status.IsDeferred())

	copyErr = nil
	r.requireRunning(second)
	require.Equal(t, second, registered)
}

func TestNewerFilesEndARunningHealthCheck(t *testing.T) {
	t.Parallel()
	r := newTestRobot(t)
	r.addDirectory(func(store.Image) error { return nil })
	r.setFault("check", r.releaseImage("first"), "fail")
	for r.getStatus().Phase != store.PhaseChecking {
		r.runSteps(1)
	}

	step, second := r.getStatus().Activation, r.releaseImage("second")
	r.supervisor.maxCheckCount = 0
	require.ErrorIs(t, r.supervisor.checkHealth(t.Context(), step), store.ErrStepObsolete)
	require.Empty(t, r.requireRunning(second).Rejections)
}

func TestImageWhoseCopyFailsDoesNotBlockARollback(t *testing.T) {
	t.Parallel()
	r := newTestRobot(t)
	var uncopiable store.Image
	r.addDirectory(func(image store.Image) error {
		if image == uncopiable {
			return errors.New("no space")
		}
		return nil
	})
	first := r.releaseImage("first")
	r.requireRunning(first)
	r.setFault("check", r.releaseImage("second"), "fail")
	for r.getStatus().Phase != store.PhaseChecking {
		r.runSteps(1)
	}

	third := r.releaseImage("third")
	uncopiable = third
	r.requireRunning(first)
	uncopiable = store.Image{}
	r.requireRunning(third)
}
