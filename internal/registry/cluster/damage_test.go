package cluster

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/pkg/v3/traceutil"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/registry/cluster/checksum"
	"github.com/wisp-registry/wisp/internal/registry/cluster/raftlog"
)

const databasePattern, logPattern = "[0-9]*/member/snap/db", "[0-9]*/member/wal/*.wal"

var damageCaseCount = flag.Int("damage-cases", 200, "bit flips in the sweep of a stopped member's database")

// writeRecords leaves overwritten, deleted and compacted rows, and returns the records that exist.
func writeRecords(c *testCluster) map[string]string {
	for index := range 90 {
		key := fmt.Sprintf("key-%02d", index%60)
		revision := c.execute(0, clientv3.OpPut(key, fmt.Sprintf("value-%02d-%s", index, strings.Repeat("x", 100)))).Put().Header.Revision
		if index%7 == 3 {
			c.execute(0, clientv3.OpDelete(key))
		}
		if index == 65 {
			_, err := c.members[0].instance.Load().Compact(c.t.Context(), &etcdserverpb.CompactionRequest{Revision: revision, Physical: true})
			require.NoError(c.t, err)
		}
	}

	c.waitForStoredChecksums()
	return c.readAll(0)
}

// flipMatches changes the last byte of every occurrence of pattern in place. Free pages hold outdated copies.
func flipMatches(t *testing.T, path, pattern string) {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.True(t, bytes.Contains(content, []byte(pattern)), pattern)
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	require.NoError(t, err)
	defer file.Close()

	for offset := range content {
		if last := offset + len(pattern) - 1; bytes.HasPrefix(content[offset:], []byte(pattern)) {
			_, err := file.WriteAt([]byte{content[last] ^ 1}, int64(last))
			require.NoError(t, err)
		}
	}
}

// A member without peers cannot be repaired, so it must either refuse to start or have every record.
func TestNoBitFlipInAStoppedDatabaseChangesARecord(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1)
	c.configs[0].Logger = slog.New(slog.DiscardHandler)
	expected := writeRecords(c)
	c.stopAll()
	c.startStopped() // The new generation's log is empty, and its database has few free pages.
	c.stopAll()

	original := os.DirFS(c.configs[0].Directory)
	intact, err := os.ReadFile(c.findFile(0, databasePattern))
	require.NoError(t, err)
	walPath, random, refusedCount := c.findFile(0, logPattern), rand.New(rand.NewPCG(1, 2)), 0
	require.NoError(t, os.Truncate(walPath, 64<<10)) // The rest is preallocated.

	for range *damageCaseCount {
		// Half of the flips hit the headers of a page and its first elements.
		offset := random.IntN(len(intact))
		for !slices.ContainsFunc(intact[offset&^15:][:16], func(value byte) bool { return value != 0 }) {
			offset = random.IntN(len(intact))
		}
		if random.IntN(2) == 0 {
			offset = offset&^(os.Getpagesize()-1) + random.IntN(64)
		}
		damaged := slices.Clone(intact)
		damaged[offset] ^= 1 << random.IntN(8)

		if !checkDamagedCopy(c, original, damaged, expected) {
			refusedCount++
		}
	}
	t.Logf("%d of %d flips were refused", refusedCount, *damageCaseCount)
	require.Positive(t, refusedCount)
}

func checkDamagedCopy(c *testCluster, original fs.FS, database []byte, expected map[string]string) (isAccepted bool) {
	c.configs[0].Directory = c.t.TempDir()
	defer os.RemoveAll(c.configs[0].Directory)
	require.NoError(c.t, os.CopyFS(c.configs[0].Directory, original))
	require.NoError(c.t, os.WriteFile(c.findFile(0, databasePattern), database, 0o600))
	if _, err := raftlog.Directory(c.configs[0].Directory).ReadLog(); err != nil {
		return false
	}

	c.startStopped()
	defer c.stopAll()
	require.Equal(c.t, expected, c.readAll(0))
	return true
}

