package transfer

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// Transfer is a plan with those of its descriptors and segments that this robot holds.
type Transfer struct {
	store      *Store
	plan       protocol.Plan
	signedPlan protocol.Signed[protocol.Plan]
	// logPath names a file of frames: the signed plan, then signed descriptors in order of arrival.
	logPath     string
	servedBytes atomic.Int64

	logContent []byte

	parts     map[int]*describedPart // by index in the plan
	isOrigin  bool
	isRemoved bool
	// sequence is planAge.Sequence, and useTime is planAge.Uptime before now.
	sequence int64
	useTime  time.Time
	// writeFailure is the time of the last write, if that failed.
	writeFailure time.Time
	tree         treePosition
	// cancelFetch is set while fetchItems runs.
	cancelFetch context.CancelFunc
}

// describedPart is a part at one index of a plan.
type describedPart struct {
	*part
	descriptor protocol.Descriptor
	signed     protocol.Signed[protocol.Descriptor]
	// isRetired reports that the key of signed is retired.
	isRetired bool
}

func (s *Store) newTransfer(signed protocol.Signed[protocol.Plan], trust protocol.TrustSource) (*Transfer, error) {
	plan, err := signed.Verify(trust)
	if err != nil {
		return nil, err
	}
	return &Transfer{
		store: s, plan: plan, signedPlan: signed, logPath: filepath.Join(s.planDirectory, plan.ID.Hex()),
		parts: map[int]*describedPart{},
	}, nil
}

// ID returns the plan's ID.
func (t *Transfer) ID() object.Digest { return t.plan.ID }

// Plan returns the verified plan.
func (t *Transfer) Plan() protocol.Plan { return t.plan }

// SetOrigins states which plans this robot downloads from the registry. While it does, every peer adopts the plan,
// and segments spread along a tree with this robot as its root.
func (s *Store) SetOrigins(planIDs ...object.Digest) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for planID, t := range s.transfers {
		if isOrigin := slices.Contains(planIDs, planID); t.isOrigin != isOrigin {
			t.isOrigin = isOrigin
			s.notifyLocalChange()
		}
	}
}

// Descriptor returns the descriptor of a part, if this robot holds it.
func (t *Transfer) Descriptor(index int) (protocol.Descriptor, bool) {
	described, err := t.findPart(index)
	if err != nil {
		return protocol.Descriptor{}, false
	}
	return described.descriptor, true
}

func (t *Transfer) findPart(index int) (*describedPart, error) {
	t.store.mutex.Lock()
	defer t.store.mutex.Unlock()
	switch {
	case t.isRemoved:
		return nil, ErrRemoved
	case t.parts[index] == nil:
		return nil, fmt.Errorf("part %d of plan %s has no descriptor", index, t.ID())
	}
	return t.parts[index], nil
}

// PutDescriptor verifies and stores the descriptor of a part. Segments that another transfer holds for the
// same content become available at once. Repeating the call is safe.
func (t *Transfer) PutDescriptor(index int, signed protocol.Signed[protocol.Descriptor]) error {
	descriptor, err := signed.Verify(t.store.trust)
	if err != nil {
		return err
	}
	if descriptor.Plan != t.ID() || descriptor.Index != index || index < 0 || index >= t.plan.PartCount {
		return fmt.Errorf("expected the descriptor of part %d of plan %s, actual part %d of plan %s", index, t.ID(), descriptor.Index, descriptor.Plan)
	}

	t.store.logMutex.Lock()
	defer t.store.logMutex.Unlock()
	switch existing, err := t.findPart(index); {
	case errors.Is(err, ErrRemoved):
		return err
	case err == nil && existing.descriptor.Part != descriptor.Part:
		return fmt.Errorf("part %d of plan %s: expected digest %s, actual digest %s", index, t.ID(), existing.descriptor.Part.Digest, descriptor.Part.Digest)
	case err == nil && bytes.Equal(existing.signed.Signature, signed.Signature):
		return nil
	}

	if err = t.appendRecord(signed); err == nil {
		t.store.adoptOrphan(descriptor)
	}
	t.store.mutex.Lock()
	defer t.store.mutex.Unlock()
	if err == nil {
		t.attachPartLocked(descriptor, signed)
		t.store.unsynced.paths[t.logPath] = true
	}
	return t.recordWriteLocked(err)
}

