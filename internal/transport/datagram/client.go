package datagram

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// maxWaitingMessages that the caller has not taken stop the reading of the socket.
	maxWaitingMessages = 256
	// maxSocketDelay limits the age of a packet by the kernel's timestamp, which follows the wall clock.
	maxSocketDelay = time.Second
	// After releaseDelay without a packet, the buffers for repairs are freed.
	releaseDelay = time.Minute
)

// ErrClosedByNode is the cause of a channel that its node has closed although the path works.
var ErrClosedByNode = fmt.Errorf("%w for a reason of its own", errClosedByPeer)

// errPathFailed is also the cause of each channel that a node of release 4 closes.
var errPathFailed = fmt.Errorf("%w, probably because the path drops large datagrams", errClosedByPeer)

// ClientConfig describes the client's end of a channel.
type ClientConfig struct {
	Keys      Keys
	RoundTrip time.Duration
	// IsRetry establishes the channel only if the path carries large packets. That costs about 6 KB.
	IsRetry bool
}

// Client is the client's end of a channel. It is safe for concurrent use.
type Client struct {
	config      ClientConfig
	socket      *net.UDPConn
	lifetime    context.Context
	cancel      context.CancelCauseFunc
	messages    chan []byte
	dropReports chan struct{}

	mutex       sync.Mutex
	receiver    *receiver
	sealer      *packetCipher
	timer       *time.Timer
	reportCount int
	waiterCount int
	isPoliced   bool
	// contentBytes counts all fragments, and nodeLimitedBytes those with flagNodeLimited.
	contentBytes, nodeLimitedBytes int64
}

// NewClient owns socket, which is connected to the node. It sends nothing before BeginWait or Write.
func NewClient(socket *net.UDPConn, config ClientConfig) (*Client, error) {
	raw, err := socket.SyscallConn()
	if err == nil {
		err = errors.Join(setSocketOption(raw, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS_NEW, 1), setBufferSize(raw, receiveBuffer, socketBufferSize))
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("configure a UDP socket: %w", err), socket.Close())
	}

	c := &Client{
		config: config, socket: socket, messages: make(chan []byte, maxWaitingMessages), dropReports: make(chan struct{}, 1),
		receiver: newReceiver(config.RoundTrip), sealer: newPacketCipher(config.Keys.reports),
	}
	if config.IsRetry {
		c.receiver.flags = flagPadding
	}
	c.lifetime, c.cancel = context.WithCancelCause(context.Background())
	c.timer = time.AfterFunc(never, c.handleTimer)
	context.AfterFunc(c.lifetime, c.releaseClient)
	go c.readPackets()
	return c, nil
}

// GetLifetime returns a context that ends, with the reason as its cause, when the channel closes.
func (c *Client) GetLifetime() context.Context { return c.lifetime }

// Close tells the node, and closes the socket.
func (c *Client) Close(cause error) { c.cancel(cause) }

func (c *Client) releaseClient() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.timer.Stop()
	if c.receiver.flags |= flagClose; c.receiver.recent.endPacket > 0 && !IsClosedByPeer(context.Cause(c.lifetime)) {
		c.sendReportLocked(readClock())
	}
	_ = c.socket.Close() // Nothing else closes it.
}

// IsClosedByPeer reports whether err is the cause of a channel that its other end has closed.
func IsClosedByPeer(err error) bool { return errors.Is(err, errClosedByPeer) }

// GetMessages yields each message once. It is closed after the last one, when the channel has closed.
func (c *Client) GetMessages() <-chan []byte { return c.messages }

// GetDropReports yields a value when the node suspects that the TLS connection has been dropped.
func (c *Client) GetDropReports() <-chan struct{} { return c.dropReports }

func (c *Client) readPackets() {
	defer close(c.messages)
	opener, buffer, control := newPacketCipher(c.config.Keys.packets), make([]byte, maxMTU), make([]byte, unix.CmsgSpace(16))
	for c.lifetime.Err() == nil {
		size, controlSize, _, _, err := c.socket.ReadMsgUDPAddrPort(buffer, control)
		if errors.Is(err, unix.ECONNREFUSED) && !c.GetStatus().IsEstablished { // Later, an ICMP message is not trusted.
			c.cancel(err)
		}
		if err != nil {
			continue
		}
		number, plaintext, err := opener.openSealed(buffer[:size])
		if err != nil {
			continue
		}
		if received, err := parsePacket(plaintext); err == nil {
			c.deliverMessages(c.handlePacket(number, received, readClock()-measureSocketDelay(control[:controlSize])))
		}
	}
}

// measureSocketDelay returns how long a packet has waited for this process, which is no delay of the path.
func measureSocketDelay(control []byte) time.Duration {
	if len(control) < unix.CmsgLen(16) {
		return 0
	}
	timestamp := control[unix.CmsgLen(0):]
	delay := time.Since(time.Unix(int64(binary.NativeEndian.Uint64(timestamp)), int64(binary.NativeEndian.Uint64(timestamp[8:]))))
	if delay < 0 || delay > maxSocketDelay {
		return 0
	}
	return delay
}

