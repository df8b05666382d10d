package decoding

import (
	"context"
	"errors"
	"io"
	"os"
	"time"

	"github.com/wisp-registry/wisp/internal/agent/peer"
	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/base/spool"
	"github.com/wisp-registry/wisp/internal/protocol"
)

const (
	// waitFactor times its own estimate is how long a robot waits for a peer's decoder. The peer has at most the few
	// earlier bundles that this robot waits for too.
	waitFactor = 3
	// sampleDuration is how far a copy may lag behind the rate of decoding.
	sampleDuration = 500 * time.Millisecond
)

var (
	errLateDecoder = errors.New("the peer has not decoded the bundle in time")
	errSlowLAN     = errors.New("copying the content takes longer than decoding it")
)

// copyContent returns the verified content of a bundle from the peer that decodes it, or nil.
func (s *session) copyContent(ctx context.Context, name string, descriptor protocol.Descriptor) io.ReadCloser {
	s.mutex.Lock()
	hasFailed := s.hasFailed[name]
	s.mutex.Unlock()
	if hasFailed || !s.pool.isLANFast() {
		return nil
	}

	var file *os.File
	err := s.waitForPeer(ctx, name, descriptor)
	if err == nil && s.pool.isLANFast() {
		file, err = s.downloadPatch(ctx, name, descriptor)
	}
	if err != nil && ctx.Err() == nil {
		s.recordFailure(name, err)
	}
	if file == nil {
		return nil
	}

	// Applying the patch again costs less than storing the content twice.
	reader, writer := io.Pipe()
	s.running.Go(func() {
		defer file.Close()
		writer.CloseWithError(s.decodePatch(ctx, writer, descriptor.Index-1, file))
	})
	return reader
}

// recordFailure does not change the peer's health, because a damaged base on this robot also yields wrong content.
func (s *session) recordFailure(name string, err error) {
	s.pool.logger.Info("decoding bundles without a peer", "peer", name, "cause", err)
	if errors.Is(err, errSlowLAN) {
		s.pool.recordSlowLAN()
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

// downloadPatch returns a file with a patch that yields the signed content.
func (s *session) downloadPatch(ctx context.Context, name string, descriptor protocol.Descriptor) (*os.File, error) {
	release, err := s.ReserveSpace(descriptor.Content.Size)
	if err != nil {
		return nil, err
	}
	defer release()

	// The peer may be sending another patch too.
	limit := max(s.pool.estimateDuration(descriptor), 2*s.estimateSendTime(descriptor))
	ctx, cancel := context.WithTimeoutCause(ctx, sampleDuration+limit, errSlowLAN)
	defer cancel()
	response, err := peer.OpenStream(ctx, s.pool.mesh, name, readRoute, bundleID{descriptor.Plan, descriptor.Index - 1})
	if err != nil {
		return nil, err
	}
	defer response.Close()

	return spool.CreateIn(s.Update.SpoolDirectory, func(file io.Writer) error {
		output := &timedWriter{Writer: io.Discard, size: descriptor.Content.Size, limit: limit, startTime: time.Now()}
		return verifyContent(output, descriptor, func(output io.Writer) error {
			return s.decodePatch(ctx, output, descriptor.Index-1, io.TeeReader(response, file))
		})
	})
}

// timedWriter fails with errSlowLAN as soon as its rate would not deliver size bytes within limit.
type timedWriter struct {
	io.Writer
	size, writtenBytes int64
	limit              time.Duration
	startTime          time.Time
}

func (w *timedWriter) Write(data []byte) (int, error) {
	w.writtenBytes += int64(len(data))
	elapsed := time.Since(w.startTime)
	if w.writtenBytes < w.size && float64(w.writtenBytes)/float64(w.size) < (elapsed-sampleDuration).Seconds()/w.limit.Seconds() {
		return 0, errSlowLAN
	}
	return w.Writer.Write(data)
}
