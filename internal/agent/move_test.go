package agent_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/object"
)

func TestStandalonePullAddsNoImageThatTheEnrolledSiteMayNotRead(t *testing.T) {
	s := startSite(t)
	secretDigest := s.pushImage("secret:stable", fileSizes{"secret": 1000})
	s.pushImage(followedTag, firstBuild)
	robot := s.newRobot()
	robot.token = s.createToken("--site", "harbor", "--repository", "app")
	robot.pullImage(followedTag)

	robot.token = s.createToken("--scope", "pull")
	for _, reference := range []string{"secret:stable", "secret@" + secretDigest.String()} {
		_, err := robot.runCommand("pull", reference)
		require.ErrorContains(t, err, "enrolled at site harbor")
	}
	robot.pullImage(followedTag)

	s.runAdmin("site", "access", "harbor", "--repository", "*")
	robot.pullImage("secret:stable")
}

// retainRemovedImage leaves secret:stable without a reference, but retained as for a container of containerd.
func (r *testRobot) retainRemovedImage() object.Digest {
	digest := r.site.pushImage("secret:stable", fileSizes{"secret": 1000})
	r.pullImage("secret:stable")
	imageStore, err := store.OpenExisting(r.directory)
	require.NoError(r.site, err)
	require.NoError(r.site, imageStore.SetRetainedVersions([]object.Digest{digest}))
	r.site.runAdmin("remove", "secret:stable", "--data-dir", r.directory)
	return digest
}

func TestMoveWaitsUntilTheRuntimeReleasesAnImageOfTheFormerSite(t *testing.T) {
	s := startSite(t)
	robot := s.newRobot()
	digest := robot.retainRemovedImage()
	imageStore, err := store.OpenExisting(robot.directory)
	require.NoError(t, err)
	pinned, err := imageStore.PinUnverifiedImage("secret@" + digest.String()) // As a running container does.
	require.NoError(t, err)
	secretPath := robot.getObjectPath("secret", 1000)
	require.FileExists(t, secretPath)

	robot.token = s.createToken("--site", "harbor", "--repository", "app")
	robot.startProcess()
	robot.waitForStallReason("still in use")
	require.Empty(t, robot.getStatus().Addresses)

	require.NoError(t, pinned.Close()) // The agent has no snapshotter, so it has cleared the retained versions itself.
	s.waitUntil("the agent has started", func() bool { return robot.getStatus().Name != "" })
	require.NoFileExists(t, secretPath)
}

func TestUnfinishedMoveEndsAtASiteThatMayReadTheImages(t *testing.T) {
	s := startSite(t)
	s.pushImage(followedTag, firstBuild)
	robot := s.newRobot()
	unlimitedToken, formerToken := robot.token, s.createToken("--site", "plant", "--repository", "app", "--repository", "secret")
	robot.token = formerToken
	robot.retainRemovedImage()

	for _, token := range []string{formerToken, unlimitedToken} {
		for _, site := range []string{"harbor", "yard", "harbor"} {
			robot.token = s.createToken("--site", site, "--repository", "app")
			_, err := robot.runCommand("pull", followedTag)
			require.ErrorContains(t, err, "still in use")
		}
		robot.token = token
		robot.pullImage(followedTag)
	}
}

func TestMoveAfterAStandalonePullRemovesAdoptedImages(t *testing.T) {
	s := startSite(t)
	s.pushImage(followedTag, firstBuild)
	robot, directory := s.newRobot(), t.TempDir()
	robot.pullImage(followedTag)
	writeTree(t, directory, fileSizes{"secret": 1000})
	s.runAdmin("adopt", "rootfs:"+directory, "--data-dir", robot.directory)
	robot.token = s.createToken("--scope", "pull")
	robot.pullImage(followedTag)
	for _, name := range []string{"identity", "identity.copy"} {
		require.NoError(t, os.Remove(filepath.Join(robot.directory, "agent", name)))
	}
	secretPath := robot.getObjectPath("secret", 1000)
	require.FileExists(t, secretPath)

	robot.token = s.createToken("--site", "harbor", "--repository", "app")
	robot.pullImage(followedTag)
	require.NoFileExists(t, secretPath)
}
