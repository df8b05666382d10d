package transfer

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/peer/peertest"
	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/lab/fault/damage"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

const segmentSize = protocol.SegmentSize

var (
	testSigner = protocol.Signer{ClusterID: "cluster", Key: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))}
	testTrust  = protocol.Trust{ClusterID: "cluster", SigningKeys: []ed25519.PublicKey{testSigner.Key.Public().(ed25519.PublicKey)}}
)

// Range is a run of consecutive segments of a part.
type Range struct{ FirstSegment, SegmentCount int }

// findMissing returns the segments of a part that no usable copy has.
func (t *Transfer) findMissing(index int) (ranges []Range) {
	state, missing := t.store.DescribePlans()[t.ID()], protocol.NewPartSet(index, index+1)
	for _, stored := range state.Copies {
		if !stored.IsUnresponsive {
			missing = missing.Difference(stored.Present)
		}
	}
	for segments := range missing.Ranges(state.PartSizes) {
		ranges = append(ranges, Range{segments.FirstSegment, segments.SegmentCount})
	}
	return ranges
}

// waitForCopy waits until t sees a copy of the named robot that has synced syncedBytes.
func waitForCopy(test testing.TB, t *Transfer, name string, syncedBytes int64, hasWriteFailure bool) {
	test.Helper()
	testenv.WaitUntil(test, func() bool {
		state := t.store.DescribePlans()[t.ID()]
		actual, found := state.Copies[name]
		return found && actual.Synced.CountBytes(state.PartSizes) == syncedBytes && actual.HasWriteFailure == hasWriteFailure
	})
}

// testPlan is a plan as the registry holds it.
type testPlan struct {
	id          object.Digest
	signed      protocol.Signed[protocol.Plan]
	descriptors []protocol.Signed[protocol.Descriptor]
	contents    [][]byte
}

// newTestPlan returns a plan whose content depends only on partSizes.
func newTestPlan(name string, partSizes ...int) testPlan {
	plan, random := testPlan{id: object.ComputeDigest([]byte(name))}, rand.NewChaCha8([32]byte{})
	plan.signed = protocol.Sign(testSigner, protocol.Plan{ID: plan.id, PartCount: len(partSizes)})
	for index, size := range partSizes {
		content := make([]byte, size)
		_, _ = random.Read(content)
		plan.contents = append(plan.contents, content)
		plan.descriptors = append(plan.descriptors, protocol.Sign(testSigner, protocol.NewDescriptor(plan.id, index, content)))
	}
	return plan
}

// addTo stores the plan and all its descriptors.
func (p testPlan) addTo(t testing.TB, store *Store) *Transfer {
	transfer, err := store.Add(p.signed)
	require.NoError(t, err)
	for index, descriptor := range p.descriptors {
		require.NoError(t, transfer.PutDescriptor(index, descriptor))
	}
	return transfer
}

func (p testPlan) putSegments(t testing.TB, transfer *Transfer, partIndex int, ranges ...Range) {
	for _, segments := range ranges {
		for index := segments.FirstSegment; index < segments.FirstSegment+segments.SegmentCount; index++ {
			data := p.contents[partIndex][index*segmentSize:]
			require.NoError(t, transfer.PutSegment(partIndex, index, data[:min(segmentSize, len(data))]))
		}
	}
}

// putMissing stores what a leader would download.
func (p testPlan) putMissing(t testing.TB, transfer *Transfer) {
	for index := range p.contents {
		p.putSegments(t, transfer, index, transfer.findMissing(index)...)
	}
}

func readPart(ctx context.Context, transfer *Transfer, index int) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	reader, err := transfer.OpenPart(ctx, index)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	return io.ReadAll(reader)
}

// requireContent waits for every part and compares it.
func (p testPlan) requireContent(t testing.TB, transfer *Transfer) {
	for index, expected := range p.contents {
		actual, err := readPart(t.Context(), transfer, index)
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected, actual), "content of part %d", index)
	}
}

func openStore(t testing.TB, directory string) *Store {
	t.Helper()
	return Open(Config{Directory: directory, Trust: testTrust})
}

