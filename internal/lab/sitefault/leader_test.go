package sitefault_test

import (
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/lab/link"
)

func TestEachFailedLeaderCostsOneWindow(t *testing.T) {
	s := startSite(t, 4)
	paused, _ := s.startUpdate()
	require.NoError(t, paused.Pause())
	poweredOff, _ := s.findLeader(0)
	s.waitForPayload(changeBytes / 2)
	s.cutPower(poweredOff)
	killed, survivors := s.findLeader(0)
	s.waitForPayload(changeBytes * 3 / 4)
	require.NoError(t, killed.Kill(s.lifetime))
	s.requireImage(survivors...)

	require.NoError(t, paused.Resume())
	s.restorePower(poweredOff, killed)
	s.requireImage(s.robots...)
	s.requirePayload(changeBytes + 3*mebibyte)
}

func TestDisconnectedLeaderIsReplaced(t *testing.T) {
	s := startSite(t, 3)
	leader, followers := s.startUpdate()
	leader.Host.SetConnected(false)
	s.requireImage(followers...)
	s.requireFiles(leader, oldBuild)
	leader.Host.SetConnected(true)
	s.requireImage(leader)
	s.requirePayload(changeBytes + mebibyte)
}

func TestLeaderWithoutUplinkYields(t *testing.T) {
	s := startSite(t, 2)
	leader, _ := s.startUpdate()
	s.testbed.Network.SetPartitioned([]*link.Host{leader.Host}, s.testbed.Network.DataCenter().Hosts(), true)
	s.requireImage(s.robots...)
	s.requirePayload(changeBytes + mebibyte)
}

func TestLeaderWithHungDiskYields(t *testing.T) {
	t.Parallel()
	for name, isDownloading := range map[string]bool{"idle": false, "downloading": true} {
		t.Run(name, func(t *testing.T) {
			fsfreeze := testenv.RequireProgram(t, "fsfreeze")
			s := startSite(t, 2)
			leader, followers := s.findLeader(1)
			if isDownloading {
				s.startUpdate()
			}
			require.NoError(t, exec.Command(fsfreeze, "--freeze", leader.DataDirectory).Run())
			unfreeze := sync.OnceValue(exec.Command(fsfreeze, "--unfreeze", leader.DataDirectory).Run)
			defer func() { require.NoError(t, unfreeze()) }()
			if !isDownloading {
				s.releaseImage(newBuild)
			}
			s.requireImage(followers...)
			require.NoError(t, unfreeze())
			s.requireImage(leader)
			s.waitForStall(leader, "")
			s.requirePayload(changeBytes + mebibyte)
		})
	}
}

func TestLeaderWithFullDiskYieldsAndRecovers(t *testing.T) {
	s := startSite(t, 2)
	leader, followers := s.startUpdate()
	require.NoError(t, leader.disk.ConsumeFreeSpace())
	s.requireImage(followers...)
	s.waitForStall(leader, "space")
	s.requireFiles(leader, oldBuild)
	require.NoError(t, leader.disk.ReleaseSpace())
	s.requireImage(leader)
	s.waitForStall(leader, "")
	s.requirePayload(changeBytes + mebibyte)
}

func TestSiteWithFullDisksResumesWhenOneHasSpace(t *testing.T) {
	s := startSite(t, 2)
	leader, followers := s.startUpdate()
	for _, r := range s.robots {
		require.NoError(t, r.disk.ConsumeFreeSpace())
	}
	for _, r := range s.robots {
		s.waitForStall(r, "space")
	}
	for _, r := range []*testRobot{leader, followers[0]} {
		require.NoError(t, r.disk.ReleaseSpace())
		s.requireImage(r)
	}
	s.requirePayload(changeBytes + 2*mebibyte)
}

func TestAgentStartsWithFullDisk(t *testing.T) {
	s := startSite(t, 1)
	r := s.robots[0]
	s.cutPower(r)
	require.NoError(t, r.disk.ConsumeFreeSpace())
	s.releaseImage(newBuild)
	s.restorePower(r)
	s.waitForStall(r, "space")
	s.requireFiles(r, oldBuild)
	require.NoError(t, r.disk.ReleaseSpace())
	s.requireImage(r)
	s.requirePayload(changeBytes)
}

func TestSitePowerLossCostsOneWindow(t *testing.T) {
	s := startSite(t, 3)
	leader, followers := s.startUpdate()
	s.waitForPayload(changeBytes / 2)
	s.cutPower(s.robots...)
	s.requireFiles(leader, oldBuild)
	s.restorePower(followers...)
	s.requireImage(followers...)
	s.restorePower(leader)
	s.requireImage(leader)
	s.requirePayload(changeBytes + mebibyte)
}

func TestDownloadSurvivesSilentlyDroppedConnections(t *testing.T) {
	s := startSite(t, 2)
	s.startUpdate()
	s.site.Uplink().DropConnections()
	s.waitForPayload(changeBytes / 2)
	s.site.Uplink().DropConnections()
	s.requireImage(s.robots...)
	s.requirePayload(changeBytes + mebibyte)
}

func TestSplitLANDownloadsOnceAndKeepsItsLeader(t *testing.T) {
	s := startSite(t, 4)
	leader, followers := s.startUpdate()
	// At this rate the registry's probe queues for about 4 s behind the download window.
	slowConditions := link.Conditions{BitsPerSecond: 2e6, Delay: 10 * time.Millisecond, Queue: time.Second}
	require.NoError(t, s.site.Uplink().SetConditions(slowConditions, slowConditions))
	s.splitLAN(leader, followers[0])
	s.waitForStall(followers[1], "site leader "+leader.Name+" is unreachable")
	require.NoError(t, s.site.Uplink().SetConditions(uplinkConditions, uplinkConditions))
	s.requireImage(leader, followers[0])
	s.requireFiles(followers[1], oldBuild)
	s.testbed.Network.HealPartitions()
	s.requireImage(s.robots...)
	s.requirePayload(changeBytes)
	require.Equal(t, 1, strings.Count(s.readLog(leader), "acquired the site lease"))
}

func TestSmallerSideOfASplitLANWaitsBeyondTheHolderTimeout(t *testing.T) {
	s := startSite(t, 3, "--holder-timeout", "1s")
	s.requirePayload(4 * mebibyte)
	leader, followers := s.findLeader(2)
	s.splitLAN(leader, followers[0])
	s.waitForStall(followers[1], "is unreachable")

	s.releaseImage(fileSizes{"library": 5 * mebibyte})
	for _, r := range []*testRobot{leader, followers[0]} { // Each second of this split costs a handshake, so the exports follow it.
		require.NoError(t, r.WaitForImage(s.lifetime, s.image))
	}
	time.Sleep(5 * time.Second)
	require.NotContains(t, s.readLog(followers[1]), "is_isolated=true")
	s.testbed.Network.HealPartitions()
	s.requireImage(s.robots...)
	s.requirePayload(mebibyte)
}

func TestIsolatedRobotsDownloadSeparately(t *testing.T) {
	s := startSite(t, 2, "--isolated")
	s.requirePayload(4 * mebibyte)
	s.splitLAN(s.robots[0])
	s.releaseImage(fileSizes{"library": 5 * mebibyte})
	s.requireImage(s.robots...)
	s.requirePayload(2 * mebibyte)
}
