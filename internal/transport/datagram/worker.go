package datagram

import (
	"encoding/binary"
	"errors"
	"net"
	"sync"
	"time"
)

// maxSendPeriod of sending is followed by a read of the socket, so that a late worker drops no reports.
const maxSendPeriod = 250 * time.Microsecond

// worker reads the reports of one socket, and sends for the channels whose latest report it has read. One goroutine does
// both, and the socket's read deadline is its only timer. It is safe for concurrent use.
type worker struct {
	listener *Listener
	socket   *nodeSocket

	// mutex is taken after that of a Channel.
	mutex   sync.Mutex
	wakeups channelHeap
	// sleepEnd is the read deadline while the goroutine waits, and otherwise zero.
	sleepEnd time.Duration
}

// addWakeup makes w call channel.handleWakeup at wakeTime.
func (w *worker) addWakeup(channel *Channel, wakeTime time.Duration) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.wakeups.addChannel(channel, wakeTime); wakeTime < w.sleepEnd {
		w.setSleepEndLocked(wakeTime)
	}
}

func (w *worker) setSleepEndLocked(sleepEnd time.Duration) {
	var deadline time.Time
	if w.sleepEnd = sleepEnd; sleepEnd != never {
		deadline = clockOrigin.Add(sleepEnd)
	}
	_ = w.socket.SetReadDeadline(deadline) // The next read reports a closed socket.
}

// serveChannels returns when the socket is closed.
func (w *worker) serveChannels() {
	input := newInputBatch()
	tryReceive, runReceive := input.receiveDatagrams, func(descriptor uintptr) { input.receiveDatagrams(descriptor) }
	for {
		var err error
		if input.count = 0; w.prepareSleep() {
			err = w.socket.raw.Read(tryReceive)
			w.mutex.Lock()
			w.sleepEnd = 0
			w.mutex.Unlock()
		} else {
			err = w.socket.raw.Control(runReceive)
		}
		if errors.Is(err, net.ErrClosed) {
			return
		}
		w.handleReports(input)
		w.runWakeups()
	}
}

// prepareSleep reports whether no wakeup is due.
func (w *worker) prepareSleep() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	wakeTime := w.wakeups.getFirstTime()
	if wakeTime <= readClock() {
		return false
	}
	w.setSleepEndLocked(wakeTime)
	return true
}

func (w *worker) handleReports(input *inputBatch) {
	for index := range input.count {
		if datagram, source := input.getDatagram(index); len(datagram) >= channelIDSize {
			if channel, found := w.listener.channels.Load(binary.BigEndian.Uint32(datagram)); found {
				channel.(*Channel).handleDatagram(datagram[channelIDSize:], source, w)
			}
		}
	}
}

func (w *worker) runWakeups() {
	for now, startTime := readClock(), readClock(); now < startTime+maxSendPeriod; now = readClock() {
		due, isDue := w.takeWakeup(now)
		if !isDue {
			return
		}
		w.listener.turns.recordLateness(now - due.time)
		due.channel.handleWakeup(due.time)
	}
}

func (w *worker) takeWakeup(now time.Duration) (_ timedChannel, isDue bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.wakeups.getFirstTime() > now {
		return timedChannel{}, false
	}
	return w.wakeups.takeFirst(), true
}