func TestPageCycleIsRefused(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1)
	writeRecords(c)
	c.stopAll()

	path, rootPage := c.findFile(0, databasePattern), 0
	editDatabase(t, path, func(transaction *bbolt.Tx) error {
		rootPage = int(transaction.Bucket(schema.Key.Name()).RootPage())
		return nil
	})
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	const firstChildOffset = 24
	binary.NativeEndian.PutUint64(content[rootPage*os.Getpagesize()+firstChildOffset:], uint64(rootPage))
	require.NoError(t, os.WriteFile(path, content, 0o600))

	_, err = raftlog.ScanDatabase(path)
	require.ErrorContains(t, err, "referenced twice")
}

func TestEmptyKeyIsRefused(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1)
	writeRecords(c)
	c.stopAll()

	// No checksum covers this entry. Its element is found by the sizes of its key and value.
	path, key := c.findFile(0, databasePattern), []byte("\x01unchecked-key")
	editDatabase(t, path, func(transaction *bbolt.Tx) error {
		return transaction.Bucket(schema.Cluster.Name()).Put(key, []byte("value"))
	})
	_, err := raftlog.ScanDatabase(path)
	require.NoError(t, err)

	content, err := os.ReadFile(path)
	require.NoError(t, err)
	sizes := binary.NativeEndian.AppendUint32(binary.NativeEndian.AppendUint32(nil, uint32(len(key))), uint32(len("value")))
	damagedSizes := append(make([]byte, 4), sizes[4:]...)
	require.NoError(t, os.WriteFile(path, bytes.ReplaceAll(content, sizes, damagedSizes), 0o600))

	_, err = raftlog.ScanDatabase(path)
	require.ErrorContains(t, err, "a page is malformed")
}

func editDatabase(t *testing.T, path string, edit func(*bbolt.Tx) error) {
	database, err := bbolt.Open(path, 0o600, &bbolt.Options{NoFreelistSync: true})
	require.NoError(t, err)
	require.NoError(t, errors.Join(database.Update(edit), database.Close()))
}

func TestDatabaseOfRelease1GainsChecksums(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1)
	expected := writeRecords(c)
	c.stopAll()
	editDatabase(t, c.findFile(0, databasePattern), func(transaction *bbolt.Tx) error {
		return errors.Join(transaction.DeleteBucket(checksum.Bucket.Name()), transaction.Bucket(schema.Meta.Name()).Delete(checksum.RaftChecksumKey))
	})

	c.startStopped()
	require.Equal(t, expected, c.readAll(0))
	c.stopAll()

	flipMatches(t, c.findFile(0, databasePattern), "value-40")
	_, err := raftlog.Directory(c.configs[0].Directory).ReadLog()
	require.ErrorIs(t, err, checksum.ErrDamaged)
}

// Member a wins a tie between equal logs, so its files are the ones that could spread.
func TestDamagedMemberCountsAsEmptyAtAFullRestart(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	expected := writeRecords(c)

	for name, damage := range map[string]func(){
		"value":          func() { flipMatches(t, c.findFile(0, databasePattern), "value-40") },
		"key":            func() { flipMatches(t, c.findFile(0, databasePattern), "key-41") },
		"member name":    func() { flipMatches(t, c.findFile(0, databasePattern), `"name":"b`) },
		"truncated log":  func() { require.NoError(t, os.Truncate(c.findFile(0, logPattern), 40)) },
		"absent file":    func() { require.NoError(t, os.Remove(c.findFile(0, databasePattern))) },
		"recovery state": func() { flipMatches(t, c.findFile(0, stateFileName), c.configs[1].Self.Endpoint) },
	} {
		t.Log(name)
		c.waitForStoredChecksums()
		c.stopMembers(1, 2, 0)
		damage()
		c.startStopped()
		for index := range c.members {
			require.Equal(t, expected, c.readAll(index), name)
		}
	}
}

