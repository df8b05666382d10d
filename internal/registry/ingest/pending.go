package ingest

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/wisp-registry/wisp/internal/registry/packstore"
	"github.com/wisp-registry/wisp/internal/transport"
)

// maxPendingTime limits how long the uploads of a connection that neither commits nor closes are held.
const maxPendingTime = 6 * time.Hour

// pendingUploads keeps the Writers of a connection open until it commits a version or closes. Collections
// therefore skip a push in progress, and free an abandoned one at once. This affects only efficiency.
type pendingUploads struct {
	mutex sync.Mutex
	// pushes is keyed by the result of transport.GetConnectionLifetime.
	pushes map[context.Context]*pendingPush
}

type pendingPush struct {
	lifetime context.Context
	release  context.CancelFunc
	writers  []*packstore.Writer
}

// holdWriter takes ownership of writer.
func (p *pendingUploads) holdWriter(ctx context.Context, writer *packstore.Writer) {
	connection, found := transport.GetConnectionLifetime(ctx)
	if !found {
		writer.Close()
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	maps.DeleteFunc(p.pushes, func(_ context.Context, push *pendingPush) bool { return push.lifetime.Err() != nil })
	if p.pushes[connection] == nil {
		push := &pendingPush{}
		push.lifetime, push.release = context.WithTimeout(connection, maxPendingTime)
		p.pushes[connection] = push
	}
	context.AfterFunc(p.pushes[connection].lifetime, writer.Close)
	p.pushes[connection].writers = append(p.pushes[connection].writers, writer)
}

// releaseWriters closes the Writers of the connection of ctx before it returns.
func (p *pendingUploads) releaseWriters(ctx context.Context) {
	connection, _ := transport.GetConnectionLifetime(ctx)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if push := p.pushes[connection]; push != nil {
		for _, writer := range push.writers {
			writer.Close()
		}
		push.release()
	}
}
