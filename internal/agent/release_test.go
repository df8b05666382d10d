package agent_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/object"
)

func (s *testSite) createRelease(navigation, vision fileSizes) object.Digest {
	s.pushImage("navigation:latest", navigation)
	s.pushImage("vision:latest", vision)
	return decodeJSON[struct{ Digest object.Digest }](s, s.runAdmin("release", "create", followedTag, "navigation=navigation:latest", "vision=vision:latest", "--json")).Digest
}

func (r *testRobot) requireMemberFile(member, path string) {
	directory := filepath.Join(r.site.TempDir(), "rootfs")
	r.site.runAdmin("export", followedTag, directory, "--member", member, "--data-dir", r.directory)
	require.FileExists(r.site, filepath.Join(directory, path))
}

func TestReleaseChangesAllMembersTogether(t *testing.T) {
	s := startSite(t)
	hook, waitForActivation := s.newHookLog()
	failurePath := filepath.Join(t.TempDir(), "failure")
	robot := s.newRobot().startAgent("--follow", followedTag, "--on-activate", hook+"; ! rm "+failurePath)
	s.uplinkBytes.Store(0)
	first := s.createRelease(fileSizes{"shared": mebibyte, "navigation-1": 100}, fileSizes{"shared": mebibyte, "vision-1": 100})
	waitForActivation(first)
	s.requireUplinkBytes(mebibyte)
	s.runAdmin("rollout", "wait", followedTag)

	require.NoError(t, os.WriteFile(failurePath, nil, 0o600))
	second := s.createRelease(fileSizes{"shared": mebibyte, "navigation-2": 100}, fileSizes{"shared": mebibyte, "vision-2": 100})
	waitForActivation(first, second, first)
	robot.requireMemberFile("navigation", "navigation-1")
	robot.requireMemberFile("vision", "vision-1")

	s.runAdmin("tag", "set", followedTag, followedTag) // This retries the failed version.
	waitForActivation(first, second, first, second)
	robot.requireMemberFile("navigation", "navigation-2")
	robot.requireMemberFile("vision", "vision-2")

	s.requireAdminError("navigation, vision", "export", followedTag, t.TempDir(), "--data-dir", robot.directory)
	s.requireAdminError("itself a release", "release", "create", otherTag, "nested="+followedTag)
	s.requireAdminError("absent", "release", "create", otherTag, "member=absent:latest")
	s.runAdmin("push", "rootfs:"+t.TempDir(), "other:latest", "--platform", "linux/s390x")
	s.requireAdminError("no common platform", "release", "create", otherTag, "a=other:latest", "b=vision:latest")
}

func TestMembersOfAReleaseRunAndMount(t *testing.T) {
	testenv.RequireRoot(t)
	testenv.RequireProgram(t, "runc")
	s := startSite(t)
	busybox, err := os.ReadFile(testenv.RequireProgram(t, "busybox"))
	require.NoError(t, err)
	for _, name := range []string{"objects", "vision"} {
		directory := t.TempDir()
		require.NoError(t, os.WriteFile(filepath.Join(directory, "busybox"), busybox, 0o755))
		require.NoError(t, os.WriteFile(filepath.Join(directory, "name"), []byte(name), 0o644))
		s.pushSource("rootfs:"+directory, name+":latest")
	}
	s.runAdmin("release", "create", followedTag, "objects=objects:latest", "vision=vision:latest")
	robot := s.newRobot()
	robot.directory = t.TempDir()
	robot.pullImage(followedTag)

	for _, name := range []string{"objects", "vision"} {
		require.Equal(t, name, s.runAdmin("run", followedTag, "--member", name, "--network", "none", "--data-dir", robot.directory, "--", "/busybox", "cat", "/../name"))
	}
	mountPoint := t.TempDir()
	s.runAdmin("mount", followedTag, mountPoint, "--member", "vision", "--data-dir", robot.directory)
	s.runAdmin("prune", "--data-dir", robot.directory)
	actual, err := os.ReadFile(filepath.Join(mountPoint, "name"))
	s.runAdmin("unmount", mountPoint, "--data-dir", robot.directory)
	require.NoError(t, err)
	require.Equal(t, "vision", string(actual))
	s.requireAdminError("--member", "run", followedTag, "--data-dir", robot.directory)
}
