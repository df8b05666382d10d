// Package server runs one registry node: its configuration, listener, authentication and services.
package server

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
	"github.com/wisp-registry/wisp/internal/registry/cluster"
	"github.com/wisp-registry/wisp/internal/registry/credentials"
	"github.com/wisp-registry/wisp/internal/registry/edge"
	"github.com/wisp-registry/wisp/internal/registry/fleet"
	"github.com/wisp-registry/wisp/internal/registry/gc"
	"github.com/wisp-registry/wisp/internal/registry/ingest"
	"github.com/wisp-registry/wisp/internal/registry/jobs"
	"github.com/wisp-registry/wisp/internal/registry/lease"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
	"github.com/wisp-registry/wisp/internal/registry/packstore"
	"github.com/wisp-registry/wisp/internal/registry/packstore/replica"
	"github.com/wisp-registry/wisp/internal/registry/visibility"
	"github.com/wisp-registry/wisp/internal/transport"
	"github.com/wisp-registry/wisp/internal/transport/datagram"
)

const (
	openRetryInterval = 500 * time.Millisecond
	nodePingInterval  = time.Second
	nodePingTimeout   = 4 * time.Second
)

var errNotServing = protocol.Errorf(protocol.CodeUnavailable, "this node is not serving: it is stopping, or starting and waiting for a quorum")

// Node is a running registry node.
type Node struct {
	// Metadata, Packs and Collector are valid from Start until Close. A forced recovery replaces them.
	Metadata  *metadata.Store
	Packs     *packstore.Store
	Collector *gc.Service
	jobs      *jobs.Runner

	config        Config
	dataDirectory string
	// directoryFormatIndex selects the element of directoryFormats for the identity file.
	directoryFormatIndex atomic.Int64
	permit               permit
	logger               *slog.Logger
	credentials          *credentials.Node
	transport            *transport.PeerPool
	followerGuard        ingest.FollowerGuard
	ingest               *ingest.Service
	visibility           *visibility.Index
	fleet                *fleet.Service
	leases               *lease.Service
	member               *cluster.Member
	edges                edge.Gate
	datagrams            *datagram.Listener
	server               *http.Server
	serveErrors          chan error
	closers              []func() error
	// Handshakes have their own queue, because a client cannot ping a node until its handshake ends.
	handshakes, downloads *stepQueue

	// nodes is the current list of nodes, or nil until the metadata is open.
	nodes atomic.Pointer[metadata.Topology]
	// services is nil unless all services are open.
	services atomic.Pointer[serviceSet]
	// epoch is that of the metadata on which the services were opened.
	epoch uint64
	// stopEpochWatch, unless nil, returns once the services are no longer opened again.
	stopEpochWatch func()
	// startupRouter serves the routes that need no metadata.
	startupRouter *access.Router
	// requestLock is read-locked by each user of the services, and locked while they close.
	requestLock sync.RWMutex
}

// Start runs a node and returns once it serves requests, which needs a majority of the cluster. ctx bounds
// only the start. Until then the node listens, and refuses clients with protocol.CodeUnavailable.
func Start(ctx context.Context, config Config, dataDirectory string, logger *slog.Logger) (*Node, error) {
	nodeCredentials, err := credentials.LoadNode(config.directory, config.ClusterID)
	if err != nil {
		return nil, err
	}
	n := &Node{
		config:        config,
		dataDirectory: dataDirectory,
		logger:        logger.With("node", config.Name),
		credentials:   nodeCredentials,
		transport:     newNodePool(nodeCredentials),
		serveErrors:   make(chan error, 2),
	}
	if err := n.startComponents(ctx); err != nil {
		return nil, errors.Join(err, n.Close())
	}
	n.logger.Info("registry node is ready", "listen", config.Listen, "cluster_id", config.ClusterID)
	return n, nil
}

// newNodePool detects a dead connection in seconds, because traffic between nodes is not metered.
func newNodePool(nodeCredentials *credentials.Node) *transport.PeerPool {
	return &transport.PeerPool{IsBulk: replica.IsTransferRequest, ParseKeyNumber: protocol.ParseKeyNumber, NewTransport: func() *http.Transport {
		created := transport.NewTransport(nodeCredentials.NewClientTLSConfig())
		created.HTTP2.SendPingTimeout, created.HTTP2.PingTimeout = nodePingInterval, nodePingTimeout
		return created
	}}
}

