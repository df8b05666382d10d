package metadata

import (
	"context"
	"fmt"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
)

const (
	externalAttemptTimeout    = 2 * time.Second
	externalKeepaliveInterval = 10 * time.Second
)

type externalBackend struct{ client *clientv3.Client }

// ConnectExternal returns a Backend for a separately operated etcd cluster. files applies to https endpoints.
func ConnectExternal(endpoints []string, files TLSFiles) (Backend, error) {
	tlsConfig, err := files.toTLSInfo().ClientConfig()
	if err != nil {
		return nil, fmt.Errorf("load TLS files for external etcd: %w", err)
	}
	client, err := clientv3.New(clientv3.Config{
		Endpoints:            endpoints,
		TLS:                  tlsConfig,
		DialKeepAliveTime:    externalKeepaliveInterval,
		DialKeepAliveTimeout: externalAttemptTimeout,
		Logger:               zap.NewNop(),
	})
	if err != nil {
		return nil, fmt.Errorf("connect to external etcd at %v: %w", endpoints, err)
	}
	return externalBackend{client}, nil
}

func (b externalBackend) Client() *clientv3.Client { return b.client }

func (externalBackend) BeginAttempt(ctx context.Context, timeoutCount int) (context.Context, context.CancelFunc, error) {
	ctx, cancel := context.WithTimeout(clientv3.WithRequireLeader(ctx), externalAttemptTimeout<<timeoutCount)
	return ctx, cancel, nil
}

func (externalBackend) IsLeader() bool { return false }

func (b externalBackend) Close() {
	_ = b.client.Close() // Nothing is buffered, so a failure loses nothing.
}
