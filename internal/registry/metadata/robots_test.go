package metadata_test

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/kv"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
	"github.com/wisp-registry/wisp/internal/registry/metadata/metadatatest"
)

func newUpgradedStore(t *testing.T) *metadata.Store {
	store := metadatatest.NewStore(t)
	require.NoError(t, store.Format.CompleteUpgrade(t.Context()))
	return store
}

func buildRobotKey(index int) []byte {
	seed := object.ComputeDigest(fmt.Append(nil, index))
	return protocol.EncodeRobotKey(ed25519.NewKeyFromSeed(seed[:]))
}

// listAllRobots returns the listings of all sites.
func listAllRobots(t *testing.T, store *metadata.Store) []metadata.Robot {
	require.NoError(t, store.Robots.SyncRobots(t.Context()))
	return store.Robots.SelectRobots(func(metadata.Robot) bool { return true })
}

func readRobotRecords(t *testing.T, store *metadata.Store) []kv.Record[metadata.Robot] {
	records, _, err := kv.NewTable[metadata.Robot](store.KV, "robots").List(t.Context(), "")
	require.NoError(t, err)
	return records
}

// robotSimulation applies random enrollments, renewals and removals to a few keys, names, sites and store locations.
type robotSimulation struct {
	*testing.T
	store  *metadata.Store
	random *rand.Rand
	// certified and tokens have, by the index of a key, what its robot has received.
	certified map[int]metadata.Robot
	tokens    map[int]string
}

const simulatedKeyCount = 8

func newRobotSimulation(t *testing.T, store *metadata.Store, seed uint64) *robotSimulation {
	return &robotSimulation{T: t, store: store, random: rand.New(rand.NewPCG(seed, 0)), certified: map[int]metadata.Robot{}, tokens: map[int]string{}}
}

// runStep makes one request, which must succeed, and returns the key that it concerns.
func (s *robotSimulation) runStep() []byte {
	index := s.random.IntN(simulatedKeyCount)
	certified, isEnrolled := s.certified[index]
	action := s.random.IntN(4)
	var err error
	switch {
	case action == 0 && isEnrolled:
		listed := s.findRobot(index)
		require.NoError(s, s.store.Robots.RemoveRobot(s.Context(), protocol.RobotRequest{Site: listed.Site, Robot: listed.Name}))
		return listed.PublicKey
	case action == 1 && isEnrolled:
		request := protocol.RenewalRequest{TokenHash: protocol.HashToken(s.tokens[index]), IsFirstOfProcess: s.random.IntN(2) == 0}
		claimed := metadata.NewRobot(certified.Site, protocol.EnrollRequest{Robot: certified.Name, PublicKey: certified.PublicKey, StoreLocation: certified.StoreLocation})
		s.certified[index], err = s.store.Robots.ConfirmRobot(s.Context(), claimed, request, true)
	default:
		request := protocol.EnrollRequest{
			Robot: fmt.Sprint("robot", s.random.IntN(2)), PublicKey: buildRobotKey(index), StoreLocation: object.Digest{byte(s.random.IntN(4))},
			IsNewStore: !isEnrolled || s.random.IntN(2) == 0, Machine: protocol.Machine{HardwareIDs: protocol.HardwareIDs{protocol.HardwareID(index % 3)}},
		}
		s.certified[index], s.tokens[index], err = s.store.Robots.EnrollRobot(s.Context(), protocol.TokenInfo{Site: fmt.Sprint("site", s.random.IntN(2))}, request)
	}
	require.NoError(s, err)

	listed := s.findRobot(index)
	require.True(s, listed.IsActive(), "key %d after its own request", index)
	require.Equal(s, s.certified[index].Name, listed.Name)
	return listed.PublicKey
}

// findRobot also requires that each key is listed once, and each name too.
func (s *robotSimulation) findRobot(index int) (found metadata.Robot) {
	robots, names := listAllRobots(s.T, s.store), map[string]bool{}
	for _, robot := range robots {
		if names[robot.Site+"/"+robot.Name] = true; slices.Equal(robot.PublicKey, buildRobotKey(index)) {
			found = robot
		}
	}
	require.Len(s, robots, len(s.certified))
	require.Len(s, names, len(s.certified))
	return found
}

