package cluster

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"golang.org/x/mod/semver"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"

	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

const (
	externalAttemptTimeout    = 2 * time.Second
	externalKeepaliveInterval = 10 * time.Second
)

// Earlier releases answer linearizable reads with stale data after a pause. Some also report the
// progress of a watch ahead of its events, which a Mirror then never applies.
const (
	minEtcd35Version = "v3.5.28"
	minEtcdVersion   = "v3.6.9"
)

// externalConnectParams limit gRPC's delay between connection attempts, which would otherwise grow to 2 minutes.
var externalConnectParams = grpc.ConnectParams{
	Backoff: backoff.Config{BaseDelay: time.Second, Multiplier: 1, MaxDelay: time.Second}, MinConnectTimeout: stallTimeout,
}

type externalBackend struct {
	client           *clientv3.Client
	isVersionChecked atomic.Bool
	probes           []*endpointProbe
	period           atomic.Pointer[endpointPeriod]
	background       sync.WaitGroup
}

// ConnectExternal returns a Backend for a separately operated etcd cluster. files applies to https endpoints.
func ConnectExternal(endpoints []string, files TLSFiles) (metadata.Backend, error) {
	tlsConfig, err := files.toTLSInfo().ClientConfig()
	if err != nil {
		return nil, fmt.Errorf("load TLS files for external etcd: %w", err)
	}
	connect := func(endpoints ...string) (*clientv3.Client, error) {
		return clientv3.New(clientv3.Config{
			Endpoints:            endpoints,
			TLS:                  tlsConfig,
			DialKeepAliveTime:    externalKeepaliveInterval,
			DialKeepAliveTimeout: externalAttemptTimeout,
			DialOptions:          []grpc.DialOption{grpc.WithConnectParams(externalConnectParams)},
			Logger:               zap.NewNop(),
		})
	}
	b := &externalBackend{}
	if b.client, err = connect(endpoints...); err != nil {
		return nil, fmt.Errorf("connect to external etcd at %v: %w", endpoints, err)
	}
	b.client.Watcher = periodWatcher{Watcher: b.client.Watcher, backend: b}
	b.startPeriod()
	for _, endpoint := range endpoints {
		probe := &endpointProbe{endpoint: endpoint}
		if probe.client, err = connect(endpoint); err != nil {
			b.Close()
			return nil, fmt.Errorf("connect to external etcd at %s: %w", endpoint, err)
		}
		b.probes = append(b.probes, probe)
		b.background.Go(func() { defer probe.client.Close(); probe.runProbes(b.client.Ctx()) })
	}
	b.background.Go(func() { b.selectEndpoints(b.client.Ctx()) })
	return b, nil
}

func (b *externalBackend) Client() *clientv3.Client { return b.client }

func (b *externalBackend) BeginAttempt(ctx context.Context, timeoutCount int) (context.Context, context.CancelFunc, error) {
	timeout := externalAttemptTimeout << timeoutCount
	if !b.isVersionChecked.Load() {
		if err := b.checkVersions(ctx, timeout); err != nil {
			return nil, nil, err
		}
		b.isVersionChecked.Store(true)
	} else if len(b.listAnsweringEndpoints(quorumTimeout)) == 0 {
		return nil, nil, errNoExternalQuorum
	}
	ctx, cancel := context.WithTimeout(clientv3.WithRequireLeader(ctx), timeout)
	return b.limitToPeriod(ctx), cancel, nil
}

// checkVersions succeeds if at least one endpoint answers, and each one that does has a supported version.
func (b *externalBackend) checkVersions(ctx context.Context, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	endpoints := b.client.Endpoints()
	statusErrors, versionErrors := make([]error, len(endpoints)), make([]error, len(endpoints))
	var requests sync.WaitGroup
	for index, endpoint := range endpoints {
		requests.Go(func() {
			if status, err := b.client.Status(ctx, endpoint); err != nil {
				statusErrors[index] = fmt.Errorf("get the version of etcd at %s: %s", endpoint, err.Error()) // The timeout is not the caller's.
			} else if !isSupportedEtcdVersion("v" + status.Version) {
				versionErrors[index] = fmt.Errorf("etcd at %s has version %s: expected at least %s, or %s in the 3.5 series",
					endpoint, status.Version, minEtcdVersion, minEtcd35Version)
			}
		})
	}
	requests.Wait()
	if !slices.Contains(statusErrors, nil) {
		return errors.Join(statusErrors...)
	}
	return errors.Join(versionErrors...)
}

func isSupportedEtcdVersion(version string) bool {
	if semver.MajorMinor(version) == semver.MajorMinor(minEtcd35Version) {
		return semver.Compare(version, minEtcd35Version) >= 0
	}
	return semver.Compare(version, minEtcdVersion) >= 0
}

func (*externalBackend) IsLeader() bool { return false }

func (*externalBackend) IsFull() bool { return false }

func (b *externalBackend) Close() {
	_ = b.client.Close() // Nothing is buffered, so a failure loses nothing.
	b.background.Wait()
}
