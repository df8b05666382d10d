package runtimes_test

import (
	"crypto/rand"
	"fmt"
	"log/slog"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/wisp-registry/wisp/internal/agent/activation"
	"github.com/wisp-registry/wisp/internal/agent/runtimes"
	"github.com/wisp-registry/wisp/internal/agent/snapshotter"
	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/agent/store/storetest"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/publisher"
	"github.com/wisp-registry/wisp/internal/publisher/publishertest"
)

// interactiveConfig is the config that containerfile builds.
const interactiveConfig = `{"config": {"User": "robot", "WorkingDir": "/workspace", "Env": ["PATH=/bin", "MODE=two words; *"],
	"Entrypoint": ["/bin/busybox", "sh", "-c"],
	"Cmd": ["while read line && test $line != exit; do echo $(busybox cat /version) $(busybox id -u) $PWD \"$MODE\"; done"]}}`

// runtimeAdapter connects one implementation of runtimes.Runtime to the conformance suite.
type runtimeAdapter struct {
	// agentFlags enable the runtime in an agent. They are empty if it needs no agent.
	agentFlags []string
	// listCommand prints the repositories that the runtime can start. It is empty if the runtime needs no agent.
	listCommand []string
	// openRuntime returns the implementation in this process, while no agent runs.
	openRuntime func() runtimes.Runtime
	// startActiveImage starts a container by the name of reference.
	startActiveImage func() *container
	// listsContainers is false if ListContainers may omit the containers of startActiveImage.
	listsContainers bool
	// containerd is the daemon that the snapshotter serves, or nil.
	containerd *exec.Cmd
}

// runtimeSuite checks the contract of runtimes.Runtime. Its checks share one runtime, because a daemon starts slowly.
type runtimeSuite struct {
	*fixture
	runtimeAdapter
	runtime runtimes.Runtime
	// sequence is that of the latest image.
	sequence uint64
}

func TestRuntimeConformance(t *testing.T) {
	t.Parallel()
	for name, newAdapter := range map[string]func(*fixture) runtimeAdapter{
		"mounts":           newMountsAdapter,
		"containerd":       newSnapshotterAdapter,
		"docker":           func(f *fixture) runtimeAdapter { return newEngineAdapter(f.startEngine("docker")) },
		"podman":           func(f *fixture) runtimeAdapter { return newEngineAdapter(f.startEngine("podman")) },
		"containerd store": newContainerdStoreAdapter,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t)
			s := &runtimeSuite{fixture: f, runtimeAdapter: newAdapter(f)}
			s.checkActivateReturnsAfterRegistration(t)

			require.NoError(t, s.store.ConfigureActivation(false, nil))
			s.runtime = s.openRuntime()
			s.checkIntactImagesNeedNoRepair(t)
			s.checkNameFollowsOnlyTheActiveImage(t)
			s.checkUnsignedImageLosesItsName(t)
		})
	}
}

func newMountsAdapter(f *fixture) runtimeAdapter {
	return runtimeAdapter{
		openRuntime: func() runtimes.Runtime {
			mounts, err := runtimes.NewMounts(f.directory + "/data")
			require.NoError(f.t, err)
			return mounts
		},
		startActiveImage: func() *container { return f.startContainer("wisp", "run", reference, "--network", "none") },
	}
}

func newSnapshotterAdapter(f *fixture) runtimeAdapter {
	options := snapshotter.Options{Address: f.directory + "/containerd.sock", Namespace: filepath.Base(f.directory)}
	return runtimeAdapter{
		agentFlags:  []string{"--containerd-address", options.Address},
		listCommand: []string{"ctr", "images", "list"},
		openRuntime: func() runtimes.Runtime {
			service, err := snapshotter.Start(f.t.Context(), f.directory+"/data", options, nil, slog.New(slog.DiscardHandler))
			require.NoError(f.t, err)
			f.t.Cleanup(func() { require.NoError(f.t, service.Close()) })
			f.waitForOutput("Committed", "ctr", "snapshots", "--snapshotter", "wisp", "list") // containerd reconnects with a delay.
			return service
		},
		startActiveImage: f.startWithSnapshotter,
		listsContainers:  true,
		containerd:       f.startDaemon("containerd"),
	}
}

