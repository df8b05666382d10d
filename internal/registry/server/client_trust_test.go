package server_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/credentials"
	"github.com/wisp-registry/wisp/internal/registry/server/servertest"
)

// startModifiedEdge serves handler with the certificate of a new edge. handler gets a proxy to the real edge.
func startModifiedEdge(t *testing.T, cluster *servertest.Cluster, handler func(*credentials.Node, http.Handler) http.Handler) (endpoint string) {
	edge := cluster.AddEdge("edge1")
	keys, err := credentials.LoadEdge(filepath.Dir(cluster.Directory.ConfigPath("edge1")))
	require.NoError(t, err)
	target, err := url.Parse(edge.Endpoint)
	require.NoError(t, err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.Transport = &http.Transport{TLSClientConfig: &tls.Config{RootCAs: cluster.Roots}, DisableKeepAlives: true}

	server := httptest.NewUnstartedServer(handler(keys, proxy))
	server.TLS, server.EnableHTTP2, server.Config.ErrorLog = keys.NewServerTLSConfig(), true, log.New(io.Discard, "", 0)
	server.StartTLS()
	t.Cleanup(server.Close)
	return server.URL
}

func newCommandClient(t *testing.T, cluster *servertest.Cluster, token string, endpoints ...string) *client.Client {
	registry, err := client.New(client.Config{Endpoints: endpoints, Token: token, Roots: cluster.Roots, ProtectsAdminToken: true, RetryTimeout: -time.Second})
	require.NoError(t, err)
	t.Cleanup(registry.Close)
	return registry
}

func TestEdgeDoesNotSeeAnAdminToken(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 1)
	unmarkedToken, pushToken, unknownToken := cluster.CreateToken(protocol.ScopeAdmin, ""), cluster.CreateToken(protocol.ScopePush, ""), protocol.GenerateToken()
	var seenHeaders sync.Map
	var forgery atomic.Value
	edge := startModifiedEdge(t, cluster, func(_ *credentials.Node, proxy http.Handler) http.Handler {
		return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			seenHeaders.Store(request.Header.Get("Authorization"), true)
			switch forgery.Load() {
			case "no attestation":
				_, _ = writer.Write(protocol.Marshal(protocol.CredentialClass{Query: protocol.CredentialQuery{Hash: protocol.HashToken(unmarkedToken)}}))
				return
			case "no route":
				http.NotFound(writer, request)
				return
			case "other token":
				request.Body = io.NopCloser(bytes.NewReader(protocol.Marshal(protocol.CredentialQuery{Hash: protocol.HashToken(pushToken)})))
			}
			proxy.ServeHTTP(writer, request)
		})
	})
	listTags := func(token string, endpoints ...string) error {
		_, err := client.Call(t.Context(), newCommandClient(t, cluster, token, endpoints...), protocol.ListTags, protocol.ListRequest{})
		return err
	}

	for _, token := range []string{cluster.AdminToken, unmarkedToken} {
		assert.ErrorContains(t, listTags(token, edge), "must not see an admin token")
		assert.NoError(t, listTags(token, edge, cluster.Endpoints[0]))
	}
	assert.ErrorIs(t, listTags(unknownToken, edge), protocol.ErrUnknownToken)
	assert.NoError(t, listTags(pushToken, edge))
	for _, name := range []string{"no attestation", "no route", "other token"} {
		forgery.Store(name)
		assert.ErrorContains(t, listTags(unmarkedToken, edge), "attests its scope", name)
		assert.NoError(t, listTags(unmarkedToken, edge, cluster.Endpoints[0]), name)
	}
	for _, token := range []string{cluster.AdminToken, unmarkedToken, unknownToken} {
		_, isSeen := seenHeaders.Load("Bearer " + token)
		assert.False(t, isSeen, token)
	}
}

