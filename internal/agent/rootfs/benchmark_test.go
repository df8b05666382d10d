package rootfs_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/base/testenv"
)

// BenchmarkLargeImage measures the operations whose cost depends on the file count and not on file sizes.
func BenchmarkLargeImage(b *testing.B) {
	const fileCount, changedFileCount = 180_000, 5_400
	image, addedCount := buildBusyboxImage(b, `{}`), fileCount
	image.AddSourceFiles(0, fileCount)
	f := newFixture(b, image)
	testenv.BuildWisp(b)

	b.Run("RunToExit", func(b *testing.B) {
		for b.Loop() {
			require.NoError(b, f.newRunCommand(b, "--", "echo").Run())
		}
	})
	b.Run("Collect", func(b *testing.B) {
		for b.Loop() {
			_, err := f.store.Collect(b.Context(), store.CollectOptions{})
			require.NoError(b, err)
		}
	})
	b.Run("CommitToReady", func(b *testing.B) {
		for b.Loop() {
			b.StopTimer()
			image.AddSourceFiles(addedCount, changedFileCount)
			addedCount += changedFileCount
			batch, err := f.store.NewBatch()
			require.NoError(b, err)
			updated := image.PutObjects(b, batch, reference, 1)
			b.StartTimer()
			require.NoError(b, batch.Commit(b.Context()))
			require.NoError(b, f.store.SetReady(b.Context(), updated))
			require.NoError(b, batch.Close())
		}
	})
}
