package rootfs_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/rootfs"
	"github.com/wisp-registry/wisp/internal/agent/store/storetest"
	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/manifest"
)

func TestKnownIssueFileWithALongPathCannotBeLinked(t *testing.T) {
	t.Parallel()
	linkFile := func(path string) (mountPoint string, err error) {
		image := storetest.NewImage()
		image.AddFile(manifest.Entry{Path: path, Mode: 0o644}, "content")
		mountPoint = newFixture(t, image).mountImage(t, rootfs.MountOptions{})
		return mountPoint, os.Link(filepath.Join(mountPoint, path), filepath.Join(mountPoint, "link"))
	}
	mountPoint, err := linkFile("directory/file")
	require.NoError(t, err)
	hasMetacopy := slices.ContainsFunc(strings.Split(readText(t, "/proc/self/mounts"), "\n"), func(line string) bool {
		return strings.Contains(line, filepath.Dir(mountPoint)+"/") && strings.Contains(line, "metacopy=on")
	})
	if !hasMetacopy {
		t.Skip("the writable overlay stores no redirects on this machine")
	}

	_, err = linkFile(strings.Repeat("node_modules/", 250) + "file")
	testenv.ExpectFailure(t, err == nil, errors.Unwrap(err))
}