func TestUnwritableDiskWithTheNewestLogDoesNotBlockRecovery(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	expected := writeRecords(c)
	c.stopMembers(1, 2, 0)

	// A path that leaves no room for the staging directory fails also for root. The log's own paths are one byte shorter.
	directory := t.TempDir()
	for length := unix.PathMax - len("/1/member/wal/0000000000000000-0000000000000000.wal") - 2; len(directory) < length; {
		directory = filepath.Join(directory, strings.Repeat("d", max(1, min(200, length-len(directory)-1))))
	}
	require.NoError(t, errors.Join(os.MkdirAll(filepath.Dir(directory), 0o700), os.Rename(c.configs[0].Directory, directory)))
	c.configs[0].Directory = directory
	_, err := raftlog.Directory(directory).ReadLog()
	require.NoError(t, err)

	member, err := NewMember(c.configs[0])
	require.NoError(t, err)
	c.serveRoutes(0, member)
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error)
	go func() { result <- member.Start(ctx) }()
	defer func() { cancel(); require.ErrorIs(t, <-result, context.Canceled) }()

	require.NoError(t, c.startMembers(testTimeout, 1, 2))
	require.Equal(t, expected, c.readAll(1))
}

func TestRunningMemberReturnsNoDamagedRowAndRepairsItself(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	expected := writeRecords(c)

	flipMatches(t, c.findFile(1, databasePattern), "value-40")
	require.Equal(t, expected, c.readAll(1))
	c.waitUntilEqual()
	require.Contains(t, c.members[0].CompareMetadata(t.Context(), false)["b"].LastDamage, "expected checksum")
}

func TestDamagedMemberDoesNotLendItsDatabase(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	expected := writeRecords(c)

	c.stopMembers(2)
	instance := c.members[0].instance.Load()
	flipMatches(t, c.findFile(0, databasePattern), "value-40")
	require.ErrorIs(t, instance.sendDatabase(t.Context(), io.Discard), checksum.ErrDamaged)
	require.ErrorIs(t, instance.getDamage(), checksum.ErrDamaged)

	c.startStopped()
	for index := range c.members {
		require.Equal(t, expected, c.readAll(index))
	}
}

func TestScrubFindsDamagedFilesOfARunningMember(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	writeRecords(c)

	// A change of the file would not last if etcd's open transaction has a copy of the bucket.
	damageSetting := func(key string) {
		transaction := c.members[2].instance.Load().Backend().BatchTx()
		transaction.LockOutsideApply()
		defer transaction.Unlock()
		transaction.UnsafePut(schema.Meta, []byte(key), []byte("{"))
	}
	for name, damage := range map[string]func(){
		"absent database": func() { require.NoError(t, os.Remove(c.findFile(2, databasePattern))) },
		"old row":         func() { flipMatches(t, c.findFile(2, databasePattern), "value-66") },
		"log":             func() { flipMatches(t, c.findFile(2, logPattern), "logged") },
		"lineage":         func() { damageSetting("wispLineage") },
		"pair":            func() { damageSetting("wispPair") },
	} {
		c.execute(0, clientv3.OpPut("key", "logged"))
		c.execute(2, clientv3.OpPut("key", "later"))
		c.waitForStoredChecksums()
		instance := c.members[2].instance.Load()
		damage()
		c.members[0].CompareMetadata(t.Context(), true)
		require.Error(t, instance.getDamage(), name)
		c.waitUntilEqual()
	}
}