// readOtherRecords returns the revisions of the robots and tokens that do not belong to publicKey.
func readOtherRecords(t *testing.T, store *metadata.Store, revision int64, publicKey []byte) map[string]int64 {
	records, _, err := store.KV.AllTables().List(kv.AtRevision(t.Context(), revision), "")
	require.NoError(t, err)
	revisions, digest := map[string]int64{}, object.ComputeDigest(publicKey)
	for _, record := range records {
		isIdentity := strings.HasPrefix(record.Key, "robots/") || strings.HasPrefix(record.Key, "tokens/")
		isOwn := strings.Contains(string(record.Value), string(publicKey)) || strings.Contains(string(record.Value), string(digest[:]))
		if isIdentity && !isOwn {
			revisions[record.Key] = record.Revision
		}
	}
	return revisions
}

func TestRequestOfARobotChangesOnlyItsOwnRecordsAndAlwaysListsIt(t *testing.T) {
	t.Parallel()
	s := newRobotSimulation(t, newUpgradedStore(t), 1)
	for range 300 {
		revision, err := s.store.KV.ReadRevision(t.Context())
		require.NoError(t, err)
		publicKey := s.runStep()
		require.Equal(t, readOtherRecords(t, s.store, revision, publicKey), readOtherRecords(t, s.store, 0, publicKey))
	}

	// An index that loads the records agrees with one that has followed their changes.
	require.Equal(t, listAllRobots(t, s.store), listAllRobots(t, restoreRecords(t, exportRecords(t, s.store))))
}

func TestRobotsHaveTheFormatOfRelease3UntilTheConversion(t *testing.T) {
	t.Parallel()
	s := newRobotSimulation(t, metadatatest.NewStore(t), 2)
	release3Fields := []int{1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 20, 21}
	for range 200 {
		s.runStep()
		records, _, err := kv.NewTable[map[int]cbor.RawMessage](s.store.KV, "robots").List(t.Context(), "")
		require.NoError(t, err)
		robots := listAllRobots(t, s.store)
		require.Len(t, records, len(robots))
		for index, record := range records {
			require.Equal(t, robots[index].Site+"/"+robots[index].Name, record.Key)
			require.Subset(t, release3Fields, slices.Collect(maps.Keys(record.Value)))
			require.Equal(t, robots[index].IsActive(), !robots[index].IsRemoved)
		}
	}

	expected, backup := listAllRobots(t, s.store), exportRecords(t, s.store)
	restored := newUpgradedStore(t)
	require.NoError(t, applyRestoreStep(t, restored, protocol.RestoreStep{RestoreID: "id", Records: backup, IsLast: true}))
	require.NoError(t, s.store.Format.CompleteUpgrade(t.Context()))
	for _, store := range []*metadata.Store{s.store, restored} {
		require.Equal(t, expected, listAllRobots(t, store))
		for _, record := range readRobotRecords(t, store) {
			require.Equal(t, record.Value.KeyDigest().Hex()[:32], record.Key)
		}
	}
	for range 100 {
		s.runStep()
	}
}

func TestConversionKeepsEveryRobotListedAndDropsOutdatedRecords(t *testing.T) {
	t.Parallel()
	const robotCount = 300
	backend := metadatatest.StartBackend(t)
	store, other := metadatatest.OpenStore(t, backend, "node1"), metadatatest.OpenStore(t, backend, "node2")
	table := kv.NewTable[metadata.Robot](store.KV, "robots")
	var writes []kv.Operation
	for index := range robotCount {
		name := fmt.Sprint("robot", index)
		writes = append(writes, table.Put("depot/"+name, metadata.Robot{Site: "depot", Name: name, PublicKey: buildRobotKey(index)}))
	}
	for index := range 20 { // Release 1 left these under the robot's former names.
		name := fmt.Sprint("former", index)
		putRecord(t, store, "robots", "depot/"+name, metadata.Robot{Site: "depot", Name: name, PublicKey: buildRobotKey(0)})
	}
	for batch := range slices.Chunk(writes, kv.MaxTransactionSize) {
		_, err := store.KV.Commit(t.Context(), kv.Transaction{Then: batch})
		require.NoError(t, err)
	}
	expected := listAllRobots(t, store)
	require.Len(t, expected, robotCount)

	var conversions sync.WaitGroup
	for _, node := range []*metadata.Store{store, other} {
		conversions.Go(func() { assert.NoError(t, node.Format.CompleteUpgrade(t.Context())) })
	}
	converting, finish := context.WithCancel(t.Context())
	go func() {
		conversions.Wait()
		finish()
	}()
	require.ErrorIs(t, notify.RunWatcher(converting, func(_ context.Context, watcher *notify.Watcher) error {
		store.Robots.SubscribeToRobots(watcher, "depot")
		assert.Len(t, store.Robots.ListRobots("depot"), robotCount)
		return nil
	}), context.Canceled)
	assert.Len(t, store.Robots.ListRobots("depot"), robotCount)
	require.Equal(t, expected, listAllRobots(t, store))
	require.Len(t, readRobotRecords(t, store), robotCount)
}

