package gc_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/bundle"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/gc/gctest"
	"github.com/wisp-registry/wisp/internal/registry/kv"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
	"github.com/wisp-registry/wisp/internal/registry/metadata/metadatatest"
	"github.com/wisp-registry/wisp/internal/registry/packstore/catalog"
)

func TestVersionAgesByUptimeWhateverTheWallClockSaid(t *testing.T) {
	f := newFixture(t, 1)
	store := f.Nodes[0].Metadata
	metadatatest.AdvanceUptime(t, store, 1000*24*time.Hour)
	reference := f.pushImage(f.newImage(1)).Reference(testRepository)
	_, err := store.Versions.Table().Update(t.Context(), reference.String(), func(version metadata.Version) metadata.Version {
		version.UnixTime = 1
		return version
	})
	require.NoError(t, err)
	callRoute(f, protocol.UpdateCollectionSchedule, new(time.Duration))
	callRoute(f, protocol.SetRetentionPolicy, protocol.RetentionPolicy{Pattern: "*", KeepDays: 90})

	metadatatest.AdvanceUptime(t, store, 89*24*time.Hour)
	require.Empty(t, f.collectGarbage().DeletedVersions)
	metadatatest.AdvanceUptime(t, store, 24*time.Hour)
	require.Equal(t, []protocol.Reference{reference}, f.collectGarbage().DeletedVersions)
}

func TestImageOfASiteSurvivesRetentionAndDeletion(t *testing.T) {
	f := newFixture(t, 1)
	expired, held := f.pushImage(f.newImage(1)), f.pushImage(f.newImage(2))
	callRoute(f, protocol.SetRetentionPolicy, protocol.RetentionPolicy{Pattern: "*"})
	f.recordTransfer(protocol.Transfer{Manifest: held.Manifest})
	require.Equal(t, []protocol.Reference{expired.Reference(testRepository)}, f.collectGarbage().DeletedVersions)

	f.deleteImage(held)
	require.Equal(t, []object.Digest{held.Version}, f.findMissingAfterCollection(held.Digests))

	// A digest that names no image must not stop collections.
	f.recordTransfer(protocol.Transfer{Manifest: held.Digests[0]})
	f.collectGarbage()
	f.recordTransfer(protocol.Transfer{Manifest: object.Digest{1}})
	require.Equal(t, held.Digests, f.findMissingAfterCollection(held.Digests))
}

// measureUpdate returns the size of the only bundle of the plan for target.
func (f fixture) measureUpdate(target gctest.Image, bases ...object.Digest) int {
	parts := f.createPlan(target, bases...)
	content, err := object.ReadAll(f.t.Context(), f.Nodes[0].Packs, parts[2], bundle.MaxEncodedSize)
	require.NoError(f.t, err)
	return len(content)
}

func TestUnpinnedPlanKeepsTheBasesOfBundlesThatAreNotEncodedYet(t *testing.T) {
	f := newFixture(t, 1)
	content := testenv.GenerateContent(1, fileSize)
	base, target := f.pushImage(gctest.NewImage(t, nil, content)), f.pushImage(gctest.NewImage(t, nil, content[1:]))
	planID := f.createPlan(target, base.Manifest)[0]
	artifacts := kv.NewTable[map[int]any](f.Nodes[0].Metadata.KV, "artifacts")
	records, _, err := artifacts.List(t.Context(), "")
	require.NoError(t, err)
	for _, record := range records {
		if _, isPlan := record.Value[3]; !isPlan {
			_, err = f.Nodes[0].Metadata.KV.Commit(t.Context(), kv.Transaction{Then: []kv.Operation{artifacts.Delete(record.Key)}})
			require.NoError(t, err)
		}
	}

	f.deleteImage(base)
	f.collectGarbage()
	descriptor, err := callRoute(f, protocol.GetDescriptor, protocol.DescriptorRequest{Plan: planID, Index: 1}).DecodeUnverified()
	require.NoError(t, err)
	require.Less(t, descriptor.Part.Size, int64(100))
}

func TestPlanCopiesItsBaseOutOfACondemnedPack(t *testing.T) {
	f := newFixture(t, 1)
	content, packs := testenv.GenerateContent(1, fileSize), f.Nodes[0].Packs
	base := f.pushImage(gctest.NewImage(t, nil, content))
	f.deleteImage(base)
	condemned, err := packs.ListPacks(t.Context())
	require.NoError(t, err)
	require.NoError(t, packs.Catalog().Condemn(t.Context(), catalog.ListIDs(condemned)))

	require.Less(t, f.measureUpdate(f.pushImage(gctest.NewImage(t, nil, content[1:])), base.Manifest), 100)
	missing, err := packs.FindMissing(t.Context(), []object.Digest{object.ComputeDigest(content)})
	require.NoError(t, err)
	require.Empty(t, missing)
}

func TestPlanReplacesACollectedBase(t *testing.T) {
	f := newFixture(t, 1)
	content := testenv.GenerateContent(1, 20_000)
	base := gctest.NewImage(t, nil, content, content[2:])
	require.NoError(t, base.StoreObjects(t.Context(), f.Nodes[0].Packs, base.Digests[1:]))
	require.Less(t, f.measureUpdate(f.pushImage(gctest.NewImage(t, nil, content[1:])), base.Manifest), 100)
}
