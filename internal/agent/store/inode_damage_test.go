package store_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/agent/store/storetest"
)

func TestDamagedInodeIsDetectedAndRepaired(t *testing.T) {
	t.Parallel()
	replaceWith := func(create func(path string) error) func(string) error {
		return func(path string) error { return errors.Join(os.Remove(path), create(path)) }
	}
	// No machine hashes the holes within the timeout.
	inflateSize := func(bit int) func(string) error {
		return func(path string) error {
			info, err := os.Stat(path)
			if err != nil {
				return err
			}
			return errors.Join(os.Chmod(path, 0o600), os.Truncate(path, 1<<bit|info.Size()), os.Chtimes(path, time.Time{}, info.ModTime()))
		}
	}
	for name, damageFile := range map[string]func(path string) error{
		"directory":    replaceWith(func(path string) error { return os.MkdirAll(filepath.Join(path, "entry"), 0o755) }),
		"FIFO":         replaceWith(func(path string) error { return unix.Mkfifo(path, 0o444) }),
		"socket":       replaceWith(func(path string) error { return unix.Mknod(path, unix.S_IFSOCK|0o444, 0) }),
		"symlink loop": replaceWith(func(path string) error { return os.Symlink(path, path) }),
		"mode":         func(path string) error { return os.Chmod(path, 0) },
		"shard": func(path string) error {
			return errors.Join(os.RemoveAll(filepath.Dir(path)), os.WriteFile(filepath.Dir(path), nil, 0o600))
		},
		"size bit 39": inflateSize(39),
		"size bit 42": inflateSize(42),
	} {
		for _, isFoundByStart := range []bool{false, true} {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				dataDirectory, image := t.TempDir(), storetest.NewImage("file")
				s := openStore(t, dataDirectory)
				image.MakeReady(t, s, reference, 1)
				require.NoError(t, damageFile(s.GetObjectPath(computeDigest("file"))))
				for _, name := range []string{"verified", "fingerprints"} { // As after a boot.
					require.NoError(t, os.Truncate(filepath.Join(store.GetDirectory(dataDirectory), name), 0))
				}

				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				defer cancel()
				if isFoundByStart {
					commandStore, err := store.OpenExisting(dataDirectory)
					require.NoError(t, err)
					_, err = commandStore.PinImage(ctx, reference)
					require.ErrorIs(t, err, store.ErrIncomplete)
				}
				s = openStore(t, dataDirectory)
				_, err := s.CheckImages(ctx) // An agent exits if this fails.
				require.NoError(t, err)
				report, err := s.Verify(ctx)
				require.NoError(t, err)
				require.Len(t, report.Damaged, 1)

				image.MakeReady(t, s, reference, 1)
				report, err = s.Verify(ctx)
				require.NoError(t, err)
				require.Empty(t, report.Damaged)
			})
		}
	}
}
