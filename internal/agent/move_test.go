package agent_test

import (
	"testing"

	"github.com/stretchr/testify/require"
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
