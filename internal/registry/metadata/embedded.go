package metadata

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3client"
	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"
)

const (
	heartbeatInterval = 50 * time.Millisecond
	// electionTimeout is randomized by Raft to between one and two times its value.
	electionTimeout = 500 * time.Millisecond
	// quorumTimeout is how long requests wait for a leader before they are refused.
	quorumTimeout       = 3 * time.Second
	compactionRetention = "10m"
	backendQuotaBytes   = 8 << 30
)

var errNoQuorum = errors.New("no quorum: this node cannot reach a majority of the registry nodes")

// TLSFiles names the PEM files for mutual TLS with etcd.
type TLSFiles struct {
	CAFile          string
	CertificateFile string
	KeyFile         string
}

func (f TLSFiles) toTLSInfo() transport.TLSInfo {
	return transport.TLSInfo{TrustedCAFile: f.CAFile, CertFile: f.CertificateFile, KeyFile: f.KeyFile}
}

// Member is the configured address of a registry node's etcd member.
type Member struct {
	Node
	// RaftAddress is the host:port for Raft traffic.
	RaftAddress string
}

// EmbeddedConfig configures the etcd member inside a node's process.
type EmbeddedConfig struct {
	ClusterID string
	Directory string
	Self      Member
	Peers     []Member
	// Transport carries requests to the endpoints of Peers, with protocol.ScopeNode.
	Transport http.RoundTripper
	Logger    *slog.Logger
	// ListenAddress is the IP:port for Raft traffic. If it is empty, the member opens no socket.
	ListenAddress string
	// TLS authenticates members: every certificate that TLS.CAFile verifies is accepted.
	TLS TLSFiles
}

// EmbeddedMember is an etcd member in this process. It has no client port.
type EmbeddedMember struct {
	config   EmbeddedConfig
	logLevel zap.AtomicLevel
	// isStarted publishes the fields below to the membership routes.
	isStarted  atomic.Bool
	etcd       *embed.Etcd
	client     *clientv3.Client
	leadership atomic.Pointer[leadership]
	monitor    sync.WaitGroup
}

// leadership is a period in which the member's view of the Raft leader is constant.
type leadership struct {
	leaderID  uint64 // 0 if there is no leader
	term      uint64
	startTime time.Time
	lifetime  context.Context
	end       context.CancelFunc
}

// NewEmbeddedMember returns a member that is not running. Serve its routes, then call Start.
func NewEmbeddedMember(config EmbeddedConfig) *EmbeddedMember {
	return &EmbeddedMember{config: config, logLevel: zap.NewAtomicLevelAt(zap.ErrorLevel)}
}

// Start returns once the member is a voter in a quorum, or ctx ends. Call Close only after a success.
func (m *EmbeddedMember) Start(ctx context.Context) (err error) {
	if m.etcd, err = m.launchEtcd(ctx); err != nil {
		return fmt.Errorf("start etcd member in %s: %w", m.config.Directory, err)
	}
	m.config.Logger.Info("waiting for a metadata quorum")
	if err := m.waitUntilVoter(ctx); err != nil {
		m.stopEtcd()
		return fmt.Errorf("join a majority of the registry nodes: %w", err)
	}
	m.client = v3client.New(m.etcd.Server)
	m.updateLeadership()
	m.monitor.Go(m.monitorLeadership)
	m.isStarted.Store(true)
	return nil
}

func (m Member) getRaftURL() *url.URL { return &url.URL{Scheme: "https", Host: m.RaftAddress} }

