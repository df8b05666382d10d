package decoding

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wisp-registry/wisp/internal/agent/site"
	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/base/spool"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/recipe"
)

// maxRunningDecodes bounds the memory that the requests of peers can take.
const maxRunningDecodes = 2 * bundleConcurrency

// Parts supplies the verified parts of a plan as they arrive.
type Parts interface {
	ID() object.Digest
	WaitForDescriptor(ctx context.Context, index int) (protocol.Descriptor, error)
	WaitForPart(ctx context.Context, index int) error
	OpenPart(ctx context.Context, index int) (io.ReadCloser, error)
}

// Job is one robot's decoding of a plan.
type Job struct {
	Parts  Parts
	Update *recipe.Update
	// Bases supplies Update.BaseObjects.
	Bases object.Source
	// BasesCopied, unless nil, is closed once Bases has all of them. Until then they need the LAN, so no bundle is shared.
	BasesCopied <-chan struct{}
	Decoders    site.Decoders
	// ReserveSpace reserves disk space for temporary files, beyond what the update needs. If it fails, the bundle is not shared.
	ReserveSpace func(byteCount int64) (release func(), err error)
}

// session is a running Job, and then the content that it has decoded.
type session struct {
	Job
	pool *Pool
	// slowdown is that of the pool at the start, so that isShared does not change.
	slowdown   float64
	isSwitched bool
	// lifetime ends when Bases is no longer readable.
	lifetime context.Context
	running  sync.WaitGroup
	changed  notify.Signal

	mutex        sync.Mutex
	contents     map[int]*content // by bundle index
	runningCount int
	assigner
	// hasFailed has the peers that are not asked again.
	hasFailed map[string]bool
	// isLocal has the bundles that Apply has decoded before they could be shared.
	isLocal map[int]bool
}

// content is the verified content of a bundle and its patch, or the reason why there is none. All are nil while it is decoded.
type content struct {
	file, patch *os.File
	err         error
}

// Start makes job.Update.Apply share its work with the other decoders. Call stop before job.Bases is closed. What was
// decoded remains available to peers until Release.
func (p *Pool) Start(ctx context.Context, job Job) (stop func()) {
	lanRate := p.getLANRate()
	if len(job.Decoders) < 2 || lanRate == 0 {
		return func() {}
	}

	ctx, cancel := context.WithCancel(ctx)
	s := &session{Job: job, pool: p, lifetime: ctx, contents: map[int]*content{}, hasFailed: map[string]bool{}, isLocal: map[int]bool{}}
	s.assigner, s.slowdown = newAssigner(job.Decoders, lanRate), p.getSlowdown()
	s.isSwitched = lanRate >= minSwitchedRate && p.mesh.GetBaseRoundTrip() < maxSwitchedRoundTrip
	job.Update.ObtainContent = s.obtainContent
	p.replaceSession(job.Parts.ID(), s)
	s.running.Go(s.decodeOwnShare)

	return func() {
		s.mutex.Lock()
		cancel() // No decoding starts after this.
		s.mutex.Unlock()
		s.running.Wait()
	}
}

// decodeOwnShare decodes ahead of Apply, which alone would have only a few bundles of the site in progress.
func (s *session) decodeOwnShare() {
	if s.BasesCopied != nil {
		select {
		case <-s.BasesCopied:
		case <-s.lifetime.Done():
			return
		}
	}

	var workers errgroup.Group
	workers.SetLimit(countWorkers())
	for index := range s.Update.BundleCount() {
		descriptor, err := s.Parts.WaitForDescriptor(s.lifetime, index+1)
		if err != nil || !s.pool.isLANFast() {
			break
		}
		name, _ := s.waitForDecoder(s.lifetime, index) // The descriptors have arrived.
		if name == s.pool.mesh.Name() && s.isShared(descriptor) && !s.Update.HasSiblingBase(index) {
			workers.Go(func() error {
				s.mutex.Lock()
				isLocal := s.isLocal[index]
				s.mutex.Unlock()
				if isLocal {
					return nil
				}
				_, err := s.waitForContent(s.lifetime, index, nil)
				return err
			})
		}
	}
	_ = workers.Wait() // Apply repeats a bundle that has failed, and reports the error.
}

