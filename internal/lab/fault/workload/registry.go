package workload

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"os"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wisp-registry/wisp/internal/lab/history"
	"github.com/wisp-registry/wisp/internal/lab/testbed"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/transport"
)

// attemptTimeout bounds one request to one node.
const attemptTimeout = 3 * time.Second

// Mix is the number of concurrent registry clients of each type.
type Mix struct {
	// TagReadersPerNode each read through one fixed node.
	TagReadersPerNode int
	TagWriters        int
	Pushers           int
	OCIPushers        int
	Collectors        int
	// LeaseClients compete for the lease of one site.
	LeaseClients int
}

// DefaultMix has at least two clients of each type that can race with itself.
var DefaultMix = Mix{TagReadersPerNode: 2, TagWriters: 2, Pushers: 3, OCIPushers: 2, Collectors: 2, LeaseClients: 2}

// Config configures a Registry.
type Config struct {
	// Admin sets WISP_REGISTRY, WISP_CA_FILE and WISP_TOKEN, which has the admin scope.
	Admin    testbed.Client
	Recorder *history.Recorder
	// EdgeEndpoints, unless empty, makes each lease client also request segments from them.
	EdgeEndpoints []string
	// HasDatagramCredits makes each lease client also request segments over UDP, from nodes and edges.
	HasDatagramCredits bool
	// Directory receives temporary images.
	Directory string
	Seed      uint64
	Mix       Mix
	// HasEdits adds edited, renamed, similar and compressed files to the builds of each site.
	HasEdits bool
	// HasRetention sets a policy that keeps every version for 90 days. Sites also supersede builds that they are
	// downloading, and collect under a policy that keeps only one unused version.
	HasRetention bool
	// HasOverlap releases a second build during every update of a site, instead of during one in ten.
	HasOverlap bool
	// HasPauses makes each release a staged rollout that is paused and resumed.
	HasPauses  bool
	ReleaseMix ReleaseMix
	// ConstantFileCount is the number of empty files that every build of a site contains.
	ConstantFileCount int
}

// Registry is the workload of a cluster in which no other client writes. Histories name the nodes node1,
// node2 and so on, in the order of WISP_REGISTRY.
type Registry struct {
	Config
	// Pushes reports the phases of the pushers.
	Pushes    PhaseEvents
	endpoints []string
	transport *http.Transport
	// anchors are the versions that tag writers use. Nothing deletes them.
	anchors []protocol.Reference
}

// NewRegistry pushes the initial versions. The caller must call Close.
func NewRegistry(ctx context.Context, config Config) (*Registry, error) {
	authorities, err := os.ReadFile(config.Admin.GetVariable("WISP_CA_FILE"))
	if err != nil {
		return nil, err
	}
	roots, err := transport.ParseAuthorities(authorities)
	if err != nil {
		return nil, err
	}
	config.Admin = config.Admin.WithEnvironment("XDG_CACHE_HOME="+config.Directory, "TMPDIR="+config.Directory)
	r := &Registry{Config: config, endpoints: strings.Split(config.Admin.GetVariable("WISP_REGISTRY"), ",")}
	r.transport = &http.Transport{
		DialContext: config.Admin.DialContext, TLSClientConfig: &tls.Config{RootCAs: roots}, TLSHandshakeTimeout: attemptTimeout,
		ForceAttemptHTTP2: true, HTTP2: &http.HTTP2Config{SendPingTimeout: attemptTimeout, PingTimeout: attemptTimeout},
	}
	if r.HasRetention {
		if _, err := r.Admin.RunCommand(ctx, "retention", "set", "*", "--keep-days", "90"); err != nil {
			return r, err
		}
	}
	return r, r.pushAnchors(ctx)
}

// ReplaceToken sets the admin token of a new cluster. No client may run meanwhile.
func (r *Registry) ReplaceToken(token string) {
	r.Admin = r.Admin.WithEnvironment("WISP_TOKEN=" + token)
}

