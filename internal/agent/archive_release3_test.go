package agent_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/delta/archivetest"
	"github.com/wisp-registry/wisp/internal/object"
)

func TestAgentOfRelease3LoadsAnArchiveWithAChangedXZFile(t *testing.T) {
	release3, s := testenv.BuildRelease3(t), startSite(t)
	pushModule := func(version string) object.Digest {
		directory := t.TempDir()
		content := archivetest.BuildXZ(t, append([]byte(version), archivetest.GenerateText(1, 200_000)...))
		require.NoError(t, os.WriteFile(filepath.Join(directory, "module.ko.xz"), content, 0o644))
		return s.pushSource("rootfs:"+directory, followedTag)
	}
	base, robot, current := pushModule("first"), s.newRobot(), s.executable
	s.executable = release3
	robot.pullImage(followedTag)
	s.executable = current
	pushModule("second build")
	archive, _ := s.saveArchive("--base", "app@"+base.String())

	s.executable = release3
	_, err := robot.runCommand("archive", "load", archive)
	require.NoError(t, err)
}