func TestRemovalQueryLeavesTheEdgesCertificateOnItsConnection(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 3)
	unmarkedToken := cluster.CreateToken(protocol.ScopeAdmin, "")
	var seenHeaders sync.Map
	edge := startModifiedEdge(t, cluster, func(_ *credentials.Node, proxy http.Handler) http.Handler {
		return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			seenHeaders.Store(request.Header.Get("Authorization"), true)
			proxy.ServeHTTP(writer, request)
		})
	})
	for _, token := range []string{cluster.AdminToken, unmarkedToken} {
		for range 16 { // Each client has another order of the endpoints.
			registry, err := client.New(client.Config{
				Endpoints: append([]string{edge, edge, edge}, cluster.Endpoints...), Token: token, Roots: cluster.Roots,
				ProtectsAdminToken: true, IsCommand: true, RemovalQueryTimeout: time.Minute,
			})
			require.NoError(t, err)
			_, err = client.Call(t.Context(), registry, protocol.ListTags, protocol.ListRequest{})
			registry.Close()
			require.NoError(t, err)
		}
		_, isSeen := seenHeaders.Load("Bearer " + token)
		require.False(t, isSeen)
	}
}

func TestAdminTokenWaitsOnlyForEndpointsThatMayBeCoreNodes(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 1)
	edge := cluster.AddEdge("edge1").Endpoint
	listTags := func(retryTimeout time.Duration, endpoints ...string) error {
		registry, err := client.New(client.Config{
			Endpoints: endpoints, Token: cluster.AdminToken, Roots: cluster.Roots, ProtectsAdminToken: true, IsCommand: true, RetryTimeout: retryTimeout,
		})
		require.NoError(t, err)
		defer registry.Close()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, err = client.Call(ctx, registry, protocol.ListTags, protocol.ListRequest{})
		require.NoError(t, ctx.Err())
		return err
	}
	require.ErrorContains(t, listTags(time.Hour, edge), "use the address of a core node")

	cluster.StopNode(0)
	require.ErrorContains(t, listTags(time.Second, edge, cluster.Endpoints[0]), "registry is unreachable")
}

func TestEdgeCannotReplaceTheKeysThatAClientLearns(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 1)
	forged := protocol.Marshal(protocol.Trust{ClusterID: "forged"})
	var forgery atomic.Value
	edge := startModifiedEdge(t, cluster, func(keys *credentials.Node, proxy http.Handler) http.Handler {
		return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path == protocol.ClassifyCredential.Path {
				proxy.ServeHTTP(writer, request)
				return
			}
			response, nonce := httptest.NewRecorder(), request.Header.Get(protocol.AttestationNonceHeader)
			if forgery.Load() == "earlier response" {
				request.Header.Set(protocol.AttestationNonceHeader, "earlier")
			}
			proxy.ServeHTTP(response, request)
			body, attestation := response.Body.Bytes(), response.Header().Get(protocol.AttestationHeader)
			switch forgery.Load() {
			case "no attestation":
				body, attestation = forged, ""
			case "other body":
				body = forged
			case "own attestation":
				body = forged
				attestation, _ = keys.AttestResponse(protocol.AttestedResponse{Path: request.URL.Path, Nonce: nonce, Body: body})
			}
			writer.Header().Set(protocol.AttestationHeader, attestation)
			_, _ = writer.Write(body)
		})
	})
	siteToken, pullToken := cluster.CreateToken(protocol.ScopeSite, "depot"), cluster.CreateToken(protocol.ScopePull, "")

	for _, name := range []string{"none", "no attestation", "other body", "own attestation", "earlier response"} {
		forgery.Store(name)
		_, trustErr := client.Call(t.Context(), newCommandClient(t, cluster, pullToken, edge), protocol.GetTrust, protocol.Empty{})
		_, enrollmentErr := client.Call(t.Context(), newCommandClient(t, cluster, siteToken, edge), protocol.Enroll, protocol.EnrollRequest{Robot: "picker"}.Sign(generateKey(t), siteToken))
		for _, err := range []error{trustErr, enrollmentErr} {
			if name == "none" {
				assert.NoError(t, err)
			} else {
				assert.ErrorContains(t, err, "refused the registry's keys", name)
			}
		}
	}
}