func (c *Client) handlePacket(number int, received packet, arrivalTime time.Duration) (messages [][]byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	previousTime := c.receiver.getReportTime()
	if !c.receiver.handlePacket(number, received, max(arrivalTime, 0)) {
		return nil
	}
	switch received.kind {
	case kindClose:
		if received.flags&flagNodeLimited != 0 {
			c.cancel(ErrClosedByNode)
		} else {
			c.cancel(errPathFailed)
		}
	case kindFragment:
		c.isPoliced, c.contentBytes = received.flags&flagPoliced != 0, c.contentBytes+int64(len(received.fragment.data))
		if received.flags&flagNodeLimited != 0 {
			c.nodeLimitedBytes += int64(len(received.fragment.data))
		}
	default:
	}
	if received.flags&flagTestConnection != 0 {
		sendSignal(c.dropReports)
	}
	if c.receiver.getReportTime() < previousTime {
		c.scheduleLocked()
	}
	messages, c.receiver.assembler.messages = c.receiver.assembler.messages, nil
	return messages
}

func (c *Client) deliverMessages(messages [][]byte) {
	for _, message := range messages {
		select {
		case c.messages <- message:
		case <-c.lifetime.Done():
		}
	}
}

func (c *Client) scheduleLocked() {
	if dueTime := c.receiver.getReportTime(); dueTime != never {
		c.timer.Reset(dueTime - readClock())
	} else {
		c.timer.Reset(releaseDelay)
	}
}

func (c *Client) handleTimer() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch now, dueTime := readClock(), c.receiver.getReportTime(); {
	case c.lifetime.Err() != nil:
		return
	case dueTime <= now:
		c.sendReportLocked(now)
	case dueTime == never && now-c.receiver.arrivalTime >= releaseDelay:
		c.receiver.recent.releaseShards()
		return
	}
	c.scheduleLocked()
}

func (c *Client) sendReportLocked(now time.Duration) {
	if c.reportCount == maxPacketCount {
		c.cancel(errExhausted)
		return
	}
	header := binary.BigEndian.AppendUint32(nil, c.config.Keys.channelID)
	_, _ = c.socket.Write(c.sealer.appendSealed(header, c.reportCount, c.receiver.buildReport(nil, now))) // A failure is a loss.
	c.reportCount++
}

// Write queues data on the stream to the node. It does not block.
func (c *Client) Write(data []byte) (int, error) {
	if c.lifetime.Err() != nil {
		return 0, context.Cause(c.lifetime)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.receiver.output.addBytes(data, readClock())
	c.scheduleLocked()
	return len(data), nil
}

// BeginWait makes the client keep its NAT mapping, and test the path during silence, until endWait is called.
func (c *Client) BeginWait() (endWait func()) {
	c.addWaiters(1)
	return func() { c.addWaiters(-1) }
}

func (c *Client) addWaiters(count int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.waiterCount += count
	c.receiver.setWaiting(c.waiterCount > 0, readClock())
	c.scheduleLocked()
}

// RestartSilence makes a waiting client report as often as at the start of its wait.
func (c *Client) RestartSilence() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.receiver.silenceTime, c.receiver.excusedTime = readClock()-replyDelay, 0
	c.scheduleLocked()
}

// ClientStatus describes a channel at one time.
type ClientStatus struct {
	// IsEstablished means that a packet has arrived. ArrivalTime is then that of the latest.
	IsEstablished bool
	ArrivalTime   time.Time
	IsWaiting     bool
	// Silence is the time since the start of the wait or the latest packet, whichever is later. It is negative
	// while the channel waits for its turn at the node.
	Silence time.Duration
	// IsQueued means that the latest packet, if it is recent, has stated that the channel waits for its turn.
	IsQueued bool
	// IsPoliced means that the node has found a rate above which the path drops datagrams without queueing them.
	IsPoliced bool
	// ContentBytes have arrived so far, and NodeLimitedBytes of them while the node left the path partly unused.
	ContentBytes, NodeLimitedBytes int64
}

// GetStatus returns the current ClientStatus.
func (c *Client) GetStatus() ClientStatus {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return ClientStatus{
		IsEstablished: c.receiver.recent.endPacket > 0, ArrivalTime: clockOrigin.Add(c.receiver.arrivalTime),
		IsWaiting: c.receiver.isWaiting, Silence: readClock() - c.receiver.getSilenceStart(), IsPoliced: c.isPoliced,
		IsQueued: c.receiver.excusedTime > readClock(), ContentBytes: c.contentBytes, NodeLimitedBytes: c.nodeLimitedBytes,
	}
}
