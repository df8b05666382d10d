package datagram

import (
	"encoding/binary"
	"errors"
	"net"
	"sync"
	"time"
)

const (
	// maxSendPeriod of sending is followed by a read of the socket, so that a late worker drops no reports.
	maxSendPeriod = 250 * time.Microsecond
	// No report or earlier wakeup interrupts a sleep of up to maxFixedSleep. That collects reports into batches, and changes
	// no pending timer, for which the Go runtime would scan all others.
	maxFixedSleep = 2 * time.Millisecond
)

// worker reads the reports of one socket, and sends for the channels whose latest report it has read. One goroutine does
// both, and waits for both through the socket's read deadline. It is safe for concurrent use.
type worker struct {
	listener *Listener
	socket   *nodeSocket

	// mutex is taken after that of a Channel.
	mutex   sync.Mutex
	wakeups channelHeap
	// isReading means that the goroutine waits for a report or for deadline, which is that of the socket.
	isReading bool
	deadline  time.Duration
}

// addWakeup makes w call channel.handleWakeup at wakeTime.
func (w *worker) addWakeup(channel *Channel, wakeTime time.Duration) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.wakeups.addChannel(channel, wakeTime); w.isReading && wakeTime < w.deadline {
		w.setDeadlineLocked(wakeTime)
	}
}

func (w *worker) setDeadlineLocked(deadline time.Duration) {
	var wallTime time.Time
	if w.deadline = deadline; deadline != never {
		wallTime = clockOrigin.Add(deadline)
	}
	_ = w.socket.SetReadDeadline(wallTime) // The next read reports a closed socket.
}

// serveChannels returns when the socket is closed.
func (w *worker) serveChannels() {
	input := newInputBatch()
	tryReceive, runReceive := input.receiveDatagrams, func(descriptor uintptr) { input.receiveDatagrams(descriptor) }
	for busyStart := readClock(); ; {
		var err error
		delay := w.prepareWait(input.count == readBatchCount)
		if delay > maxFixedSleep {
			input.count = 0
			err = w.socket.raw.Read(tryReceive)
			w.mutex.Lock()
			w.isReading = false
			w.mutex.Unlock()
		} else {
			time.Sleep(delay)
			err = w.socket.raw.Control(runReceive)
		}
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if delay > 0 {
			busyStart = readClock()
		}
		w.listener.turns.recordBusyTime(readClock() - busyStart)
		w.handleReports(input)
		w.runWakeups()
	}
}

// prepareWait returns the time until the next wakeup, or zero if hasReports. It sets the deadline if that exceeds maxFixedSleep.
func (w *worker) prepareWait(hasReports bool) time.Duration {
	if hasReports {
		return 0
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	wakeTime := w.wakeups.getFirstTime()
	delay := wakeTime - readClock()
	if w.isReading = delay > maxFixedSleep; w.isReading && wakeTime != w.deadline {
		w.setDeadlineLocked(wakeTime)
	}
	return delay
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
