package metadata_test

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/kv"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
	"github.com/wisp-registry/wisp/internal/registry/metadata/metadatatest"
	"github.com/wisp-registry/wisp/internal/registry/rollout"
)

// makeLongSiteNames returns sorted names of 63 characters.
func makeLongSiteNames(count int) (names []string) {
	for index := range count {
		names = append(names, fmt.Sprintf("%x", sha256.Sum256(fmt.Append(nil, index)))[:63])
	}
	slices.Sort(names)
	return names
}

// tryCommand changes tag in a fleet where each site has a robot with the candidate. source is the content of a version, or empty.
func tryCommand(t *testing.T, store *metadata.Store, tag protocol.Reference, action protocol.RolloutAction, source string, sites ...string) error {
	change := protocol.RolloutChange{RequestID: protocol.GenerateRequestID(), Action: action, Tag: tag, Sites: sites}
	if source != "" {
		commitVersion(t, store, source, "")
		change.Source = getVersionReference(source)
	}
	_, err := store.Tags.ChangeRollout(t.Context(), change, func(event *protocol.TagEvent, state *rollout.State, source object.Digest) error {
		robots := []rollout.Robot{{Image: protocol.ImageStatus{Digest: event.Rollout.Candidate}}}
		return rollout.Command{RolloutChange: change, Fleet: rollout.Fleet{ListRobots: func(string) []rollout.Robot { return robots }}}.ModifyEvent(event, state, source)
	})
	return err
}

func runCommand(t *testing.T, store *metadata.Store, action protocol.RolloutAction, source string, sites ...string) {
	t.Helper()
	require.NoError(t, tryCommand(t, store, stableTag, action, source, sites...))
}

// resolveSites returns the records of sites, and checks that each comes with its version.
func resolveSites(t *testing.T, store *metadata.Store, sites ...string) (records []protocol.TagRecord) {
	for _, site := range sites {
		resolution, err := store.Tags.ResolveForSite(t.Context(), stableTag, site)
		require.NoError(t, err)
		record, err := resolution.Record.Verify(metadatatest.Trust)
		require.NoError(t, err)
		require.Equal(t, record.Version, object.ComputeDigest(resolution.Version))
		records = append(records, record)
	}
	return records
}

func measureTable(t *testing.T, store *metadata.Store, table string) (totalSize, maxSize int) {
	for _, record := range exportRecords(t, store) {
		if strings.HasPrefix(record.Key, table+"/") {
			totalSize, maxSize = totalSize+len(record.Value), max(maxSize, len(record.Value))
		}
	}
	return totalSize, maxSize
}

// restoreInSteps is restoreRecords for records that exceed one request.
func restoreInSteps(t *testing.T, records []protocol.MetadataRecord) *metadata.Store {
	store := metadatatest.NewStore(t)
	for index, record := range records {
		step := protocol.RestoreStep{RestoreID: "id", Index: index, Records: []protocol.MetadataRecord{record}, IsLast: index == len(records)-1}
		require.NoError(t, applyRestoreStep(t, store, step))
	}
	return store
}

func TestTagRecordAndHistoryStaySmallWithManySitesAndPins(t *testing.T) {
	t.Parallel()
	store, sites := newUpgradedStore(t), makeLongSiteNames(50_000)
	commitVersion(t, store, "first", "stable")
	runCommand(t, store, protocol.RolloutPin, "hotfix", sites[:10_000]...)
	runCommand(t, store, protocol.RolloutStart, "second", sites[:25_000]...)
	runCommand(t, store, protocol.RolloutExpand, "", sites[:49_999]...)
	runCommand(t, store, protocol.RolloutPause, "")
	paused, err := store.Tags.GetTag(t.Context(), stableTag)
	require.NoError(t, err)
	require.True(t, slices.Equal(sites[:49_999], paused.Rollout.ReachedSites))
	runCommand(t, store, protocol.RolloutRollBack, "")

	for _, table := range []string{"tags", "tag-history"} {
		_, maxSize := measureTable(t, store, table)
		require.Less(t, maxSize, 1000, table)
	}
	requireCode(t, protocol.CodeConflict, store.Versions.DeleteVersion(t.Context(), newDeleteRequest(getVersionReference("hotfix"))))

	restored, samples := restoreInSteps(t, exportRecords(t, store)), []string{sites[0], sites[30_000], sites[49_999]}
	records := resolveSites(t, restored, samples...)
	require.Equal(t, resolveSites(t, store, samples...), records)
	require.Equal(t, getVersionReference("hotfix").Digest, records[0].Version)
	require.Equal(t, protocol.FormatVersionPrefix(getVersionReference("second").Digest), records[1].Withdrawn)
	require.Empty(t, records[2].Withdrawn)

	history, err := restored.Tags.GetTagHistory(t.Context(), stableTag)
	require.NoError(t, err)
	require.True(t, slices.Equal(protocol.Marshal(paused), protocol.Marshal(history[4])))
}

