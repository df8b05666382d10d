package replica

import (
	"os"
	"sync"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/registry/packstore/pack"
)

func TestContentChecksOfBusyDiskAreQueuedAndAreNoHang(t *testing.T) {
	t.Parallel()
	directory := OpenDirectory(t.TempDir())
	var checks sync.WaitGroup
	defer checks.Wait()
	// Each replica is a named pipe, so the test sets the read rate.
	var pipes []*os.File
	for range 16 {
		file := File{PackID: uuid.New()}
		require.NoError(t, unix.Mkfifo(directory.getPath(file), 0o600))
		pipe, err := os.OpenFile(directory.getPath(file), os.O_RDWR, 0)
		require.NoError(t, err)
		defer pipe.Close()
		pipes = append(pipes, pipe)
		checks.Go(func() {
			_, err := directory.CheckContent(t.Context(), file, pack.Summary{Size: 1 << 20}, Selection{})
			assert.NoError(t, err)
		})
	}
	defer os.RemoveAll(directory.replicaDirectory)

	const blockSize = 4096 // A shorter direct read ends the file.
	writtenCount := 0
	for startTime := time.Now(); time.Since(startTime) < diskReadTimeout+time.Second; writtenCount += blockSize {
		for _, pipe := range pipes {
			_, err := pipe.Write(make([]byte, blockSize))
			require.NoError(t, err)
		}
		time.Sleep(time.Second)
	}
	readerCount := 0
	for _, pipe := range pipes {
		unreadCount, err := unix.IoctlGetInt(int(pipe.Fd()), unix.TIOCINQ)
		require.NoError(t, err)
		if unreadCount < writtenCount {
			readerCount++
		}
	}
	require.Equal(t, MaxConcurrentContentChecks, readerCount)
}