func TestInvalidInputIsRefused(t *testing.T) {
	t.Parallel()
	store, plan := openStore(t, t.TempDir()), newTestPlan("plan", 10, 20)
	otherSigner := protocol.Signer{ClusterID: "other", Key: testSigner.Key}
	_, err := store.Add(protocol.Sign(otherSigner, protocol.Plan{}))
	require.ErrorIs(t, err, protocol.ErrBadSignature)
	_, err = store.Fetch(t.Context(), plan.id)
	require.ErrorIs(t, err, ErrNotFound)

	transfer, different := plan.addTo(t, store), protocol.NewDescriptor(plan.id, 0, []byte("different"))
	require.ErrorIs(t, transfer.PutDescriptor(0, protocol.Sign(otherSigner, different)), protocol.ErrBadSignature)
	require.ErrorContains(t, transfer.PutDescriptor(0, protocol.Sign(testSigner, different)), "expected digest")
	require.ErrorContains(t, transfer.PutDescriptor(0, plan.descriptors[1]), "actual part 1")
	require.ErrorIs(t, transfer.PutSegment(0, 0, make([]byte, 10)), object.ErrCorrupt)
	require.ErrorIs(t, transfer.PutSegment(0, 1, plan.contents[0]), object.ErrCorrupt)
	require.ErrorContains(t, transfer.PutSegment(2, 0, nil), "no descriptor")
	_, err = transfer.OpenPart(t.Context(), 2)
	require.ErrorContains(t, err, "has 2 parts")
	require.Equal(t, Progress{}, transfer.Progress())
}

func TestReaderBlocksUntilArrivalOrRemoval(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		store, plan := openStore(t, t.TempDir()), newTestPlan("plan", 3*segmentSize+1, 5)
		transfer, err := store.Add(plan.signed)
		require.NoError(t, err)
		results := make(chan error, 2)
		for index := range 2 {
			go func() {
				_, err := readPart(t.Context(), transfer, index)
				results <- err
			}()
		}
		synctest.Wait()
		plan.putSegments(t, plan.addTo(t, store), 0, Range{1, 3})
		synctest.Wait()
		require.Empty(t, results)
		plan.putSegments(t, transfer, 0, Range{0, 1})
		require.NoError(t, <-results)
		require.NoError(t, store.Remove(plan.id))
		require.ErrorIs(t, <-results, ErrRemoved)
	})
}

func TestSegmentsAreSyncedInTheBackground(t *testing.T) {
	t.Parallel()
	store, plan := openStore(t, t.TempDir()), newTestPlan("plan", segmentSize+7, 0)
	transfer := plan.addTo(t, store)
	plan.putMissing(t, transfer)
	require.Equal(t, Progress{LocalBytes: segmentSize + 7, IsComplete: true}, transfer.Progress())
	waitForCopy(t, transfer, "", 0, false)
	peertest.RunInBackground(t, store.Run)
	waitForCopy(t, transfer, "", segmentSize+7, false)
	plan.requireContent(t, transfer)
}

func TestRestartKeepsOnlyValidData(t *testing.T) {
	t.Parallel()
	directory, plan := t.TempDir(), newTestPlan("plan", 8*segmentSize, 2*segmentSize)
	transfer := plan.addTo(t, openStore(t, directory))
	plan.putMissing(t, transfer)
	require.NoError(t, writeFileAt(transfer.parts[0].path, make([]byte, 4096), 2*segmentSize))
	require.NoError(t, os.Truncate(transfer.parts[0].path, 6*segmentSize+100))
	require.NoError(t, os.Truncate(transfer.logPath, int64(len(transfer.logContent))-1))

	reopened := openStore(t, directory).List()[0]
	require.Equal(t, []Range{{2, 1}, {6, 2}}, reopened.findMissing(0))
	require.Equal(t, Progress{LocalBytes: 5 * segmentSize}, reopened.Progress())
	require.NoFileExists(t, transfer.parts[1].path)
	plan.putMissing(t, plan.addTo(t, reopened.store))
	plan.requireContent(t, openStore(t, directory).List()[0])
}

func TestSegmentsSurviveAChangeOfPlan(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	store := openStore(t, directory)
	oldPlan, newPlan := newTestPlan("old", 3*segmentSize, 100), newTestPlan("new", 3*segmentSize)
	oldPlan.putMissing(t, oldPlan.addTo(t, store))
	transfer := newPlan.addTo(t, store)
	require.NoError(t, store.Remove(oldPlan.id))
	newPlan.requireContent(t, transfer)

	require.NoError(t, store.Remove(newPlan.id))
	require.ErrorIs(t, transfer.PutSegment(0, 0, nil), ErrRemoved)
	remaining, err := filepath.Glob(filepath.Join(directory, "v1", "*", "*"))
	require.NoError(t, err)
	require.Empty(t, remaining)
}