// buildEtcdConfig returns the settings of a member. etcd ignores members if it has a write-ahead log.
func (m *EmbeddedMember) buildEtcdConfig(members []Member) *embed.Config {
	config := m.config
	var initialCluster []string
	for _, member := range members {
		initialCluster = append(initialCluster, member.Name+"="+member.getRaftURL().String())
	}
	result := embed.NewConfig()
	result.Name, result.Dir = config.Self.Name, config.Directory
	result.InitialCluster, result.InitialClusterToken = strings.Join(initialCluster, ","), config.ClusterID
	result.AdvertisePeerUrls = []url.URL{*config.Self.getRaftURL()}
	result.ListenPeerUrls, result.ListenClientUrls, result.AdvertiseClientUrls = nil, nil, nil
	if config.ListenAddress != "" {
		result.ListenPeerUrls = []url.URL{{Scheme: "https", Host: config.ListenAddress}}
		result.PeerTLSInfo = config.TLS.toTLSInfo()
		result.PeerTLSInfo.ClientCertAuth = true
		// A node's source address may differ from the address in its certificate.
		result.PeerTLSInfo.SkipClientSANVerify = true
	}
	result.TlsMinVersion = "TLS1.3"
	result.TickMs, result.ElectionMs = uint(heartbeatInterval/time.Millisecond), uint(electionTimeout/time.Millisecond)
	result.AutoCompactionMode, result.AutoCompactionRetention = embed.CompactorModePeriodic, compactionRetention
	result.QuotaBackendBytes = backendQuotaBytes
	// Only stopped members are removed, so the check would merely delay a rejoin by 5 seconds.
	result.StrictReconfigCheck, result.MaxLearners = false, len(config.Peers)+1
	result.ZapLoggerBuilder = embed.NewZapLoggerBuilder(newEtcdLogger(config.Logger, m.logLevel))
	return result
}

// newEtcdLogger forwards etcd's errors to logger, one line each.
func newEtcdLogger(logger *slog.Logger, level zap.AtomicLevel) *zap.Logger {
	output := slog.NewLogLogger(logger.With("component", "etcd").Handler(), slog.LevelWarn).Writer()
	return zap.New(zapcore.NewCore(zapcore.NewConsoleEncoder(zapcore.EncoderConfig{MessageKey: "message"}), zapcore.AddSync(output), level))
}

// Client returns a client that calls the member without a socket.
func (m *EmbeddedMember) Client() *clientv3.Client { return m.client }

// BeginAttempt implements Backend. An attempt ends when the leader changes, because Raft silently
// drops proposals that were forwarded to the previous leader.
func (m *EmbeddedMember) BeginAttempt(ctx context.Context) (context.Context, context.CancelFunc, error) {
	current := m.leadership.Load()
	if current.leaderID == 0 && time.Since(current.startTime) >= quorumTimeout {
		return nil, nil, errNoQuorum
	}
	ctx, cancel := context.WithTimeout(ctx, quorumTimeout)
	unregister := context.AfterFunc(current.lifetime, cancel)
	return ctx, func() { unregister(); cancel() }, nil
}

// IsLeader reports whether this member is the Raft leader.
func (m *EmbeddedMember) IsLeader() bool { return m.etcd.Server.Leader() == m.etcd.Server.MemberID() }

// Stopped returns a channel that closes when the member stops, by Close or by itself.
func (m *EmbeddedMember) Stopped() <-chan struct{} { return m.etcd.Server.StopNotify() }

// Close transfers leadership if this member has it, and stops the member.
func (m *EmbeddedMember) Close() {
	_ = m.client.Close() // Reports only the cancellation of its own context.
	m.stopEtcd()
	m.monitor.Wait()
}

// stopEtcd bounds the leadership transfer, which cannot succeed if the other members are stopping too.
func (m *EmbeddedMember) stopEtcd() {
	m.logLevel.SetLevel(zap.PanicLevel) // etcd logs the closing of its own listener as an error.
	defer time.AfterFunc(electionTimeout, m.etcd.Server.HardStop).Stop()
	m.etcd.Close()
}

// monitorLeadership polls because etcd has no notification for the loss of a leader.
func (m *EmbeddedMember) monitorLeadership() {
	for ticks := time.Tick(heartbeatInterval); ; {
		select {
		case <-m.Stopped():
			return
		case <-ticks:
			m.updateLeadership()
		}
	}
}

func (m *EmbeddedMember) updateLeadership() {
	previous := m.leadership.Load()
	next := &leadership{leaderID: m.etcd.Server.Lead(), term: m.etcd.Server.Term(), startTime: time.Now()}
	if previous != nil && previous.leaderID == next.leaderID && previous.term == next.term {
		return
	}
	next.lifetime, next.end = context.WithCancel(context.Background())
	m.leadership.Store(next)
	if previous != nil {
		previous.end()
	}
}
