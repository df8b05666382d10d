package client

import (
	"context"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/wisp-registry/wisp/internal/base/detach"
	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
	"github.com/wisp-registry/wisp/internal/registry/standby"
	"github.com/wisp-registry/wisp/internal/transport"
)

// openSessionWithStandby returns an idle session, the relays of its two nodes by endpoint, and the number of running
// protocol.WatchNodes requests. The first standby connection is refused, as by a node that is joining.
func openSessionWithStandby(t *testing.T) (*Session, map[string]*relay, *atomic.Int32) {
	routes := http.NewServeMux()
	server := startServer(t, routes, "127.0.0.1:0")
	nodes := map[string]*relay{}
	for range 2 {
		node := startRelay(t, server.Listener.Addr().String())
		nodes["https://"+node.address] = node
	}
	endpoints := slices.Collect(maps.Keys(nodes))
	tlsConfig := transport.NewTLSConfig()
	tlsConfig.RootCAs = newPool(server.Certificate())
	service, stop := standby.NewService(standby.Config{
		Transport: transport.NewTransport(tlsConfig), ListNodes: func(context.Context) (metadata.Topology, error) {
			return metadata.Topology{{Endpoint: endpoints[0]}, {Endpoint: endpoints[1]}}, nil
		},
	})
	t.Cleanup(stop)

	var pingCount, watcherCount atomic.Int32
	var sessionHost atomic.Value
	var hasRefused atomic.Bool
	routes.HandleFunc(protocol.OpenSession.Pattern(), func(writer http.ResponseWriter, request *http.Request) {
		sessionHost.Store(request.Host)
		protocol.NewRawHandler(serveIdleSession).ServeHTTP(writer, request)
	})
	routes.HandleFunc(protocol.Ping.Pattern(), func(writer http.ResponseWriter, _ *http.Request) {
		pingCount.Add(1)
		_, _ = writer.Write(protocol.Marshal(protocol.Empty{})) // A failure is that of the node.
	})
	routes.HandleFunc(protocol.WatchNodes.Pattern(), func(writer http.ResponseWriter, request *http.Request) {
		if request.Host != sessionHost.Load() && !hasRefused.Swap(true) {
			protocol.WriteError(writer, protocol.Errorf(protocol.CodeUnavailable, "the node is joining"))
			return
		}
		watcherCount.Add(1)
		defer detach.CleanUp(request.Context(), func() { watcherCount.Add(-1) })
		service.NewHandler().ServeHTTP(writer, request)
	})

	client := newTestClient(t, server, endpoints...)
	session, err := client.OpenSession(t.Context(), protocol.LeaseRequest{})
	require.NoError(t, err)
	t.Cleanup(session.Close)
	require.Eventually(t, func() bool { return watcherCount.Load() == 2 && pingCount.Load() > 8 }, minStandbyRetryDelay, 5*time.Millisecond)
	return session, nodes, &watcherCount
}

func TestIdleSessionAbandonsStandbyNodeThatLosesPower(t *testing.T) {
	t.Parallel()
	session, nodes, watcherCount := openSessionWithStandby(t)
	delete(nodes, session.connection.baseURL)
	for _, node := range nodes {
		node.droppedCount.Store(1 << 20)
	}
	testenv.WaitUntil(t, func() bool { return watcherCount.Load() < 2 })
	require.True(t, session.connection.isOpen())
}

func TestIdleSessionEndsSoonAfterItsNodeLosesPower(t *testing.T) {
	t.Parallel()
	session, nodes, _ := openSessionWithStandby(t)
	nodes[session.connection.baseURL].droppedCount.Store(1 << 20)
	_, err := session.Receive()
	require.Error(t, err)
	require.ErrorIs(t, context.Cause(session.connection.lifetime), errNoResponse, "only the 80 s ping detected the failure")
}

// serveAtRate answers each request with a megabyte, at bytesPerSecond in total.
func serveAtRate(bytesPerSecond float64) http.HandlerFunc {
	limiter := rate.NewLimiter(rate.Limit(bytesPerSecond), 1e6)
	return func(writer http.ResponseWriter, request *http.Request) {
		if limiter.WaitN(request.Context(), 1e6) == nil {
			_, _ = writer.Write(make([]byte, 1e6)) // The client reports a failure.
		}
	}
}

func TestLargeTransferLeavesSlowNode(t *testing.T) {
	t.Parallel()
	for _, rates := range [][2]float64{{6e6, 36e6}, {36e6, 6e6}, {11e6, 6e6}} {
		t.Run(fmt.Sprint(rates), func(t *testing.T) {
			t.Parallel()
			var hasSwitched atomic.Bool
			handlers, firstAddress := [2]http.Handler{serveAtRate(rates[0]), serveAtRate(rates[1])}, new(atomic.Value)
			waitForEncoding := sync.OnceFunc(func() { time.Sleep(measurementTime * 3 / 4) }) // It must not count as the first node's rate.
			server := startServer(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				if request.URL.Path == "/" {
					waitForEncoding()
				}
				if firstAddress.CompareAndSwap(nil, request.Host); firstAddress.Load() == request.Host {
					handlers[0].ServeHTTP(writer, request)
				} else {
					hasSwitched.CompareAndSwap(false, request.URL.Path == "/")
					handlers[1].ServeHTTP(writer, request)
				}
			}), "127.0.0.1:0")
			client := newTestClient(t, server, server.URL, "https://"+startRelay(t, server.Listener.Addr().String()).address)

			ctx, cancel := context.WithCancel(t.Context())
			var group errgroup.Group
			for range 4 {
				group.Go(func() (err error) {
					for err == nil {
						err = client.Do(ctx, "/", func() io.Reader { return strings.NewReader("") }, func(input io.Reader) error {
							_, err := io.Copy(io.Discard, input)
							return err
						})
					}
					return err
				})
			}

			isFirstSlow := rates[0] < rates[1]
			testenv.WaitUntil(t, func() bool {
				if !isFirstSlow && rates[0] < slowFactor*rates[1] { // Neither node counts as failed.
					wasSwitched := hasSwitched.Load()
					current, err := client.getConnection(ctx)
					return wasSwitched && err == nil && current.target.address == firstAddress.Load()
				}
				targets, _, _ := client.endpoints.readTargets()
				return slices.ContainsFunc(targets, func(candidate target) bool {
					return time.Since(candidate.getFailureTime()) < time.Second && (candidate.address == firstAddress.Load()) == isFirstSlow
				})
			})
			current, err := client.getConnection(ctx)
			require.NoError(t, err)
			require.Equal(t, isFirstSlow, current.target.address != firstAddress.Load())
			cancel()
			require.ErrorIs(t, group.Wait(), context.Canceled)
		})
	}
}