func TestTagsShareTheNamesOfSites(t *testing.T) {
	t.Parallel()
	backend, sites := metadatatest.StartBackend(t), makeLongSiteNames(1000)
	nodes := []*metadata.Store{metadatatest.OpenStore(t, backend, "node1"), metadatatest.OpenStore(t, backend, "node2")}
	require.NoError(t, nodes[0].Format.CompleteUpgrade(t.Context()))
	const tagCount = 10
	commitVersion(t, nodes[0], "second", "")
	var starts errgroup.Group
	for index := range tagCount {
		tag := commitVersion(t, nodes[0], "first", fmt.Sprint("tag", index)).Reference()
		starts.Go(func() error {
			return tryCommand(t, nodes[index%2], tag, protocol.RolloutStart, "second", sites[10*index:900+10*index]...)
		})
	}
	require.NoError(t, starts.Wait())

	for _, node := range nodes {
		tags, err := node.Tags.ListTags(t.Context(), "app")
		require.NoError(t, err)
		for index := range tagCount {
			require.Equal(t, sites[10*index:900+10*index], tags[index].Rollout.Sites)
		}
	}
	totalSize, _ := measureTable(t, nodes[0], "tag-log")
	require.Less(t, totalSize, 80*len(sites))
}

func TestNoTagSharesKeysWithTheLogOfSites(t *testing.T) {
	t.Parallel()
	store := newUpgradedStore(t)
	commitVersion(t, store, "first", "stable")
	for _, site := range []string{"depot", "lab", "yard"} {
		runCommand(t, store, protocol.RolloutPin, "hotfix", site)
	}
	_, err := store.Versions.CommitVersion(t.Context(), metadata.VersionCommit{RequestID: "push", Repository: "sites/0000000001/app", Tag: "stable", Content: []byte("first")})
	require.NoError(t, err)
	require.Equal(t, resolveSites(t, store, "yard"), resolveSites(t, restoreInSteps(t, exportRecords(t, store)), "yard"))
}

func TestRefusalOfEtcdIsNotRetryable(t *testing.T) {
	t.Parallel()
	store := metadatatest.NewStore(t) // The format of release 3 has all sites in one record.
	commitVersion(t, store, "first", "stable")
	err := tryCommand(t, store, stableTag, protocol.RolloutStart, "second", makeLongSiteNames(12_500)...)
	require.ErrorContains(t, err, "too large")
	require.False(t, protocol.IsRetryable(protocol.ConvertError(err)))
}

func TestConversionChangesNoRecordAndNoHistory(t *testing.T) {
	t.Parallel()
	source, sites := metadatatest.NewStore(t), []string{"", "depot", "lab", "yard"}
	for _, content := range []string{"first", "second", "third"} {
		commitVersion(t, source, content, "stable")
	}
	commitVersion(t, source, "first", "deleted")
	require.NoError(t, source.Tags.DeleteTag(t.Context(), newDeleteRequest(protocol.Reference{Repository: "app", Tag: "deleted"})))
	runCommand(t, source, protocol.RolloutRollBack, "")
	runCommand(t, source, protocol.RolloutPin, "first", "lab")
	runCommand(t, source, protocol.RolloutStart, "fourth", "depot", "yard")
	runCommand(t, source, protocol.RolloutStart, "fifth", "depot")
	runCommand(t, source, protocol.RolloutPause, "")
	logSize, _ := measureTable(t, source, "tag-log")
	require.Zero(t, logSize, "a node of release 3 would misread the tag")
	expectedRecords := resolveSites(t, source, sites...)
	expectedHistory, err := source.Tags.GetTagHistory(t.Context(), stableTag)
	require.NoError(t, err)

	restored := restoreInSteps(t, exportRecords(t, source))
	for _, store := range []*metadata.Store{source, restored} {
		require.NoError(t, store.Format.CompleteUpgrade(t.Context()))
		for _, name := range []string{"app:stable", "app:deleted"} {
			entries, _, err := kv.NewTable[struct{}](store.KV, "tag-log").List(t.Context(), name+"/")
			require.NoError(t, err)
			require.Len(t, entries, 1)
		}
		require.Equal(t, expectedRecords, resolveSites(t, store, sites...))

		runCommand(t, store, protocol.RolloutRollBack, "")
		runCommand(t, store, protocol.RolloutRollBack, "")
		require.Equal(t, getVersionReference("first").Digest, resolveSites(t, store, "depot")[0].Version)
		history, err := store.Tags.GetTagHistory(t.Context(), stableTag)
		require.NoError(t, err)
		require.Equal(t, expectedHistory, history[:len(history)-2])
		require.Equal(t, expectedHistory[len(expectedHistory)-1].Rollout.Pins, history[len(history)-1].Rollout.Pins)
	}
}

