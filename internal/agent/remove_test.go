package agent_test

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRemoveDeletesOnlyUnfollowedReferences(t *testing.T) {
	s := startSite(t)
	r := s.startAgents(1)[0]
	digest := s.pushImage(followedTag, firstBuild)
	s.requireImage(followedTag, digest, firstBuild, r)
	s.runAdmin("tag", "set", followedTag, "tool:1")
	expected := r.getStatus().Images
	removeReference := func(reference string) error {
		_, err := s.runCommand("", "", "remove", reference, "--data-dir", r.directory)
		return err
	}

	require.ErrorContains(t, removeReference(followedTag), "the agent follows "+followedTag)
	for range 2 {
		require.Equal(t, digest, r.pullImage("tool:1").Digest)
		require.NoError(t, removeReference("tool:1"))
		require.Equal(t, expected, r.getStatus().Images)
	}
	s.requireImage(followedTag, digest, firstBuild, r)

	r.stopAgent(syscall.SIGTERM)
	r.isUplinkDown.Store(true)
	require.NoError(t, removeReference(followedTag))
	require.Empty(t, r.getStatus().Images)
}
