package decoding

import (
	"context"
	"errors"
	"io"
	"os"
	"time"

	"github.com/wisp-registry/wisp/internal/agent/peer"
	"github.com/wisp-registry/wisp/internal/notify"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/spool"
)

const (
	// waitFactor times its own estimate is how long a robot waits for a peer's decoder. The peer has at most the few
	// earlier bundles that this robot waits for too.
	waitFactor = 3
	// sampleDuration is how long a copy runs before its rate is judged.
	sampleDuration = 500 * time.Millisecond
)

var (
	errLateDecoder = errors.New("the peer has not decoded the bundle in time")
	errSlowLAN     = errors.New("copying the content takes longer than decoding it")
)

// copyContent returns the verified content of a bundle from the peer that decodes it, or nil.
func (s *session) copyContent(ctx context.Context, descriptor protocol.Descriptor) *os.File {
	name := s.Decoders.SelectRobot(descriptor.Part.Digest)
	s.mutex.Lock()
	hasFailed := s.hasFailed[name]
	s.mutex.Unlock()
	if hasFailed || !s.pool.IsLANFast() {
		return nil
	}

	var file *os.File
	err := s.waitForPeer(ctx, name, descriptor)
	if err == nil && s.pool.IsLANFast() {
		file, err = s.readContent(ctx, name, descriptor)
	}
	if err != nil && ctx.Err() == nil {
		s.recordFailure(name, err)
	}
	return file
}

func (s *session) recordFailure(name string, err error) {
	s.pool.logger.Info("decoding bundles without a peer", "peer", name, "cause", err)
	if errors.Is(err, errSlowLAN) {
		s.pool.recordSlowLAN()
	}
	if errors.Is(err, object.ErrCorrupt) {
		s.pool.mesh.RecordFetch(name, err)
	}

	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.hasFailed[name] = true
}

// waitForPeer returns once the peer has the content. The timeout starts when the bundle has arrived, because until then
// the uplink is the limit.
func (s *session) waitForPeer(ctx context.Context, name string, descriptor protocol.Descriptor) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		if s.Parts.WaitForPart(ctx, descriptor.Index) == nil {
			_ = notify.Sleep(ctx, startTimeout+waitFactor*s.pool.estimateDuration(descriptor)) // Either end cancels the call.
		}
		cancel(errLateDecoder)
	}()

	_, err := peer.Call(ctx, s.pool.mesh, name, waitRoute, bundleID{descriptor.Plan, descriptor.Index - 1})
	return err
}

func (s *session) readContent(ctx context.Context, name string, descriptor protocol.Descriptor) (*os.File, error) {
	limit := s.pool.estimateDuration(descriptor)
	ctx, cancel := context.WithTimeoutCause(ctx, sampleDuration+limit, errSlowLAN)
	defer cancel()
	response, err := peer.OpenCompressedStream(ctx, s.pool.mesh, name, readRoute, bundleID{descriptor.Plan, descriptor.Index - 1})
	if err != nil {
		return nil, err
	}
	defer response.Close()

	input := &timedReader{Reader: response, size: descriptor.Content.Size, limit: limit, startTime: time.Now()}
	return spool.CreateIn(s.Update.SpoolDirectory, func(output io.Writer) error {
		_, err := io.Copy(output, object.NewVerifyingReader(input, descriptor.Content))
		return err
	})
}

// timedReader fails with errSlowLAN as soon as its rate would not deliver size bytes within limit.
type timedReader struct {
	io.Reader
	size, readBytes int64
	limit           time.Duration
	startTime       time.Time
}

func (r *timedReader) Read(buffer []byte) (int, error) {
	elapsed := time.Since(r.startTime)
	if elapsed > sampleDuration && r.readBytes < r.size && float64(r.readBytes)/float64(r.size) < elapsed.Seconds()/r.limit.Seconds() {
		return 0, errSlowLAN
	}
	count, err := r.Reader.Read(buffer)
	r.readBytes += int64(count)
	return count, err
}
