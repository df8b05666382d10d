package datagram

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"sync"
	"time"
)

const (
	// mappingLifetime is shorter than the time for which a NAT keeps an idle UDP mapping.
	mappingLifetime = 25 * time.Second
	// A port that changes within rebindingTime of a report shows a NAT that has dropped all its mappings.
	rebindingTime = 3 * time.Second
	// A client of release 4 can wait without end for a message of its previous channel. The node ends such a wait after
	// futileWaitTimeout of requests for a reply that are at most maxReplyInterval apart.
	futileWaitTimeout, maxReplyInterval = 10 * time.Second, 3 * time.Second
)

// clockOrigin is the zero of all times in this process.
var clockOrigin = time.Now()

func readClock() time.Duration { return time.Since(clockOrigin) }

// ChannelConfig describes the node's end of a channel.
type ChannelConfig struct {
	Keys Keys
	// Local and Remote are the IP addresses of the TLS connection. The channel sends to no other address than Remote.
	Local, Remote netip.Addr
	Path          Path
	// CountIPBytes receives the size of what is sent, and of each accepted report.
	CountIPBytes func(byteCount int)
}

// Channel is the node's end of a channel. It sends nothing until a report has told it the client's port.
// It is safe for concurrent use, except that only one goroutine may read.
type Channel struct {
	config   ChannelConfig
	listener *Listener
	lifetime context.Context
	cancel   context.CancelCauseFunc
	// source is the result of encodeSource.
	source     []byte
	inputAdded chan struct{}

	mutex          sync.Mutex
	sender         *sender
	opener, sealer *packetCipher
	// worker has read the latest report. The channel must send at wakeTime, and its earliest wakeup is at wakeupTime.
	worker               *worker
	wakeTime, wakeupTime time.Duration
	hasTurn              bool
	quantum              quantum
	// port is zero before the first report. nextReport is the lowest fresh report number.
	port       uint16
	nextReport int
	reportTime time.Duration
	// The NAT's mapping is trusted for mappingLifetime after a report. Later messages wait for the next one, with isHeld.
	mappingLifetime time.Duration
	isHeld          bool
	// While hasHeartbeats, the mapping is trusted at any time, unless it has once expired. sendTime is that of the latest packet.
	hasHeartbeats, hasExpired bool
	sendTime                  time.Duration
	// hasStream is the argument of SetHasStream. The client has waited in vain from waitTime to replyTime.
	hasStream           bool
	waitTime, replyTime time.Duration
	// roomAdded, unless nil, receives a value when HasRoom has become true.
	roomAdded chan<- struct{}
}

// OpenChannel returns a channel that lasts until ctx ends or it is closed.
func (l *Listener) OpenChannel(ctx context.Context, config ChannelConfig) (*Channel, error) {
	config.Local, config.Remote = config.Local.Unmap(), config.Remote.Unmap()
	ipHeaderSize := ipv6HeaderSize
	if config.Remote.Is4() {
		ipHeaderSize = ipv4HeaderSize
	}
	if config.Path.MTU < minMTU {
		return nil, fmt.Errorf("the path's MTU of %d bytes is below %d", config.Path.MTU, minMTU)
	}
	c := &Channel{
		config: config, listener: l, opener: newPacketCipher(config.Keys.reports), sealer: newPacketCipher(config.Keys.packets),
		inputAdded: make(chan struct{}, 1), sender: newSender(config.Path, ipHeaderSize), mappingLifetime: mappingLifetime, isHeld: true,
		source: encodeSource(config.Local), wakeTime: never, wakeupTime: never,
	}
	c.sender.burstPhase = time.Duration(config.Keys.channelID%burstPhaseCount) * burstStep
	c.lifetime, c.cancel = context.WithCancelCause(ctx)
	if _, isTaken := l.channels.LoadOrStore(config.Keys.channelID, c); isTaken {
		c.cancel(nil)
		return nil, errors.New("the ID of the datagram channel is in use")
	}
	context.AfterFunc(c.lifetime, c.releaseChannel)
	return c, nil
}

// GetLifetime returns a context that ends, with the reason as its cause, when the channel closes.
func (c *Channel) GetLifetime() context.Context { return c.lifetime }

// Close discards all that has not arrived, and tells the client.
func (c *Channel) Close(cause error) { c.cancel(cause) }

func (c *Channel) releaseChannel() {
	c.listener.channels.CompareAndDelete(c.config.Keys.channelID, c)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now, cause := readClock(), context.Cause(c.lifetime)
	c.isHeld = true
	c.scheduleLocked(now)
	if c.port != 0 && now-c.reportTime < rebindingTime && !errors.Is(cause, errClosedByPeer) {
		if !errors.Is(cause, errBlackHole) && !errors.Is(cause, errUnreported) {
			c.sender.pendingFlags |= flagNodeLimited
		}
		c.sendEmptyLocked(kindClose, now)
	}
}

