package server_test

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/server/servertest"
)

// routesWithoutRequestID are all routes for tokens that writeCases omits.
var routesWithoutRequestID = []string{
	// They only read, or fill caches.
	"ping", "node/readiness", "resolve", "tags/withdrawals", "trust", "trust/chain", "trust/revoked-nodes", "tags/list", "tags/history", "tags/describe", "images/list", "diff", "tokens/list", "audit",
	"cluster/status", "cluster/check-metadata", "fsck", "retention/list", "fleet/status", "rollout/status", "rollout/check-soak", "backup/metadata", "backup/objects",
	"backup/confirm", "backup/pin", "plan", "plan/compare", "plan/get", "descriptor", "page", "manifest-diff", "segments", "channel", "lease/check", "standby", "standby/heartbeats", "push/missing",
	"robots/related", "uplink/usage", "events", "images/files", "fleet/find", "fleet/find/start", "webhooks/list", "activation/list", "activation/revisions",
	"jobs/poll", "backup/pack", "diff/start", "fsck/start",
	"oidc/list", "login/begin", "login/cache-secret", "tokens/classify",
	// They store content that nothing references.
	"push/upload", "push/join", "push/prepare", "push/release", "backup/import-pack",
	// Epochs and step numbers order their writes, and a collection may run at any time.
	"session", "backup/restore", "gc/run", "gc/run/start",
	// A token's hash and its expiry time identify their writes: see TestDelayedDuplicatesOfALoginHaveNoEffect.
	"login/exchange", "login/renew",
	// A released slot ID is never granted again.
	"activation/permit",
	// Nothing undoes their writes.
	"tokens/confirm", "cluster/key-numbers", "trust/return", "tags/return-withdrawals", "backup/confirm-restore", "push/site-data",
}

// writeFixture sends the requests of clients to a node through a proxy that keeps the latest.
type writeFixture struct {
	*servertest.Cluster
	t *testing.T
	// token sends the write under test.
	token  string
	proxy  *httptest.Server
	latest atomic.Pointer[capturedRequest]
	// afterAuthentication, unless nil, runs once, when the node first reads a request's body.
	afterAuthentication atomic.Pointer[func()]
}

type capturedRequest struct {
	*http.Request
	body []byte
}

func newWriteFixture(t *testing.T, cluster *servertest.Cluster) *writeFixture {
	f := &writeFixture{Cluster: cluster, t: t, token: cluster.CreateToken(protocol.ScopeAdmin, "")}
	f.proxy = httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, err := io.ReadAll(request.Body)
		assert.NoError(t, err)
		captured := &capturedRequest{request.Clone(t.Context()), body}
		if request.URL.Path != protocol.Ping.Path {
			f.latest.Store(captured)
		}
		f.serveRequest(writer, captured)
	}))
	f.proxy.EnableHTTP2 = true
	f.proxy.StartTLS()
	t.Cleanup(f.proxy.Close)
	return f
}

func (f *writeFixture) serveRequest(writer http.ResponseWriter, captured *capturedRequest) {
	request := captured.Clone(f.t.Context())
	request.TLS, request.Body = &tls.ConnectionState{}, io.NopCloser(io.MultiReader(f, bytes.NewReader(captured.body)))
	f.Nodes[0].GetServiceRouter().ServeHTTP(writer, request)
}

// Read calls afterAuthentication, and returns no data.
func (f *writeFixture) Read([]byte) (int, error) {
	if hook := f.afterAuthentication.Swap(nil); hook != nil {
		(*hook)()
	}
	return 0, io.EOF
}

// bindWrite returns a function that calls route with f.token through the proxy.
func bindWrite[Request, Response any](f *writeFixture, route protocol.Route[Request, Response], request Request) func() error {
	return func() error {
		roots := x509.NewCertPool()
		roots.AddCert(f.proxy.Certificate())
		registry, err := client.New(client.Config{Endpoints: []string{f.proxy.URL}, Token: f.token, Roots: roots})
		require.NoError(f.t, err)
		defer registry.Close()
		_, err = client.Call(f.t.Context(), registry, route, request)
		return err
	}
}

// readState returns the records that the writes of writeCases change.
func (f *writeFixture) readState() map[string]string {
	store := f.Nodes[0].Metadata
	records, err := store.Backups.ExportRecords(f.t.Context())
	assert.NoError(f.t, err)
	nodes, err := store.Nodes.ListNodes(f.t.Context())
	assert.NoError(f.t, err)
	state := map[string]string{"nodes": string(protocol.Marshal(nodes))}
	for _, record := range records {
		table, _, _ := strings.Cut(record.Key, "/")
		if slices.Contains([]string{"tags", "versions", "tokens", "oidc-rules", "robots", "site-access", "site-activation", "site-uplinks", "webhooks", "retention", "collection-schedule"}, table) {
			state[record.Key] = string(record.Value)
		}
	}
	return state
}

func TestEveryRouteIsClassifiedForDelayedRequests(t *testing.T) {
	t.Parallel()
	classified := slices.AppendSeq(slices.Clone(routesWithoutRequestID), maps.Keys(writeCases))
	for pattern := range readCredentialTable(t) { // TestEveryRouteMatchesTheDocumentedCredentials compares it with the router.
		if name, isNative := strings.CutPrefix(pattern, http.MethodPost+" "+protocol.PathPrefix); isNative {
			assert.Contains(t, classified, name, "add the route to writeCases or routesWithoutRequestID")
		}
	}
}

func TestDelayedDuplicateOfEveryWriteHasNoEffect(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 3)
	for _, name := range slices.Sorted(maps.Keys(writeCases)) {
		t.Run(name, func(t *testing.T) {
			f := newWriteFixture(t, cluster)
			write := writeCases[name](f)
			if err := write.send(); write.expectedRefusal == "" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, write.expectedRefusal)
			}
			write.supersede()

			expected := f.readState()
			response := httptest.NewRecorder()
			f.serveRequest(response, f.latest.Load())
			require.Equal(t, expected, f.readState())
			if strings.HasPrefix(name, "cluster/") { // The check of key numbers also refuses a duplicate, and would hide a missing request ID.
				require.Equal(t, http.StatusOK, response.Code, response.Body.String())
			}
		})
	}
}

func TestNoWriteCommitsAfterRevocationOfItsToken(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 3)
	for _, name := range slices.Sorted(maps.Keys(writeCases)) {
		if strings.Contains(name, " ") || name == "identity/renew" { // A variant of a route, or a route without a token.
			continue
		}
		t.Run(name, func(t *testing.T) {
			f := newWriteFixture(t, cluster)
			write, expected := writeCases[name](f), make(chan map[string]string, 1)
			f.afterAuthentication.Store(new(func() {
				assert.NoError(t, f.Nodes[1].Metadata.Tokens.RevokeToken(t.Context(), newRevokeRequest(f.token)))
				expected <- f.readState()
			}))
			require.ErrorContains(t, write.send(), "is revoked")
			require.Equal(t, <-expected, f.readState())
		})
	}
}
