// Package peer connects the agents of one site over the LAN: discovery, membership, published state, requests
// between members and object exchange, on one port with mutual TLS.
//
// Each agent subscribes to every address that it learns. A subscription carries the publisher's state and
// heartbeats, and the publisher is a member for as long as they arrive. Membership is therefore local: it
// lists the robots that this agent reaches directly, and two agents may disagree.
package peer

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log"
	"log/slog"
	"math"
	"net"
	"net/http"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// Config configures a Mesh.
type Config struct {
	ListenAddress string          // HOST:PORT; port 0 selects a free port
	Certificate   tls.Certificate // the enrollment certificate, which names the robot and its site
	Roots         *x509.CertPool  // the authority that issues enrollment certificates
	StaticPeers   []string        // HOST:PORT values; may include this agent
	AddressFile   string          // persists the addresses of members; empty disables persistence
	Logger        *slog.Logger

	// Objects is what this agent serves to its peers; nil serves nothing.
	Objects object.Source
	// HasObject reports, without reading content, whether Objects holds an object.
	HasObject func(object.Digest) bool
	// ReportCorrupt, if not nil, is called when an object fails verification while it is served.
	ReportCorrupt func(object.Digest)
	// HandleNamesake, if not nil, is called when another agent has this robot's name. publicKey is that agent's, in
	// PKIX DER form. isFirst is true for exactly one of the two agents.
	HandleNamesake func(publicKey []byte, isFirst bool)
	// IsDuplicate, if not nil, reports that this robot is giving up its key. Its namesakes are then first.
	IsDuplicate func() bool
	// VerifyIssuer, if not nil, refuses a certificate of Roots that a removed node may have issued. Its result applies until SetCredentials.
	VerifyIssuer func(*x509.Certificate) error
	// GetTrustChain, if not nil, returns the chain that any machine on the LAN may read.
	GetTrustChain func() protocol.TrustChain
	// HandleTrustChain, if not nil, receives the unverified chain of a machine after a refused certificate.
	HandleTrustChain func(protocol.TrustChain) error
}

// Mesh is this agent's view of its site. Its methods are safe for concurrent use.
type Mesh struct {
	uploads       uploadTable
	receipts      receiptLog
	config        Config
	name, site    string
	nonce         string // distinguishes this process from earlier ones of the same robot
	logger        *slog.Logger
	debugLog      *log.Logger // for libraries
	listener      net.Listener
	listenAddress netip.AddrPort
	routes        *http.ServeMux
	handlers      sync.RWMutex // read-locked by each running handler
	newCandidates chan *candidate
	credentials   atomic.Pointer[credentials]

	mutex                        sync.Mutex
	candidates                   map[string]*candidate  // by address
	members                      map[string]*liveMember // by name
	sortedMembers                []*liveMember          // the values of members, by name
	joinCount                    int
	signals                      map[string]*topicSignal
	states                       map[string][]byte
	subscribers                  map[*subscriber]bool
	watchers                     map[string]bool          // by name
	minRoundTrips                map[string]time.Duration // by name
	isLeader                     bool
	leaderCount                  int // of members
	isSuccessor                  bool
	lastActivity, leaderLossTime time.Time
}

// Listen binds the listen address. Register routes and set the initial state, then call Run.
func Listen(config Config) (*Mesh, error) {
	name, site, err := config.validateConfig()
	if err != nil {
		return nil, err
	}
	// Heartbeats and timeouts replace TCP keepalive.
	listener, err := (&net.ListenConfig{KeepAlive: -1, Control: configureSocket}).Listen(context.Background(), "tcp", config.ListenAddress)
	if err != nil {
		return nil, fmt.Errorf("listen for peers: %w", err)
	}
	logger := cmp.Or(config.Logger, slog.Default())
	m := &Mesh{
		config: config, name: name, site: site, nonce: generateMeshNonce(),
		logger: logger, debugLog: slog.NewLogLogger(logger.Handler(), slog.LevelDebug),
		listener: listener, listenAddress: netip.MustParseAddrPort(listener.Addr().String()), routes: http.NewServeMux(),
		newCandidates: make(chan *candidate, maxCandidateCount), candidates: map[string]*candidate{},
		members: map[string]*liveMember{}, signals: map[string]*topicSignal{}, isSuccessor: true,
		states: map[string][]byte{}, minRoundTrips: map[string]time.Duration{}, subscribers: map[*subscriber]bool{}, watchers: map[string]bool{},
	}
	m.SetCredentials(config.Certificate, config.Roots, nil, nil)
	HandleStream(m, subscribeRoute, m.serveSubscription)
	Handle(m, findObjectsRoute, m.serveFindObjects)
	Handle(m, measureHolesRoute, m.serveMeasureHoles)
	Handle(m, listReceiptsRoute, m.receipts.serveListReceipts)
	HandleStream(m, readObjectsRoute, m.serveReadObjects)
	HandleStream(m, readObjectsIfIdleRoute, m.serveReadObjectsIfIdle)
	for _, address := range config.StaticPeers {
		m.addCandidate(address, math.MaxInt)
	}
	return m, nil
}

// validateConfig returns the identity that the certificate states.
func (c Config) validateConfig() (name, site string, err error) {
	for _, address := range c.StaticPeers {
		if _, _, err := net.SplitHostPort(address); err != nil {
			return "", "", fmt.Errorf("invalid peer %q: expected HOST:PORT", address)
		}
	}
	if c.Roots == nil || len(c.Certificate.Certificate) == 0 {
		return "", "", errors.New("peer connections require an enrollment certificate and its authority")
	}
	leaf, err := x509.ParseCertificate(c.Certificate.Certificate[0])
	if err != nil {
		return "", "", fmt.Errorf("parse enrollment certificate: %w", err)
	}
	return parseIdentity(leaf)
}

// Run serves and discovers peers until ctx ends. It closes the listener, and returns after all handlers have.
func (m *Mesh) Run(ctx context.Context) error {
	runContext, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	group.Go(func() { m.dialCandidates(runContext) })
	if m.config.AddressFile != "" {
		group.Go(func() { m.persistAddresses(runContext) })
	}
	if !m.listenAddress.Addr().IsLoopback() {
		group.Go(func() { m.runMDNS(runContext) })
	}
	err := m.serveRequests(runContext)
	cancel()
	group.Wait()
	m.handlers.Lock() // Never unlocked: no handler starts after this.
	if ctx.Err() != nil {
		return nil
	}
	return fmt.Errorf("serve peers: %w", err)
}

// Name returns this robot's name.
func (m *Mesh) Name() string { return m.name }
