package agent_test

import (
	"fmt"
	"syscall"
	"testing"
)

func TestLaterUpdatesDoNotDownloadTheManifestOfARolledBackBuild(t *testing.T) {
	s := startSite(t)
	robot, cancelled := s.startAgents(1)[0], fileSizes{}
	for index := range 4000 {
		cancelled[fmt.Sprint("tile", index)] = 4000
	}
	s.rollBackDownload(robot, cancelled, 5*mebibyte)

	for index := range 2 {
		files := fileSizes{fmt.Sprint("video", index): 2 * mebibyte}
		s.uplinkBytes.Store(0)
		s.requireImage(followedTag, s.pushImage(followedTag, files), files, robot)
	}
	s.requireUplinkBytes(2 * mebibyte)

	for path := range cancelled {
		cancelled[path]++
	}
	s.uplinkBytes.Store(0)
	digest := s.pushImage(followedTag, cancelled)
	s.waitUntil("the corrected build is ready", func() bool { return robot.hasImage(digest) })
	s.requireUplinkBytes(12 * mebibyte)
}

func TestLeaderNeedsNoSpaceForTheCancelledDownloadOfAPeer(t *testing.T) {
	s := startSite(t)
	holder := s.startAgents(1)[0]
	s.rollBackDownload(holder, generateLargeBuild("model", 16*mebibyte), 9*mebibyte)
	holder.stopAgent(syscall.SIGTERM)
	leader := s.startSmallRobot(8*mebibyte, "--follow", followedTag)
	s.waitUntil("the small robot leads", func() bool { return leader.getStatus().IsSiteLeader })
	holder.startAgent("--follow", followedTag, leader.formatPeersFlag())
	s.waitUntil("the small robot has the first image", func() bool { return len(leader.getStatus().Images) == 1 })

	for index := range 2 {
		files := fileSizes{fmt.Sprint("video", index): 3 * mebibyte / 2}
		s.uplinkBytes.Store(0)
		s.requireImage(followedTag, s.pushImage(followedTag, files), files, leader, holder)
		s.requireUplinkBytes(3 * mebibyte / 2)
	}
}