// startRemovedMachine returns the endpoint of the removed fourth node, which reports all others as removed.
func startRemovedMachine(t *testing.T) (cluster *servertest.Cluster, endpoint string, hasSeenToken *atomic.Bool) {
	cluster, hasSeenToken = servertest.Start(t, 4), new(atomic.Bool)
	removed := copyMachine(t, cluster, 3)
	removeNode(t, cluster, 3)
	for _, node := range cluster.Nodes[:3] {
		require.NoError(t, node.Metadata.Nodes.SyncRevokedKeys(t.Context()))
	}
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		hasSeenToken.CompareAndSwap(false, strings.Contains(request.Header.Get("Authorization"), cluster.AdminToken))
		if request.URL.Path == protocol.ClassifyCredential.Path {
			body := protocol.Marshal(protocol.CredentialClass{RevokedNumbers: []int{1, 2, 3}, HasRevokedNumbers: true})
			attestation, err := removed.credentials.AttestResponse(protocol.AttestedResponse{Path: request.URL.Path, Nonce: request.Header.Get(protocol.AttestationNonceHeader), Body: body})
			assert.NoError(t, err)
			writer.Header().Set(protocol.AttestationHeader, attestation)
			_, _ = writer.Write(body)
			return
		}
		protocol.WriteError(writer, protocol.Errorf(protocol.CodeForbidden, "removed"))
	}))
	server.TLS, server.EnableHTTP2, server.Config.ErrorLog = removed.credentials.NewServerTLSConfig(), true, log.New(io.Discard, "", 0)
	server.StartTLS()
	t.Cleanup(server.Close)
	return cluster, server.URL, hasSeenToken
}

func listTagsWithoutState(t *testing.T, cluster *servertest.Cluster, endpoints ...string) error {
	registry, err := client.New(client.Config{Endpoints: endpoints, Token: cluster.AdminToken, Roots: cluster.Roots, IsCommand: true, RemovalQueryTimeout: time.Minute})
	require.NoError(t, err)
	defer registry.Close()
	_, err = client.Call(t.Context(), registry, protocol.ListTags, protocol.ListRequest{})
	return err
}

func TestCommandWithoutStateLearnsOfARemovalFromItsOtherEndpoints(t *testing.T) {
	t.Parallel()
	cluster, removed, hasSeenToken := startRemovedMachine(t)
	for range 16 { // Each client has another order of the endpoints.
		require.NoError(t, listTagsWithoutState(t, cluster, removed, removed, cluster.Endpoints[0], cluster.Endpoints[1]))
	}
	require.False(t, hasSeenToken.Load())
}

// delayedWriter delays each write.
type delayedWriter struct {
	io.Writer
	delay time.Duration
}

func (w delayedWriter) Write(data []byte) (int, error) {
	time.Sleep(w.delay)
	return w.Writer.Write(data)
}

func TestCommandWithoutStateLearnsOfARemovalFromADistantNode(t *testing.T) {
	t.Parallel()
	const roundTrip, queryTimeout = 3 * time.Second, 5 * time.Second // The query takes two round trips after the TCP handshake.
	cluster, removed, hasSeenToken := startRemovedMachine(t)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	go func() {
		for accepted, err := listener.Accept(); err == nil; accepted, err = listener.Accept() {
			if dialed, err := net.Dial("tcp", strings.TrimPrefix(cluster.Endpoints[0], "https://")); err == nil {
				go func() { _, _ = io.Copy(dialed, accepted); _ = dialed.Close() }()
				go func() { _, _ = io.Copy(delayedWriter{accepted, roundTrip}, dialed); _ = accepted.Close() }()
			}
		}
	}()

	registry, err := client.New(client.Config{
		Endpoints: []string{removed, "https://" + listener.Addr().String()}, Token: cluster.AdminToken, Roots: cluster.Roots, IsCommand: true, RemovalQueryTimeout: queryTimeout,
	})
	require.NoError(t, err)
	defer registry.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 3*roundTrip)
	defer cancel()
	_, err = client.Call(ctx, registry, protocol.ListTags, protocol.ListRequest{})
	require.False(t, hasSeenToken.Load(), err)
}

