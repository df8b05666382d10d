package agent_test

import (
	"archive/tar"
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
)

// requireCheapPull pulls followedTag, of which the site holds nearly all.
func (r *testRobot) requireCheapPull() {
	r.site.Helper()
	r.site.uplinkBytes.Store(0)
	r.pullImage(followedTag)
	r.site.requireUplinkBytes(0)
}

func TestSmallRevertedRangeIsNotSentAgain(t *testing.T) {
	s := startSite(t)
	robot, directory := s.startAgents(1)[0], t.TempDir()
	pushBuild := func(seed int, suffix byte) {
		content := testenv.GenerateContent(0, 8*mebibyte)
		copy(content[mebibyte:], testenv.GenerateContent(seed, 250_000))
		require.NoError(t, os.WriteFile(filepath.Join(directory, "map"), append(content, suffix), 0o644))
		s.pushSource("rootfs:"+directory, followedTag)
	}
	for _, seed := range []int{1, 2} {
		pushBuild(seed, 0)
		robot.pullImage(followedTag)
	}

	pushBuild(1, 1)
	robot.requireCheapPull()
}

func TestSmallerAdoptedImageShortensAManifest(t *testing.T) {
	s := startSite(t)
	robot, related, unrelated := s.newRobot(), t.TempDir(), t.TempDir()
	writeTree(t, related, buildSmallFiles("related-", 3000, 40))
	writeTree(t, unrelated, buildSmallFiles("unrelated-", 3500, 40))
	s.runAdmin("adopt", "rootfs:"+related, "--data-dir", robot.directory)
	s.runAdmin("adopt", "rootfs:"+unrelated, "--data-dir", robot.directory)

	writeTree(t, related, fileSizes{"added": 10})
	s.pushSource("rootfs:"+related, followedTag)
	robot.requireCheapPull()
}

func TestTarOfHeldSmallFilesIsNotSentAgain(t *testing.T) {
	s := startSite(t)
	robot, directory := s.newRobot(), t.TempDir()
	writeTree(t, directory, buildSmallFiles("tile-", 100, 10_000))
	s.pushSource("rootfs:"+directory, followedTag)
	robot.pullImage(followedTag)

	var archive bytes.Buffer
	writer := tar.NewWriter(&archive)
	require.NoError(t, writer.AddFS(os.DirFS(directory)))
	require.NoError(t, writer.Close())
	require.NoError(t, os.WriteFile(filepath.Join(directory, "tiles.tar"), archive.Bytes(), 0o644))
	s.pushSource("rootfs:"+directory, followedTag)
	robot.requireCheapPull()
}
