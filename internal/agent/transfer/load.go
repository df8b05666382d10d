package transfer

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"

	"golang.org/x/sync/errgroup"

	"github.com/wisp-registry/wisp/internal/durable"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// loadTransfers reads every log and verifies every segment. It deletes files that belong to no valid plan, and skips
// what it cannot read: the site can download it again. What it finds counts as unsynced, because the previous process
// may have left it in the page cache.
func (s *Store) loadTransfers() {
	logErr := visitFiles(s.planDirectory, func(path string) error {
		if err := s.loadLog(path); err != nil {
			s.logger.Warn("discard stored plan", "path", path, "error", err)
			return os.RemoveAll(path)
		}
		return nil
	})

	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	partErr := visitFiles(s.partDirectory, func(path string) error {
		group.Go(func() error { return s.loadPart(path) })
		return nil
	})
	if err := errors.Join(logErr, partErr, group.Wait()); err != nil {
		s.logger.Warn("load stored plans", "error", err)
	}
	for _, t := range s.transfers {
		t.loadStartTime()
	}
}

func (t *Transfer) loadStartTime() {
	for _, described := range t.parts {
		if info, err := os.Stat(described.path); err == nil && info.ModTime().After(t.startTime) {
			t.startTime = info.ModTime()
		}
	}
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
	t, err := s.newTransfer(signedPlan)
	if err != nil {
		return err
	}
	if t.logPath != path {
		return fmt.Errorf("file holds plan %s", t.ID())
	}
	t.logContent = encodeFrame(signedPlan)
	s.transfers[t.ID()], s.unsynced.paths[path], s.unsynced.paths[s.planDirectory] = t, true, true
	t.loadDescriptors(input)
	return nil
}

func (t *Transfer) loadDescriptors(input *bufio.Reader) {
	for {
		var signed protocol.Signed[protocol.Descriptor]
		if protocol.ReadFrame(input, &signed) != nil {
			return
		}
		descriptor, err := signed.Verify(t.store.trust)
		if err != nil || descriptor.Plan != t.ID() || descriptor.Index >= t.plan.PartCount || t.parts[descriptor.Index] != nil {
			return
		}
		t.attachPartLocked(descriptor, signed)
		t.logContent = append(t.logContent, encodeFrame(signed)...)
	}
}

func (s *Store) loadPart(path string) error {
	digest, err := object.ParseDigest("sha256:" + filepath.Base(path))
	p := s.parts[digest]
	if err != nil || p == nil {
		return os.RemoveAll(path)
	}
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
	return nil
}
