package agent_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/agent/store/storetest"
)

func TestTokenCannotWidenTheAccessOfItsSite(t *testing.T) {
	s := startSite(t)
	s.pushImage("secret:stable", firstBuild)
	robot := s.newRobot()
	robot.token = s.createToken("--site", "harbor", "--repository", "app")
	s.requireAdminError("wisp site access harbor", "token", "create", "--site", "harbor", "--repository", "secret")
	s.requireAdminError("wisp site access harbor", "token", "create", "--site", "harbor", "--repository", "*")

	for _, token := range []string{robot.token, s.createToken("--site", "harbor")} {
		robot.token = token
		_, err := robot.runCommand("pull", "secret:stable")
		require.ErrorContains(t, err, "allows only the repositories app")
	}
}

func TestRunningRobotFollowsTheAccessOfItsSite(t *testing.T) {
	s := startSite(t)
	s.runAdmin("site", "access", "--default", "--repository", "acme/*")
	digest := s.pushImage(followedTag, firstBuild)
	robot := s.newRobot()
	robot.token = s.createToken("--site", "harbor")
	robot.startAgent("--follow", followedTag)
	s.requireAdminError("allows only the repositories acme/*", "rollout", "wait", followedTag, "--timeout", "2s")

	require.JSONEq(t, `{"repositories": ["*"]}`, s.runAdmin("site", "access", "harbor", "--repository", "*", "--json"))
	s.requireImage(followedTag, digest, firstBuild, robot)

	s.runAdmin("site", "access", "harbor", "--repository", "other")
	s.pushImage(followedTag, secondBuild)
	s.requireAdminError("allows only the repositories other", "rollout", "wait", followedTag, "--timeout", "2s")
	require.Equal(t, digest.String(), robot.getStatus().Images[0].Digest.String())
}

func TestMovedRobotCarriesNoImageThatItsNewSiteMayNotRead(t *testing.T) {
	s := startSite(t)
	s.pushImage("secret:stable", fileSizes{"secret": mebibyte})
	s.pushImage(followedTag, firstBuild)
	robot := s.newRobot()
	robot.pullImage("secret:stable")
	robot.pullImage(followedTag)

	robot.token = s.createToken("--site", "harbor", "--repository", "app")
	s.pushImage(followedTag, secondBuild)
	_, err := robot.runCommand("pull", followedTag)
	require.ErrorContains(t, err, `holds images of "secret"`)
	require.Equal(t, "depot", s.getFleetStatus().Robots[0].Site)

	identityPaths, err := filepath.Glob(filepath.Join(robot.directory, "agent", "identity*"))
	require.NoError(t, err)
	for _, path := range identityPaths {
		require.NoError(t, os.Rename(path, path+".saved"))
	}
	_, err = robot.runCommand("pull", followedTag)
	require.ErrorContains(t, err, `holds images of "secret"`, "a robot without its identity")
	for _, path := range identityPaths {
		require.NoError(t, os.Rename(path+".saved", path))
	}

	_, err = s.runCommand("", "", "remove", "secret:stable", "--data-dir", robot.directory)
	require.NoError(t, err)
	robot.pullImage(followedTag)
	require.Equal(t, "harbor", s.getFleetStatus().Robots[0].Site)
	require.Len(t, robot.getStatus().Images, 1)
	output, err := s.runCommand("", "", "prune", "--data-dir", robot.directory)
	require.NoError(t, err)
	require.Regexp(t, `removed objects\s+0\n`, output, "the move has left files of the former site")
}

func TestMoveRemovesTheFilesOfAnInterruptedDownload(t *testing.T) {
	s := startSite(t)
	robot := s.newRobot()
	for _, build := range []fileSizes{{"previous": 1}, firstBuild} {
		s.pushImage(followedTag, build)
		robot.pullImage(followedTag)
	}
	imageStore, err := store.OpenExisting(robot.directory)
	require.NoError(t, err)
	references, err := imageStore.ListReferences()
	require.NoError(t, err)
	storetest.CorruptObject(t, imageStore, references[followedTag].Previous.Manifest, true) // An ordinary collection then keeps every file.
	batch, err := imageStore.NewBatch()
	require.NoError(t, err)
	secret, err := batch.PutObject(t.Context(), strings.NewReader("secret"))
	require.NoError(t, err)
	require.NoError(t, errors.Join(batch.Commit(t.Context()), batch.Close()))
	require.FileExists(t, imageStore.GetObjectPath(secret.Digest))

	robot.token = s.createToken("--site", "harbor", "--repository", "app")
	s.pushImage(followedTag, secondBuild)
	robot.pullImage(followedTag)
	require.NoFileExists(t, imageStore.GetObjectPath(secret.Digest))
}

func TestEnrollmentAtTheSameSiteWithoutTheIdentityIsNoMove(t *testing.T) {
	s := startSite(t)
	robot := s.newRobot()
	robot.token = s.createToken("--site", "harbor", "--repository", "app")
	s.pushImage("app:other", fileSizes{"older": 1000})
	robot.pullImage("app:other")
	_, err := s.runCommand("", "", "remove", "app:other", "--data-dir", robot.directory)
	require.NoError(t, err)
	for _, name := range []string{"identity", "identity.copy"} {
		require.NoError(t, os.Remove(filepath.Join(robot.directory, "agent", name)))
	}

	s.pushImage(followedTag, firstBuild)
	robot.pullImage(followedTag)
	output, err := s.runCommand("", "", "prune", "--data-dir", robot.directory)
	require.NoError(t, err)
	require.Regexp(t, `removed images\s+1\n`, output)
}

func TestEnrollmentAfterAStandalonePullIsAMove(t *testing.T) {
	s := startSite(t)
	s.pushImage("secret:stable", fileSizes{"secret": 1000})
	s.pushImage(followedTag, firstBuild)
	robot, siteToken := s.newRobot(), s.createToken("--site", "harbor", "--repository", "app")
	robot.token = siteToken
	robot.pullImage(followedTag)
	for _, name := range []string{"identity", "identity.copy"} {
		require.NoError(t, os.Remove(filepath.Join(robot.directory, "agent", name)))
	}
	robot.token = s.createToken("--scope", "pull")
	robot.pullImage("secret:stable")

	robot.token = siteToken
	s.pushImage(followedTag, secondBuild)
	_, err := robot.runCommand("pull", followedTag)
	require.ErrorContains(t, err, `holds images of "secret"`)
}
