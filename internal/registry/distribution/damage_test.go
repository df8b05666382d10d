package distribution_test

import (
	"cmp"
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/ociimage/ocihttp"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/backup"
	"github.com/wisp-registry/wisp/internal/registry/backup/backuptest"
	"github.com/wisp-registry/wisp/internal/registry/distribution"
)

// recipeField is the key of a record's recipe.
const recipeField = 3

// restoreBackup replaces the only node with an empty one, and restores directory.
func (f fixture) restoreBackup(directory backup.Backup) backup.Report {
	f.transport.CloseIdleConnections()
	f.StopNode(0)
	f.DataDirectories[0] += "-restored"
	f.StartEmpty()
	report, err := directory.Restore(f.t.Context(), f.NewClientConfig(f.AdminToken), backup.RestoreOptions{})
	require.NoError(f.t, err)
	callRoute(f, protocol.ConfirmTokens, protocol.ConfirmTokensRequest{IDs: []string{protocol.ComputeTokenID(protocol.HashToken(f.token))}})
	callRoute(f, protocol.ConfirmRestore, protocol.ConfirmRestoreRequest{})
	return report
}

func (f fixture) createSnapshot(directory backup.Backup) backup.Result {
	result, err := directory.CreateSnapshot(f.t.Context(), f.admin)
	require.NoError(f.t, err)
	return result
}

// restoreWithoutBlob restores a new backup that lacks blob or, if that was converted, the root of its recipe.
func (f fixture) restoreWithoutBlob(blob content) backup.Report {
	lost, directory := object.ComputeDigest(blob.data), f.t.TempDir()
	stored, err := f.getRecordTable().Get(f.t.Context(), "blob/"+blob.Digest.String())
	require.NoError(f.t, err)
	if recipe := stored.Value[recipeField]; recipe != nil {
		require.NoError(f.t, protocol.Unmarshal(recipe, &lost))
	}
	f.createSnapshot(backup.OpenDirectory(directory))
	backuptest.CorruptObject(f.t, directory, lost)
	return f.restoreBackup(backup.OpenDirectory(directory))
}

// forEachLayerForm runs test on a registry that has image as app:latest, with its original layer and with its recipe.
func forEachLayerForm(t *testing.T, test func(f fixture, image content, isConverted bool)) {
	t.Parallel()
	for name, isConverted := range map[string]bool{"original": false, "recipe": true} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 1)
			image := f.buildSimpleImage(1)
			f.pushImage("app", "latest", image)
			f.pushImage("other", "latest", f.buildSimpleImage(2))
			if isConverted {
				f.collectGarbage()
			}
			test(f, image, isConverted)
		})
	}
}

func (f fixture) requireOnlyDamage(damaged []protocol.DamagedVersion, expectedRepository string) {
	f.t.Helper()
	require.Len(f.t, damaged, 1)
	require.Equal(f.t, expectedRepository, damaged[0].Reference.Repository)
}

func TestRestoreOmitsUntaggedImageWithLostLayer(t *testing.T) {
	forEachLayerForm(t, func(f fixture, image content, _ bool) {
		f.sendRequest(http.MethodDelete, "/v2/app/manifests/latest", nil).requireStatus(http.StatusAccepted)
		f.requireOnlyDamage(f.restoreWithoutBlob(image.children[0]).Versions, "app")
		require.Equal(f.t, 1, f.collectGarbage().KeptVersionCount)
		require.Empty(f.t, callRoute(f, protocol.CheckStorage, protocol.Empty{}).DamagedBlobs)
	})
}

func TestTaggedImageWithLostLayerIsNamedUntilItIsPushedAgain(t *testing.T) {
	forEachLayerForm(t, func(f fixture, image content, isConverted bool) {
		f.restoreWithoutBlob(image.children[0])
		f.requireOnlyDamage(f.listDamagedVersions(), "app")
		f.requireOnlyDamage(f.createSnapshot(backup.OpenDirectory(f.t.TempDir())).Versions, "app")
		_, err := f.Nodes[0].Collector.CollectGarbage(f.t.Context(), protocol.CollectionRequest{})
		require.Equal(f.t, isConverted, err != nil, "only the references of a recipe are unknown: %v", err)

		f.pushImage("app", "latest", image)
		f.collectGarbage()
		f.requireTagged("app", "latest", image)
	})
}

