package client

import (
	"bufio"
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"syscall"
	"time"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/transport/datagram"
)

const (
	// helloDelay lets the request for a channel precede its first report, which the node would otherwise ignore.
	helloDelay = 3 * coalescingDelay
	// answerMargin beyond a round trip allows several reports to be answered, on a path that carries TCP.
	answerMargin        = 700 * time.Millisecond
	silencePollInterval = 100 * time.Millisecond
)

var (
	errUDPBlocked   = errors.New("UDP gets no answer from the node")
	errUDPSlow      = errors.New("UDP is slower than TCP")
	errChannelMoved = errors.New("the connection of the datagram channel has been replaced")
	errNodeBusy     = errors.New("the node cannot open a datagram channel now")
	// errDownloadsForbidden is no failure of UDP: TCP is refused too, as until a restore is confirmed.
	errDownloadsForbidden = errors.New("the token may not download")
)

// channel is a datagram channel to the node of connection. It outlives that connection for as long as it delivers segments,
// because a NAT that drops a connection only changes a channel's port. It is safe for concurrent use.
type channel struct {
	owner      *Client
	connection *connection
	id         protocol.ChannelID
	datagrams  *datagram.Client
	// lifetime ends, with the reason as its cause, after the last message of datagrams has been delivered.
	lifetime    context.Context
	segments    *streamSource
	pushed      pushedParts
	waitStarted notify.Signal
	// opened is closed helloDelay after the request has been sent.
	opened chan struct{}
}

// openChannel does not wait for the node.
func (c *Client) openChannel(primary *connection, isRetry bool) (*channel, error) {
	request := protocol.ChannelRequest{
		Salt: make([]byte, protocol.ChannelSaltSize), ExpectedRate: c.getExpectedRate(primary),
		RoundTripMilliseconds: uint16(min(primary.getMinRoundTrip(), time.Minute).Milliseconds()),
	}
	_, _ = rand.Read(request.Salt) // It never fails.
	keys, err := datagram.ExportKeys(primary.tlsState, request.Salt)
	if err != nil {
		return nil, err
	}
	socket, err := primary.dialDatagramSocket()
	if err != nil {
		return nil, err
	}
	datagrams, err := datagram.NewClient(socket, datagram.ClientConfig{Keys: keys, RoundTrip: primary.getMinRoundTrip(), IsRetry: isRetry})
	if err != nil {
		return nil, err
	}

	c.pathSegmentCount.Store(0) // The previous channel may have used another uplink.
	lifetime, cancel := context.WithCancelCause(context.Background())
	opened := &channel{owner: c, connection: primary, id: request.GetChannelID(), datagrams: datagrams, lifetime: lifetime, opened: make(chan struct{})}
	opened.segments = newStreamSource(func() *creditStream { return newCreditStream(lifetime, channelOutput{opened}, protocol.LinkHint{}) })
	go func() { cancel(opened.receiveMessages()) }()
	go opened.establish(request)
	go opened.runWatchdog()
	go opened.handleDropReports()
	return opened, nil
}

// dialDatagramSocket returns a socket between the addresses of c. It has the registry's own port.
func (c *connection) dialDatagramSocket() (*net.UDPConn, error) {
	local := c.socket.LocalAddr().(*net.TCPAddr)
	dialer := net.Dialer{LocalAddr: &net.UDPAddr{IP: local.IP, Zone: local.Zone}, Control: func(network, address string, socket syscall.RawConn) error {
		return dialOptions{config: c.options.config, interfaceName: c.options.interfaceName}.configureSocket(network, address, socket)
	}}
	socket, err := dialer.DialContext(c.lifetime, "udp", c.socket.RemoteAddr().String())
	if err != nil {
		return nil, err
	}
	return socket.(*net.UDPConn), nil
}

// channelOutput ends a stream, and keeps the channel open for the next.
type channelOutput struct{ channel *channel }

func (o channelOutput) Write(data []byte) (int, error) { return o.channel.datagrams.Write(data) }

// Close also gives the current connection a channel of its own, on which its session can push.
func (o channelOutput) Close() error {
	go func() {
		if owner := o.channel.owner; !o.channel.connection.isOpen() && o.channel.datagrams.GetLifetime().Err() == nil {
			owner.prepareChannel(owner.getCurrentConnection())
		}
	}()
	return protocol.WriteFrame(o, protocol.CreditFrame{IsEnd: true})
}

// establish closes the channel unless the node accepts it, and then answers.
func (c *channel) establish(request protocol.ChannelRequest) {
	lifetime, results := c.datagrams.GetLifetime(), make(chan error, 1)
	go func() {
		defer c.connection.beginCall()()
		_, err := protocol.OpenChannel.Invoke(c.connection.lifetime, c.connection, c.connection.baseURL, request)
		results <- err
	}()
	_ = notify.Sleep(lifetime, helloDelay) // A closed channel sends nothing.
	close(c.opened)
	defer c.datagrams.BeginWait()()

	remainingTime := time.Hour // It is counted in polls, so that a pause of this process is not taken for silence.
	for !c.datagrams.GetStatus().IsEstablished && notify.Sleep(lifetime, silencePollInterval) == nil {
		select {
		case err := <-results:
			if err != nil {
				c.datagrams.Close(classifyOpenError(err))
			}
			remainingTime = c.connection.getRoundTrip() + answerMargin
		default:
			remainingTime -= silencePollInterval
		}
		if remainingTime < 0 && !c.datagrams.GetStatus().IsEstablished {
			c.datagrams.Close(errUDPBlocked)
		}
	}
}