// FuzzLoadLog checks that no damage to a log prevents the transfer from completing.
func FuzzLoadLog(f *testing.F) {
	plan := newTestPlan("plan", 10, 20)
	f.Add([]byte{})
	f.Add(bytes.Join([][]byte{encodeFrame(plan.signed), encodeFrame(plan.descriptors[1]), encodeFrame(plan.descriptors[1])}, nil))
	f.Add(encodeFrame(newTestPlan("other", 10).signed))
	f.Fuzz(func(t *testing.T, content []byte) {
		directory := t.TempDir()
		require.NoError(t, os.WriteFile(plan.addTo(t, openStore(t, directory)).logPath, content, 0o600))
		transfer := plan.addTo(t, openStore(t, directory))
		plan.putMissing(t, transfer)
		plan.requireContent(t, transfer)
	})
}

func TestUnusableDirectoryDoesNotPreventOpening(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "v1"), nil, 0o600))
	_, err := openStore(t, directory).Add(newTestPlan("plan", 1).signed)
	require.ErrorContains(t, err, "store plan")
}

func TestLogIsRewrittenBeforeItsFirstSync(t *testing.T) {
	t.Parallel()
	directory, plan := t.TempDir(), newTestPlan("plan", segmentSize)
	plan.putMissing(t, plan.addTo(t, openStore(t, directory)))
	store := openStore(t, directory)
	loaded := store.List()[0]
	require.NoError(t, os.Truncate(loaded.logPath, 0)) // The kernel has dropped pages whose sync failed.

	peertest.RunInBackground(t, store.Run)
	waitForCopy(t, loaded, "", segmentSize, false)
	plan.requireContent(t, openStore(t, directory).List()[0])
}

func TestRepeatedLossOfSegmentsIsAReadFailure(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		store, plan := openStore(t, t.TempDir()), newTestPlan("plan", segmentSize)
		transfer := plan.addTo(t, store)
		for range maxDiscardCount {
			require.Empty(t, store.GetReadFailure())
			plan.putMissing(t, transfer)
			require.NoError(t, os.Truncate(transfer.parts[0].path, 0))
			_, isHeld := transfer.readItem(item{}, make([]byte, segmentSize))
			require.False(t, isHeld)
		}
		require.Contains(t, store.GetReadFailure(), "does not return")
		time.Sleep(unreliablePeriod + time.Second)
		require.Empty(t, store.GetReadFailure())
	})
}

func TestReadErrorsDuringARestartAreAReadFailure(t *testing.T) {
	t.Parallel()
	directory, plan := t.TempDir(), newTestPlan("plan", 2*maxDiscardCount*segmentSize)
	transfer := plan.addTo(t, openStore(t, directory))
	path := transfer.parts[0].path
	require.NoError(t, writeFileAt(path, make([]byte, maxDiscardCount*segmentSize), 0))
	require.Empty(t, openStore(t, directory).GetReadFailure(), "an unfinished part has holes and ends early")

	require.NoError(t, os.Remove(path))
	require.NoError(t, os.Mkdir(path, 0o700)) // Reads fail with EISDIR.
	require.Contains(t, openStore(t, directory).GetReadFailure(), "does not return")
}

func mountFailingDisk(t *testing.T) (directory string, disk *damage.Filesystem) {
	t.Helper()
	testenv.RequireRoot(t)
	directory = filepath.Join(t.TempDir(), "mount")
	disk, err := damage.Mount(t.TempDir(), directory)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, disk.Unmount()) })
	return directory, disk
}

var partKind = damage.GetKind("v1/parts/" + object.ComputeDigest(nil).Hex())

func TestFailingSyncsStopDownloads(t *testing.T) {
	t.Parallel()
	directory, disk := mountFailingDisk(t)
	disk.StartFailing(damage.Access{Operation: damage.Sync, Kind: partKind})
	store := openStore(t, directory)
	require.Contains(t, store.GetReadFailure(), "sync")
	disk.StopFailing()
	testenv.WaitUntil(t, func() bool { return store.GetReadFailure() == "" })

	disk.StartFailing(damage.Access{Operation: damage.Sync, Kind: partKind})
	plan := newTestPlan("plan", segmentSize)
	transfer := plan.addTo(t, store)
	plan.putMissing(t, transfer)
	peertest.RunInBackground(t, store.Run)
	testenv.WaitUntil(t, func() bool { return transfer.Progress().LocalBytes == 0 })
	require.Contains(t, store.GetReadFailure(), "sync")
}

