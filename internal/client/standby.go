package client

import (
	"context"
	"time"

	"github.com/wisp-registry/wisp/internal/notify"
)

const (
	// standbyDialCount handshakes compete, so neither a lost packet nor a failed node delays the connection.
	standbyDialCount = 2
	// standbyTimeout closes a standby connection that was not needed. It also limits the rate of standby dials.
	standbyTimeout = 10 * time.Second
	// The first pings of a standby connection accompany the lease request, its reply and the first range requests.
	startupPingCount    = 24
	startupPingInterval = 250 * time.Millisecond
)

// standbyDial is a connection that is dialed before a call needs it.
type standbyDial struct {
	// cancel ends the dials. It does not close a connection.
	cancel       context.CancelFunc
	needsStripes bool
	// done is closed when result is set.
	done   chan struct{}
	result dialResult
}

// PrepareFailover dials in the background, because a download's leader or registry node seems to have failed.
// The next call that needs a new connection uses the result. Repeating the call costs nothing.
func (c *Client) PrepareFailover() { c.dialStandby(true) }

func (c *Client) dialStandby(needsStripes bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.standby != nil {
		return
	}
	ctx, cancel := context.WithCancel(context.Background())
	standby := &standbyDial{cancel: cancel, done: make(chan struct{}), needsStripes: needsStripes || c.remainingBytes >= smallDownloadSize}
	c.standby = standby
	go c.raceDials(ctx, standby, c.addressIndex, c.computeTimeoutScaleLocked())
	time.AfterFunc(standbyTimeout, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if c.standby == standby {
			c.closeStandbyLocked()
		}
	})
}

// raceDials dials the endpoints after previousIndex. It stores the first success in standby, or else the last failure.
func (c *Client) raceDials(ctx context.Context, standby *standbyDial, previousIndex, timeoutScale int) {
	results := make(chan dialResult)
	for offset := range standbyDialCount {
		go func() { results <- c.dialEndpoint(ctx, (previousIndex+1+offset)%len(c.addresses), timeoutScale) }()
	}
	for remainingCount := standbyDialCount; remainingCount > 0; remainingCount-- {
		result := <-results
		if standby.result.connection != nil {
			result.closeConnection()
		} else if result.err == nil || remainingCount == 1 {
			standby.result = result
			standby.cancel()
			close(standby.done)
		}
	}
}

func (c *Client) closeStandbyLocked() {
	if standby := c.standby; standby != nil {
		c.standby = nil
		standby.cancel()
		go func() { standby.waitForResult().closeConnection() }()
	}
}

func (s *standbyDial) waitForResult() dialResult {
	<-s.done
	return s.result
}

// takeStandby returns the standby connection, unless there is none or it has failed.
func (c *Client) takeStandby() (result dialResult, found bool) {
	c.mutex.Lock()
	standby := c.standby
	c.standby = nil
	c.mutex.Unlock()
	if standby == nil {
		return dialResult{}, false
	}
	if result = standby.waitForResult(); result.err != nil || !result.connection.isOpen() {
		return dialResult{}, false
	}
	result.needsStripes = standby.needsStripes
	go result.connection.sendStartupPings()
	return result, true
}

// sendStartupPings makes another packet follow each of the first messages, in both directions. TCP then detects
// a loss after one round trip, instead of by a timeout, which lasts three round trips on a new connection.
func (c *connection) sendStartupPings() {
	for count := 0; count < startupPingCount && notify.Sleep(c.lifetime, startupPingInterval) == nil; count++ {
		go c.sendPing()
	}
}