func newEngineAdapter(e *engine) runtimeAdapter {
	return runtimeAdapter{
		agentFlags:       []string{"--" + e.name + "-address", e.socketPath},
		listCommand:      []string{e.name, "images"},
		openRuntime:      func() runtimes.Runtime { return e.newImporter(e.socketPath) },
		startActiveImage: func() *container { return e.startContainer(e.name+" run", "--pull=never", containerdName) },
		listsContainers:  true,
	}
}

// newContainerdStoreAdapter starts containers with ctr, because dockerMock serves only the endpoints for images.
func newContainerdStoreAdapter(f *fixture) runtimeAdapter {
	adapter := newEngineAdapter(f.startContainerdStore())
	adapter.listCommand = []string{"docker ctr", "images", "list"}
	adapter.listsContainers = false
	adapter.startActiveImage = func() *container {
		return f.startContainer("docker ctr", "run", "--rm", "--fifo-dir", f.directory+"/fifo", "--runc-root", f.directory+"/runc", containerdName, rand.Text())
	}
	return adapter
}

// newInteractiveImage returns an image for container.requireVersion.
func newInteractiveImage(t *testing.T, version string) *storetest.Image {
	image := newBusyboxImage(t, storetest.NewImage("workspace/file"), version)
	image.AddFile(manifest.Entry{Path: "etc/passwd", Mode: 0o644}, passwdFile)
	image.Config = interactiveConfig
	return image
}

// requireStartedVersion starts a new container by name, and checks its /version.
func (s *runtimeSuite) requireStartedVersion(t *testing.T, expected string) {
	t.Helper()
	running := s.startActiveImage()
	running.requireVersion(t, expected)
	require.NoError(t, running.stopContainer())
}

// prepareImage stores image and passes it to PrepareImage. beforeReady runs in setReady, which fails with its error.
func (s *runtimeSuite) prepareImage(t *testing.T, image *storetest.Image, beforeReady func() error) error {
	batch, err := s.store.NewBatch()
	require.NoError(t, err)
	defer batch.Close()
	s.sequence++
	stored := image.PutObjects(t, batch, reference, s.sequence)
	require.NoError(t, batch.Commit(t.Context()))

	callCount := 0
	err = s.runtime.PrepareImage(t.Context(), stored, func() error {
		callCount++
		if err := beforeReady(); err != nil {
			return err
		}
		return s.store.SetReady(t.Context(), stored)
	})
	require.Equal(t, 1, callCount, "calls of setReady; PrepareImage returned %v", err)
	return err
}

func (s *runtimeSuite) activateImage(t *testing.T, image *storetest.Image) {
	require.NoError(t, s.prepareImage(t, image, func() error { return nil }))
	require.NoError(t, s.runtime.RegisterImage(t.Context(), reference))
}

// passActivationSteps makes the active image the fallback of the next one.
func (s *runtimeSuite) passActivationSteps(t *testing.T) {
	for {
		statuses, err := s.store.ListReferences()
		require.NoError(t, err)
		if statuses[reference].Phase == store.PhaseHealthy {
			return
		}
		require.NoError(t, s.store.FinishStep(statuses[reference].Activation, nil))
	}
}

