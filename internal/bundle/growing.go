package bundle

import (
	"context"
	"io"
	"sync"

	"github.com/wisp-registry/wisp/internal/base/notify"
)

// growingPayload is an unbounded pipe that retains its content. One goroutine writes while another reads.
type growingPayload struct {
	changed    notify.Signal
	mutex      sync.Mutex
	content    []byte
	readOffset int
	isClosed   bool
}

func (p *growingPayload) appendBytes(data []byte) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.content = append(p.content, data...)
	p.changed.Broadcast()
}

// closePayload returns the whole content.
func (p *growingPayload) closePayload() []byte {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isClosed = true
	p.changed.Broadcast()
	return p.content
}

func (p *growingPayload) Read(buffer []byte) (count int, err error) {
	_ = p.changed.WaitUntil(context.Background(), func() bool { // It fails only when its context ends.
		p.mutex.Lock()
		defer p.mutex.Unlock()
		count = copy(buffer, p.content[p.readOffset:])
		if p.readOffset += count; p.isClosed && p.readOffset == len(p.content) {
			err = io.EOF
		}
		return count > 0 || err != nil || len(buffer) == 0
	})
	return count, err
}
