package activation

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/object"
)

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

			instances, _ := r.store.InstanceDirectories()
			require.NoError(t, os.MkdirAll(filepath.Join(instances, image.Manifest.Hex()+"-A"), 0o700))
			require.NoError(t, r.store.MarkDamagedInstances(func(object.Digest) bool { return true }))
			r.supervisor.ListDamagedInstances = func(ctx context.Context) []store.DamagedInstance {
				damaged, err := r.store.ListDamagedInstances(ctx)
				require.NoError(t, err)
				return damaged
			}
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