// classifyOpenError returns the cause that closes a channel whose protocol.OpenChannel has failed with err.
func classifyOpenError(err error) error {
	refusal, isRefusal := findRefusal(err)
	switch {
	case !isRefusal:
		return errChannelMoved
	case refusal.Code == protocol.CodeNotFound || errors.Is(err, protocol.ErrUnknownRoute):
		return fmt.Errorf("%w: %s", errNoChannel, err.Error())
	case refusal.Code == protocol.CodeForbidden:
		return errDownloadsForbidden
	case refusal.Code == protocol.CodeUnavailable || refusal.Code == protocol.CodeOverloaded:
		return errNodeBusy
	default:
		return fmt.Errorf("the node has refused a datagram channel: %s", err.Error())
	}
}

func (c *channel) handleDropReports() {
	for {
		select {
		case <-c.datagrams.GetDropReports():
			c.testReportedDrop()
		case <-c.lifetime.Done():
			return
		}
	}
}

// beginWait activates the watchdog until the returned function is called.
func (c *channel) beginWait() (endWait func()) {
	<-c.opened
	defer c.waitStarted.Broadcast()
	return c.datagrams.BeginWait()
}

func (c *channel) readCredit(ctx context.Context, download *segmentDownload) error {
	defer c.beginWait()()
	if err := c.readFirstSegments(ctx, download); err != nil || download.isComplete() {
		return err
	}
	frame := download.buildFrame()
	frame.UnrequestedBytes = uint64(download.UnrequestedBytes)
	return c.segments.readCredit(ctx, download, frame)
}

// receiveMessages returns why the channel has closed.
func (c *channel) receiveMessages() error {
	input := bufio.NewReaderSize(nil, 64)
	for message := range c.datagrams.GetMessages() {
		var frame protocol.SegmentFrame
		unread := bytes.NewReader(message)
		input.Reset(unread)
		err := protocol.ReadLimitedFrame(input, &frame, datagram.MaxMessageSize)
		data := message[len(message)-unread.Len()-input.Buffered():]
		c.owner.pathSegmentCount.Store(int64(frame.PathSegmentCount))
		switch {
		case err != nil || len(data) != int(frame.Size):
			c.datagrams.Close(fmt.Errorf("a message of %d bytes is no valid segment frame", len(message)))
		case frame.IsPushed:
			c.addPushedPiece(frame, data)
		default:
			if receiver := c.segments.findReceiver(frame.ID); receiver != nil {
				receiver.deliverInOrder(frame, data)
			}
		}
	}
	cause := context.Cause(c.datagrams.GetLifetime())
	c.owner.recordChannelEnd(c, cause)
	return &channelError{cause}
}

// channelError is the end of a channel. Its credits continue elsewhere, unless the registry is unreachable.
type channelError struct{ cause error }

func (e *channelError) Error() string { return "datagram channel closed: " + e.cause.Error() }

// runWatchdog closes a silent channel once TCP has shown that the path works. Silence alone does not: a stalled link
// delivers everything later, and TCP would repeat those bytes. It also measures the channel's rate.
func (c *channel) runWatchdog() {
	lifetime, status := c.datagrams.GetLifetime(), c.datagrams.GetStatus()
	for c.waitStarted.WaitUntil(lifetime, func() bool { return c.datagrams.GetStatus().IsWaiting }) == nil && notify.Sleep(lifetime, silencePollInterval) == nil {
		roundTrip := max(c.connection.getRoundTrip(), c.connection.getMinRoundTrip())
		overdueTime := time.Second + 2*max(roundTrip, progressPollInterval)
		if !c.connection.isOpen() {
			overdueTime = roundTrip + answerMargin/2
		}
		previous := status
		status = c.datagrams.GetStatus()
		if c.owner.channels.countPackets(c, previous, status); status.IsWaiting && status.Silence > overdueTime {
			if err := c.testPath(status); err != nil {
				c.datagrams.Close(err)
			}
		}
	}
}

// testPath returns nil if the silence of status has ended.
func (c *channel) testPath(status datagram.ClientStatus) error {
	ctx, cancel := context.WithCancel(c.datagrams.GetLifetime())
	defer cancel()
	go func() {
		defer cancel()
		for notify.Sleep(ctx, silencePollInterval) == nil {
			if latest := c.datagrams.GetStatus(); !latest.IsWaiting || latest.ArrivalTime != status.ArrivalTime {
				return
			}
		}
	}()

	var answered *connection
	silenceTime := time.Now().Add(-status.Silence)
	err := c.owner.retryCall(ctx, func(current *connection) (err error) {
		if answered = current; current.dialTime.Before(silenceTime) || current == c.connection {
			current.suspicionCount.Add(1)
			defer current.suspicionCount.Add(-1)
			_, err = protocol.Ping.Invoke(ctx, current, current.baseURL, protocol.Empty{})
		}
		return err
	})
	cause := errChannelMoved
	if err == nil && answered == c.connection { // An outage may just have ended.
		c.datagrams.RestartSilence()
		cause, _ = errUDPBlocked, notify.Sleep(ctx, answered.getRoundTrip()+answerMargin)
	}
	switch {
	case ctx.Err() != nil || c.datagrams.GetStatus().ArrivalTime != status.ArrivalTime:
		return nil
	case err != nil:
		return &unreachableError{err}
	}
	return cause
}

// unreachableError is the failure of a call that has been retried for Config.RetryTimeout.
type unreachableError struct{ error }
