package metadata_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
	"github.com/wisp-registry/wisp/internal/registry/metadata/metadatatest"
)

func requireBuildOrder(t *testing.T, store *metadata.Store, expectedContents ...string) {
	t.Helper()
	images, err := store.Versions.ListImages(t.Context(), "app")
	require.NoError(t, err)
	require.Len(t, images, len(expectedContents))
	for index, content := range expectedContents {
		require.Equal(t, object.ComputeDigest([]byte(content)), images[index].Digest, "expected build %s at index %d", content, index)
	}
}

func TestVersionsFromNodesOfRelease1KeepTheirOrderAndAge(t *testing.T) {
	t.Parallel()
	store := metadatatest.NewStore(t)
	commitAsRelease1 := func(content string, unixTime int64) {
		version := metadata.Version{Repository: "app", Content: []byte(content), UnixTime: unixTime}
		putRecord(t, store, "versions", version.Reference().String(), version)
	}
	commitAsRelease1("1", time.Now().AddDate(10, 0, 0).Unix())
	metadatatest.AdvanceUptime(t, store, time.Hour)
	commitBuild(t, store, "2")
	commitBuild(t, store, "3")
	commitAsRelease1("4", 2)
	commitBuild(t, store, "5")
	commitAsRelease1("6", 1)
	commitAsRelease1("3", 3) // A tag move rewrites the record.

	for _, store := range []*metadata.Store{store, restoreRecords(t, exportRecords(t, store))} {
		requireBuildOrder(t, store, "1", "2", "3", "4", "5", "6")
		versions, err := store.Versions.ListVersionsByCreation(t.Context(), "")
		require.NoError(t, err)
		require.Zero(t, versions[0].Value.Creation.Uptime)
		require.Equal(t, time.Hour, versions[5].Value.Creation.Uptime)
	}
}

func TestVersionsOfSnapshotFromDuringAnUpgradeKeepTheirOrder(t *testing.T) {
	t.Parallel()
	var records []protocol.MetadataRecord
	for index, creation := range []metadata.Instant{{}, {Uptime: time.Hour, Revision: 500}, {}, {Uptime: time.Hour, Revision: 600}} {
		version := metadata.Version{Repository: "app", Content: []byte{'1' + byte(index)}, UnixTime: int64(index), Creation: creation}
		records = append(records, protocol.MetadataRecord{Key: "versions/" + version.Reference().String(), Value: protocol.Marshal(version)})
	}
	requireBuildOrder(t, restoreRecords(t, records), "1", "2", "3", "4")
}

func TestVersionsAfterARestoreFollowTheRestoredOnes(t *testing.T) {
	t.Parallel()
	store := metadatatest.NewStore(t)
	for range 20 {
		commitBuild(t, store, "1") // The revision exceeds that of a restored store.
	}
	for _, content := range []string{"2", "3", "4"} {
		commitBuild(t, store, content)
		store = restoreRecords(t, exportRecords(t, store))
	}
	commitBuild(t, store, "5")
	requireBuildOrder(t, store, "1", "2", "3", "4", "5")
}

func TestRestoreNeverOverstatesAgeOfVersionFromRelease1Node(t *testing.T) {
	t.Parallel()
	// Release 2 exported this snapshot. It has one version for each day, and a node of release 1 stored every other one.
	records := []protocol.MetadataRecord{{Key: "uptime/uptime", Value: protocol.Marshal(100 * time.Hour)}}
	for day, creation := range []metadata.Instant{{}, {Uptime: 25 * time.Hour, Revision: 500}, {}, {Uptime: 73 * time.Hour, Revision: 600}, {}} {
		version := metadata.Version{Repository: "app", Content: []byte{'1' + byte(day)}, UnixTime: int64(day) * 24 * 3600, Creation: creation}
		records = append(records, protocol.MetadataRecord{Key: "versions/" + version.Reference().String(), Value: protocol.Marshal(version)})
	}
	store := restoreRecords(t, records)
	metadatatest.AdvanceUptime(t, store, 50*time.Hour)
	commitBuild(t, store, "6")

	requireBuildOrder(t, store, "1", "2", "3", "4", "5", "6")
	versions, err := store.Versions.ListVersionsByCreation(t.Context(), "")
	require.NoError(t, err)
	for index, expectedHours := range []time.Duration{25, 25, 73, 73, 100, 150} {
		require.Equal(t, expectedHours*time.Hour, versions[index].Value.Creation.Uptime, "version at index %d", index)
	}
}
