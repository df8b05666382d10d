package cluster

import (
	"context"
	"log/slog"
	"math"
	"net/url"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/types"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3client"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"
	"golang.org/x/sync/semaphore"

	"github.com/wisp-registry/wisp/internal/registry/cluster/checksum"
	"github.com/wisp-registry/wisp/internal/registry/cluster/raftlog"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

const (
	heartbeatInterval = 50 * time.Millisecond
	// electionTimeout is randomized by Raft to between one and two times its value.
	electionTimeout     = 500 * time.Millisecond
	compactionRetention = "10m"
)

// etcdInstance is one run of an etcd member. Its Raft identity is never started again.
type etcdInstance struct {
	*etcdserver.EtcdServer
	etcd       *embed.Etcd
	client     *clientv3.Client
	logLevel   zap.AtomicLevel
	generation uint64
	// staged describes the log at the start. The history of its lineage may not be final yet.
	staged         raftlog.StagedMember
	isLineageSaved atomic.Bool
	// path is etcd's data directory.
	path          string
	closeListener func()

	// confirmation is that of a write quorum, and probeConfirmation that of any other node.
	confirmation, probeConfirmation confirmation
	// isForcedMinority and lacksWriteQuorum are explained in write_quorum.go.
	isForcedMinority, lacksWriteQuorum atomic.Bool
	// reachedNames are the nodes that have answered the last comparison, including this one. It is nil before the first.
	reachedNames atomic.Pointer[[]string]
	// linkedCount is the result of countLinkedNodes for them.
	linkedCount atomic.Int64

	history       historyMeter
	checksums     *checksum.Tracker
	scrubRequests chan struct{}
	damage        atomic.Pointer[error]
	// copyLock is read-locked while the database is copied to another node.
	copyLock sync.RWMutex
	// loggedIndex was applied a scrub interval ago. A follower can apply an entry just before it logs it.
	loggedIndex atomic.Uint64

	// isEstablished is set once a majority of the nodes have been voters of the generation. Until then, no client is served.
	isEstablished atomic.Bool
	// isProvisional is set until a forced generation is established. A stop then returns the node to its previous log.
	isProvisional atomic.Bool
	// requiredNames must be among those voters.
	requiredNames []string
	// pairLock serializes the writes of isolation and pairRecord, which are nil until a pair is formed (see isolation.go).
	pairLock   sync.Mutex
	isolation  atomic.Pointer[isolation]
	pairRecord atomic.Pointer[raftlog.PairRecord]
	// skipsTransfer stops a leader at once, because the other members are fenced too.
	skipsTransfer           atomic.Bool
	versionQueryFailureTime atomic.Pointer[time.Time]
	disk                    diskMonitor

	// endLifetime ends lifetime and locks usage, which every caller read-locks.
	lifetime    context.Context
	endLifetime func()
	usage       sync.RWMutex
}

// beginLifetime also covers a removed member, whose etcd stops and closes the database by itself.
func (i *etcdInstance) beginLifetime() {
	lifetime, cancel := context.WithCancel(context.Background())
	i.lifetime, i.endLifetime = lifetime, sync.OnceFunc(func() { cancel(); i.usage.Lock() })
	i.GoAttach(func() { <-i.StoppingNotify(); i.endLifetime() })
}

func getRaftURL(n metadata.Node) *url.URL { return &url.URL{Scheme: "https", Host: n.RaftAddress} }

// startEtcd runs the member that package raftlog installed in path.
func startEtcd(config Config, path string, staged raftlog.StagedMember, authorizeNode nodeAuthorizer) (*etcdInstance, error) {
	instance := &etcdInstance{logLevel: zap.NewAtomicLevelAt(zap.ErrorLevel), path: path, closeListener: func() {}, scrubRequests: make(chan struct{}, 1)}
	settings := buildEtcdConfig(config, path)
	logger := newEtcdLogger(config.Logger, instance.logLevel).WithOptions(zap.WrapCore(func(core zapcore.Core) zapcore.Core {
		return zapcore.NewTee(core, versionQueryObserver{Core: zapcore.NewNopCore(), failureTime: &instance.versionQueryFailureTime})
	}))
	if hook := fatalHook(config.HandleFatalError); hook != nil {
		logger = logger.WithOptions(zap.WithFatalHook(hook), zap.WithPanicHook(hook))
	}
	settings.ZapLoggerBuilder = embed.NewZapLoggerBuilder(logger)
	var err error
	if instance.etcd, err = embed.StartEtcd(settings); err != nil {
		return nil, err
	}
	instance.EtcdServer, instance.client = instance.etcd.Server, v3client.New(instance.etcd.Server)
	instance.generation, instance.staged = uint64(instance.Cluster().ID()), staged
	instance.beginLifetime()

	instance.confirmation.lock, instance.probeConfirmation.lock = semaphore.NewWeighted(1), semaphore.NewWeighted(1)
	instance.checksums = checksum.NewTracker(instance.EtcdServer, staged.History)
	instance.GoAttach(func() { instance.reportDamage(instance.recoverFromPanic(instance.checksums.Run)) })
	for _, run := range []func(){instance.runDiskProbes, instance.checksums.RunCommits} {
		instance.GoAttach(func() { instance.reportDamage(instance.recoverFromPanic(func() error { run(); return nil })) })
	}
	instance.GoAttach(func() { raftlog.RecordRevisions(path, instance.waitForRevision) })
	go instance.runScrubs()

	if config.ListenAddress != "" {
		closeListener, err := instance.listenForRaft(config, authorizeNode)
		if err != nil {
			instance.stopServer()
			return nil, err
		}
		instance.closeListener = closeListener
	}

	if len(instance.Cluster().Members()) == 1 {
		// The only member need not wait for its election timeout. If this fails, it does.
		_ = instance.Process(instance.lifetime, &raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), To: new(uint64(instance.MemberID()))})
	}
	return instance, nil
}

