package runtimes_test

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/dockerimport"
	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/agent/store/storetest"
	"github.com/wisp-registry/wisp/internal/manifest"
)

func (e *engine) createStoppedContainer() (containerID string) {
	return e.runProgram(e.name, "create", "--network", "none", containerdName, "/bin/busybox", "true")
}

func (e *engine) requireRepairedCount(importer *dockerimport.Importer, expectedCount int) {
	repairedCount, err := importer.VerifyImages(e.t.Context())
	require.NoError(e.t, err)
	require.Equal(e.t, expectedCount, repairedCount)
}

func TestRepairDoesNotBuildOnTheDamagedLayerOfARetainedImage(t *testing.T) {
	forEachEngine(t, func(t *testing.T, e *engine) {
		importer, limit := e.newImporter(e.socketPath), strings.Repeat("1 m/s", 10_000)
		require.NoError(t, e.importImage(importer, newBusyboxImage(t, storetest.NewImage(), "first"), reference))
		require.NoError(t, e.importImage(importer, newDamageableImage(t, "second", limit), reference))
		containerID := e.createStoppedContainer()
		require.NoError(t, e.importImage(importer, newDamageableImage(t, "third", limit), reference))

		flipByte(t, e.findLayerFile("a/limit"))
		repairedCount, err := importer.VerifyImages(t.Context())
		assert.ErrorContains(t, err, containerID[:12])
		require.Equal(t, 1, repairedCount)
		e.requireIntactImage()
		require.NoError(t, e.importImage(importer, newDamageableImage(t, "fourth", limit), reference))
		e.requireIntactImage()
	})
}

func TestStoppedContainerOfACorruptImportIsReported(t *testing.T) {
	forEachEngine(t, func(t *testing.T, e *engine) {
		importer := e.newImporter(e.socketPath)
		require.NoError(t, e.importImage(importer, newDamageableImage(t, "first", "1 m/s"), reference))
		containerID := e.createStoppedContainer()
		flipByte(t, e.findLayerFile("a/limit"))
		_, err := importer.VerifyImages(t.Context())
		require.ErrorContains(t, err, containerID[:12])

		e.runProgram(e.name, "rm", containerID)
		e.requireRepairedCount(importer, 0)
	})
}

func TestUserTagOfACorruptImportIsReported(t *testing.T) {
	forEachEngine(t, func(t *testing.T, e *engine) {
		const userTag = "localhost/copy:latest"
		importer := e.newImporter(e.socketPath)
		require.NoError(t, e.importImage(importer, newDamageableImage(t, "first", "1 m/s"), reference))
		e.runProgram(e.name, "tag", containerdName, userTag)
		flipByte(t, e.findLayerFile("a/limit"))
		_, err := importer.VerifyImages(t.Context())
		require.ErrorContains(t, err, "the tag "+userTag)
		require.Contains(t, importer.ListFailures(t.Context())[reference], userTag)

		e.runProgram(e.name, "tag", containerdName, userTag)
		e.requireRepairedCount(importer, 0)
	})
}

func TestContainerOfAnEarlierVersionIsVerifiedAfterABoot(t *testing.T) {
	forEachEngine(t, func(t *testing.T, e *engine) {
		importer := e.newImporter(e.socketPath)
		require.NoError(t, e.importImage(importer, newDamageableImage(t, "first", "1 m/s"), reference))
		containerID, firstPath := e.createStoppedContainer(), e.findLayerFile("a/limit")
		require.NoError(t, e.importImage(importer, newDamageableImage(t, "second", "2 m/s"), reference))
		e.requireRepairedCount(importer, 0)

		flipByte(t, firstPath)
		importer = e.newImporterAfterBoot(e.socketPath)
		require.ErrorContains(t, importer.Reconcile(t.Context()), containerID[:12])
		require.Contains(t, importer.ListFailures(t.Context())[reference], containerID[:12])
	})
}

func TestContainerOfAReplacedImportIsVerified(t *testing.T) {
	forEachEngine(t, func(t *testing.T, e *engine) {
		importer := e.newImporter(e.socketPath)
		require.NoError(t, e.importImage(importer, newDamageableImage(t, "first", "1 m/s"), reference))
		containerID, replacedPath := e.createStoppedContainer(), e.findLayerFile("a/limit")
		require.NoError(t, os.Chmod(replacedPath, 0o600))
		e.requireRepairedCount(importer, 1)

		flipByte(t, replacedPath)
		_, err := importer.VerifyImages(t.Context())
		require.ErrorContains(t, err, containerID[:12])
	})
}