func TestRevocationFollowsTheLinksOfRelease3AfterTheConversion(t *testing.T) {
	t.Parallel()
	store := metadatatest.NewStore(t)
	enroll := func(index int, site, name string, location byte, isNewStore bool) {
		request := protocol.EnrollRequest{Robot: name, PublicKey: buildRobotKey(index), StoreLocation: object.Digest{location}, IsNewStore: isNewStore}
		_, _, err := store.Robots.EnrollRobot(t.Context(), protocol.TokenInfo{Site: site}, request)
		require.NoError(t, err)
	}
	enroll(0, "depot", "robot", 1, true)
	enroll(1, "depot", "robot", 1, true)
	enroll(1, "harbor", "renamed", 2, false)
	require.NoError(t, store.Format.CompleteUpgrade(t.Context()))
	enroll(2, "harbor", "renamed", 2, true)
	enroll(2, "north", "moved", 3, false)

	require.NoError(t, store.Robots.SyncRobots(t.Context()))
	require.Equal(t, protocol.ComputeKeyID(buildRobotKey(2)), store.Robots.GetLatestKeyID(protocol.ComputeKeyID(buildRobotKey(0))))
	_, err := store.Robots.RevokeRobot(t.Context(), protocol.RobotRequest{Site: "north", Robot: "moved"})
	require.NoError(t, err)
	for _, robot := range listAllRobots(t, store) {
		require.True(t, robot.IsRevoked, robot.Name)
	}
}

func TestConcurrentEnrollmentsWithOneNameGetDistinctNames(t *testing.T) {
	t.Parallel()
	for _, store := range []*metadata.Store{metadatatest.NewStore(t), newUpgradedStore(t)} {
		names := make([]string, 16)
		var enrollments sync.WaitGroup
		for index := range names {
			enrollments.Go(func() {
				robot, _, err := store.Robots.EnrollRobot(t.Context(), protocol.TokenInfo{Site: "depot"}, protocol.EnrollRequest{Robot: "robot", PublicKey: buildRobotKey(index)})
				assert.NoError(t, err)
				names[index] = robot.Name
			})
		}
		enrollments.Wait()
		slices.Sort(names)
		require.Len(t, slices.Compact(names), 16)
	}
}

func TestRobotGetsANameAlthoughOthersHoldItsSuffixedOne(t *testing.T) {
	t.Parallel()
	store := newUpgradedStore(t)
	for index, name := range []string{"robot", "robot-" + object.ComputeDigest(buildRobotKey(2)).Hex()[:8], "robot"} {
		_, _, err := store.Robots.EnrollRobot(t.Context(), protocol.TokenInfo{Site: "depot"}, protocol.EnrollRequest{Robot: name, PublicKey: buildRobotKey(index)})
		require.NoError(t, err)
	}
	for _, robot := range listAllRobots(t, store) {
		require.True(t, robot.IsActive(), robot.Name)
	}
}

func TestNewStoreSupersedesNoMachineWithAnotherHardwareID(t *testing.T) {
	t.Parallel()
	store := newUpgradedStore(t)
	for index, id := range []protocol.HardwareID{1, 2, 1} {
		request := protocol.EnrollRequest{Robot: "robot", PublicKey: buildRobotKey(index), StoreLocation: object.Digest{1}, IsNewStore: true, Machine: protocol.Machine{HardwareIDs: protocol.HardwareIDs{id}}}
		_, _, err := store.Robots.EnrollRobot(t.Context(), protocol.TokenInfo{Site: "depot"}, request)
		require.NoError(t, err)
	}
	for _, robot := range listAllRobots(t, store) {
		require.Equal(t, slices.Equal(robot.PublicKey, buildRobotKey(0)), robot.IsSuperseded, robot.Name)
	}
}

