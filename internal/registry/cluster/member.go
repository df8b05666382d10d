// Package cluster runs the etcd cluster that holds the metadata: a member inside each node, with the rules by which
// it joins and recovers.
package cluster

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/base/telemetry"
	"github.com/wisp-registry/wisp/internal/registry/cluster/raftlog"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

// quorumTimeout is how long requests wait for a leader before they are refused.
const quorumTimeout = 3 * time.Second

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

// Config configures the etcd member inside a node's process.
type Config struct {
	Directory string
	Self      metadata.Node
	// Peers applies until the member has learned the cluster's current nodes. Their addresses are always tried too.
	Peers []metadata.Node
	// Transport carries requests to the endpoints of other nodes, with protocol.ScopeNode.
	Transport http.RoundTripper
	Logger    *slog.Logger
	// ListenAddress is the IP:port for Raft traffic. If it is empty, the member opens no socket.
	ListenAddress string
	// TLS authenticates members: a certificate that TLS.CAFile verifies has its node's name as the common name.
	TLS TLSFiles
	// IsFormerMember keeps the member from starting a new history by itself. See first_start.go.
	IsFormerMember bool
	// QuotaBytes limits the records in the database. Zero selects 4 GiB.
	QuotaBytes int64
	// HandleFatalError, unless nil, replaces the exit or panic with which etcd reacts to a failed write. It must not return.
	HandleFatalError func()

	// exclusionDelay, unless zero, replaces defaultExclusionDelay.
	exclusionDelay time.Duration
	// disablesIsolation makes the member form pairs as release 3 does. Only tests set it.
	disablesIsolation bool
}

// Member runs etcd in this process (see startup.go). It has no client port.
type Member struct {
	config    Config
	directory raftlog.Directory
	// instance is nil while etcd is stopped. It is written under mutex.
	instance   atomic.Pointer[etcdInstance]
	leadership atomic.Pointer[leadership]
	waitReason atomic.Pointer[error]
	// publishedState is a copy of stored for readers that must not wait for mutex.
	publishedState atomic.Pointer[storedState]
	lastDamage     atomic.Pointer[string]
	// silentName is memberState.SilentName.
	silentName atomic.Pointer[string]
	// excludedName is the silent node without which this member offers to start a generation, or "".
	excludedName atomic.Pointer[string]
	// exclusionTime is when the member stopped serving to form a pair. It is nil once the member serves again.
	exclusionTime atomic.Pointer[time.Time]
	// quorumRoundTrip is the time.Duration of protocol.MetadataStatus.
	quorumRoundTrip atomic.Int64
	epoch           atomic.Uint64
	epochChanged    notify.Signal
	// loggedNames are the members in the log that was read last. It is nil once the member serves.
	loggedNames atomic.Pointer[[]string]
	// callers maps the name of each node that has sent its address to its metadata.Node. The stored list may be outdated.
	callers               sync.Map
	readProbe, writeProbe probeTimer
	load                  loadMonitor
	getHeapBytes          func() uint64
	// isReleaseSupported maps the name of each node that has reported to the result of acceptRelease.
	isReleaseSupported sync.Map
	// speed is never nil.
	speed atomic.Pointer[speedPeriod]
	// admissionLock serializes the membership changes that this node proposes for others.
	admissionLock sync.Mutex

	// mutex guards the fields below, and is held while etcd starts or stops.
	mutex        sync.Mutex
	stored       storedState
	saveDuration time.Duration
	// isFormerMember starts as Config.IsFormerMember. establishInstance sets it, and consentToEmptyStart clears it.
	isFormerMember bool
	// hasDeclined is set once the member has left a generation to a faster node. It starts the next one itself.
	hasDeclined bool
	// recoveryBackoff is how long after fenceTime, that of another node's last fence, a recovery needs all reports. A node gives
	// none while it stages a generation, so two with slow disks would otherwise supersede each other indefinitely.
	recoveryBackoff time.Duration
	fenceTime       time.Time
	// stoppedLog caches the result of getStoppedLog, until logExpiryTime unless that is zero.
	stoppedLog    func() (raftlog.Log, error)
	logExpiryTime time.Time
	// witness is nil unless the member is a witness (see pair.go). It is ignored while instance is established.
	witness *witness
	// forcedNodeNames, if not empty, are the nodes with which the operator allowed a recovery.
	forcedNodeNames        []string
	forcedQuorumExpiryTime time.Time
	// forcedQuorumCommand is the context of this node's last ForceQuorum. It is nil once an instance is established.
	forcedQuorumCommand context.Context
	// hasNodeSource is set once SetNodes is called. Until then, the list of the node through which this one joins is newer.
	hasNodeSource bool

	stop       context.CancelFunc
	background sync.WaitGroup
}