func TestBackupKeepsLayerThatTheRegistryHasLost(t *testing.T) {
	forEachLayerForm(t, func(f fixture, image content, _ bool) {
		directory := backup.OpenDirectory(f.t.TempDir())
		f.createSnapshot(directory)
		f.restoreWithoutBlob(image.children[0])
		require.True(f.t, f.createSnapshot(directory).IsEmpty())
		require.True(f.t, f.restoreBackup(directory).IsEmpty())
		f.requireTagged("app", "latest", image)
	})
}

func TestCollectionGeneratesLostLayerAgain(t *testing.T) {
	f := newFixture(t, 1)
	f.pushNatively("rootfs:"+t.TempDir(), "app:latest")
	image := f.pullManifest("app", "latest")
	callRoute(f, protocol.DeleteTag, protocol.DeleteRequest{RequestID: protocol.GenerateRequestID(), Reference: f.parseReference("app:latest")})

	for _, blob := range image.children {
		require.Empty(t, f.restoreWithoutBlob(blob).Versions)
		f.requireOnlyDamage(f.listDamagedVersions(), "app")
		f.collectGarbage()
		f.requirePullable("app", image)
	}
}

// replaceStoredForm makes the registry read target from the object with the content data, which need not be stored.
func (f fixture) replaceStoredForm(target content, data []byte) {
	part := object.Info{Digest: object.ComputeDigest(data), Size: target.Size}
	require.NoError(f.t, distribution.ReplaceStoredForm(f.t.Context(), f.Nodes[0].Metadata, target.Digest, part))
}

func TestFailedFirstReadGivesAnErrorStatus(t *testing.T) {
	f := newFixture(t, 1)
	image := f.buildSimpleImage(1)
	f.pushImage("app", "latest", image)
	for code, lost := range map[ocihttp.Code]content{ocihttp.BlobUnknown: image.children[0], ocihttp.ManifestUnknown: image} {
		f.replaceStoredForm(lost, []byte("absent"))
		for _, byteRange := range []string{"", "bytes=10-"} {
			actual := f.sendRequest(http.MethodGet, lost.getPath("app"), nil, "Range", byteRange)
			actual.requireError(code, lost.Digest.String())
			require.Empty(t, actual.header.Get("Content-Range")+actual.header.Get("ETag")+actual.header.Get(ocihttp.DigestHeader))
		}
	}
}

func TestReferrerWithoutContentHidesNoOtherReferrer(t *testing.T) {
	f := newFixture(t, 1)
	image := f.buildSimpleImage(1)
	intact, collected := f.buildReferrer(image, "application/signature", "intact"), f.buildReferrer(image, "application/signature", "collected")
	for _, pushed := range []content{image, intact, collected} {
		f.pushImage("app", "", pushed)
	}
	f.replaceStoredForm(collected, []byte("absent"))

	list := string(f.sendRequest(http.MethodGet, "/v2/app/referrers/"+image.Digest.String(), nil).requireStatus(http.StatusOK).body)
	require.Contains(t, list, intact.Digest.String())
	require.NotContains(t, list, collected.Digest.String())
}

func TestFailedConversionsCancelNoOtherConversion(t *testing.T) {
	f := newFixture(t, 1)
	var images []content
	for seed := range uint64(6) {
		images = append(images, f.buildSimpleImage(seed))
		f.pushImage("app", "latest", images[seed])
	}
	// Conversions start in the order of the digests, and at most four run at once.
	slices.SortFunc(images, func(left, right content) int { return cmp.Compare(right.children[0].Digest, left.children[0].Digest) })
	for _, image := range images[1:] {
		invalid := newContent("", []byte(generateText(0)[:image.children[0].Size]))
		f.pushChildren("app", content{children: []content{invalid}})
		f.replaceStoredForm(image.children[0], invalid.data)
	}

	f.collectGarbage()
	stored, err := f.getRecordTable().Get(t.Context(), "blob/"+images[0].children[0].Digest.String())
	require.NoError(t, err)
	require.NotNil(t, stored.Value[recipeField])
}