func buildEtcdConfig(config Config, path string) *embed.Config {
	result := embed.NewConfig()
	result.Name, result.Dir = config.Self.Name, path
	result.InitialCluster = config.Self.Name + "=" + getRaftURL(config.Self).String()
	result.AdvertisePeerUrls = []url.URL{*getRaftURL(config.Self)}
	result.ListenPeerUrls, result.ListenClientUrls, result.AdvertiseClientUrls = nil, nil, nil
	if config.ListenAddress != "" {
		result.PeerTLSInfo = buildRaftTLSInfo(config.TLS)
	}
	result.TlsMinVersion = "TLS1.3"
	result.TickMs, result.ElectionMs = uint(heartbeatInterval/time.Millisecond), uint(electionTimeout/time.Millisecond)
	result.AutoCompactionMode, result.AutoCompactionRetention = embed.CompactorModePeriodic, compactionRetention
	result.SnapshotCount = snapshotEntryCount
	result.CompactionBatchLimit, result.CompactionSleepInterval = compactionBatchSize, compactionPause
	result.BackendBatchInterval = time.Hour // See checksum.Tracker.RunCommits.
	// At its own quota, etcd refuses every transaction that writes a key, and each deletion here does. See Member.IsFull.
	result.QuotaBackendBytes = -1
	// Only stopped members are removed, so the check would merely delay a rejoin by 5 seconds.
	result.StrictReconfigCheck, result.MaxLearners = false, metadata.MaxNodeCount
	return result
}

type fatalHook func()

func (h fatalHook) OnWrite(*zapcore.CheckedEntry, []zapcore.Field) { h() }

// newEtcdLogger forwards etcd's errors to logger, one line each. A fatal entry panics with its message, because an exit
// would discard what logger has buffered.
func newEtcdLogger(logger *slog.Logger, level zap.AtomicLevel) *zap.Logger {
	output := slog.NewLogLogger(logger.With("component", "etcd").Handler(), slog.LevelWarn).Writer()
	core := zapcore.NewCore(zapcore.NewConsoleEncoder(zapcore.EncoderConfig{MessageKey: "message"}), zapcore.AddSync(output), level)
	return zap.New(core, zap.WithFatalHook(zapcore.WriteThenPanic))
}

// callEtcd runs call with a context that ends when instance stops, and delays the closing of the database
// until it returns. instance may be nil. call must not lock Member.mutex, under which stop waits for it.
func callEtcd[T any](ctx context.Context, instance *etcdInstance, call func(context.Context) (T, error)) (result T, err error) {
	if instance == nil || !instance.usage.TryRLock() {
		return result, errNoQuorum
	}
	defer instance.usage.RUnlock()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(instance.lifetime, cancel)()
	return call(ctx)
}

// stopServer bounds the leadership transfer, which cannot succeed if the other members are stopping too.
func (i *etcdInstance) stopServer() {
	i.endLifetime()
	_ = i.client.Close()                // Reports only the cancellation of its own context.
	i.logLevel.SetLevel(zap.PanicLevel) // etcd logs the closing of its own listener as an error.
	if i.skipsTransfer.Load() {
		i.HardStop()
	}
	defer time.AfterFunc(electionTimeout, i.HardStop).Stop()
	i.etcd.Close()
	i.closeListener()
}

// getRaftStorage returns Raft's log in memory, to which etcd appends only what it has synced. etcd does not export that log.
func (i *etcdInstance) getRaftStorage() *raft.MemoryStorage {
	return (*raft.MemoryStorage)(reflect.ValueOf(i.EtcdServer).Elem().FieldByName("r").FieldByName("raftStorage").
		Convert(reflect.TypeFor[*raft.MemoryStorage]()).UnsafePointer())
}

