package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"

	"github.com/wisp-registry/wisp/internal/base/telemetry"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
	"github.com/wisp-registry/wisp/internal/registry/credentials"
	"github.com/wisp-registry/wisp/internal/registry/edge"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
	"github.com/wisp-registry/wisp/internal/transport"
)

const defaultEdgeCacheBytes = 10 << 30

// EdgeNode is a running node with protocol.RoleEdge.
type EdgeNode struct {
	// process has the lock of the data directory, the listeners and the closers. It opens no metadata and no service.
	process *Node
	service *edge.Service
}

// StartEdge runs an edge. It listens when the call returns, and refuses clients with protocol.CodeUnavailable while it
// reaches no core node.
func StartEdge(ctx context.Context, config Config, dataDirectory string, logger *slog.Logger) (*EdgeNode, error) {
	edgeCredentials, err := credentials.LoadEdge(config.directory)
	if err != nil {
		return nil, err
	}
	e := &EdgeNode{process: &Node{
		config: config, dataDirectory: dataDirectory, logger: logger.With("node", config.Name), credentials: edgeCredentials, serveErrors: make(chan error, 1),
	}}
	if err := e.startComponents(ctx); err != nil {
		return nil, errors.Join(err, e.Close())
	}
	e.process.logger.Info("edge node is listening", "listen", config.Listen, "cluster_id", config.ClusterID)
	return e, nil
}

func (e *EdgeNode) startComponents(ctx context.Context) error {
	n := e.process
	if err := n.prepareProcess(); err != nil {
		return err
	}
	listener, err := transport.Listen(ctx, n.config.Listen)
	if err != nil {
		return err
	}
	n.deferStop(func() { _ = listener.Close() }) // The server closes it first, unless ServeTLS has not begun.
	n.listenForDatagrams(ctx, listener.Addr())

	e.service, err = edge.Start(edge.Config{
		NodeName: n.config.Name, KeyNumber: n.credentials.KeyNumber, Nodes: n.listInitialNodes(), TLS: n.credentials.NewClientTLSConfig(), Directory: n.dataDirectory,
		CacheBytes: cmp.Or(n.config.CacheBytes, defaultEdgeCacheBytes), Datagrams: n.datagrams, WaitForCPU: n.downloads.waitForCPU, Logger: n.logger,
	})
	if err != nil {
		return err
	}
	n.deferStop(e.service.Close)
	e.registerRoutes(e.service.GetRouter())
	n.server = transport.NewServer(e.service, n.handshakes.throttleHandshakes(n.credentials.NewServerTLSConfig()))
	go func() { n.serveErrors <- n.server.ServeTLS(listener, "", "") }()
	return nil
}

// registerRoutes serves the routes that describe this process, which must not be forwarded.
func (e *EdgeNode) registerRoutes(router *access.Router) {
	access.Register(router, getNodeStatus, func(context.Context, protocol.Empty) (protocol.NodeStatus, error) {
		status := protocol.NodeStatus{State: protocol.NodeServingEdge, TrustNumber: e.process.credentials.Trust.Number, FormatVersion: metadata.FormatVersion}
		if err := e.service.CheckReadiness(); err != nil {
			status.State, status.Error = protocol.NodeNoQuorum, err.Error()
		}
		return status, nil
	})
	access.Register(router, GetReadiness, func(ctx context.Context, request protocol.Empty) (Readiness, error) {
		if err := e.service.CheckReadiness(); err != nil {
			return Readiness{}, err
		}
		return getReadiness(ctx, request)
	})
	router.Handle(telemetry.LivenessPattern, protocol.ScopePublic, telemetry.LivenessHandler)
	router.Handle(telemetry.ReadinessPattern, protocol.ScopePublic, telemetry.NewReadinessHandler(func(context.Context) error {
		if e.service.CheckReadiness() != nil {
			return errors.New("the edge reaches no core node that serves it") // The cause names other nodes.
		}
		return nil
	}))
	router.Handle(telemetry.MetricsPattern, protocol.ScopeFleet, telemetry.NewMetricsHandler(func(context.Context, *telemetry.Gauges) {}))
}

// Wait returns an error when the edge fails, and nil when ctx ends.
func (e *EdgeNode) Wait(ctx context.Context) error {
	select {
	case <-ctx.Done():
		return nil
	case err := <-e.process.serveErrors:
		return fmt.Errorf("serve %s: %w", e.process.config.Listen, err)
	}
}

// Close aborts running requests, which clients repeat on other nodes, and stops the edge. Call it once.
func (e *EdgeNode) Close() error { return e.process.Close() }
