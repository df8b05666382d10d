package replica

import (
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"
)

const testFileSize = 100

// createFiles creates sparse files.
func createFiles(t testing.TB, directory *Directory, fileCount int) []File {
	files := make([]File, fileCount)
	for index := range files {
		files[index] = File{PackID: uuid.New(), ReplicaID: uuid.New(), Size: testFileSize}
		require.NoError(t, os.WriteFile(directory.getPath(files[index]), nil, 0o600))
		require.NoError(t, os.Truncate(directory.getPath(files[index]), testFileSize))
	}
	return files
}

func findAbsentFiles(t testing.TB, directory *Directory, files []File) []uuid.UUID {
	absent, err := directory.FindAbsentFiles(func() []File { return files })
	require.NoError(t, err)
	return absent
}

// overflowEventQueue alternates between files, because the kernel merges equal events.
func overflowEventQueue(t *testing.T, directory *Directory, files []File) {
	content, err := os.ReadFile("/proc/sys/fs/inotify/max_queued_events")
	require.NoError(t, err)
	maxEventCount, err := strconv.Atoi(strings.TrimSpace(string(content)))
	require.NoError(t, err)
	for index := range maxEventCount + 1 {
		require.NoError(t, os.Chtimes(directory.getPath(files[index%len(files)]), time.Time{}, time.Now()))
	}
}

func TestSurveyFindsAWrongSizeOutsideItsSample(t *testing.T) {
	t.Parallel()
	path := t.TempDir()
	openDirectory := func() *Directory {
		directory := OpenDirectory(path)
		directory.uncachedCheckCount = 2
		return directory
	}
	directory := openDirectory()
	files := createFiles(t, directory, 9)
	var expected []uuid.UUID
	damageFile := func(index int, damage func(path string) error) {
		require.NoError(t, damage(directory.getPath(files[index])))
		expected = append(expected, files[index].ReplicaID)
		for range 2 {
			require.ElementsMatch(t, expected, findAbsentFiles(t, directory, files))
		}
	}
	truncateFile := func(path string) error { return os.Truncate(path, 10) }
	require.Empty(t, findAbsentFiles(t, directory, files))

	damageFile(2, truncateFile)
	damageFile(3, func(path string) error { return os.Truncate(path, 2*testFileSize) })
	damageFile(4, func(replicaPath string) error {
		require.NoError(t, os.WriteFile(path+"/other", nil, 0o600))
		return os.Rename(path+"/other", replicaPath)
	})
	overflowEventQueue(t, directory, files[:2])
	damageFile(5, truncateFile)

	require.NoError(t, os.Rename(directory.replicaDirectory, path+"/moved"))
	require.NoError(t, os.CopyFS(directory.replicaDirectory, os.DirFS(path+"/moved")))
	damageFile(6, truncateFile)
	movedParent := t.TempDir() + "/moved" // As after a mount over the directory, the watch gets no event.
	require.NoError(t, os.Rename(path, movedParent))
	require.NoError(t, os.CopyFS(path, os.DirFS(movedParent)))
	damageFile(7, truncateFile)
	directory = openDirectory()
	damageFile(8, truncateFile)

	for _, file := range files {
		require.NoError(t, os.Truncate(directory.getPath(file), testFileSize))
	}
	require.Empty(t, findAbsentFiles(t, directory, files))
}

func BenchmarkSurvey(b *testing.B) {
	path := b.TempDir()
	directory := OpenDirectory(path)
	files := createFiles(b, directory, 500_000)
	b.Run("first", func(b *testing.B) {
		for b.Loop() {
			directory = OpenDirectory(path)
			require.Empty(b, findAbsentFiles(b, directory, files))
		}
	})
	b.Run("later", func(b *testing.B) {
		findAbsentFiles(b, directory, files)
		for b.Loop() {
			require.Empty(b, findAbsentFiles(b, directory, files))
		}
	})
}
