package server

// The Go scheduler has no priorities, and it polls the network only when it has nothing to run, or every 10 ms. A
// tag read needs five such polls, on two nodes. Handshakes and downloads therefore start in small batches, each of
// which waits for a poll. See journal/tag-read-latency.md.

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"os"
	"runtime"
	"syscall"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"
)

// A step is a handshake, one segment for an uplink over TCP, or four for a local network. Datagram channels have their own queue.
const (
	// batchStepCount steps start for each core after a poll.
	batchStepCount = 4
	// Most of a segment's cost comes a round trip later. To leave room for it, a poll that takes longer than
	// toleratedPollDelay is followed by a pause of pauseGain times the excess.
	toleratedPollDelay, pauseGain, maxPause = time.Millisecond, 3, 20 * time.Millisecond
	// minStepRate, per core and second, enlarges a batch that has waited for other work, such as encoders.
	minStepRate = 500
	// maxCompensatedDelay limits the wait for which a batch is enlarged.
	maxCompensatedDelay = 100 * time.Millisecond
)

// stepQueue is a node's admission control for CPU time. It starts steps in order of arrival. A step holds nothing once
// it has started, so a slow or silent client delays no other. It is safe for concurrent use.
type stepQueue struct {
	waitForIdleCore func() error
	// queue guards remainingCount, the rest of the current batch.
	queue          *semaphore.Weighted
	remainingCount int
}

func newStepQueue(waitForIdleCore func() error) *stepQueue {
	return &stepQueue{waitForIdleCore: waitForIdleCore, queue: semaphore.NewWeighted(1)}
}

// openStepQueue returns a queue that works until the node closes.
func (n *Node) openStepQueue() (*stepQueue, error) {
	waitForIdleCore, err := n.openIdleCoreProbe()
	return newStepQueue(waitForIdleCore), err
}

// openIdleCoreProbe returns a function, for one caller at a time, that works until the node closes.
func (n *Node) openIdleCoreProbe() (waitForIdleCore func() error, _ error) {
	descriptor, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("eventfd", err)
	}
	event := os.NewFile(uintptr(descriptor), "eventfd")
	n.deferClose(event.Close)

	raw, err := event.SyscallConn()
	return func() error { return waitForNetworkPoll(raw) }, err
}

// waitForNetworkPoll makes event readable, and returns when the scheduler has noticed that.
func waitForNetworkPoll(event syscall.RawConn) (err error) {
	callCount := 0
	readErr := event.Read(func(descriptor uintptr) (isDone bool) {
		if callCount++; callCount == 1 { // Read discards a readiness that precedes this call.
			_, err = unix.Write(int(descriptor), binary.NativeEndian.AppendUint64(nil, 1))
		}
		return callCount > 1 || err != nil
	})
	return errors.Join(readErr, err)
}

func (q *stepQueue) waitForCPU(ctx context.Context) error {
	if err := q.queue.Acquire(ctx, 1); err != nil {
		return err
	}
	defer q.queue.Release(1)

	if q.remainingCount == 0 {
		startTime := time.Now()
		if err := q.waitForIdleCore(); err != nil {
			return err
		}
		time.Sleep(min(pauseGain*(time.Since(startTime)-toleratedPollDelay), maxPause))

		delay := min(time.Since(startTime), maxCompensatedDelay)
		q.remainingCount = runtime.GOMAXPROCS(0) * max(batchStepCount, int(delay*minStepRate/time.Second))
	}
	q.remainingCount--
	return nil
}

// throttleHandshakes delays the key exchange that follows each ClientHello. It returns config.
func (q *stepQueue) throttleHandshakes(config *tls.Config) *tls.Config {
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		return nil, q.waitForCPU(hello.Context())
	}
	return config
}
