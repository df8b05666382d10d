package peer

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"sync/atomic"
	"time"

	"github.com/wisp-registry/wisp/internal/protocol"
)

const (
	// stallTimeout ends a stream on which no byte could be read for that long, on an idle LAN.
	stallTimeout = 10 * time.Second
	// samplesPerSecond is how often a stream's monitor checks whether the caller is blocked on the network.
	samplesPerSecond = 4
)

// ErrStalled reports a stream whose sender is alive and sends nothing.
var ErrStalled = errors.New("peer has stopped sending data")

// slowStreamFunc judges a stream by its last second, and by the time since its last byte.
type slowStreamFunc func(bytesPerSecond int64, idleTime time.Duration) bool

// OpenStream invokes a handler that member registered with HandleStream, without retries. Reads fail when
// ctx ends, the member leaves, its handler fails, or it sends nothing for stallTimeout.
func OpenStream[Request any](ctx context.Context, m *Mesh, member string, route protocol.Route[Request, protocol.Stream], request Request) (io.ReadCloser, error) {
	response, err := m.openMonitoredStream(ctx, member, route.Path, request, func(int64, time.Duration) bool { return false })
	if err != nil {
		return nil, err
	}
	return response, nil
}

// openMonitoredStream is OpenStream that also fails with errSlowMember when isSlow returns true.
func (m *Mesh) openMonitoredStream(ctx context.Context, member, path string, request any, isSlow slowStreamFunc) (*responseStream, error) {
	response := newResponseStream(ctx)
	go response.monitorRate(m, isSlow)
	if err := response.sendRequest(m, member, path, request); err != nil {
		return nil, err
	}
	return response, nil
}

// responseStream is the response to a request to a member. Its errors state why the request was canceled.
type responseStream struct {
	lifetime  context.Context
	cancel    context.CancelCauseFunc
	body      io.ReadCloser
	totalSize int64
	byteCount atomic.Int64 // since the monitor last read it
	isBlocked atomic.Bool  // the caller waits for the member
}

func newResponseStream(ctx context.Context) *responseStream {
	stream := &responseStream{}
	stream.lifetime, stream.cancel = context.WithCancelCause(ctx)
	stream.isBlocked.Store(true)
	return stream
}

// sendRequest sends the request. After an error, the stream needs no Close.
func (s *responseStream) sendRequest(m *Mesh, name, path string, request any) (err error) {
	defer func() {
		if err != nil {
			s.cancel(err)
			err = fmt.Errorf("request %s from robot %q: %w", path, name, context.Cause(s.lifetime))
		}
	}()
	member := m.findMember(name)
	if member == nil {
		return ErrNotMember
	}
	unregister := context.AfterFunc(member.lifetime, func() { s.cancel(ErrNotMember) })
	context.AfterFunc(s.lifetime, func() { unregister() })
	s.body, err = protocol.Post(s.lifetime, member.transport, formatURL(member.Address)+path, bytes.NewReader(protocol.Marshal(request)))
	return err
}

func formatURL(address string) string { return (&url.URL{Scheme: "https", Host: address}).String() }

func (s *responseStream) Read(buffer []byte) (int, error) {
	s.isBlocked.Store(true)
	count, err := s.body.Read(buffer)
	s.isBlocked.Store(false)
	s.byteCount.Add(int64(count))
	s.totalSize += int64(count)
	if err != nil && !errors.Is(err, io.EOF) && s.lifetime.Err() != nil {
		err = context.Cause(s.lifetime)
	}
	return count, err
}

func (s *responseStream) Close() error {
	defer s.cancel(nil)
	return s.body.Close()
}

// monitorRate cancels a stalled or slow stream. It counts only the time for which the caller is blocked, so
// that a slow local disk is not attributed to the member.
func (s *responseStream) monitorRate(m *Mesh, isSlow slowStreamFunc) {
	ticker := time.NewTicker(time.Second / samplesPerSecond)
	defer ticker.Stop()
	for idleTime := time.Duration(0); idleTime < extendTimeout(stallTimeout, m.estimateRoundTrip()); {
		for sampleCount := 0; sampleCount < samplesPerSecond; {
			select {
			case <-ticker.C:
			case <-s.lifetime.Done():
				return
			}
			if s.isBlocked.Load() {
				sampleCount++
			}
		}
		byteCount := s.byteCount.Swap(0)
		if idleTime += time.Second; byteCount > 0 {
			idleTime = 0
		}
		if isSlow(byteCount, idleTime) {
			s.cancel(errSlowMember)
		}
	}
	s.cancel(ErrStalled)
}