func TestRunningMemberFindsAMalformedPage(t *testing.T) {
	t.Parallel()
	for name, check := range map[string]func(*etcdInstance, context.Context) error{
		"scrub": (*etcdInstance).scrubFiles,
		"copy":  func(instance *etcdInstance, ctx context.Context) error { return instance.sendDatabase(ctx, io.Discard) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startTestCluster(t, 1)
			writeRecords(c)
			instance, path := c.members[0].instance.Load(), c.findFile(0, databasePattern)
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			file, err := os.OpenFile(path, os.O_WRONLY, 0)
			require.NoError(t, err)
			defer file.Close()

			// No read uses the overflow count of a page, and no write changes the first leaf.
			const firstChildOffset, overflowCountOffset = 24, 12
			snapshot := instance.Backend().Snapshot()
			rootID := snapshot.(raftlog.ReadTransaction).Bucket(schema.Key.Name()).RootPage()
			require.NoError(t, snapshot.Close())
			leafID := binary.NativeEndian.Uint64(content[int(rootID)*os.Getpagesize()+firstChildOffset:])
			_, err = file.WriteAt(binary.NativeEndian.AppendUint32(nil, 1<<16), int64(leafID)*int64(os.Getpagesize())+overflowCountOffset)
			require.NoError(t, err)

			require.ErrorContains(t, check(instance, t.Context()), "a page is malformed")
			require.ErrorIs(t, instance.getDamage(), checksum.ErrDamaged)
		})
	}
}

func TestIntactDatabasePassesVerificationUnderLoad(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1)
	instance, written := c.members[0].instance.Load(), make(chan struct{})
	go func() {
		defer close(written)
		writeRecords(c)
		writeRecords(c)
	}()

	for !isClosed(written) {
		assert.NoError(t, instance.verifyDatabase(t.Context()))
		time.Sleep(time.Millisecond)
	}
}

func TestMemberThatDiffersFromTheMajorityIsReplaced(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	expected := writeRecords(c)

	// Each member applies one write outside Raft, as if a damaged row had decided a transaction on b.
	diverged := c.members[1].instance.Load()
	for index, value := range []string{"right", "wrong", "right"} {
		transaction := c.members[index].instance.Load().KV().Write(traceutil.TODO())
		transaction.Put([]byte("outcome"), []byte(value), 0)
		transaction.End()
	}
	expected["outcome"] = "right"

	require.Eventually(t, func() bool { return errors.Is(diverged.getDamage(), errDiverged) }, testTimeout, stepInterval)
	c.waitUntilEqual()
	require.Equal(t, expected, c.readAll(1))
}

// startWithLaggingFollower returns a cluster whose leader sends a snapshot to the follower after reconnect.
func startWithLaggingFollower(t *testing.T) (c *testCluster, leaderIndex, followerIndex int, reconnect func()) {
	c = startTestCluster(t, 3)
	leaderIndex = slices.IndexFunc(c.members, (*Member).IsLeader)
	followerIndex = (leaderIndex + 1) % 3
	leader, follower := c.members[leaderIndex].instance.Load(), c.members[followerIndex].instance.Load()

	// A follower that reaches the others replaces its member after stallTimeout without a leader, and needs no snapshot.
	allowRequests := c.disconnectMember(followerIndex)
	peers := []*etcdInstance{leader, c.members[(leaderIndex+2)%3].instance.Load()}
	for _, peer := range peers {
		peer.CutPeer(follower.MemberID())
		follower.CutPeer(peer.MemberID())
	}

	// The leader keeps 5,000 entries for followers that are behind.
	var writes errgroup.Group
	writes.SetLimit(200)
	for index := range 5500 {
		writes.Go(func() error { c.execute(leaderIndex, clientv3.OpPut(fmt.Sprint(index%100), "value")); return nil })
	}
	require.NoError(t, writes.Wait())
	_, err := leader.Compact(t.Context(), &etcdserverpb.CompactionRequest{Revision: leader.KV().Rev() - 10})
	require.NoError(t, err)
	return c, leaderIndex, followerIndex, func() {
		for _, peer := range peers {
			peer.MendPeer(follower.MemberID())
			follower.MendPeer(peer.MemberID())
		}
		allowRequests()
	}
}

