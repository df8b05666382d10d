package updater

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/object"
)

func TestCopyWaitsOnlyForACopyOfMostlyTheSameObjects(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var table copyTable
		first, other := &workspace{}, &workspace{}
		var objects []object.Info
		for index := range byte(4) {
			objects = append(objects, object.Info{Digest: object.Digest{index}, Size: minAwaitedSize})
		}
		finishFirst, _, err := table.beginCopy(t.Context(), first, objects[:3])
		require.NoError(t, err)
		finishOther, _, err := table.beginCopy(t.Context(), other, objects[2:])
		require.NoError(t, err)
		finishOther()

		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, _, err = table.beginCopy(ctx, other, objects)
		require.ErrorIs(t, err, context.DeadlineExceeded)

		time.AfterFunc(time.Second, finishFirst)
		finishSuccessor, hasWaited, err := table.beginCopy(t.Context(), other, objects)
		require.NoError(t, err)
		require.True(t, hasWaited)

		startTime := time.Now()
		time.AfterFunc(time.Second, finishSuccessor)
		require.Empty(t, table.listSuccessors(other))
		table.waitForSuccessors(first)
		require.Equal(t, time.Second, time.Since(startTime))
	})
}

func TestEndedDownloadFinishesACopyThatTheInstallationAwaits(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		e := &executor{Updater: &Updater{config: Config{Objects: &Objects{}}}, downloads: map[object.Digest]*download{}}
		copies, objects := &e.config.Objects.copies, []object.Info{{Size: minAwaitedSize}}
		d, bases := e.getDownload(t.Context(), object.Digest{}), &workspace{}
		d.copyOwner.Store(bases)
		finishCopy, _, err := copies.beginCopy(d.lifetime, bases, objects)
		require.NoError(t, err)
		defer finishCopy()
		installation, cancelInstallation := context.WithCancel(t.Context())
		go func() { _, _, _ = copies.beginCopy(installation, &workspace{}, objects) }()
		synctest.Wait()

		e.endDownload(d.manifest)
		synctest.Wait()
		assert.NoError(t, d.lifetime.Err())
		cancelInstallation()
		e.running.Wait()
		require.Error(t, d.lifetime.Err())
	})
}