func TestWriteConvertsATagThatTheConversionHasNotReached(t *testing.T) {
	t.Parallel()
	store := metadatatest.NewStore(t)
	commitVersion(t, store, "first", "stable")
	putRecord(t, store, "format", "version", metadata.Release4FormatVersion)
	runCommand(t, store, protocol.RolloutStart, "second", makeLongSiteNames(12_500)...)
}

func TestQueryFindsWithdrawalsThatTheRecordOmits(t *testing.T) {
	t.Parallel()
	store, versions := metadatatest.NewStore(t), []object.Digest{}
	for index := range protocol.MaxListedWithdrawalCount + 2 {
		versions = append(versions, commitVersion(t, store, fmt.Sprint(index), "stable").Version)
	}
	runCommand(t, store, protocol.RolloutPin, "0", "lab")

	for _, format := range []string{"release 3", "current"} {
		record := resolveSites(t, store, "lab")[0]
		require.False(t, record.Withdrawn.HasVersion(versions[1]), format)
		require.Equal(t, record.GetEventSequence(), record.GetOmittedWithdrawalSequence(), format)
		for site, expected := range map[string][]object.Digest{"lab": versions[1:], "depot": nil} {
			result, err := store.Tags.FindWithdrawals(t.Context(), protocol.WithdrawalQuery{Tag: stableTag, Versions: versions}, site)
			require.NoError(t, err)
			require.Equal(t, protocol.WithdrawalResult{Site: site, Sequence: resolveSites(t, store, site)[0].Sequence, Withdrawn: expected}, result, format)
		}
		require.NoError(t, store.Format.CompleteUpgrade(t.Context()))
	}
}

func TestAlteredLogIsNeverServed(t *testing.T) {
	t.Parallel()
	store := newUpgradedStore(t)
	commitVersion(t, store, "first", "stable")
	runCommand(t, store, protocol.RolloutPin, "hotfix", "lab")
	records := slices.DeleteFunc(exportRecords(t, store), func(record protocol.MetadataRecord) bool { return record.Key == "tag-log/app:stable/0000000001" })
	_, err := restoreInSteps(t, records).Tags.ResolveForSite(t.Context(), stableTag, "lab")
	require.ErrorContains(t, err, "do not have the recorded digest")
}

func TestRolloutOfRelease2InheritsNoFailures(t *testing.T) {
	t.Parallel()
	store := metadatatest.NewStore(t)
	commitVersion(t, store, "first", "stable")
	runCommand(t, store, protocol.RolloutStart, "second", "lab")
	// A node of release 2 kept the failures of an earlier rollout, because it did not know them.
	type release2State struct {
		Event protocol.TagEvent `cbor:"1,keyasint"`
	}
	_, err := kv.NewTable[release2State](store.KV, "tags").Update(t.Context(), stableTag.String(), func(state release2State) release2State {
		state.Event.Rollout.FailedKeys, state.Event.Rollout.FailedReleaseSequence = map[string][]protocol.KeyID{"lab": {1}}, 1
		return state
	})
	require.NoError(t, err)
	require.NoError(t, store.Format.CompleteUpgrade(t.Context()))
	event, err := store.Tags.GetTag(t.Context(), stableTag)
	require.NoError(t, err)
	require.Empty(t, event.Rollout.FailedKeys)
}

func TestKnownIssueRestartedNodeReplaysTheWholeLogOfATag(t *testing.T) {
	t.Parallel()
	backend := metadatatest.StartBackend(t)
	store := metadatatest.OpenStore(t, backend, "node")
	require.NoError(t, store.Format.CompleteUpgrade(t.Context()))
	for index := range 300 {
		commitVersion(t, store, fmt.Sprint(index), stableTag.Tag)
	}
	_, err := metadatatest.OpenStore(t, backend, "control").Tags.GetTag(t.Context(), stableTag)
	require.NoError(t, err)

	// A node that started from a checkpoint would not notice that the first entry is absent.
	metadatatest.CommitOperations(t, store, kv.NewTable[[]byte](store.KV, "tag-log").Delete(stableTag.String()+"/0000000000"))
	_, err = metadatatest.OpenStore(t, backend, "restarted").Tags.GetTag(t.Context(), stableTag)
	testenv.ExpectFailure(t, err == nil, err)
}
