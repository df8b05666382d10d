package agent_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The registry cannot hear the robots while the tag moves, so the update can only come with the notification.
func TestSmallUpdateNeedsNoRequest(t *testing.T) {
	s := startSite(t)
	robots := s.startAgents(3)
	s.requireImage(followedTag, s.pushImage(followedTag, firstBuild), firstBuild, robots...)

	for number := range 3 {
		files := fileSizes{"base": 2 * mebibyte, fmt.Sprint("fix-", number): 40_000}
		digest := s.pushImage("app:next", files)
		s.waitForSilence()
		s.upstreamMutex.Lock()
		s.moveTag(digest)
		s.requireImage(followedTag, digest, files, robots...)
		s.upstreamMutex.Unlock()
	}
	require.True(t, robots[0].getStatus().IsSiteLeader)
}

// waitForSilence returns once the uplink has carried nothing for 3 s.
func (s *testSite) waitForSilence() {
	s.Helper()
	for previous := int64(-1); previous != s.uplinkBytes.Load(); time.Sleep(3 * time.Second) {
		previous = s.uplinkBytes.Load()
	}
}