func TestCommandWithoutStateLearnsOfARemovalThroughAnEdge(t *testing.T) {
	t.Parallel()
	cluster, removed, hasSeenToken := startRemovedMachine(t)
	edge := cluster.AddEdge("edge1").Endpoint
	for range 16 {
		require.NoError(t, listTagsWithoutState(t, cluster, removed, removed, edge))
	}
	require.False(t, hasSeenToken.Load())
}

func TestEdgeCannotReportACoreNodeAsRemoved(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 1)
	edge := startModifiedEdge(t, cluster, func(keys *credentials.Node, _ http.Handler) http.Handler {
		return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path != protocol.ClassifyCredential.Path {
				protocol.WriteError(writer, protocol.Errorf(protocol.CodeForbidden, "expected only queries"))
				return
			}
			body := protocol.Marshal(protocol.CredentialClass{RevokedNumbers: []int{1}, HasRevokedNumbers: true})
			attestation, _ := keys.AttestResponse(protocol.AttestedResponse{Path: request.URL.Path, Nonce: request.Header.Get(protocol.AttestationNonceHeader), Body: body})
			writer.Header().Set(protocol.AttestationHeader, attestation)
			_, _ = writer.Write(body)
		})
	})
	registry, err := client.New(client.Config{
		Endpoints: []string{edge, cluster.Endpoints[0]}, Token: cluster.AdminToken, Roots: cluster.Roots, ProtectsAdminToken: true, IsCommand: true, RemovalQueryTimeout: time.Minute,
	})
	require.NoError(t, err)
	defer registry.Close()
	_, err = client.Call(t.Context(), registry, protocol.ListTags, protocol.ListRequest{})
	require.NoError(t, err)
}

// The command has the inputs that it had before the removal, or that it has beside the last node of a forced quorum.
func TestKnownIssueRemovedMachineAtTheOnlyAnsweringEndpointGetsTheToken(t *testing.T) {
	t.Parallel()
	cluster, removed, hasSeenToken := startRemovedMachine(t)
	require.Error(t, listTagsWithoutState(t, cluster, removed))
	testenv.ExpectFailure(t, !hasSeenToken.Load(), "the removed machine receives the token")
}

func TestReplacedMachineAtItsSuccessorsAddressGetsNoRaftRequest(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 3)
	old := copyMachine(t, cluster, 2)
	cluster.StopNode(2)
	require.NoError(t, replaceNode(t, cluster, "node3"))
	cluster.DataDirectories[2] += "-successor"
	cluster.StartStoppedNodes()
	cluster.StopNode(2)

	var requestCount, closedCount atomic.Int64
	server := &http.Server{
		Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			requestCount.Add(1)
			writer.Header().Set("Connection", "close")
			http.NotFound(writer, request)
		}),
		ConnState: func(_ net.Conn, state http.ConnState) {
			if state == http.StateClosed {
				closedCount.Add(1)
			}
		},
		ErrorLog: log.New(io.Discard, "", 0),
	}
	tlsConfig := old.credentials.NewServerTLSConfig()
	tlsConfig.NextProtos = nil
	listener, err := tls.Listen("tcp", cluster.Configs[2].RaftListen, tlsConfig)
	require.NoError(t, err)
	go func() { _ = server.Serve(listener) }()
	defer server.Close()

	testenv.WaitUntil(t, func() bool { return closedCount.Load() >= 4 })
	require.Zero(t, requestCount.Load())
}
