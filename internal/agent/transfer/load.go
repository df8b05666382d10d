package transfer

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/wisp-registry/wisp/internal/base/durable"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// errPartialLog reports a log with a valid plan and an unreadable descriptor.
var errPartialLog = errors.New("read descriptor")

// loadTransfers reads every log and verifies every segment. It deletes files that belong to no valid plan, and keeps
// what it cannot read. What it finds counts as unsynced, because the previous process may have left it in the page cache.
func (s *Store) loadTransfers() {
	logErr := visitFiles(s.planDirectory, func(path string) error {
		err := s.loadLog(path)
		isIOError := errors.As(err, new(*os.PathError)) && !errors.Is(err, syscall.EISDIR)
		if err == nil || errors.Is(err, errPartialLog) || isIOError {
			return err
		}
		s.logger.Warn("discard stored plan", "path", path, "error", err)
		return os.RemoveAll(path)
	})

	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	partErr := visitFiles(s.partDirectory, func(path string) error {
		switch digest, err := object.ParseDigest("sha256:" + filepath.Base(path)); {
		case s.parts[digest] != nil:
			group.Go(func() error { s.loadSegments(s.parts[digest]); return nil })
		case err == nil && logErr != nil:
			s.orphans[digest] = path
		default:
			return os.RemoveAll(path)
		}
		return nil
	})
	if err := errors.Join(logErr, partErr, group.Wait()); err != nil {
		s.logger.Warn("load stored plans", "error", err)
	}
	s.loadAges()
}

// visitFiles creates directory if necessary, and calls visit for each entry.
func visitFiles(directory string, visit func(path string) error) error {
	if err := durable.MakeDirectory(directory, 0o700); err != nil {
		return err
	}
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		err = errors.Join(err, visit(filepath.Join(directory, entry.Name())))
	}
	return err
}

// loadLog adds the plan of a log, and its descriptors up to the first invalid one.
func (s *Store) loadLog(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	input := bufio.NewReader(file)
	var signedPlan protocol.Signed[protocol.Plan]
	if err := protocol.ReadFrame(input, &signedPlan); err != nil {
		return err
	}
	trust := s.trust.GetTrust().WithRetiredKeys() // The keys were current when this robot stored the log.
	t, err := s.newTransfer(signedPlan, trust)
	if err != nil {
		return err
	}
	if t.logPath != path {
		return fmt.Errorf("file holds plan %s", t.ID())
	}
	t.logContent = encodeFrame(signedPlan)
	s.transfers[t.ID()], s.unsynced.paths[path], s.unsynced.paths[s.planDirectory] = t, true, true
	if err := t.loadDescriptors(input, trust); !errors.Is(err, io.EOF) && !errors.Is(err, io.ErrUnexpectedEOF) { // A torn record was never synced.
		return fmt.Errorf("%w of plan %s: %w", errPartialLog, t.ID(), err)
	}
	return nil
}

// loadDescriptors returns io.EOF at the end of the log. A later descriptor of a part has a newer signature.
func (t *Transfer) loadDescriptors(input *bufio.Reader, trust protocol.Trust) error {
	for {
		var signed protocol.Signed[protocol.Descriptor]
		if err := protocol.ReadFrame(input, &signed); err != nil {
			return err
		}
		descriptor, err := signed.Verify(trust)
		if err != nil {
			return err
		}
		if existing := t.parts[descriptor.Index]; descriptor.Plan != t.ID() || descriptor.Index >= t.plan.PartCount || (existing != nil && existing.descriptor.Part != descriptor.Part) {
			return fmt.Errorf("unexpected part %d of plan %s", descriptor.Index, descriptor.Plan)
		}
		t.attachPartLocked(descriptor, signed)
		t.logContent = append(t.logContent, encodeFrame(signed)...)
	}
}

// adoptOrphan loads the stored segments of the part of descriptor, if it is an orphan. The caller holds logMutex.
func (s *Store) adoptOrphan(descriptor protocol.Descriptor) {
	path, isOrphan := s.orphans[descriptor.Part.Digest]
	if !isOrphan {
		return
	}
	delete(s.orphans, descriptor.Part.Digest)
	p := newPart(path, descriptor)
	s.loadSegments(p)

	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.parts[descriptor.Part.Digest] = p
}

func (s *Store) loadSegments(p *part) {
	buffer := make([]byte, protocol.SegmentSize)
	for index := range p.layout.SegmentCount() {
		_, err := p.readSegment(index, buffer)
		s.mutex.Lock()
		if err == nil {
			s.addSegmentLocked(p, index)
		} else if errors.As(err, new(*os.PathError)) { // Unlike a hole or the file's end, an I/O error means that the disk fails.
			s.recordDiscardLocked(err)
		}
		s.mutex.Unlock()
	}
}
