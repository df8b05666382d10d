package ociimage

import (
	"context"
	"io"
)

// pipeLength is the number of blocks by which the writer of a bufferedPipe may run ahead.
const pipeLength = 16

// bufferedPipe is an io.Pipe with a queue, for one reading and one writing goroutine.
type bufferedPipe struct {
	// ctx ends a blocked Write.
	ctx          context.Context
	filled, free chan []byte
	// err is set before filled is closed.
	err error
	// unread is a suffix of current.
	current, unread []byte
	// queuedSize counts the bytes ever queued. writeOffset is lower after rewindWriter.
	queuedSize, writeOffset int64
}

func newBufferedPipe(ctx context.Context) *bufferedPipe {
	return &bufferedPipe{ctx: ctx, filled: make(chan []byte, pipeLength), free: make(chan []byte, pipeLength+2)}
}

func (p *bufferedPipe) Write(data []byte) (int, error) {
	repeatedSize := p.queuedSize - p.writeOffset
	p.writeOffset += int64(len(data))
	if p.queuedSize = max(p.queuedSize, p.writeOffset); p.queuedSize > maxLayerSize {
		return 0, errLayerTooLarge
	}
	for offset := int(repeatedSize); offset < len(data); offset += streamBufferSize {
		var block []byte
		select {
		case block = <-p.free:
		default:
		}
		select {
		case p.filled <- append(block[:0], data[offset:min(offset+streamBufferSize, len(data))]...):
		case <-p.ctx.Done():
			return offset, inputError{p.ctx.Err()}
		}
	}
	return len(data), nil
}

// rewindWriter lets the writer start again. The reader does not receive the bytes that it repeats.
func (p *bufferedPipe) rewindWriter() { p.writeOffset = 0 }

// closeWriter makes Read return err, or io.EOF if that is nil, after the queued data.
func (p *bufferedPipe) closeWriter(err error) {
	if p.err = err; err == nil {
		p.err = io.EOF
	}
	close(p.filled)
}

func (p *bufferedPipe) Read(buffer []byte) (int, error) {
	if len(p.unread) == 0 {
		if p.current != nil {
			p.free <- p.current
		}
		if p.current = <-p.filled; p.current == nil {
			return 0, p.err
		}
		p.unread = p.current
	}
	count := copy(buffer, p.unread)
	p.unread = p.unread[count:]
	return count, nil
}
