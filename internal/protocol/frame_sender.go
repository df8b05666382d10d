package protocol

import (
	"net"
	"sync"
)

// FrameSender lets goroutines that may outlive a handler send the frames of its response. It is safe for concurrent use.
type FrameSender struct {
	mutex sync.Mutex
	// output is nil after Close.
	output *ResponseStream
}

// NewFrameSender returns a FrameSender, which the handler must close before it returns.
func NewFrameSender(output *ResponseStream) *FrameSender { return &FrameSender{output: output} }

// SendFrame is ResponseStream.SendFrame. It fails with net.ErrClosed after Close.
func (s *FrameSender) SendFrame(message any) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.output == nil {
		return net.ErrClosed
	}
	return s.output.SendFrame(message)
}

// Close waits for a running SendFrame.
func (s *FrameSender) Close() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.output = nil
}
