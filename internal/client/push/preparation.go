package push

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// defaultMaxReadAge is how long after its end the reads of a preparation, or of an attempt of the commit, count for the next attempt.
const defaultMaxReadAge = time.Minute

// minAnnouncedSize is the size of the missing files from which their upload takes longer than a separate batch of pages.
const minAnnouncedSize = 2 * minBatchSize

// preparation is a call of protocol.PrepareCommit that runs beside the scan and the upload.
type preparation struct {
	requestID string
	cancel    context.CancelFunc
	// endTime is nil while the call runs.
	endTime atomic.Pointer[time.Time]
}

func startPreparation(ctx context.Context, registry *client.Client, target protocol.Reference) *preparation {
	p := &preparation{requestID: protocol.GenerateRequestID()}
	ctx, p.cancel = context.WithCancel(ctx)
	go func() {
		// After a failure, as with a node of release 3, the commit reads everything itself.
		_, _ = client.Call(ctx, registry, protocol.PrepareCommit, protocol.PrepareRequest{RequestID: p.requestID, Target: target})
		p.endTime.Store(new(time.Now()))
	}()
	return p
}

// announceVersion lets the registry validate version, whose pages it has, while the files are uploaded.
func (s *session) announceVersion(ctx context.Context) {
	request := protocol.PrepareRequest{RequestID: s.preparation.requestID, Target: s.target, Version: s.imported.Version}
	go func() {
		_, _ = client.Call(ctx, s.registry, protocol.PrepareCommit, request) // After a failure, the commit starts the encoders.
	}()
}

// selectRequestID returns the ID for all attempts of the commit. A new one makes the registry read every replica again.
func (p *preparation) selectRequestID() string {
	if endTime := p.endTime.Load(); endTime != nil && time.Since(*endTime) > defaultMaxReadAge {
		return protocol.GenerateRequestID()
	}
	return p.requestID
}