func TestDamagedLinkOfTheTopLayerIsRepaired(t *testing.T) {
	forEachEngine(t, func(t *testing.T, e *engine) {
		importer := e.newImporter(e.socketPath)
		e.importVersions(importer, "first", "second")
		for _, damage := range []func(linkPath string) error{
			func(linkPath string) error { return os.Truncate(linkPath, 0) },
			func(linkPath string) error {
				name, err := os.ReadFile(linkPath)
				return errors.Join(err, os.Remove(filepath.Join(linkPath, "../../l", string(name))))
			},
		} {
			topLayer := e.runProgram(e.name, "image", "inspect", "--format", "{{.GraphDriver.Data.UpperDir}}", containerdName)
			require.NoError(t, damage(filepath.Join(topLayer, "../link")))
			e.requireRepairedCount(importer, 1)
			require.Equal(t, "second", e.readVersion())
		}
	})
}

func TestRepairIsReadBack(t *testing.T) {
	forEachEngine(t, func(t *testing.T, e *engine) {
		var damagesLoads atomic.Bool
		importer := e.newImporter(e.startProxy(func(response http.ResponseWriter, request *http.Request, forward http.Handler) {
			if damagesLoads.Load() && strings.HasSuffix(request.URL.Path, "/tag") {
				for _, layer := range e.listLayers() {
					_ = os.Truncate(layer+"/a/limit", 0) // Some layers lack it.
				}
			}
			forward.ServeHTTP(response, request)
		}))
		require.NoError(t, e.importImage(importer, newDamageableImage(t, "first", "1 m/s"), reference))
		flipByte(t, e.findLayerFile("a/limit"))
		damagesLoads.Store(true)
		repairedCount, err := importer.VerifyImages(t.Context())
		require.ErrorContains(t, err, "damaged again")
		require.Zero(t, repairedCount)
		require.False(t, e.hasTag())

		layers := e.listLayers()
		require.Error(t, importer.Reconcile(t.Context()))
		require.Subset(t, layers, e.listLayers(), "the repair was repeated without a delay")
		damagesLoads.Store(false)
		e.requireRepairedCount(importer, 1)
		e.requireIntactImage()
	})
}

func TestUserOpaqueXattrHidesNoFile(t *testing.T) {
	forEachImageStore(t, func(t *testing.T, e *engine) {
		importer := e.newImporter(e.socketPath)
		for _, version := range []string{"first", "second"} {
			image := newBusyboxImage(t, storetest.NewImage(), version)
			image.AddEntry(manifest.Entry{Path: "a", Type: manifest.TypeDirectory, Mode: 0o755, Xattrs: []manifest.Xattr{{Name: "user.overlay.opaque", Value: "y"}}})
			image.AddFile(manifest.Entry{Path: "a/constant", Mode: 0o644}, "constant")
			image.AddFile(manifest.Entry{Path: "a/changed", Mode: 0o644}, version)
			require.NoError(t, e.importImage(importer, image, reference))
		}
		e.requireRepairedCount(importer, 0)
		e.requireIntactImage()
	})
}

func TestUnparsableConfigInContainerdStoreIsReplaced(t *testing.T) {
	t.Parallel()
	e := newFixture(t).startContainerdStore()
	importer := e.newImporter(e.socketPath)
	e.importVersions(importer, "first")
	e.runProgram("sed", "--in-place", `s/^{/s/`, e.runProgram("grep", "--recursive", "--files-with-matches", `"diff_ids":\["sha256`, "root"))
	e.requireRepairedCount(importer, 1)
	require.True(t, e.hasTag())
	e.importVersions(importer, "second")
}

func (e *engine) getReferenceStatus() store.ReferenceStatus {
	statuses, err := e.store.ListReferences()
	require.NoError(e.t, err)
	return statuses[reference]
}

