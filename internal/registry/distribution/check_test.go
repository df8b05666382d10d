package distribution_test

import (
	"cmp"
	"errors"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/fxamacker/cbor/v2"
	"github.com/google/uuid"
	v1 "github.com/opencontainers/image-spec/specs-go/v1"
	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/ociimage/ocitest"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/gc"
	"github.com/wisp-registry/wisp/internal/registry/kv"
)

// pushGeneratedIndex pushes app:latest natively, and returns its OCI image.
func (f fixture) pushGeneratedIndex() content {
	f.pushTwoPlatforms()
	return f.pullManifest("app", "latest")
}

func (f fixture) pushTwoPlatforms() {
	layout := ocitest.NewLayout(f.t, f.t.TempDir())
	addImage := func(architecture string) v1.Descriptor {
		return layout.AddImage(architecture, ocitest.BuildLayer(f.t, ocitest.NewFile("file", architecture)))
	}
	f.pushNatively(layout.AddTag("latest", layout.AddIndex(addImage("amd64"), addImage("arm64"))), "app:latest")
}

// getRecordTable returns the OCI records as maps of their fields.
func (f fixture) getRecordTable() *kv.Table[map[int]cbor.RawMessage] {
	return kv.NewTable[map[int]cbor.RawMessage](f.Nodes[0].Metadata.KV, "oci")
}

func (f fixture) deleteRecord(key string) {
	_, err := f.Nodes[0].Metadata.KV.Commit(f.t.Context(), kv.Transaction{Then: []kv.Operation{f.getRecordTable().Delete(key)}})
	require.NoError(f.t, err)
}

func (f fixture) deleteField(key string, field int) {
	_, err := f.getRecordTable().Update(f.t.Context(), key, func(fields map[int]cbor.RawMessage) map[int]cbor.RawMessage {
		delete(fields, field)
		return fields
	})
	require.NoError(f.t, err)
}

func (f fixture) listDamagedVersions() []protocol.DamagedVersion {
	return callRoute(f, protocol.CheckStorage, protocol.Empty{}).DamagedVersions
}

// An interrupted collection leaves any subset of the records of a deleted version, which may then be pushed again.
func TestGeneratedIndexSurvivesTheLossOfAnyRecord(t *testing.T) {
	f := newFixture(t, 1)
	generated := f.pushGeneratedIndex()
	records, _, err := f.getRecordTable().List(t.Context(), "")
	require.NoError(t, err)
	require.Len(t, records, 10)
	for _, lost := range records {
		f.deleteRecord(lost.Key)
		require.Equal(t, generated, f.pullManifest("app", "latest"), lost.Key)
	}

	const versionsField = 8
	f.deleteField("manifest/"+generated.Digest.String(), versionsField)
	require.Len(t, f.listDamagedVersions(), 1)
	require.Equal(t, generated, f.pullManifest("app", "latest"))
	require.Empty(t, f.listDamagedVersions())
}

func TestCheckNamesAndCollectionRepairsIncompleteGeneratedIndex(t *testing.T) {
	f := newFixture(t, 1)
	generated := f.pushGeneratedIndex()
	child := generated.children[0].Digest.String()
	for _, key := range []string{"link/parent/" + child + "/" + generated.Digest.String(), "manifest/" + child} {
		f.deleteRecord(key)
		damaged := f.listDamagedVersions()
		require.Len(t, damaged, 1)
		require.Contains(t, damaged[0].Error, child)

		f.collectGarbage()
		f.requirePullable("app", generated)
		require.Empty(t, f.listDamagedVersions())
	}
}

func TestCheckNamesIncompletePushedImage(t *testing.T) {
	f := newFixture(t, 1)
	image := f.buildSimpleImage(1)
	f.pushImage("app", "latest", image)
	for _, key := range []string{"manifest/" + image.Digest.String(), "blob/" + image.children[0].Digest.String()} {
		f.deleteRecord(key)
		require.Len(t, f.listDamagedVersions(), 1)
		f.pushImage("app", "latest", image)
		require.Empty(t, f.listDamagedVersions())
	}
}

func TestDelayedCollectionKeepsGeneratedIndexThatWasPushedAndRequestedAgain(t *testing.T) {
	f := newFixture(t, 1)
	f.token = f.AdminToken
	generated := f.pushGeneratedIndex()
	for name, useImage := range map[string]func(fixture){
		"tag":    func(f fixture) { f.pullManifest("app", "latest") },
		"digest": func(f fixture) { f.requirePullable("app", generated.children[0]) },
		"referrer": func(f fixture) {
			f.pushImage("app", "sbom", f.buildReferrer(generated.children[0], "application/sbom", ""))
		},
	} {
		f.runSubtest(name, func(f fixture) {
			f.sendRequest(http.MethodDelete, f.pullManifest("app", "latest").getPath("app"), nil).requireStatus(http.StatusAccepted)
			dead, _, err := f.getRecordTable().List(t.Context(), "")
			require.NoError(f.t, err)

			f.pushTwoPlatforms()
			useImage(f)
			_, err = gc.DeleteUnchanged(t.Context(), f.Nodes[0].Metadata, f.getRecordTable(), dead)
			require.NoError(f.t, err)
			f.requirePullable("app", generated)
		})
	}
}

func TestNativePushRepairsLostContentOfGeneratedImage(t *testing.T) {
	f := newFixture(t, 1)
	f.pushTwoPlatforms()
	versionPacks := f.listPacks()
	generated := f.pullManifest("app", "latest")
	exportPacks := f.listPacks(versionPacks...)
	// The pack with most objects has a layer's recipe, which no request for a manifest reads.
	packs := f.Nodes[0].Packs.Catalog()
	f.removePacks(slices.MaxFunc(exportPacks, func(left, right uuid.UUID) int {
		return cmp.Compare(packs.GetPack(left).Value.Summary.TableSize(), packs.GetPack(right).Value.Summary.TableSize())
	}))
	require.Len(t, f.listDamagedVersions(), 1)

	require.Equal(t, generated, f.pushGeneratedIndex())
	require.Empty(t, f.listDamagedVersions())
}

func TestCollectedExternalLayerBlocksNoIndex(t *testing.T) {
	f := newFixture(t, 1)
	image := f.buildExternalImage(1)
	f.pushImage("app", "latest", image)
	f.sendRequest(http.MethodDelete, image.getPath("app"), nil).requireStatus(http.StatusAccepted)
	f.deleteRecord("blob/" + image.children[0].Digest.String())

	f.putManifest("app", "", image).requireStatus(http.StatusCreated)
	f.sendRequest(http.MethodHead, image.getPath("app"), nil).requireStatus(http.StatusOK)
	f.putManifest("app", "latest", f.buildIndex(image)).requireStatus(http.StatusCreated)
	require.Empty(t, f.listDamagedVersions())
}

func TestGeneratedIndexKeepsItsIntactPlatformsAfterTheLossOfAFile(t *testing.T) {
	f := newFixture(t, 1)
	writer := f.Nodes[0].Packs.NewWriter()
	defer writer.Close()
	_, err := writer.PutObject(t.Context(), strings.NewReader("arm64"))
	require.NoError(t, errors.Join(err, writer.Commit(t.Context())))
	filePacks := f.listPacks()
	generated := f.pushGeneratedIndex()

	f.removePacks(filePacks...)
	f.setTag("app:latest", "app:stable")
	f.sendRequest(http.MethodGet, "/v2/app/manifests/stable", nil).requireStatus(http.StatusOK)
	f.requirePullable("app", generated.children[0])
}
