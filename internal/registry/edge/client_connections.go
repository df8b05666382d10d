package edge

// A core node holds the uploads of a push until its connection commits or closes. An edge shares its own connections among
// clients, so it names the client's connection in each request of a push, and reports when that closes.

import (
	"context"
	"crypto/rand"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/transport"
)

const (
	closeReportTimeout = 10 * time.Second
	// maxClientLifetime ends a connection whose closing was not reported.
	maxClientLifetime = 12 * time.Hour
)

var pushPaths = []string{protocol.UploadObjects.Path, protocol.JoinChunks.Path, protocol.BuildRelease.Path, protocol.CommitVersion.Path}

// setConnectionHeader replaces connectionHeader in a request that f forwards.
func (f *forwarder) setConnectionHeader(request *http.Request) {
	request.Header.Del(connectionHeader)
	lifetime, found := transport.GetConnectionLifetime(request.Context())
	if !found || !slices.Contains(pushPaths, request.URL.Path) {
		return
	}
	connectionID, isKnown := f.connectionIDs.LoadOrStore(lifetime, rand.Text())
	request.Header.Set(connectionHeader, connectionID.(string))
	if !isKnown {
		context.AfterFunc(lifetime, func() {
			f.connectionIDs.Delete(lifetime)
			f.reportClosedConnection(connectionID.(string))
		})
	}
}

func (f *forwarder) reportClosedConnection(connectionID string) {
	ctx, cancel := context.WithTimeout(f.cores.lifetime, closeReportTimeout)
	defer cancel()
	var running sync.WaitGroup
	for _, core := range f.cores.listUpstreams() {
		running.Go(func() {
			_, _ = callUpstream(ctx, core, closeConnection, connectionID) // A failure only delays a collection.
		})
	}
	running.Wait()
}

// clientConnections has, on a core node, the connections that edges have named. The zero value is empty.
type clientConnections struct {
	mutex       sync.Mutex
	connections map[string]*clientConnection
}

type clientConnection struct {
	lifetime context.Context
	cancel   context.CancelFunc
}

// withClientLifetime returns request with the lifetime of the connection that it names, if any. That ends at the latest
// with edgeLifetime.
func (c *clientConnections) withClientLifetime(edgeLifetime context.Context, request *http.Request) *http.Request {
	connectionID := request.Header.Get(connectionHeader)
	if connectionID == "" {
		return request
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	connection := c.connections[connectionID]
	if connection == nil {
		connection = &clientConnection{}
		connection.lifetime, connection.cancel = context.WithTimeout(edgeLifetime, maxClientLifetime)
		if c.connections == nil {
			c.connections = map[string]*clientConnection{}
		}
		c.connections[connectionID] = connection
		context.AfterFunc(connection.lifetime, func() {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			delete(c.connections, connectionID)
		})
	}
	return request.WithContext(transport.WithConnectionLifetime(request.Context(), connection.lifetime))
}

func (c *clientConnections) closeConnection(_ context.Context, connectionID string) (protocol.Empty, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if connection := c.connections[connectionID]; connection != nil {
		connection.cancel()
	}
	return protocol.Empty{}, nil
}
