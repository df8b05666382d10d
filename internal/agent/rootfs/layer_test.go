package rootfs

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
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
	for name, writeLayer := range map[string]func(string, []manifest.Entry) error{"EROFS": writeEROFS, "StubTree": writeStubTree} {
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

// writeStubTree omits the attributes of directories, so its time is a lower bound.
func writeStubTree(directory string, entries []manifest.Entry) (err error) {
	var group errgroup.Group
	group.SetLimit(4)
	for _, entry := range entries[1:] {
		path := filepath.Join(directory, entry.Path)
		if entry.Type == manifest.TypeDirectory {
			err = errors.Join(err, os.Mkdir(path, 0o755))
			continue
		}
		group.Go(func() error {
			err := errors.Join(unix.Mknod(path, unix.S_IFREG, 0), unix.Truncate(path, entry.Size), applyAttributes(path, &entry, true))
			for _, xattr := range entry.Xattrs {
				err = errors.Join(err, unix.Setxattr(path, xattr.Name, []byte(xattr.Value), 0))
			}
			return err
		})
	}
	return errors.Join(err, group.Wait())
}