func (t *Transfer) attachPartLocked(descriptor protocol.Descriptor, signed protocol.Signed[protocol.Descriptor]) {
	digest := descriptor.Part.Digest
	if t.store.parts[digest] == nil {
		t.store.parts[digest] = newPart(filepath.Join(t.store.partDirectory, digest.Hex()), descriptor)
	}
	if t.parts[descriptor.Index] == nil {
		t.store.parts[digest].referenceCount++
	}
	t.parts[descriptor.Index] = &describedPart{part: t.store.parts[digest], descriptor: descriptor, signed: signed}
}

// appendRecord appends to the log. The next record overwrites whatever a failed write left. The caller holds logMutex.
func (t *Transfer) appendRecord(record any) error {
	frame := encodeFrame(record)
	if err := writeFileAt(t.logPath, frame, int64(len(t.logContent))); err != nil {
		return err
	}
	t.logContent = append(t.logContent, frame...)
	return nil
}

func encodeFrame(record any) []byte {
	var frame bytes.Buffer
	_ = protocol.WriteFrame(&frame, record) // A bytes.Buffer accepts every write.
	return frame.Bytes()
}

// PutSegment verifies and stores one segment of a part whose descriptor is stored. Readers and peers can use
// it at once; it is synced in the background. Repeating the call is safe.
func (t *Transfer) PutSegment(partIndex, segmentIndex int, data []byte) error {
	described, err := t.findPart(partIndex)
	if err != nil {
		return err
	}
	if err := described.layout.VerifySegment(segmentIndex, data); err != nil {
		return err
	}
	offset, _ := described.layout.SegmentRange(segmentIndex)
	s := t.store
	if err = writeFileAt(described.path, data, offset); err != nil && !errors.Is(err, syscall.ENOSPC) {
		s.retainSegment(segmentKey{described.part, segmentIndex}, data)
		s.recordStorageFailure(err)
	}

	s.mutex.Lock()
	if s.parts[described.layout.Part.Digest] == nil {
		s.mutex.Unlock()
		_ = os.Remove(described.path) // The write raced with Remove. If this fails, Open deletes the file.
		return ErrRemoved
	}
	defer s.mutex.Unlock()
	if err == nil {
		s.addSegmentLocked(described.part, segmentIndex)
		t.useTime = time.Now()
	}
	return t.recordWriteLocked(err)
}

// PutParts stores descriptors, and those of contents that are the whole parts which they describe.
func (t *Transfer) PutParts(descriptors []protocol.Signed[protocol.Descriptor], contents [][]byte) error {
	contentsByDigest := map[object.Digest][]byte{}
	for _, content := range contents {
		contentsByDigest[object.ComputeDigest(content)] = content
	}

	for _, signed := range descriptors {
		descriptor, _ := signed.DecodeUnverified() // PutDescriptor verifies it.
		if err := t.PutDescriptor(descriptor.Index, signed); err != nil {
			return err
		}
		for index, data := range slices.Collect(slices.Chunk(contentsByDigest[descriptor.Part.Digest], protocol.SegmentSize)) {
			if err := t.PutSegment(descriptor.Index, index, data); err != nil {
				return err
			}
		}
	}
	return nil
}

// recordWriteLocked publishes the result of a write, so that no leader waits for a robot whose disk is full.
func (t *Transfer) recordWriteLocked(err error) error {
	defer t.store.notifyLocalChange()
	if err != nil {
		t.writeFailure = time.Now()
		return fmt.Errorf("%w %s: %w", errWrite, t.ID(), err)
	}
	t.writeFailure = time.Time{}
	return nil
}

// hasItemLocked reports whether this robot holds a descriptor or segment.
func (t *Transfer) hasItemLocked(key item) bool {
	described := t.parts[key.Part]
	if described == nil {
		return false
	}
	hasDescriptor := key.Segment == descriptorSegment && !described.isRetired
	hasSegment := key.Segment >= 0 && described.present.Test(uint(key.Segment))
	return hasDescriptor || hasSegment
}
