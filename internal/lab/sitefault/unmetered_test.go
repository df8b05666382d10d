package sitefault_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/lab/link"
	"github.com/wisp-registry/wisp/internal/lab/testbed"
	"github.com/wisp-registry/wisp/internal/protocol"
)

const unmeteredFlag = "--unmetered-interface=wl*"

// addSecondUplink returns a network whose round trip is long enough for UDP.
func (s *testSite) addSecondUplink() *link.LAN {
	s.Helper()
	conditions := link.Conditions{BitsPerSecond: 20e6, Delay: 60 * time.Millisecond}
	lan, err := s.testbed.Network.AddSite(link.UplinkConfig{Down: conditions, Up: conditions}, link.LANConfig{})
	require.NoError(s, err)
	return lan
}

func (s *testSite) addInterface(r *testRobot, lan *link.LAN, name string) *link.Host {
	s.Helper()
	added, err := lan.AddInterface(r.Host, name)
	require.NoError(s, err)
	return added
}

func (s *testSite) setUplink(arguments ...string) {
	s.Helper()
	_, err := s.testbed.Admin.RunCommand(s.lifetime, append([]string{"uplink", "set", s.site.Name}, arguments...)...)
	require.NoError(s, err)
}

func (s *testSite) waitForSiteStatus(isExpected func(protocol.SiteStatus) bool) (actual protocol.SiteStatus) {
	s.Helper()
	require.NoError(s, testbed.WaitUntil(s.lifetime, 20*pollInterval, func() error {
		status, err := testbed.RunJSON[struct{ Sites []protocol.SiteStatus }](s.lifetime, s.testbed.Admin, "fleet", "status")
		if err != nil {
			return err
		}
		if actual = status.Sites[0]; !isExpected(actual) {
			return fmt.Errorf("unexpected site status %+v", actual)
		}
		return nil
	}))
	return actual
}

func TestLargeUpdateWaitsForAnUnmeteredUplinkAndCostsNoBudget(t *testing.T) {
	s := startSite(t, 2, unmeteredFlag)
	_, followers := s.findLeader(1)
	s.waitForSiteStatus(func(site protocol.SiteStatus) bool {
		return site.Transport.Name == protocol.TransportTCP && site.Transport.Reason != "" && !site.Transport.IsUnmetered
	})
	s.setUplink("--max-metered-update", "1MB")
	s.releaseImage(fileSizes{"library": 4*mebibyte + 500_000})
	s.requireImage(s.robots...)

	s.releaseImage(fileSizes{"library": 4*mebibyte + 500_000, "model": 3 * mebibyte})
	s.waitForStall(followers[0], "waits for a robot with an unmetered uplink")
	s.setUplink("--monthly-budget", "1MB")
	s.waitForStall(followers[0], "budget is used up")

	second := s.addSecondUplink()
	wireless := s.addInterface(followers[0], second, "wlan0")
	s.requireImage(s.robots...)
	s.requirePayload(0)
	require.Greater(t, second.Uplink().Traffic().Down.DatagramBytes, int64(3*mebibyte))
	actual := s.waitForSiteStatus(func(site protocol.SiteStatus) bool {
		return site.Transport == protocol.Transport{Name: protocol.TransportUDP, IsUnmetered: true} && site.UplinkBytes-site.MonthUplinkBytes > 3*mebibyte
	})
	require.Less(t, actual.MonthUplinkBytes, int64(6*mebibyte))

	require.NoError(t, wireless.RemoveInterface())
	s.releaseImage(fileSizes{"library": 4*mebibyte + 700_000})
	s.waitForStall(followers[0], "budget is used up")
}

func TestDownloadMovesBetweenTheUplinksOfOneRobot(t *testing.T) {
	s := startSite(t, 1, unmeteredFlag)
	withoutInternet, second := s.addSecondUplink(), s.addSecondUplink()
	withoutInternet.Uplink().SetOutage(true)
	s.addInterface(s.robots[0], withoutInternet, "wlan0")
	s.addInterface(s.robots[0], s.addSecondUplink(), "modem0")
	slowConditions := link.Conditions{BitsPerSecond: 2e6, Delay: 10 * time.Millisecond, Queue: time.Second}
	require.NoError(t, s.site.Uplink().SetConditions(slowConditions, slowConditions))
	s.releaseImage(newBuild)
	s.waitForPayload(mebibyte / 4)

	wireless := s.addInterface(s.robots[0], second, "wlan1")
	countSecondPayload := func() int64 { return second.Uplink().Traffic().Total().PayloadBytes }
	require.Eventually(t, func() bool { return countSecondPayload() > mebibyte }, testTimeout, pollInterval)
	require.NoError(t, s.site.Uplink().SetConditions(uplinkConditions, uplinkConditions))
	require.NoError(t, wireless.RemoveInterface())
	s.requireImage(s.robots...)
	s.requirePayload(changeBytes + mebibyte - countSecondPayload())
}
