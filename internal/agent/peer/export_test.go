package peer

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

var ReadObjectsRoute = readObjectsRoute

// ServeUnverified makes m a faulty peer that sends whatever source holds. Call it before Run.
func (m *Mesh) ServeUnverified(source object.Source) {
	m.routes = http.NewServeMux()
	HandleStream(m, subscribeRoute, m.serveSubscription)
	HandleStream(m, readObjectsRoute, func(ctx context.Context, digests []object.Digest, output *protocol.ResponseStream) error {
		writer := NewCompressingWriter(output)
		return errors.Join(object.WriteStream(ctx, writer, source, digests...), writer.Flush())
	})
}

// DemoteMembers demotes every member for longer than a test runs.
func (m *Mesh) DemoteMembers() {
	for _, member := range m.Members() {
		m.setDemotion(member.Name, time.Now().Add(time.Hour))
	}
}

var AppendRawFrame = appendRawFrame

// LimitWatchers makes every mesh of this process treat its site as large, and as idle from the start.
func LimitWatchers(count int) { maxSmallSiteMemberCount, watcherCount, activePeriod = count, count, 0 }

// HasUnwatchedLeader reports whether a leader sends m rare heartbeats.
func (m *Mesh) HasUnwatchedLeader() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, member := range m.members {
		if member.isUnwatchedLeader {
			return true
		}
	}
	return false
}