func TestNewStoreSupersedesADiskWhoseFirstHardwareIDHasAnotherSource(t *testing.T) {
	t.Parallel()
	store := newUpgradedStore(t)
	enrollRobot := func(keyIndex int, ids protocol.HardwareIDs) error {
		request := protocol.EnrollRequest{Robot: "robot", PublicKey: buildRobotKey(keyIndex), StoreLocation: object.Digest{1}, IsNewStore: true, Machine: protocol.Machine{HardwareIDs: ids}}
		_, _, err := store.Robots.EnrollRobot(t.Context(), protocol.TokenInfo{Site: "depot"}, request)
		return err
	}
	require.NoError(t, enrollRobot(0, protocol.HardwareIDs{protocol.HardwareSourceFirmware: 1}))
	require.NoError(t, enrollRobot(0, protocol.HardwareIDs{protocol.HardwareSourceFile: 2}))
	records := readRobotRecords(t, store)
	require.Equal(t, protocol.HardwareIDs{protocol.HardwareSourceFirmware: 1, protocol.HardwareSourceFile: 2}, records[0].Value.Machine.HardwareIDs)
	require.ErrorIs(t, enrollRobot(0, protocol.HardwareIDs{protocol.HardwareSourceFile: 3}), metadata.ErrKeyOfOtherMachine)
	require.Equal(t, records, readRobotRecords(t, store))

	require.NoError(t, enrollRobot(1, protocol.HardwareIDs{protocol.HardwareSourceFile: 2}))
	for _, robot := range listAllRobots(t, store) {
		require.Equal(t, slices.Equal(robot.PublicKey, buildRobotKey(0)), robot.IsSuperseded, robot.Name)
	}
}

func TestChangesOfTheStoreLocationKeepAWipedDiskSuperseded(t *testing.T) {
	t.Parallel()
	store := newUpgradedStore(t)
	enrollRobot := func(keyIndex int, name string, location byte) {
		request := protocol.EnrollRequest{Robot: name, PublicKey: buildRobotKey(keyIndex), StoreLocation: object.Digest{location}, IsNewStore: location == 1}
		_, _, err := store.Robots.EnrollRobot(t.Context(), protocol.TokenInfo{Site: "depot"}, request)
		require.NoError(t, err)
	}
	enrollRobot(0, "picker", 1)
	for location := range byte(20) {
		enrollRobot(1, "picker", 1+location)
	}
	enrollRobot(1, "packer", 30)
	for _, robot := range listAllRobots(t, store) {
		require.Equal(t, robot.Name == "packer", robot.IsActive(), robot.Name)
	}
}

func TestRecordOfARobotIsSmall(t *testing.T) {
	t.Parallel()
	store := newUpgradedStore(t)
	request := protocol.EnrollRequest{
		Robot: "picker-0123", PublicKey: buildRobotKey(0), StoreLocation: object.Digest{1}, FollowedTags: []protocol.Reference{{Repository: "robot/app", Tag: "stable"}},
		Machine: protocol.Machine{HardwareIDs: protocol.HardwareIDs{protocol.ComputeHardwareID("serial")}, Adapters: [][6]byte{{1}, {2}}},
	}
	for index := range 20 { // Moves and renames that concern no other key leave nothing behind.
		request.StoreLocation[1]++
		_, _, err := store.Robots.EnrollRobot(t.Context(), protocol.TokenInfo{Site: fmt.Sprint("warehouse-", index)}, request)
		require.NoError(t, err)
	}
	records := readRobotRecords(t, store)
	require.Len(t, records, 1)
	size := len(records[0].Key) + len(protocol.Marshal(records[0].Value))
	t.Log("bytes:", size)
	require.Less(t, size, 240)
}

func TestNewStoreSupersedesNobodyAtALocationThatManyRobotsHave(t *testing.T) {
	t.Parallel()
	const robotCount = 6
	store := newUpgradedStore(t)
	for index := range robotCount {
		request := protocol.EnrollRequest{Robot: "robot", PublicKey: buildRobotKey(index), StoreLocation: object.Digest{1}, IsNewStore: index == robotCount-1}
		_, _, err := store.Robots.EnrollRobot(t.Context(), protocol.TokenInfo{Site: fmt.Sprint("site", index)}, request)
		require.NoError(t, err)
	}
	for _, robot := range listAllRobots(t, store) {
		require.True(t, robot.IsActive(), robot.Site)
	}
}
