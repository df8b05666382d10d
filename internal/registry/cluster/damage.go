package cluster

// Damage of a running member.
//
// Every row that the member returns is checked against the writes that it has applied, and so is its whole database at
// intervals and before it is copied. A member that finds damage stops, and joins again with a verified copy.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"syscall"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/storage/datadir"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/registry/cluster/checksum"
	"github.com/wisp-registry/wisp/internal/registry/cluster/raftlog"
)

const (
	// minScrubInterval applies to small databases. A large one is scrubbed less often, so that it takes 1/scrubPauseFactor of the time.
	minScrubInterval = 30 * time.Second
	scrubPauseFactor = 200
	// scrubRecheckDelay lets a write, snapshot or defragmentation finish that has made a check fail.
	scrubRecheckDelay = 100 * time.Millisecond
	scrubAttemptCount = 3
	// logRetryInterval is how long a log counts as an empty disk after a read or write has failed.
	logRetryInterval = 3 * time.Second
)

// reportDamage takes the instance out of service, unless err is nil. maintainMembership then replaces it.
func (i *etcdInstance) reportDamage(err error) {
	// etcd closes the database of a removed member by itself.
	if err != nil && !isClosed(i.StoppingNotify()) {
		i.damage.CompareAndSwap(nil, &err)
	}
}

func (i *etcdInstance) getDamage() error {
	if i == nil || i.damage.Load() == nil {
		return nil
	}
	return *i.damage.Load()
}

// recoverFromPanic runs access, which reads the database. A panic in it is fatal, because etcd may have kept a lock.
func (i *etcdInstance) recoverFromPanic(access func() error) (err error) {
	cause := raftlog.ConvertPanic(func() error { err = access(); return nil })
	if cause != nil && !isClosed(i.StoppingNotify()) {
		i.Logger().Panic(cause.Error())
	}
	return cmp.Or(cause, err)
}

// verifyRows checks rows that the instance has read at revision.
func (i *etcdInstance) verifyRows(ctx context.Context, revision int64, rows []*mvccpb.KeyValue) error {
	err := i.checksums.VerifyRows(ctx, revision, rows)
	if errors.Is(err, checksum.ErrUnknownRow) {
		i.requestScrub()
	}
	return err
}

func (i *etcdInstance) requestScrub() {
	select {
	case i.scrubRequests <- struct{}{}:
	default:
	}
}

// runCheck reports damage if check fails repeatedly, and returns that error. The caller is inside callEtcd.
func (i *etcdInstance) runCheck(ctx context.Context, check func(context.Context) error) (err error) {
	for range scrubAttemptCount {
		if err = i.recoverFromPanic(func() error { return check(ctx) }); err == nil {
			return nil
		}
		if err := notify.Sleep(ctx, scrubRecheckDelay); err != nil {
			return err
		}
	}

	i.reportDamage(err)
	return err
}

// scrubFiles verifies the database and the write-ahead log.
func (i *etcdInstance) scrubFiles(ctx context.Context) error {
	_, err := callEtcd(ctx, i, func(ctx context.Context) (struct{}, error) {
		return struct{}{}, i.runCheck(ctx, func(ctx context.Context) error {
			// An unreadable page is an error for CheckFiles, but a fault for VerifyDatabase.
			if err := raftlog.CheckFiles(i.path, i.loggedIndex.Load()); isDescriptorShortage(err) {
				return nil
			} else if err != nil {
				return err
			}
			return i.verifyDatabase(ctx)
		})
	})
	return err
}

// verifyDatabase finds the damage for which the database would be refused once the member has stopped.
func (i *etcdInstance) verifyDatabase(ctx context.Context) error {
	if err := i.checkDatabaseFile(); err != nil && !isDescriptorShortage(err) {
		return err
	}
	return i.checksums.VerifyDatabase(ctx)
}

func (i *etcdInstance) checkDatabaseFile() error {
	database, unlock := checksum.LockBackend(i.EtcdServer) // No other file replaces the database meanwhile.
	defer unlock()
	file, err := os.Open(datadir.ToBackendFileName(i.path))
	if err != nil {
		return err
	}
	defer file.Close()

	snapshot := database.Snapshot()
	defer snapshot.Close()
	unlock()
	return i.staged.CheckDatabase(file, snapshot.(raftlog.ReadTransaction))
}

func isDescriptorShortage(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE)
}

// runScrubs returns when the instance stops.
func (i *etcdInstance) runScrubs() {
	var appliedIndex uint64
	for delay := minScrubInterval; ; {
		select {
		case <-i.lifetime.Done():
			return
		case <-i.scrubRequests:
		case <-time.After(delay):
			i.loggedIndex.Store(appliedIndex)
			appliedIndex = i.AppliedIndex()
		}

		startTime := time.Now()
		_ = i.scrubFiles(i.lifetime) // It reports the damage.
		delay = max(minScrubInterval, scrubPauseFactor*time.Since(startTime))
	}
}

// stopDamagedInstance makes the member's log count as an empty disk, unless the log passes its own verification.
func (m *Member) stopDamagedInstance() {
	if m.instance.Load().getDamage() == nil {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()

	instance := m.instance.Load()
	if damage := instance.getDamage(); damage != nil {
		m.recordDamage(damage)
		m.stopInstance()
		if errors.Is(damage, errDiverged) {
			m.directory.MarkDamaged(damage)
			m.withholdLog(damage, time.Time{})
		}
	}
}

// readLog is the log's verification. It needs m.mutex.
func (m *Member) readLog() (raftlog.Log, error) {
	log, err := m.directory.ReadLog()
	if err != nil {
		m.recordDamage(err)
		m.logExpiryTime = time.Now().Add(logRetryInterval)
	}
	m.adoptLoggedNodes(log)
	return m.stored.AppliedVoters.refineLog(log), err
}

// getStoppedLog returns the log on disk, or why it counts as an empty disk. It needs m.mutex and a nil instance.
func (m *Member) getStoppedLog() (raftlog.Log, error) {
	isExpired := !m.logExpiryTime.IsZero() && time.Now().After(m.logExpiryTime)
	if m.stoppedLog == nil || isExpired {
		m.stoppedLog, m.logExpiryTime = sync.OnceValues(m.readLog), time.Time{}
	}
	return m.stoppedLog()
}

// withholdLog makes the log count as an empty disk, so that the other nodes recover without it. It needs m.mutex.
func (m *Member) withholdLog(reason error, expiryTime time.Time) {
	m.stoppedLog, m.logExpiryTime = func() (raftlog.Log, error) { return raftlog.Log{}, reason }, expiryTime
}

func (m *Member) recordDamage(damage error) {
	m.config.Logger.Error("this node's metadata is damaged, and will be replaced with a copy from another node", "error", damage)
	m.lastDamage.Store(new(fmt.Sprintf("%s: %v", time.Now().UTC().Format(time.RFC3339), damage)))
}
