package cluster

// A member of an external etcd whose disk hangs keeps its connections and watches open, and delivers nothing.

import (
	"context"
	"errors"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/wisp-registry/wisp/internal/notify"
)

var errNoExternalQuorum = errors.New("no quorum: no member of the external etcd answers this node")

// endpointProbe reads through one endpoint of an external etcd.
type endpointProbe struct {
	endpoint string
	client   *clientv3.Client
	timer    probeTimer
}

func (p *endpointProbe) runProbes(ctx context.Context) {
	for err := ctx.Err(); err == nil; err = notify.Sleep(ctx, readProbeInterval) {
		p.timer.startProbe()
		attempt, cancel := context.WithTimeout(ctx, stallTimeout)
		_, err := p.client.Get(attempt, "\x00", clientv3.WithCountOnly())
		cancel()
		if err == nil || errors.Is(err, rpctypes.ErrPermissionDenied) { // etcd checks permissions after it has confirmed the quorum.
			p.timer.stopProbe()
		}
	}
}

// endpointPeriod ends when an endpoint that was in use stops answering.
type endpointPeriod struct {
	lifetime context.Context
	end      context.CancelFunc
}

func (b *externalBackend) startPeriod() {
	lifetime, end := context.WithCancel(context.Background())
	if previous := b.period.Swap(&endpointPeriod{lifetime: lifetime, end: end}); previous != nil {
		previous.end()
	}
}

// limitToPeriod returns a context that also ends with the current period.
func (b *externalBackend) limitToPeriod(ctx context.Context) context.Context {
	ctx, cancel := context.WithCancel(ctx)
	unregister := context.AfterFunc(b.period.Load().lifetime, cancel)
	context.AfterFunc(ctx, func() { unregister() })
	return ctx
}

// listAnsweringEndpoints omits the endpoints whose probe has taken maxDuration.
func (b *externalBackend) listAnsweringEndpoints(maxDuration time.Duration) (endpoints []string) {
	for _, probe := range b.probes {
		if probe.timer.getDuration() < maxDuration {
			endpoints = append(endpoints, probe.endpoint)
		}
	}
	return endpoints
}

// selectEndpoints keeps the client on the endpoints that answer, until ctx ends.
func (b *externalBackend) selectEndpoints(ctx context.Context) {
	for hadQuorum := true; notify.Sleep(ctx, stepRetryInterval) == nil; {
		previous, current := b.client.Endpoints(), b.listAnsweringEndpoints(slowProbeDuration)
		if len(current) > 0 && !slices.Equal(previous, current) {
			b.client.SetEndpoints(current...)
		}
		hasQuorum := len(b.listAnsweringEndpoints(quorumTimeout)) > 0
		if hadQuorum && !hasQuorum || !includesAll(b.client.Endpoints(), previous) {
			b.startPeriod()
		}
		hadQuorum = hasQuorum
	}
}

// periodWatcher closes each watch at the end of its period, because gRPC keeps a stream on an endpoint that is no longer used.
type periodWatcher struct {
	clientv3.Watcher
	backend *externalBackend
}

func (w periodWatcher) Watch(ctx context.Context, key string, options ...clientv3.OpOption) clientv3.WatchChan {
	return w.Watcher.Watch(w.backend.limitToPeriod(ctx), key, options...)
}