func TestSnapshotFromTheLeaderDoesNotCloseADatabaseInUse(t *testing.T) {
	t.Parallel()
	c, leaderIndex, followerIndex, reconnect := startWithLaggingFollower(t)
	follower := c.members[followerIndex].instance.Load()
	transaction, revision := follower.Backend().BatchTx(), c.members[leaderIndex].instance.Load().KV().Rev()

	// A disk probe waits for a slow commit.
	transaction.LockOutsideApply()
	endCommit := sync.OnceFunc(transaction.Unlock)
	defer endCommit()
	require.Eventually(t, func() bool {
		follower.disk.durations.Store(&[diskSampleCount]time.Duration{slowCommitDuration})
		startTime := follower.disk.startTime.Load()
		return startTime != nil && time.Since(*startTime) > slowCommitDuration
	}, testTimeout, stepInterval)
	logEnd := follower.getLogEnd()
	reconnect()
	require.Eventually(t, func() bool { return follower.getLogEnd() != logEnd }, testTimeout, stepInterval)
	require.Never(t, func() bool { return follower.KV().Rev() == revision }, slowCommitDuration, stepInterval)

	endCommit()
	require.Equal(t, c.readAll(leaderIndex), c.readAll(followerIndex))
}

func TestChecksumsFollowASnapshotFromTheLeader(t *testing.T) {
	t.Parallel()
	c, leaderIndex, followerIndex, reconnect := startWithLaggingFollower(t)
	follower := c.members[followerIndex].instance.Load()
	reconnect()

	require.Equal(t, c.readAll(leaderIndex), c.readAll(followerIndex))
	c.waitUntilEqual()
	require.NoError(t, follower.getDamage())
	c.stopAll()
	_, err := raftlog.Directory(c.configs[followerIndex].Directory).ReadLog()
	require.NoError(t, err)
}

func TestDamagedSnapshotIsRefused(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1)
	writeRecords(c)
	c.stopAll()

	sendSnapshot := func() int {
		database, err := os.ReadFile(c.findFile(0, databasePattern))
		require.NoError(t, err)
		body := slices.Concat(binary.BigEndian.AppendUint64(nil, 7), []byte("message"), database)
		recorder := httptest.NewRecorder()
		verifySnapshots(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
			actual, err := io.ReadAll(request.Body)
			require.NoError(t, err)
			require.Equal(t, body, actual)
		}), t.TempDir(), c.configs[0].Logger).ServeHTTP(recorder, httptest.NewRequest(http.MethodPost, "/", bytes.NewReader(body)))
		return recorder.Code
	}

	require.Equal(t, http.StatusOK, sendSnapshot())
	flipMatches(t, c.findFile(0, databasePattern), "value-40")
	require.Equal(t, http.StatusServiceUnavailable, sendSnapshot())
}

// The member runs in a child process, because etcd cannot stop after a fatal error.
func TestDamagedBucketNameReachesTheFatalErrorHandler(t *testing.T) {
	t.Parallel()
	const childVariable, handlerExitCode = "WISP_TEST_DAMAGED_BUCKET", 42
	if os.Getenv(childVariable) == "" {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), childVariable+"=1", "TMPDIR="+t.TempDir())
		output, _ := child.CombinedOutput()
		require.Equal(t, handlerExitCode, child.ProcessState.ExitCode(), string(output))
		return
	}

	c := startTestCluster(t, 1, func(config *Config) { config.HandleFatalError = func() { os.Exit(handlerExitCode) } })
	c.waitForStoredChecksums()
	c.execute(0, clientv3.OpPut("name", "value"))
	transaction := c.members[0].instance.Load().Backend().BatchTx()
	transaction.LockOutsideApply() // A commit would move the name between the search and the flip.
	flipMatches(t, c.findFile(0, databasePattern), string(schema.Key.Name()))
	transaction.Unlock()
	time.Sleep(time.Second) // The periodic commit finds the damage, unless it preceded the flip.
	c.execute(0, clientv3.OpPut("name", "value"))
}
