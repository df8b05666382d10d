package parallel

import (
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRunTasksFinishesAllTasksBeforeItPanics(t *testing.T) {
	t.Parallel()
	var callCount atomic.Int32
	tasks := slices.Repeat([]func(){func() { panic("task failed") }, func() { callCount.Add(1) }}, 10)
	require.PanicsWithValue(t, "task failed", func() { RunTasks(tasks...) })
	require.EqualValues(t, 10, callCount.Load())
	require.Empty(t, workerSlots)
}