// checkActivateReturnsAfterRegistration reaches RegisterImage through an agent process, which it then kills.
func (s *runtimeSuite) checkActivateReturnsAfterRegistration(t *testing.T) {
	makeNextImageReady := func() {
		s.sequence++
		newInteractiveImage(t, fmt.Sprint(s.sequence)).MakeReady(t, s.store, reference, s.sequence)
	}
	makeNextImageReady()
	require.NoError(t, s.store.ConfigureActivation(true, nil))
	agent := s.startAgent(append([]string{"--containerd-address=", "--manual-activation"}, s.agentFlags...)...)
	needsAgent := len(s.agentFlags) > 0
	if needsAgent {
		s.waitForOutput("localhost/app", s.listCommand[0], s.listCommand[1:]...)
	}
	for range 3 {
		makeNextImageReady()
		s.runProgram("wisp", "activate", reference)
		s.requireStartedVersion(t, fmt.Sprint(s.sequence))
	}

	if s.containerd != nil {
		killDaemon(s.containerd)
		require.Error(t, s.newCommand("wisp", "activate", reference).Run())
		s.startDaemon("containerd")
		s.waitForOutput("", "ctr", "version")
		s.runProgram("wisp", "activate", reference)
	}

	killDaemon(agent)
	err := s.newCommand("wisp", "activate", reference).Run()
	require.Equal(t, needsAgent, err != nil, "only an agent moves a runtime's name; wisp activate returned %v", err)
}

func (s *runtimeSuite) checkIntactImagesNeedNoRepair(t *testing.T) {
	for seed := range 6 {
		image := newBusyboxImage(t, rapid.Custom(storetest.DrawImage).Example(seed), fmt.Sprint(seed))
		require.NoError(t, s.prepareImage(t, image, func() error { return nil }))
		repairedCount, err := s.runtime.VerifyImages(t.Context())
		require.NoError(t, err)
		require.Zero(t, repairedCount)
	}
	require.NoError(t, s.runtime.VerifyBeforeStart(t.Context()))
	s.waitUntil(func(c *assert.CollectT) { require.Empty(c, s.runtime.ListFailures(t.Context())) })
}

// checkUnsignedImageLosesItsName adds a publisher key, and then its signature, while one container runs.
func (s *runtimeSuite) checkUnsignedImageLosesItsName(t *testing.T) {
	s.activateImage(t, newInteractiveImage(t, "unsigned"))
	active, err := s.store.ResolveImage(reference)
	require.NoError(t, err)
	running, signer := s.startActiveImage(), publishertest.NewSigner(t)
	running.requireVersion(t, "unsigned")

	require.NoError(t, s.store.SetPublisherKeys([]publisher.Key{signer.Key}))
	require.NoError(t, s.runtime.RegisterImage(t.Context(), reference))
	require.Error(t, s.startActiveImage().stopContainer())
	running.requireVersion(t, "unsigned")

	statement := publisher.Statement{Repository: "app", Version: active.Version}
	require.NoError(t, s.store.RecordSignature(statement, []publisher.Signature{signer.SignStatement(statement)}))
	require.NoError(t, s.runtime.RegisterImage(t.Context(), reference))
	s.requireStartedVersion(t, "unsigned")
}

// checkNameFollowsOnlyTheActiveImage covers a failed setReady, an update and a rollback, while one container runs.
func (s *runtimeSuite) checkNameFollowsOnlyTheActiveImage(t *testing.T) {
	require.NoError(t, s.store.ConfigureActivation(false, []string{reference}))
	s.activateImage(t, newInteractiveImage(t, "first"))
	s.passActivationSteps(t)
	running := s.startActiveImage()
	running.requireVersion(t, "first")

	require.ErrorIs(t, s.prepareImage(t, newInteractiveImage(t, "refused"), func() error { return assert.AnError }), assert.AnError)
	s.requireStartedVersion(t, "first")

	s.activateImage(t, newInteractiveImage(t, "second"))
	s.requireStartedVersion(t, "second")
	running.requireVersion(t, "first")
	s.checkContainerIsListed(t)

	s.rejectActiveImage(reference)
	require.NoError(t, s.runtime.RegisterImage(t.Context(), reference))
	s.requireStartedVersion(t, "first")
	require.NoError(t, running.stopContainer())
}

func (s *runtimeSuite) checkContainerIsListed(t *testing.T) {
	if !s.listsContainers {
		return
	}
	containers, err := s.runtime.ListContainers(t.Context())
	require.NoError(t, err)
	hasName := func(listed activation.Container) bool { return listed.Image == containerdName }
	require.True(t, slices.ContainsFunc(containers, hasName), "expected a container of %s, actual %v", containerdName, containers)
}