// prepareProcess does what nodes of both roles need first.
func (n *Node) prepareProcess() (err error) {
	if err := n.lockDataDirectory(); err != nil {
		return err
	}
	if n.handshakes, err = n.openStepQueue(); err != nil {
		return err
	}
	n.downloads, err = n.openStepQueue()
	return err
}

func (n *Node) startComponents(ctx context.Context) error {
	if err := n.prepareProcess(); err != nil {
		return err
	}

	startupRouter := access.NewRouter(n.authenticateStartupRequest)
	n.startupRouter = startupRouter
	n.permit = n.readPermit()
	if err := n.createMember(startupRouter, !n.permit.isUnused); err != nil {
		return err
	}
	listener, err := transport.Listen(ctx, n.config.Listen)
	if err != nil {
		return err
	}
	n.listenForDatagrams(ctx, listener.Addr())
	access.Register(startupRouter, getNodeStatus, n.getNodeStatus)
	n.registerHealthRoutes(startupRouter)
	startupRouter.Handle("/", protocol.ScopePublic, refuseUnsupportedClients(limitSessionStarts(http.HandlerFunc(n.dispatchToServices))))
	n.server = transport.NewServer(startupRouter, n.handshakes.throttleHandshakes(n.credentials.NewServerTLSConfig()))
	n.edges.ServeConnections(n.server)
	go func() { n.serveErrors <- n.server.ServeTLS(listener, "", "") }()
	n.deferStop(func() { _ = listener.Close() }) // The server closes it first, unless ServeTLS has not begun.
	n.deferStop(n.transport.CloseIdleConnections)

	if err := n.member.Start(ctx); err != nil {
		return err
	}
	n.deferStop(n.member.Close)
	if err := n.recordFirstStart(); err != nil {
		return err
	}
	// This adds the checksum that release 1 did not write. A node that is refused before this point can still return to that release.
	_ = n.writeIdentity() // A full disk must not delay the start.
	return n.startServices(ctx)
}

func (n *Node) createMember(router *access.Router, isFormerMember bool) (err error) {
	config := cluster.Config{
		Directory:     filepath.Join(n.dataDirectory, "etcd"),
		ListenAddress: n.config.RaftListen,
		TLS: cluster.TLSFiles{
			CAFile:          filepath.Join(n.config.directory, credentials.CAFileName),
			CertificateFile: filepath.Join(n.config.directory, credentials.NodeCertificateFileName),
			KeyFile:         filepath.Join(n.config.directory, credentials.NodeKeyFileName),
		},
		Transport: n.transport,
		Logger:    n.logger,

		IsFormerMember:   isFormerMember,
		QuotaBytes:       n.config.QuotaBytes,
		HandleFatalError: n.config.HandleFatalError,
	}
	for _, node := range n.config.listNodes().ListVoters() {
		if node.Name == n.config.Name {
			config.Self = n.getOwnRecord()
		} else {
			config.Peers = append(config.Peers, node)
		}
	}
	if n.member, err = cluster.NewMember(config); err == nil {
		n.transport.GetMinKeyNumber = n.member.GetMinKeyNumber
		n.member.RegisterRoutes(router)
		access.Register(router, forceQuorum, n.forceQuorum)
		access.Register(router, startEmpty, n.startEmpty)
	}
	return err
}

// Wait returns an error when the node fails. When ctx ends, it prepares the other nodes for this one's stop and returns nil.
func (n *Node) Wait(ctx context.Context) error {
	select {
	case <-ctx.Done():
		n.member.PrepareStop(context.WithoutCancel(ctx))
		return nil
	case err := <-n.serveErrors:
		return fmt.Errorf("serve %s: %w", n.config.Listen, err)
	}
}

// Close aborts running requests, which clients repeat on other nodes, and stops the node. Call it once.
func (n *Node) Close() error {
	if n.server != nil {
		_ = n.server.Close() // Fails only if the listener is already closed.
	}
	if n.stopEpochWatch != nil {
		n.stopEpochWatch()
	}
	return n.closeServices(0)
}

// deferClose registers a function for Close, which calls them in reverse order.
func (n *Node) deferClose(closer func() error) { n.closers = append(n.closers, closer) }

func (n *Node) deferStop(stop func()) {
	n.deferClose(func() error { stop(); return nil })
}

// runClosers calls and removes all closers but the first keepCount.
func (n *Node) runClosers(keepCount int) (err error) {
	for _, closer := range slices.Backward(n.closers[keepCount:]) {
		err = errors.Join(err, closer())
	}
	n.closers = n.closers[:keepCount]
	return err
}