func (c *Channel) sendEmptyLocked(kind packetKind, now time.Duration) {
	if c.sender.getSentCount() < maxPacketCount {
		output := outputBatches.Get().(*outputBatch)
		defer outputBatches.Put(output)
		number, plaintext := c.sender.buildEmptyPacket(output.plaintext[:0], kind, now)
		sealed := c.sealer.appendSealed(output.sealed[:0], number, plaintext)
		c.sendBatchLocked(output, sealed, len(sealed))
	}
}

// handleDatagram changes nothing unless the datagram is an authentic, fresh and valid report from the client's IP address.
func (c *Channel) handleDatagram(datagram []byte, source netip.AddrPort, reader *worker) {
	if source.Addr().Unmap() != c.config.Remote || source.Port() == 0 {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	number, plaintext, err := c.opener.openSealed(datagram)
	if err != nil {
		return
	}
	received, err := parseReport(plaintext)
	if err != nil || number < c.nextReport || c.sender.checkReport(received) != nil || c.lifetime.Err() != nil {
		return
	}

	now := readClock()
	c.config.CountIPBytes(c.sender.ipHeaderSize + channelIDSize + len(datagram))
	if c.port != 0 && c.port != source.Port() {
		c.handleRebindingLocked(now)
	}
	c.worker, c.port, c.nextReport, c.reportTime, c.isHeld = reader, source.Port(), number+1, now, false
	if err := c.sender.handleReport(received, now); err != nil {
		c.cancel(err)
	}
	if received.flags&flagReply != 0 {
		c.recordWaitLocked(now)
	}
	if len(c.sender.input) > 0 {
		sendSignal(c.inputAdded)
	}
	c.scheduleLocked(now)
}

func (c *Channel) recordWaitLocked(now time.Duration) {
	if c.hasStream || c.sender.completeCount < c.sender.messageCount || c.replyTime == 0 || now-c.replyTime > maxReplyInterval {
		c.waitTime = now
	}
	if c.replyTime = now; now-c.waitTime > futileWaitTimeout {
		c.cancel(errFutileWait)
	}
}

// RecordRequest states that the caller had nothing to send until the request that has just arrived. The client, and not the
// node, has left the path unused meanwhile.
func (c *Channel) RecordRequest() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.sender.recordRequest(readClock())
}

// SetHasStream states whether the caller is serving requests of the client, for which that may wait for any time.
func (c *Channel) SetHasStream(hasStream bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.hasStream, c.replyTime = hasStream, 0
}

func (c *Channel) handleRebindingLocked(now time.Duration) {
	c.sender.controller.IgnoreLossInFlight()
	if idleTime := now - c.reportTime; idleTime < rebindingTime {
		c.sender.requestPing(flagTestConnection|flagReportNow, now)
	} else {
		c.sender.requestPing(flagReportNow, now)
		c.mappingLifetime, c.hasExpired, c.hasHeartbeats = min(c.mappingLifetime, idleTime/2), true, false
	}
}

func sendSignal(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}

func (c *Channel) scheduleLocked(now time.Duration) {
	if c.roomAdded != nil && c.sender.hasRoom() {
		sendSignal(c.roomAdded)
		c.roomAdded = nil
	}
	c.updateTurnLocked(now)
	if c.wakeTime = max(c.sender.getWakeTime(now), now); c.isHeld {
		c.wakeTime = never
	}
	if c.wakeTime < c.wakeupTime { // An earlier wakeup stays, and then requests the next.
		c.wakeupTime = c.wakeTime
		c.worker.addWakeup(c, c.wakeTime)
	}
}

// updateTurnLocked holds or awaits a turn for as long as the channel can send content.
func (c *Channel) updateTurnLocked(now time.Duration) {
	needsTurn := !c.isHeld && c.sender.canSendContent()
	if c.hasTurn && (!needsTurn || (c.quantum.isSpent(now) && !c.sender.controller.IsProbing())) {
		c.listener.turns.endTurn()
		c.hasTurn, c.quantum.contentTime = false, now
	}
	if needsTurn && !c.hasTurn && !c.sender.isQueued {
		if c.listener.turns.requestTurn(c, c.quantum.selectRank(now)) {
			c.hasTurn, c.quantum.startTime = true, cmp.Or(c.quantum.startTime, now)
		} else {
			c.sender.enterQueue(now)
		}
	}
}

func (c *Channel) startTurn() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := readClock()
	c.hasTurn, c.quantum.startTime = true, cmp.Or(c.quantum.startTime, now)
	c.sender.leaveQueue(now)
	c.scheduleLocked(now)
}

// handleWakeup takes the time for which the wakeup was requested.
func (c *Channel) handleWakeup(wakeupTime time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if wakeupTime != c.wakeupTime || c.lifetime.Err() != nil {
		return
	}
	c.wakeupTime = never
	now := readClock()
	if c.wakeTime <= now && !c.isHeld {
		c.sender.recordDelay(now - wakeupTime)
		c.sendDuePacketsLocked(now)
	}
	c.scheduleLocked(now)
}

