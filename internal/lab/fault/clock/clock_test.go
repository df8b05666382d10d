package clock

import (
	"os/exec"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
)

func TestOffsetShiftsTheProcessClock(t *testing.T) {
	t.Parallel()
	executable := filepath.Join(t.TempDir(), "now")
	require.NoError(t, BuildExecutable(t.Context(), "./testdata/now", executable))
	shifted, err := Create(filepath.Join(t.TempDir(), "clock"))
	require.NoError(t, err)
	readClock := func() time.Time {
		command := exec.CommandContext(t.Context(), executable)
		command.Env = []string{shifted.FormatVariable()}
		seconds, err := strconv.ParseInt(testenv.RunCommand(t, command), 10, 64)
		require.NoError(t, err)
		return time.Unix(seconds, 0)
	}

	require.ErrorContains(t, shifted.SetOffset(time.Hour), "cannot be shifted")
	require.WithinDuration(t, time.Now(), readClock(), time.Hour)
	require.NoError(t, shifted.SetOffset(-48*time.Hour))
	require.WithinDuration(t, time.Now().Add(-48*time.Hour), readClock(), time.Hour)
}
