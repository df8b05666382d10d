package cluster

import (
	"net/http"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// partnerFaultTransport is the transport of member a. Once isEnabled is set, node c refuses connections, and requests
// to node b pass through injectFault from the first isolation request on.
type partnerFaultTransport struct {
	http.RoundTripper
	partnerEndpoint string
	injectFault     func(*http.Request) error
	isEnabled       atomic.Bool
	attemptCount    atomic.Int32
}

func (p *partnerFaultTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if !p.isEnabled.Load() {
		return p.RoundTripper.RoundTrip(request)
	}
	if "http://"+request.URL.Host != p.partnerEndpoint {
		return nil, syscall.ECONNREFUSED
	}

	if strings.HasSuffix(request.URL.Path, isolateMember.Path) {
		p.attemptCount.Add(1)
	}
	if p.attemptCount.Load() > 0 {
		if err := p.injectFault(request); err != nil {
			return nil, err
		}
	}
	return p.RoundTripper.RoundTrip(request)
}

// prepareStopWithPartnerFault runs PrepareStop on member a. It repeats a call that returned before any attempt, as one does during an election.
func prepareStopWithPartnerFault(t *testing.T, injectFault func(*http.Request) error) (_ *testCluster, attemptCount int) {
	transport := &partnerFaultTransport{injectFault: injectFault}
	c := startTestCluster(t, 3, func(config *Config) {
		if config.Self.Name == "a" {
			transport.RoundTripper, transport.partnerEndpoint, config.Transport = config.Transport, config.Peers[0].Endpoint, transport
		}
	})
	c.waitUntilEqual()
	c.stopMembers(2)
	transport.isEnabled.Store(true)

	require.Eventually(t, func() bool {
		if c.members[0].instance.Load().isServing() && c.members[1].instance.Load().isServing() {
			c.members[0].PrepareStop(t.Context())
		}
		return transport.attemptCount.Load() > 0
	}, testTimeout, stepInterval)
	return c, int(transport.attemptCount.Load())
}

// The address of a pod disappears when its process exits, so requests to it time out.
func TestStopPreparationEndsWhenThePartnerIsUnreachable(t *testing.T) {
	t.Parallel()
	_, attemptCount := prepareStopWithPartnerFault(t, func(request *http.Request) error {
		<-request.Context().Done()
		return request.Context().Err()
	})
	require.LessOrEqual(t, attemptCount, 2)
}

func TestStopPreparationEndsWhenThePartnerRefusesConnections(t *testing.T) {
	t.Parallel()
	_, attemptCount := prepareStopWithPartnerFault(t, func(*http.Request) error { return syscall.ECONNREFUSED })
	require.Less(t, attemptCount, stopPreparationAttemptCount)
}

func TestStopPreparationOutlastsAPauseOfThePartner(t *testing.T) {
	t.Parallel()
	var pauseEndTime atomic.Pointer[time.Time]
	c, _ := prepareStopWithPartnerFault(t, func(request *http.Request) error {
		pauseEndTime.CompareAndSwap(nil, new(time.Now().Add(stateQueryTimeout+time.Second)))
		select {
		case <-request.Context().Done():
		case <-time.After(time.Until(*pauseEndTime.Load())):
		}
		return request.Context().Err()
	})
	for _, member := range c.members[:2] {
		require.True(t, member.instance.Load().getPairState().IsValid)
	}
}