// leadership is a period in which the member's view of the Raft leader is constant.
type leadership struct {
	leaderID  uint64 // 0 unless the member serves clients
	term      uint64
	startTime time.Time
	lifetime  context.Context
	end       context.CancelFunc
}

// NewMember returns a member that is not running. Serve its routes, then call Start.
func NewMember(config Config) (*Member, error) {
	m := &Member{config: config, directory: raftlog.Directory(config.Directory), getHeapBytes: telemetry.ReadHeapBytes, isFormerMember: config.IsFormerMember}
	m.speed.Store(newSpeedPeriod())
	m.updateLeadership(context.Background())
	return m, m.loadState()
}

// Start returns once the member is a voter in a quorum, or ctx ends. Call Close only after a success.
func (m *Member) Start(ctx context.Context) error {
	starting := m.leadership.Load()
	m.startBackgroundTasks(ctx)

	select {
	case <-starting.lifetime.Done():
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.saveState() // This adds the checksum that release 1 did not write.
		return nil
	case <-ctx.Done():
		reason := m.GetWaitReason()
		m.Close()
		return fmt.Errorf("join a majority of the registry nodes: %w", errors.Join(context.Cause(ctx), reason))
	}
}

// startBackgroundTasks runs the member until m.stop is called.
func (m *Member) startBackgroundTasks(ctx context.Context) {
	var lifetime context.Context
	lifetime, m.stop = context.WithCancel(context.WithoutCancel(ctx))
	m.background.Go(func() { m.maintainMembership(lifetime) })
	m.background.Go(func() { m.runMaintenance(lifetime) })
	m.background.Go(func() { m.runComparisons(lifetime) })
	m.background.Go(func() { m.runReadProbes(lifetime) })
	m.background.Go(func() { m.runLoadSamples(lifetime) })
	m.background.Go(func() { m.runWriteProbes(lifetime) })
	m.background.Go(func() { m.watchHeap(lifetime, m.getHeapBytes) })
	m.background.Go(func() {
		// etcd has no notification for the loss of a leader.
		for notify.Sleep(lifetime, stepInterval) == nil {
			m.updateLeadership(lifetime)
		}
	})
}

// GetWaitReason explains why the member does not serve. It returns nil if there is no known cause.
func (m *Member) GetWaitReason() error {
	if reason := m.waitReason.Load(); reason != nil {
		return *reason
	}
	return nil
}

func (m *Member) getEstablishedInstance() *etcdInstance {
	if instance := m.instance.Load(); instance != nil && instance.isEstablished.Load() && instance.getDamage() == nil {
		return instance
	}
	return nil
}

// BeginAttempt implements Backend. An attempt ends when the leader changes, because Raft silently
// drops proposals that were forwarded to the previous leader.
func (m *Member) BeginAttempt(ctx context.Context, timeoutCount int) (context.Context, context.CancelFunc, error) {
	current := m.leadership.Load()
	if current.leaderID == 0 {
		if time.Since(current.startTime) >= quorumTimeout && !m.isFormingPair() {
			return nil, nil, errNoQuorum
		}
		timeoutCount = 0 // A longer attempt would only delay the refusal.
	}
	ctx, cancel := context.WithTimeout(ctx, quorumTimeout<<timeoutCount)
	unregister := context.AfterFunc(current.lifetime, cancel)
	return ctx, func() { unregister(); cancel() }, nil
}

