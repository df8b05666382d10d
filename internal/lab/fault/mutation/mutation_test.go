package mutation

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/lab/fault"
)

const moduleDirectory = "../../../.."

// A failure means that a guard has moved or was renamed: update its pattern in guards.go.
func TestEveryMutationMatchesAndCompiles(t *testing.T) {
	t.Parallel()
	for _, mutation := range mutations {
		t.Run(mutation.Guard, func(t *testing.T) {
			t.Parallel()
			require.Contains(t, fault.ListSchedules(), mutation.Schedule)
			overlayPath, err := mutation.writeOverlay(moduleDirectory, t.TempDir())
			require.NoError(t, err)
			packages := "./" + strings.ReplaceAll(mutation.directory, "*", "...")
			testenv.RunCommand(t, exec.CommandContext(t.Context(), "go", "build", "-C", moduleDirectory, "-overlay", overlayPath, packages))
		})
	}
}

func TestMutationWithoutMatchIsRefused(t *testing.T) {
	t.Parallel()
	_, err := Mutation{Guard: "absent", directory: "internal/base/batch", pattern: "absentFunction"}.writeOverlay(moduleDirectory, t.TempDir())
	require.ErrorContains(t, err, "no file in internal/base/batch matches absentFunction")
	_, err = CheckGuards(t.Context(), []string{"absent"}, Options{})
	require.ErrorContains(t, err, `unknown guard "absent"`)
}