// Close closes the connections to the registry.
func (r *Registry) Close() { r.transport.CloseIdleConnections() }

// RoundTrip implements http.RoundTripper. A request uses the token in its context, or else the admin token.
func (r *Registry) RoundTrip(request *http.Request) (*http.Response, error) {
	token, found := request.Context().Value(tokenKey{}).(string)
	if !found {
		token = r.Admin.GetVariable("WISP_TOKEN")
	}
	request.Header.Set("Authorization", "Bearer "+token)
	return r.transport.RoundTrip(request)
}

type tokenKey struct{}

// RunClients starts operations until load ends, and returns when all have finished.
func (r *Registry) RunClients(ctx, load context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	load, cancel := context.WithCancel(load)
	defer context.AfterFunc(ctx, cancel)()
	defer cancel()
	startWorkers := func(role string, count int, run func(*worker, context.Context, context.Context) error) {
		for index := range count {
			group.Go(func() error { return run(r.newWorker(fmt.Sprintf("%s%d", role, index+1), index), ctx, load) })
		}
	}
	startWorkers("reader", r.Mix.TagReadersPerNode*len(r.endpoints), (*worker).runTagReader)
	startWorkers("writer", r.Mix.TagWriters, (*worker).runTagWriter)
	startWorkers("pusher", r.Mix.Pushers, (*worker).runPusher)
	startWorkers("oci-pusher", r.Mix.OCIPushers, (*worker).runOCIPusher)
	startWorkers("collector", r.Mix.Collectors, (*worker).runCollector)
	startWorkers("challenger", r.Mix.LeaseClients, (*worker).runLeaseClient)
	return group.Wait()
}

// WaitUntilHealthy records a recovery that ends when "wisp cluster status" succeeds.
func (r *Registry) WaitUntilHealthy(ctx context.Context) error {
	return r.WaitForCommand(ctx, "cluster", "status")
}

// WaitForCommand records a recovery that ends when the admin's command succeeds.
func (r *Registry) WaitForCommand(ctx context.Context, arguments ...string) error {
	return r.recordCommandWait(ctx, history.KindRecovery, arguments...)
}

// AuditFinalState ends a history, after all faults have ended.
func (r *Registry) AuditFinalState(ctx context.Context) error {
	if err := r.newWorker("auditor", 0).finalizeTags(ctx); err != nil {
		return err
	}
	if err := r.AuditAnchors(ctx); err != nil {
		return err
	}
	if err := r.AuditStorage(ctx); err != nil {
		return err
	}
	return r.WaitUntilHealthy(ctx)
}

// AuditStorage records an audit that ends when "wisp fsck" has read every version.
func (r *Registry) AuditStorage(ctx context.Context) error {
	return r.recordCommandWait(ctx, history.KindAudit, "fsck")
}

func (r *Registry) recordCommandWait(ctx context.Context, kind history.Kind, arguments ...string) error {
	return RecordWait(ctx, r.Recorder, history.Operation{Kind: kind, Client: strings.Join(arguments, "-")}, func(ctx context.Context) error {
		_, err := r.Admin.RunCommand(ctx, arguments...)
		return err
	})
}

// invokeOnce sends one request to the worker's current node.
func invokeOnce[Request, Response any](ctx context.Context, w *worker, route protocol.Route[Request, Response], request Request) (Response, error) {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	return route.Invoke(ctx, w.Registry, w.endpoints[w.nodeIndex], request)
}

// invokeUntilDefinite repeats a request on one node after another until its outcome is definite.
func invokeUntilDefinite[Request, Response any](ctx context.Context, w *worker, route protocol.Route[Request, Response], request Request) (response Response, err error) {
	waitErr := waitForRecovery(ctx, func(ctx context.Context) error {
		w.selectNextNode()
		response, err = invokeOnce(ctx, w, route, request)
		if errors.As(err, new(*protocol.Error)) && !protocol.IsRetryable(err) {
			return nil
		}
		return err
	})
	if waitErr != nil {
		return response, waitErr
	}
	return response, err
}