// IsLeader reports whether this member is the Raft leader.
func (m *Member) IsLeader() bool {
	instance := m.getEstablishedInstance()
	return instance != nil && instance.Leader() == instance.MemberID()
}

// Close transfers leadership if this member has it, and stops the member.
func (m *Member) Close() {
	m.stop()
	m.background.Wait()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.stopInstance()
}

// stopInstance needs m.mutex.
func (m *Member) stopInstance() {
	if instance := m.instance.Swap(nil); instance != nil {
		instance.stopServer()
		m.witness = m.witness.recordStop(instance)
	}
}

// generationStatus has the initial values of the fields of an etcdInstance with the same names.
type generationStatus struct {
	isEstablished, isForcedMinority bool
	requiredNames                   []string
}

// startStagedInstance replaces the log on disk with the staged one and runs it. It needs m.mutex.
func (m *Member) startStagedInstance(staged raftlog.StagedMember, status generationStatus) error {
	previousWitness := m.witness
	m.stoppedLog, m.witness = nil, nil
	isProvisional := !status.isEstablished && staged.Lineage.Epoch > m.stored.KnownEpochs[staged.Lineage.HistoryID]
	path, err := m.directory.InstallStaged(isProvisional)
	if err != nil {
		return err
	}
	instance, err := startEtcd(m.config, path, staged, m.authorizeForInstance)
	if err != nil {
		return fmt.Errorf("%w: start etcd member in %s: %w", errStaging, path, err)
	}
	instance.isProvisional.Store(isProvisional)
	if len(m.forcedNodeNames) == 0 {
		m.forcedQuorumExpiryTime = time.Now().Add(ForcedQuorumTimeout) // A restart may have erased the forced quorum.
	}
	instance.requiredNames = status.requiredNames
	instance.isForcedMinority.Store(status.isForcedMinority)
	m.witness = previousWitness.recordStart(staged.Pair)
	m.instance.Store(instance)
	if status.isEstablished {
		m.establishInstance(instance)
	}
	return nil
}

// establishInstance lets instance serve, unless it has stopped. It needs m.mutex.
func (m *Member) establishInstance(instance *etcdInstance) {
	if m.instance.Load() != instance {
		return
	}
	if instance.isProvisional.Load() {
		if err := m.directory.ConfirmMember(instance.path); err != nil {
			instance.reportDamage(err)
			return
		}
	}
	m.forcedNodeNames, m.forcedQuorumCommand, m.recoveryBackoff = nil, nil, 0
	m.isFormerMember = true
	instance.isProvisional.Store(false)
	m.epoch.Store(instance.staged.Lineage.Epoch)
	m.epochChanged.Broadcast()
	instance.isEstablished.Store(true)
}

// updateLeadership lets a member that had no leader serve only after a linearizable read. After a partition, it hears the
// leader before its own connections work again and before it has caught up, and requests would wait for both.
func (m *Member) updateLeadership(ctx context.Context) {
	previous, next := m.leadership.Load(), &leadership{startTime: time.Now()}
	if instance := m.instance.Load(); instance.isServing() && !instance.lacksWriteQuorum.Load() && (previous.leaderID != 0 || instance.canRead(ctx)) {
		next.leaderID, next.term = instance.Lead(), instance.Term()
	}
	if previous != nil && previous.leaderID == next.leaderID && previous.term == next.term {
		return
	}
	if next.leaderID != 0 && previous.leaderID == 0 {
		m.exclusionTime.Store(nil)
	}

	next.lifetime, next.end = context.WithCancel(context.Background())
	m.leadership.Store(next)
	if previous == nil {
		return
	}
	previous.end()
	if next.leaderID == 0 {
		timer := time.AfterFunc(slowProbeDuration, m.redirectRunningRequests)
		context.AfterFunc(next.lifetime, func() { timer.Stop() })
	}
}
