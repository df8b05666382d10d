package gc_test

import (
	"context"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/bundle"
	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/gc/gctest"
	"github.com/wisp-registry/wisp/internal/registry/kv"
	"github.com/wisp-registry/wisp/internal/registry/lease"
	"github.com/wisp-registry/wisp/internal/registry/planner"
)

// createPlan returns the ID of the plan for image, followed by the digests of its parts.
func (f fixture) createPlan(image gctest.Image, bases ...object.Digest) []object.Digest {
	digests, err := f.tryCreatePlan(image, bases...)
	require.NoError(f.t, err)
	return digests
}

// tryCreatePlan is createPlan, and returns the failure of a part.
func (f fixture) tryCreatePlan(image gctest.Image, bases ...object.Digest) ([]object.Digest, error) {
	request := protocol.PlanRequest{Repository: testRepository, Version: image.Version, Manifest: image.Manifest, Bases: bases}
	request.Codecs = protocol.ListCodecIDs(bundle.SupportedCodecs())
	trust := callRoute(f, protocol.GetTrust, protocol.Empty{})
	plan, err := callRoute(f, protocol.CreatePlan, request).Plan.Verify(trust)
	require.NoError(f.t, err)
	digests := []object.Digest{plan.ID}
	for index := range plan.PartCount {
		signed, err := client.Call(f.t.Context(), f.admin, protocol.GetDescriptor, protocol.DescriptorRequest{Plan: plan.ID, Index: index})
		if err != nil {
			return nil, err
		}
		descriptor, err := signed.Verify(trust)
		require.NoError(f.t, err)
		digests = append(digests, descriptor.Part.Digest)
	}
	return digests, nil
}

func (f fixture) pinPlan(planID object.Digest) { f.recordTransfer(protocol.Transfer{Plan: planID}) }

func (f fixture) recordTransfer(transfer protocol.Transfer) {
	_, err := kv.NewTable[lease.Record](f.Nodes[0].Metadata.KV, "leases").Update(f.t.Context(), "site1", func(record lease.Record) lease.Record {
		record.Transfers = []protocol.Transfer{transfer}
		return record
	})
	require.NoError(f.t, err)
}

func (f fixture) findMissingAfterCollection(digests []object.Digest) []object.Digest {
	f.collectGarbage()
	missing, err := f.Nodes[0].Packs.FindMissing(f.t.Context(), digests)
	require.NoError(f.t, err)
	return missing
}

func TestPlanOutlivesItsVersionOnlyWhilePinned(t *testing.T) {
	f := newFixture(t, 3)
	image := f.pushImage(f.newImage(1, 2))
	artifacts := f.createPlan(image)
	require.Empty(t, f.findMissingAfterCollection(artifacts))

	f.pinPlan(artifacts[0])
	f.deleteImage(image)
	require.Empty(t, f.findMissingAfterCollection(artifacts))
	f.pinPlan(object.Digest{})
	require.Equal(t, artifacts, f.findMissingAfterCollection(artifacts))

	// The nodes still have the expired records in memory, and must store the objects again.
	require.Empty(t, f.findMissingAfterCollection(f.createPlan(f.pushImage(image))))
}

func TestPinnedPlanKeepsTheBasesOfADeletedVersion(t *testing.T) {
	f := newFixture(t, 1)
	content := testenv.GenerateContent(1, fileSize)
	base, baseFiles := f.pushImage(gctest.NewImage(t, nil, content)), []object.Digest{object.ComputeDigest(content)}
	f.pinPlan(f.createPlan(f.pushImage(gctest.NewImage(t, nil, content[1:])), base.Manifest)[0])
	f.deleteImage(base)
	require.Empty(t, f.findMissingAfterCollection(baseFiles))
	f.pinPlan(object.Digest{})
	require.Equal(t, baseFiles, f.findMissingAfterCollection(baseFiles))
}

func TestPlanSucceedsWithPartlyCollectedBase(t *testing.T) {
	f := newFixture(t, 1)
	content := testenv.GenerateContent(1, fileSize)
	base := gctest.NewImage(t, nil, content)
	require.NoError(t, base.StoreObjects(t.Context(), f.Nodes[0].Packs, base.Digests[1:]))
	target := f.pushImage(gctest.NewImage(t, nil, content[1:]))
	require.Empty(t, f.findMissingAfterCollection(f.createPlan(target, base.Manifest)))
}

func TestLostArtifactsAreComputedAgain(t *testing.T) {
	f := newFixture(t, 1)
	image := f.pushImage(f.newImage(1))
	imageFiles := f.listReplicaFiles()
	f.createPlan(image)
	for _, path := range f.listReplicaFiles() {
		if !slices.Contains(imageFiles, path) {
			require.NoError(t, os.Remove(path))
		}
	}
	f.collectGarbage()
	require.Empty(t, f.findMissingAfterCollection(f.createPlan(image)))
	f.waitForReplication()
}

func TestUnpinnedPlansExpireBeyondTheRecordLimit(t *testing.T) {
	f := newFixture(t, 1)
	var plans [][]object.Digest
	for seed := range 3 {
		plans = append(plans, f.createPlan(f.pushImage(f.newImage(seed))))
	}
	node := f.Nodes[0]
	service, err := planner.NewService(t.Context(), planner.Config{Metadata: node.Metadata, Packs: node.Packs})
	require.NoError(t, err)
	defer service.Close()
	listPinnedPlans := func(context.Context) ([]object.Digest, error) { return plans[0][:1], nil }
	require.NoError(t, planner.ArtifactRoots{Planner: service, ListPinnedPlans: listPinnedPlans, MaxArtifactCount: 1}.ExpireRoots(t.Context()))

	require.Empty(t, f.findMissingAfterCollection(plans[0]))
	require.Len(t, f.findMissingAfterCollection([]object.Digest{plans[1][0], plans[2][0]}), 1)
}

func TestBundlesExpireWhilePlansAreBeingRecorded(t *testing.T) {
	f := newFixture(t, 1)
	deleted, kept := f.pushImage(f.newImage(1)), f.pushImage(f.newImage(2))
	deletedParts, keptParts := f.createPlan(deleted)[1:], f.createPlan(kept)[1:]
	f.deleteImage(deleted)
	node := f.Nodes[0]
	service, err := planner.NewService(t.Context(), planner.Config{Metadata: node.Metadata, Packs: node.Packs})
	require.NoError(t, err)
	defer service.Close()

	// A plan is recorded during each listing of all records.
	seed := 10
	listPinnedPlans := func(context.Context) ([]object.Digest, error) {
		seed++
		keptParts = append(keptParts, f.createPlan(f.pushImage(f.newImage(seed)))[1:]...)
		return nil, nil
	}
	require.NoError(t, planner.ArtifactRoots{Planner: service, ListPinnedPlans: listPinnedPlans}.ExpireRoots(t.Context()))

	roots, err := node.Collector.ListProviderRoots(t.Context())
	require.NoError(t, err)
	require.Subset(t, roots.CachedObjects, keptParts)
	require.NotContains(t, roots.CachedObjects, deletedParts[len(deletedParts)-1])
}