func TestFailedSyncRepeatsNoSegmentAlthoughTheProbeSucceeds(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		store, plan := openStore(t, t.TempDir()), newTestPlan("plan", segmentSize)
		transfer := plan.addTo(t, store)
		regularFile := filepath.Join(t.TempDir(), "file")
		require.NoError(t, os.WriteFile(regularFile, nil, 0o600))
		store.unsynced.paths[filepath.Join(regularFile, "child")] = true // Its sync fails with ENOTDIR.
		peertest.RunInBackground(t, store.Run)

		downloadCount := 0
		for range 5 * time.Minute / time.Second {
			if store.GetReadFailure() == "" && transfer.Progress().LocalBytes == 0 {
				plan.putMissing(t, transfer)
				downloadCount++
			}
			time.Sleep(time.Second)
			synctest.Wait()
		}
		require.Equal(t, 1, downloadCount)
		require.Contains(t, store.GetReadFailure(), "not a directory")

		require.NoError(t, os.Remove(regularFile))
		time.Sleep(2 * maxStorageRetryDelay)
		require.Empty(t, store.GetReadFailure())
		require.True(t, transfer.Progress().IsComplete)
	})
}

func TestFailingWritesStopDownloads(t *testing.T) {
	t.Parallel()
	directory, disk := mountFailingDisk(t)
	store, plan := openStore(t, directory), newTestPlan("plan", segmentSize)
	transfer := plan.addTo(t, store)
	disk.StartFailing(damage.Access{Operation: damage.Write, Kind: partKind})
	require.ErrorIs(t, transfer.PutSegment(0, 0, plan.contents[0]), errWrite)
	require.Contains(t, store.GetReadFailure(), "input/output error")
	disk.StopFailing()
	testenv.WaitUntil(t, func() bool { return store.GetReadFailure() == "" })
}

func TestFailingReadsAreDetectedWithoutAStoredSegment(t *testing.T) {
	t.Parallel()
	directory, disk := mountFailingDisk(t)
	disk.StartFailing(damage.Access{Operation: damage.Read, Kind: partKind})
	store := openStore(t, directory)
	require.Contains(t, store.GetReadFailure(), "does not return")
	disk.StopFailing()
	testenv.WaitUntil(t, func() bool { return store.GetReadFailure() == "" })
}

func TestSegmentsOutliveAnUnreadableLog(t *testing.T) {
	t.Parallel()
	for name, damageLog := range map[string]func(path string, plan testPlan) error{
		"damaged descriptor": func(path string, plan testPlan) error {
			return writeFileAt(path, []byte("damage"), int64(len(encodeFrame(plan.signed)))+20)
		},
		"failing open": func(path string, _ testPlan) error { return errors.Join(os.Remove(path), os.Symlink(path, path)) },
	} {
		directory, plan := t.TempDir(), newTestPlan("plan", 300, 8*segmentSize)
		path := plan.addTo(t, openStore(t, directory)).logPath
		plan.putMissing(t, openStore(t, directory).List()[0])
		require.NoError(t, damageLog(path, plan))

		reopened := openStore(t, directory)
		require.NoError(t, os.RemoveAll(path))
		require.True(t, plan.addTo(t, reopened).Progress().IsComplete, name)
	}
}

func TestPlanExpiresByUptimeWhateverTheClockSays(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		directory, plan := t.TempDir(), newTestPlan("plan", 1, 2*protocol.MaxInlineBytes)
		store := openStore(t, directory)
		transfer := plan.addTo(t, store)
		plan.putMissing(t, transfer)
		for _, described := range transfer.parts {
			require.NoError(t, os.Chtimes(described.path, time.Time{}, time.Now().Add(-45*24*time.Hour)))
		}

		// The robot runs for a part of the limit, and is then switched off for longer than all of it.
		for _, isKept := range []bool{true, true, false} {
			time.Sleep(MaxCancelledPlanAge * 2 / 5)
			store.saveAges()
			time.Sleep(2 * MaxCancelledPlanAge)
			store = openStore(t, directory)
			require.Equal(t, isKept, store.ListPlans()[0].Sequence != 0)
		}
	})
}

func TestPlansKeepTheirOrderAcrossARestart(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	store := openStore(t, directory)
	for index, name := range []string{"c", "a", "d", "b"} {
		plan := newTestPlan(name, 1, 2*protocol.MaxInlineBytes+index)
		plan.putMissing(t, plan.addTo(t, store))
	}
	store.saveAges()
	require.Equal(t, store.ListPlans(), openStore(t, directory).ListPlans())
}