func (c *Channel) sendDuePacketsLocked(now time.Duration) {
	output := outputBatches.Get().(*outputBatch)
	defer outputBatches.Put(output)
	batch, segmentSize := output.sealed[:0], 0
	for c.sender.getSendTime() <= now {
		if c.sender.getSentCount() >= maxPacketCount-1 {
			c.cancel(errExhausted)
			break
		}
		number, plaintext := c.sender.buildPacket(output.plaintext[:0], now)
		size := numberSize + len(plaintext) + tagSize
		if len(batch) > 0 && (size > segmentSize || len(batch)%segmentSize != 0 || len(batch) == maxBatchCount*segmentSize) {
			c.sendBatchLocked(output, batch, segmentSize)
			batch = batch[:0]
		}
		if len(batch) == 0 {
			segmentSize = size
		}
		batch = c.sealer.appendSealed(batch, number, plaintext)
	}
	if len(batch) > 0 {
		c.sendBatchLocked(output, batch, segmentSize)
	}
}

func (c *Channel) sendBatchLocked(output *outputBatch, batch []byte, segmentSize int) {
	c.config.CountIPBytes(len(batch) + divideRoundingUp(len(batch), segmentSize)*c.sender.ipHeaderSize)
	c.sendTime, c.quantum.remainingBytes = readClock(), c.quantum.remainingBytes-len(batch)
	c.worker.socket.sendDatagrams(output, batch, segmentSize, c.source, netip.AddrPortFrom(c.config.Remote, c.port))
}

// HasRoom reports whether the channel needs another message to stay busy. If not, roomAdded, of capacity 1, receives a
// value when it does. A caller that waits until then can select its most urgent message.
func (c *Channel) HasRoom(roomAdded chan<- struct{}) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	hasRoom := c.sender.hasRoom()
	if !hasRoom {
		c.roomAdded = roomAdded
	}
	return hasRoom
}

// SendMessage queues header followed by body, which must not change afterward. followingBytes estimates what the caller
// will send next in this transfer. The last packets of a transfer are protected against loss.
func (c *Channel) SendMessage(header, body []byte, followingBytes int64) error {
	if size := len(header) + len(body); size == 0 || size > MaxMessageSize {
		return fmt.Errorf("message size %d is not between 1 and %d", size, MaxMessageSize)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.sender.messageCount-c.sender.completeCount >= messageWindow {
		c.cancel(fmt.Errorf("%d messages have not arrived", messageWindow))
	}
	if c.lifetime.Err() != nil {
		return context.Cause(c.lifetime)
	}

	now, wasEmpty := readClock(), c.sender.backlog.byteCount == 0
	c.isHeld = c.isHeld || !c.isMappedLocked(now)
	if c.sender.addMessage(header, body, followingBytes); wasEmpty {
		c.scheduleLocked(now)
	}
	return nil
}

func (c *Channel) isMappedLocked(now time.Duration) bool {
	return c.port != 0 && (c.hasHeartbeats || now-c.reportTime < c.mappingLifetime)
}

// SetHeartbeats states whether the caller would send heartbeats on the channel, and reports whether it should.
func (c *Channel) SetHeartbeats(isAllowed bool) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.hasHeartbeats = isAllowed && !c.isHeld && !c.hasExpired && c.lifetime.Err() == nil
	return c.hasHeartbeats
}

// SendHeartbeatIfDue sends a packet that needs no report, if nothing has been sent for interval. It returns the time until
// the next one is due. isConnectionSuspect asks the client to test its TLS connection.
func (c *Channel) SendHeartbeatIfDue(interval time.Duration, isConnectionSuspect bool) time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := readClock()
	if delay := c.sendTime + interval - now; delay > 0 {
		return delay
	}
	if isConnectionSuspect {
		c.sender.pendingFlags |= flagTestConnection
	}
	if c.port != 0 && c.lifetime.Err() == nil {
		c.sendEmptyLocked(kindHeartbeat, now)
	}
	return interval
}

// IsReachable reports whether a message would leave at once. It would not if the client's NAT may have dropped its mapping.
func (c *Channel) IsReachable() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return !c.isHeld && c.lifetime.Err() == nil && c.isMappedLocked(readClock())
}

// GetPathBytes returns how much the client must have requested and not received to keep the channel busy.
func (c *Channel) GetPathBytes() int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.sender.controller.GetPathBytes()
}

// GetReportTime returns when the latest report arrived, or the zero time.
func (c *Channel) GetReportTime() time.Time {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.port == 0 {
		return time.Time{}
	}
	return clockOrigin.Add(c.reportTime)
}

// SetRateLimit limits the IP bits per second. Zero removes the limit.
func (c *Channel) SetRateLimit(bitsPerSecond int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.sender.controller.SetRateLimit(float64(bitsPerSecond) / 8)
}

// Read returns the next bytes of the client's stream. It fails only once the channel has closed.
func (c *Channel) Read(buffer []byte) (int, error) {
	for c.lifetime.Err() == nil {
		c.mutex.Lock()
		count := copy(buffer, c.sender.input)
		c.sender.input = c.sender.input[count:]
		c.mutex.Unlock()
		if count > 0 || len(buffer) == 0 {
			return count, nil
		}
		select {
		case <-c.inputAdded:
		case <-c.lifetime.Done():
		}
	}
	return 0, context.Cause(c.lifetime)
}
