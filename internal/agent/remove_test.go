package agent_test

import (
	"errors"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/base/testenv"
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

func TestWipeDeletesImmutableFilesAndKeepsTheIdentity(t *testing.T) {
	testenv.RequireRoot(t)
	s := startSite(t)
	r, mountPoint := s.startAgents(1)[0], t.TempDir()
	digest := s.pushImage(followedTag, firstBuild)
	s.requireImage(followedTag, digest, firstBuild, r)
	runCommand := func(arguments ...string) error {
		_, err := s.runCommand("", "", append(arguments, "--data-dir", r.directory)...)
		return err
	}

	require.ErrorContains(t, runCommand("wipe"), "an agent is already running")
	r.stopAgent(syscall.SIGTERM)
	require.NoError(t, runCommand("mount", followedTag, mountPoint))
	wipeErr, writeErr := runCommand("wipe"), os.Truncate(mountPoint+"/first", 1)
	require.NoError(t, errors.Join(writeErr, runCommand("unmount", mountPoint)))
	require.ErrorContains(t, wipeErr, "1 mount or container uses")

	require.ErrorIs(t, os.Remove(r.getObjectPath("first", mebibyte)), syscall.EPERM)
	// This detaches the copies in mount namespaces that other processes created meanwhile. One that is ending does so itself.
	require.NoError(t, os.Remove(mountPoint))
	testenv.WaitUntil(t, func() bool { return runCommand("wipe") == nil })
	entries, err := os.ReadDir(r.directory + "/store")
	require.NoError(t, err)
	require.Len(t, entries, 1)
	require.Equal(t, "update.lock", entries[0].Name())
	require.NoDirExists(t, r.directory+"/trees")
	require.ErrorContains(t, runCommand("wipe"), "has no image store")

	r.token = ""
	require.Equal(t, digest, r.pullImage(followedTag).Digest)
	imageStore, err := store.OpenExisting(r.directory)
	require.NoError(t, err)
	require.True(t, imageStore.IsSealed())
}
