package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/bits-and-blooms/bitset"

	"github.com/wisp-registry/wisp/internal/protocol"
)

// errWrite marks a failure of this robot's disk.
var errWrite = errors.New("write transfer")

// part is a sparse file, named by the digest of its complete content, that any number of plans share.
type part struct {
	path string
	// layout is the descriptor of this content in any plan; its Plan and Index are irrelevant.
	layout protocol.Descriptor

	referenceCount int
	present        *bitset.BitSet // verified segments
	synced         *bitset.BitSet // the subset of present that survives power loss
}

func newPart(path string, layout protocol.Descriptor) *part {
	return &part{path: path, layout: layout, present: &bitset.BitSet{}, synced: &bitset.BitSet{}}
}

// isComplete reports whether segments has every segment of p.
func (p *part) isComplete(segments *bitset.BitSet) bool {
	return int(segments.Count()) == p.layout.SegmentCount()
}

// countBytes returns the total size of segments.
func (p *part) countBytes(segments *bitset.BitSet) int64 {
	byteCount := int64(segments.Count()) * protocol.SegmentSize
	if lastIndex := p.layout.SegmentCount() - 1; segments.Test(uint(lastIndex)) {
		_, length := p.layout.SegmentRange(lastIndex)
		byteCount -= protocol.SegmentSize - length
	}
	return byteCount
}

// readSegment reads and verifies a segment. buffer has protocol.SegmentSize bytes.
func (p *part) readSegment(index int, buffer []byte) ([]byte, error) {
	file, err := os.Open(p.path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	offset, length := p.layout.SegmentRange(index)
	if _, err := file.ReadAt(buffer[:length], offset); err != nil {
		return nil, err
	}
	return buffer[:length], p.layout.VerifySegment(index, buffer[:length])
}

func writeFileAt(path string, data []byte, offset int64) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(data, offset)
	return errors.Join(err, file.Close())
}

// readPresentSegment returns a verified segment. One that is unreadable or corrupt becomes missing, so that
// it is fetched again.
func (s *Store) readPresentSegment(p *part, index int, buffer []byte) (data []byte, isValid bool) {
	data, err := p.readSegment(index, buffer)
	if err == nil {
		return data, true
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if p.referenceCount > 0 {
		s.logger.Warn("discard stored segment", "part", p.layout.Part.Digest, "segment", index, "error", err)
		s.recordDiscardLocked(err)
	}
	p.present.Clear(uint(index))
	p.synced.Clear(uint(index))
	s.notifyLocalChange()
	return nil, false
}

// OpenPart returns a reader of a part's verified content. Read blocks until the descriptor and the next
// segment arrive, ctx ends or the transfer is removed.
func (t *Transfer) OpenPart(ctx context.Context, index int) (io.ReadCloser, error) {
	if index < 0 || index >= t.plan.PartCount {
		return nil, fmt.Errorf("open part %d: plan %s has %d parts", index, t.ID(), t.plan.PartCount)
	}
	ctx, cancel := context.WithCancel(ctx)
	return &partReader{lifetime: ctx, cancel: cancel, transfer: t, next: item{Part: index}, buffer: make([]byte, protocol.SegmentSize)}, nil
}

type partReader struct {
	lifetime context.Context
	cancel   context.CancelFunc
	transfer *Transfer
	next     item
	buffer   []byte
	unread   []byte
}

func (r *partReader) Read(output []byte) (int, error) {
	for len(r.unread) == 0 {
		described, err := r.waitForSegment()
		if err != nil {
			return 0, err
		}
		if data, isValid := r.transfer.store.readPresentSegment(described.part, r.next.Segment, r.buffer); isValid {
			r.unread = data
			r.next.Segment++
		}
	}
	count := copy(output, r.unread)
	r.unread = r.unread[count:]
	return count, nil
}

// waitForSegment returns once the next segment is present, and io.EOF after the last one.
func (r *partReader) waitForSegment() (described *describedPart, err error) {
	t := r.transfer
	waitError := t.store.localChanged.WaitUntil(r.lifetime, func() bool {
		t.store.mutex.Lock()
		defer t.store.mutex.Unlock()
		switch described = t.parts[r.next.Part]; {
		case described != nil && r.next.Segment == described.layout.SegmentCount():
			err = io.EOF
		case t.isRemoved:
			err = ErrRemoved
		}
		return err != nil || t.hasItemLocked(r.next)
	})
	return described, cmp.Or(waitError, err)
}

// Close ends a blocked Read.
func (r *partReader) Close() error {
	r.cancel()
	return nil
}