// startSecondActivation leaves the steps of the version "second" due, with "first" as the fallback.
func (e *engine) startSecondActivation() *dockerimport.Importer {
	importer := e.newImporter(e.socketPath)
	require.NoError(e.t, e.store.ConfigureActivation(false, []string{reference}))
	for _, version := range []string{"first", "second"} {
		require.NoError(e.t, e.importImage(importer, newDamageableImage(e.t, version, "1 m/s"), reference))
	}
	return importer
}

func TestOnlyARejectionDuringDamageEndsWithTheRepair(t *testing.T) {
	forEachEngine(t, func(t *testing.T, e *engine) {
		importer := e.startSecondActivation()
		flipByte(t, e.findLayerFile("a/limit"))
		e.rejectActiveImage(reference)
		require.NoError(t, importer.Reconcile(t.Context()))
		require.NoError(t, e.store.ActivatePending(t.Context()))
		require.NoError(t, importer.Reconcile(t.Context()))
		require.Equal(t, "second", e.readVersion())
		e.requireIntactImage()

		e.rejectActiveImage(reference)
		require.NoError(t, importer.Reconcile(t.Context()))
		flipByte(t, e.findLayerFile("a/mode"))
		e.requireRepairedCount(importer, 2)
		require.NotEmpty(t, e.getReferenceStatus().HealthFailure)
	})
}

func TestStepThatBeganOnACorruptCopyHasNoResult(t *testing.T) {
	forEachEngine(t, func(t *testing.T, e *engine) {
		importer := e.startSecondActivation()
		step := e.getReferenceStatus().Activation
		flipByte(t, e.findLayerFile("a/limit"))
		e.requireRepairedCount(importer, 2)
		require.ErrorIs(t, e.store.FinishStep(step, errors.New("unhealthy")), store.ErrStepObsolete)
	})
}

func TestTagDoesNotMoveToAnUnverifiedCopy(t *testing.T) {
	forEachEngine(t, func(t *testing.T, e *engine) {
		e.startSecondActivation()
		e.rejectActiveImage(reference)
		flipByte(t, e.findLayerFile("a/limit"))
		var hasLoaded atomic.Bool
		importer := e.newImporterAfterBoot(e.startProxy(func(response http.ResponseWriter, request *http.Request, forward http.Handler) {
			hasLoaded.CompareAndSwap(false, request.URL.Path == "/images/load")
			if request.URL.Query().Get("repo") == "localhost/app" {
				assert.True(t, hasLoaded.Load(), "the tag has moved before the repair")
			}
			forward.ServeHTTP(response, request)
		}))
		require.NoError(t, importer.RegisterImage(t.Context(), reference))
		require.Equal(t, "first", e.readVersion())
	})
}

func TestRemovedImageOfAStoppedContainerIsNotVerified(t *testing.T) {
	forEachEngine(t, func(t *testing.T, e *engine) {
		importer := e.newImporter(e.socketPath)
		require.NoError(t, e.importImage(importer, newDamageableImage(t, "first", "1 m/s"), reference))
		imageID := e.runProgram(e.name, "inspect", "--format", "{{.Image}}", e.createStoppedContainer())
		require.NoError(t, e.importImage(importer, newDamageableImage(t, "second", "2 m/s"), reference))
		e.runProgram(e.name, "rmi", "--force", imageID)
		e.requireRepairedCount(importer, 0)
	})
}

func TestContainerOfACorruptImportRepeatsTheHookOnlyOnce(t *testing.T) {
	t.Parallel()
	e := newFixture(t).startEngine("docker")
	importer := e.newImporter(e.socketPath)
	require.NoError(t, e.importImage(importer, newDamageableImage(t, "first", "1 m/s"), reference))
	containerID := e.createStoppedContainer()
	getActivation := func() store.Activation {
		statuses, err := e.store.ListReferences()
		require.NoError(t, err)
		return statuses[reference].Activation
	}
	flipByte(t, e.findLayerFile("a/limit"))
	_, err := importer.VerifyImages(t.Context())
	require.ErrorContains(t, err, containerID[:12])
	require.Equal(t, store.PhaseApplying, getActivation().Phase)

	require.NoError(t, e.store.FinishStep(getActivation(), nil))
	require.ErrorContains(t, e.newImporter(e.socketPath).Reconcile(t.Context()), containerID[:12])
	require.NotEqual(t, store.PhaseApplying, getActivation().Phase)
}
