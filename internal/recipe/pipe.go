package recipe

import (
	"errors"
	"io"
	"slices"
	"sync"

	"github.com/wisp-registry/wisp/internal/bundle"
)

const paddingBufferSize = 32 << 10

var errSkipped = errors.New("a bundle of the object cannot be decoded")

// groupPipe carries the concatenated objects of a bundle group from one goroutine to another.
type groupPipe struct {
	reader                  io.Reader
	writer                  io.Writer
	readOffset, writeOffset int64

	mutex   sync.Mutex
	skipped []bundle.Extent
}

func (p *groupPipe) Write(data []byte) (int, error) {
	count, err := p.writer.Write(data)
	p.writeOffset += int64(count)
	return count, err
}

// skipOutput pads output, which writes to p, up to the offset end, and invalidates the objects in that range.
func (p *groupPipe) skipOutput(output io.Writer, end int64) (err error) {
	p.mutex.Lock()
	p.skipped = append(p.skipped, bundle.Extent{Offset: p.writeOffset, Length: end - p.writeOffset})
	p.mutex.Unlock()
	for padding := make([]byte, paddingBufferSize); p.writeOffset < end && err == nil; {
		_, err = output.Write(padding[:min(paddingBufferSize, end-p.writeOffset)])
	}
	return err
}

// openNextObject returns the next size bytes. If the object is invalid, they end with errSkipped instead of io.EOF.
func (p *groupPipe) openNextObject(size int64) io.Reader {
	extent := bundle.Extent{Offset: p.readOffset, Length: size}
	p.readOffset = extent.End()
	return pipedObject{p, extent, io.LimitReader(p.reader, size)}
}

func (p *groupPipe) isSkipped(extent bundle.Extent) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.ContainsFunc(p.skipped, func(other bundle.Extent) bool { return other.Offset < extent.End() && extent.Offset < other.End() })
}

type pipedObject struct {
	pipe    *groupPipe
	extent  bundle.Extent
	content io.Reader
}

func (o pipedObject) Read(buffer []byte) (int, error) {
	count, err := o.content.Read(buffer)
	if errors.Is(err, io.EOF) && o.pipe.isSkipped(o.extent) {
		err = errSkipped
	}
	return count, err
}
