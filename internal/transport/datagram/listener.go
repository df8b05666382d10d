package datagram

import (
	"context"
	"errors"
	"net"
	"runtime"
	"sync"
)

// maxWorkerCount workers send more than a network card does.
const maxWorkerCount = 32

// Listener is the UDP port that all channels of a node share. It answers no datagram that is not authenticated.
// It is safe for concurrent use.
type Listener struct {
	workers []*worker
	turns   *turnQueue
	// channels maps each channel ID to its *Channel.
	channels sync.Map
}

// Listen receives reports at address until Close is called. waitForIdleCore returns when a core of this process has
// nothing to run. While that takes long, channels send in turns.
func Listen(ctx context.Context, address string, waitForIdleCore func() error) (*Listener, error) {
	coreCount := runtime.GOMAXPROCS(0)
	sockets, err := openSockets(ctx, address, min(coreCount, maxWorkerCount))
	if err != nil {
		return nil, err
	}
	listener := &Listener{turns: newTurnQueue(coreCount, waitForIdleCore)}
	for _, socket := range sockets {
		added := &worker{listener: listener, socket: socket}
		listener.workers = append(listener.workers, added)
		go added.serveChannels()
	}
	return listener, nil
}

// Close closes the sockets and all channels.
func (l *Listener) Close() (err error) {
	for _, channel := range l.channels.Range {
		channel.(*Channel).Close(net.ErrClosed)
	}
	for _, closed := range l.workers {
		err = errors.Join(err, closed.socket.Close())
	}
	return err
}
