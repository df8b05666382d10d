package rootfs

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/agent/erofs"
	"github.com/wisp-registry/wisp/internal/agent/store/storetest"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/testenv"
)

// BenchmarkMetadataLayer compares the EROFS image with the alternative, a tree of stub files.
func BenchmarkMetadataLayer(b *testing.B) {
	testenv.RequireRoot(b)
	image := storetest.NewImage()
	image.AddSourceFiles(0, 180_000)
	entries := buildMetadataLayer(image.BuildManifest(b))
	writeStubs := func(directory string, entries []manifest.Entry) error {
		return writeStubTree(b.Context(), directory, entries)
	}
	for name, writeLayer := range map[string]func(string, []manifest.Entry) error{"EROFS": writeEROFS, "StubTree": writeStubs} {
		b.Run(name, func(b *testing.B) {
			var directory string
			for b.Loop() {
				directory = b.TempDir()
				require.NoError(b, writeLayer(directory, entries))
			}
			var diskBytes int64
			require.NoError(b, filepath.WalkDir(directory, func(path string, _ fs.DirEntry, _ error) error {
				var stat unix.Stat_t
				err := unix.Lstat(path, &stat)
				diskBytes += stat.Blocks * unix.S_BLKSIZE
				return err
			}))
			b.ReportMetric(float64(diskBytes)/1e6, "disk-MB")
		})
	}
}

func writeEROFS(directory string, entries []manifest.Entry) error {
	file, err := os.Create(filepath.Join(directory, "image"))
	if err != nil {
		return err
	}
	return errors.Join(erofs.Write(file, entries), file.Close())
}