// hasOnlyAppendedWrites reports whether the log of the stopped instance still has the entry at position, and no later membership change.
func (i *etcdInstance) hasOnlyAppendedWrites(position raftlog.Position) bool {
	storage, lastIndex := i.getRaftStorage(), i.getLogEnd().Index
	if term, err := storage.Term(position.Index); err != nil || term != position.Term {
		return false
	}
	if lastIndex == position.Index {
		return true
	}
	entries, err := storage.Entries(position.Index+1, lastIndex+1, math.MaxUint64)
	return err == nil && !slices.ContainsFunc(entries, func(entry *raftpb.Entry) bool { return entry.GetType() != raftpb.EntryNormal })
}

// getLogEnd returns the last entry of getRaftStorage.
func (i *etcdInstance) getLogEnd() raftlog.Position {
	storage := i.getRaftStorage()
	index, _ := storage.LastIndex() // It never fails.
	term, _ := storage.Term(index)  // The last entry is never compacted.
	return raftlog.Position{Generation: i.generation, Term: term, Index: index}
}

// waitForRevision returns the applied revision once it reaches minRevision, or the instance stops.
func (i *etcdInstance) waitForRevision(minRevision int64) int64 {
	i.checksums.WaitForChecksum(i.lifetime, minRevision)
	return i.checksums.GetRevision()
}

func isClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}

// hasLeader is false for a nil or damaged instance, and for one that stopped because the others removed it.
func (i *etcdInstance) hasLeader() bool {
	return i != nil && i.Lead() != 0 && i.getDamage() == nil && !isClosed(i.StoppingNotify())
}

func (i *etcdInstance) listMemberNames() (names []string) {
	for _, member := range i.Cluster().Members() {
		names = append(names, member.Name)
	}
	return names
}

func (i *etcdInstance) listVoterIDs() (voterIDs []types.ID) {
	for _, member := range i.Cluster().Members() {
		if !member.IsLearner {
			voterIDs = append(voterIDs, member.ID)
		}
	}
	return voterIDs
}

// isVoter avoids EtcdServer.IsLearner, which panics once the member is removed.
func (i *etcdInstance) isVoter() bool {
	member := i.Cluster().Member(i.MemberID())
	return member != nil && !member.IsLearner
}

// isFirstVoter reports whether the instance is the only voter of a generation that is not established.
func (i *etcdInstance) isFirstVoter() bool {
	return i != nil && !i.isEstablished.Load() && i.isVoter() && len(i.listVoterIDs()) == 1
}

func (i *etcdInstance) isServing() bool {
	return i.hasLeader() && i.isEstablished.Load() && i.isVoter()
}

// hasCaughtUp reports whether the member has applied every entry that was committed before it started. etcd proves
// that with a proposal, but repeats one that a leader change dropped only after 6 seconds. A read proves it too.
func (i *etcdInstance) hasCaughtUp(ctx context.Context) bool {
	if isClosed(i.ReadyNotify()) {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, quorumProbeTimeout)
	defer cancel()
	return i.canRead(ctx)
}

// canRead reports whether a linearizable read succeeds within the time for which a request waits.
func (i *etcdInstance) canRead(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, quorumTimeout)
	defer cancel()
	_, err := callEtcd(ctx, i, func(ctx context.Context) (*clientv3.GetResponse, error) {
		return i.client.Get(ctx, "\x00", clientv3.WithCountOnly())
	})
	return err == nil
}

// readMemberIDs maps node names to Raft IDs. The read is linearizable, so its success proves a quorum.
func (i *etcdInstance) readMemberIDs(ctx context.Context) (map[string]uint64, error) {
	return i.readMemberIDsWithin(ctx, quorumProbeTimeout)
}

func (i *etcdInstance) readMemberIDsWithin(ctx context.Context, timeout time.Duration) (map[string]uint64, error) {
	if !i.hasLeader() {
		return nil, errNoQuorum
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	// The first voter of a generation is its own quorum. On a slow disk, a read would wait for the syncs of its start.
	return callEtcd(ctx, i, func(ctx context.Context) (map[string]uint64, error) {
		members, err := i.MemberList(ctx, &etcdserverpb.MemberListRequest{Linearizable: !i.isFirstVoter()})
		memberIDs := map[string]uint64{}
		for _, member := range members {
			memberIDs[member.Name] = uint64(member.ID)
		}
		return memberIDs, err
	})
}

// changeMembership makes one attempt. Raft silently drops a change while another is pending, hence the timeout.
func changeMembership[Argument, Result any](ctx context.Context, instance *etcdInstance, change func(context.Context, Argument) (Result, error), argument Argument) error {
	ctx, cancel := context.WithTimeout(ctx, instance.disk.extendTimeout(electionTimeout))
	defer cancel()
	_, err := callEtcd(ctx, instance, func(ctx context.Context) (Result, error) { return change(ctx, argument) })
	return err
}
