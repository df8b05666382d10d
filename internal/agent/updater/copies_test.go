package updater

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/object"
)

func TestCopyWaitsOnlyForACopyOfMostlyTheSameObjects(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var table copyTable
		var objects []object.Info
		for index := range byte(4) {
			objects = append(objects, object.Info{Digest: object.Digest{index}, Size: minAwaitedSize})
		}
		finishFirst, _, err := table.beginCopy(t.Context(), objects[:3])
		require.NoError(t, err)
		finishOther, _, err := table.beginCopy(t.Context(), objects[2:])
		require.NoError(t, err)
		finishOther()

		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, _, err = table.beginCopy(ctx, objects)
		require.ErrorIs(t, err, context.DeadlineExceeded)

		time.AfterFunc(time.Second, finishFirst)
		finishSuccessor, hasWaited, err := table.beginCopy(t.Context(), objects)
		require.NoError(t, err)
		require.True(t, hasWaited)

		startTime := time.Now()
		time.AfterFunc(time.Second, finishSuccessor)
		table.waitForSuccessors()
		require.Equal(t, time.Second, time.Since(startTime))
	})
}