// obtainContent implements recipe.ObtainContentFunc.
func (s *session) obtainContent(ctx context.Context, index int, decode func(io.Writer) error) (io.ReadCloser, error) {
	descriptor, err := s.Parts.WaitForDescriptor(ctx, index+1)
	if err != nil {
		return nil, err
	}

	s.mutex.Lock()
	isStarted := s.contents[index] != nil
	s.mutex.Unlock()
	if !isStarted && (!s.isShared(descriptor) || s.isTooEarlyToShare(descriptor)) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.isLocal[index] = true
		return nil, context.Cause(ctx)
	}
	name, err := s.waitForDecoder(ctx, index)
	if err != nil {
		return nil, err
	}

	if isStarted || name == s.pool.mesh.Name() {
		if decoded, err := s.waitForContent(ctx, index, decode); err == nil {
			return io.NopCloser(readFromStart(decoded.file)), nil
		}
	} else if copied := s.copyContent(ctx, name, descriptor); copied != nil {
		return copied, nil
	}
	return nil, context.Cause(ctx)
}

// waitForContent returns the content of a bundle, which it starts to decode if necessary. A bundle with a sibling base
// needs decode, so a call without one waits for a call with one.
func (s *session) waitForContent(ctx context.Context, index int, decode func(io.Writer) error) (decoded content, err error) {
	defer context.AfterFunc(s.lifetime, s.changed.Broadcast)()
	waitErr := s.changed.WaitUntil(ctx, func() bool {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		switch current := s.contents[index]; {
		case current != nil && current.file != nil:
			decoded = *current
		case current != nil:
			err = current.err
		case s.lifetime.Err() != nil:
			err = protocol.Errorf(protocol.CodeNotFound, "this robot has not decoded bundle %d", index)
		case decode != nil || (s.runningCount < maxRunningDecodes && !s.Update.HasSiblingBase(index)):
			s.startDecodeLocked(index, decode)
		}
		return decoded.file != nil || err != nil
	})
	if waitErr != nil {
		return content{}, waitErr
	}
	return decoded, err
}

func (s *session) startDecodeLocked(index int, decode func(io.Writer) error) {
	started := &content{}
	s.contents[index] = started
	s.runningCount++

	s.running.Go(func() {
		result := s.decodeBundle(index, decode)
		s.mutex.Lock()
		defer s.mutex.Unlock()
		*started = result
		s.runningCount--
		s.changed.Broadcast()
	})
}

func (s *session) decodeBundle(index int, decode func(io.Writer) error) content {
	descriptor, err := s.Parts.WaitForDescriptor(s.lifetime, index+1)
	if err != nil || descriptor.DecodeTime == 0 {
		return content{err: protocol.Errorf(protocol.CodeNotFound, "bundle %d has no descriptor with the digest of its content", index)}
	}
	release, err := s.ReserveSpace(2 * descriptor.Content.Size) // The patch may be as large as the content.
	if err != nil {
		return content{err: err}
	}
	defer release()
	if decode == nil {
		openBundle := func(ctx context.Context, index int) (io.ReadCloser, error) { return s.Parts.OpenPart(ctx, index+1) }
		decode = func(output io.Writer) error {
			return s.Update.DecodeContent(s.lifetime, output, index, openBundle, s.Bases)
		}
	}

	// The duration measures this robot only if no segment has to arrive.
	startTime, isStored := time.Now(), s.Parts.WaitForPart(s.newExpiredContext(), index+1) == nil

	file, err := spool.CreateIn(s.Update.SpoolDirectory, func(output io.Writer) error { return verifyContent(output, descriptor, decode) })
	if err != nil {
		return content{err: err}
	}
	if isStored {
		s.pool.recordDuration(descriptor, time.Since(startTime))
	}

	patch, err := s.encodePatch(index, readFromStart(file))
	if err != nil {
		return content{err: errors.Join(err, file.Close())}
	}
	return content{file: file, patch: patch}
}

// newExpiredContext returns a context with which the methods of Parts do not wait.
func (s *session) newExpiredContext() context.Context {
	expired, cancel := context.WithCancel(s.lifetime)
	cancel()
	return expired
}

// verifyContent calls write with output, and fails unless it writes the content that descriptor states.
func verifyContent(output io.Writer, descriptor protocol.Descriptor, write func(io.Writer) error) error {
	hasher := object.NewHasher()
	if err := write(io.MultiWriter(output, hasher)); err != nil || hasher.Info() == descriptor.Content {
		return err
	}
	return fmt.Errorf("%w: part %d: expected content %s, actual content %s", object.ErrCorrupt, descriptor.Index, descriptor.Content.Digest, hasher.Info().Digest)
}

func readFromStart(file *os.File) io.Reader { return io.NewSectionReader(file, 0, math.MaxInt64) }

// closeContents must follow the stop function of the session.
func (s *session) closeContents() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, decoded := range s.contents {
		if decoded.file != nil {
			_, _ = decoded.file.Close(), decoded.patch.Close() // The files have no name and are not needed.
		}
	}
	clear(s.contents)
}
