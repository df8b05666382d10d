package transport

import (
	"context"
	"net"
	"sync"

	"golang.org/x/sys/unix"
)

// socketListener accepts at most cap(slots) connections, so that clients cannot use up the file descriptors
// that storage needs. Further ones wait in the kernel's backlog.
type socketListener struct {
	*net.TCPListener
	slots    chan struct{}
	lifetime context.Context
	cancel   context.CancelFunc
}

func newSocketListener(listener *net.TCPListener, connectionLimit uint64) socketListener {
	lifetime, cancel := context.WithCancel(context.Background())
	return socketListener{listener, make(chan struct{}, connectionLimit), lifetime, cancel}
}

// computeConnectionLimit leaves half of the process's file descriptors for other uses.
func computeConnectionLimit() (uint64, error) {
	var limit unix.Rlimit
	err := unix.Getrlimit(unix.RLIMIT_NOFILE, &limit)
	return min(limit.Cur/2, uint64(GetClientLimit())), err
}

// Accept reserves the last eighth of the slots for connections that receive a retry response.
func (l socketListener) Accept() (net.Conn, error) {
	select {
	case l.slots <- struct{}{}:
	case <-l.lifetime.Done():
		return nil, net.ErrClosed
	}
	releaseSlot := sync.OnceFunc(func() { <-l.slots })
	connection, err := l.AcceptTCP()
	if err != nil {
		releaseSlot()
		return nil, err
	}
	return &Socket{TCPConn: connection, IsOverLimit: len(l.slots) > cap(l.slots)-cap(l.slots)/8, slots: l.slots, releaseSlot: releaseSlot}, nil
}

func (l socketListener) Close() error {
	l.cancel()
	return l.TCPListener.Close()
}
