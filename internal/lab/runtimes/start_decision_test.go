package runtimes_test

import (
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/agent/dockerimport"
	"github.com/wisp-registry/wisp/internal/agent/runtimes"
	"github.com/wisp-registry/wisp/internal/agent/snapshotter"
	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/agent/store/storetest"
	"github.com/wisp-registry/wisp/internal/base/durable"
	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/publisher"
	"github.com/wisp-registry/wisp/internal/publisher/publishertest"
)

const refusedStart = "refused"

// startCase is a robot whose runtime has the fallback "old" and the active image "new", and whose agent has then stopped.
type startCase struct {
	*fixture
	// engine is nil for the snapshotter.
	engine    *engine
	reference string
	images    map[string]store.Image
}

// imageState is a row of TestStartDecision.
type imageState struct {
	name     string
	apply    func(c *startCase)
	isLocked bool
	// expected is what the name starts once the check has passed. If it is refusedStart, the check must fail.
	expected string
	// mayKeepName is set if a failed check need not stop a start.
	mayKeepName bool
	// needsRepair is set if the check passes only after a write to the data directory.
	needsRepair bool
}

var imageStates = []imageState{
	{name: "corrupt", expected: "new", needsRepair: true, apply: (*startCase).corruptActiveImage},
	{name: "unsigned", expected: refusedStart, apply: func(c *startCase) {
		require.NoError(c.t, c.store.SetPublisherKeys([]publisher.Key{publishertest.NewSigner(c.t).Key}))
	}},
	{name: "withdrawn", expected: "old", apply: (*startCase).returnToFallback},
	{name: "withdrawn-locked", expected: refusedStart, isLocked: true, mayKeepName: true, apply: (*startCase).returnToFallback},
	{name: "withdrawn-active", expected: refusedStart, isLocked: true, mayKeepName: true, apply: (*startCase).withdrawActiveImage},
	{name: "incomplete", expected: "new", apply: func(c *startCase) {
		c.pullWithoutAgent("next")
		storetest.CorruptObject(c.t, c.store, object.ComputeDigest([]byte(c.formatContent("next"))), false)
	}},
	{name: "locked", expected: "new", isLocked: true, apply: func(c *startCase) { c.pullWithoutAgent("next") }},
}

func (c *startCase) formatContent(version string) string { return c.reference + " " + version }

func (c *startCase) pullWithoutAgent(version string) {
	image := newBusyboxImage(c.t, storetest.NewImage(), c.formatContent(version))
	c.images[version] = image.MakeReady(c.t, c.store, c.reference, uint64(len(c.images)+1))
}

func (c *startCase) corruptActiveImage() {
	if c.engine == nil {
		storetest.CorruptObject(c.t, c.store, object.ComputeDigest([]byte(c.formatContent("new"))), false)
		return
	}
	for _, layer := range c.engine.listLayers() {
		if content, _ := os.ReadFile(layer + "/version"); string(content) == c.formatContent("new") {
			flipByte(c.t, layer+"/version")
		}
	}
}

func (c *startCase) withdrawActiveImage() {
	record := protocol.TagRecord{Sequence: 3, Version: c.images["old"].Version, Withdrawn: protocol.FormatVersionPrefix(c.images["new"].Version) + " "}
	signed := protocol.Sign(protocol.Signer{Key: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))}, record)
	_, err := c.store.RecordTag(c.reference, store.TagRecord{Sequence: record.Sequence, Version: record.Version, Signed: protocol.Marshal(protocol.Resolution{Record: signed})})
	require.NoError(c.t, err)
}

func (c *startCase) returnToFallback() {
	c.withdrawActiveImage()
	newBusyboxImage(c.t, storetest.NewImage(), c.formatContent("old")).MakeReady(c.t, c.store, c.reference, 3)
}

// openRuntime returns the runtime as a new agent has it.
func (c *startCase) openRuntime() (_ runtimes.Runtime, stop func()) {
	if c.engine != nil {
		return c.engine.newImporter(c.engine.socketPath), func() {}
	}
	options := snapshotter.Options{Address: c.directory + "/containerd.sock", Namespace: filepath.Base(c.directory)}
	service, err := snapshotter.Start(c.t.Context(), c.directory+"/data", options, nil, slog.New(slog.DiscardHandler))
	require.NoError(c.t, err)
	c.waitForOutput("", "ctr", "snapshots", "--snapshotter", "wisp", "prepare", rand.Text()) // containerd reconnects with a delay.
	return service, func() { require.NoError(c.t, service.Close()) }
}

// startByName returns the content of /version, or refusedStart.
func (c *startCase) startByName() string {
	command := c.newCommand("ctr run", "--rm", "--snapshotter", "wisp", "localhost/"+c.reference, rand.Text(), "/bin/busybox", "sh", "-c", "/bin/busybox cat /version; read line")
	if c.engine != nil {
		command = c.newCommand(c.engine.name+" run", "--pull=never", "localhost/"+c.reference, "/bin/busybox", "cat", "/version")
	}
	input, inputErr := command.StdinPipe() // ctr can lose the output of a container that exits at once.
	output, outputErr := command.StdoutPipe()
	require.NoError(c.t, errors.Join(inputErr, outputErr, command.Start()))
	content := make([]byte, 100)
	size, _ := output.Read(content)
	_, _ = input.Write([]byte("\n"))
	if err := command.Wait(); err != nil && size == 0 {
		return refusedStart
	}
	return string(content[:size])
}

// recordEngineConfig does what an agent does for "wisp verify".
func (e *engine) recordEngineConfig() {
	e.writeFile("data/agent/lock", "")
	require.NoError(e.t, os.MkdirAll(e.directory+"/data/"+e.name, 0o700))
	require.NoError(e.t, durable.WriteJSON(e.directory+"/data/"+e.name+"/config.json", dockerimport.Config{SocketPath: e.socketPath}, 0o600))
}

// TestStartDecision checks what "wisp verify --before-start" answers, and what a name then starts.
func TestStartDecision(t *testing.T) {
	t.Parallel()
	for _, runtimeName := range []string{"docker", "podman", "snapshotter"} {
		for _, situation := range []string{"agent", "no agent", "full disk", "read-only disk", "power loss"} {
			t.Run(runtimeName+"/"+situation, func(t *testing.T) {
				t.Parallel()
				disk := testenv.CreateLoopFilesystem(t, "48M")
				f := newFixture(t)
				require.NoError(t, errors.Join(os.RemoveAll(f.directory+"/data"), os.Symlink(disk.MountPoint, f.directory+"/data")))
				var err error
				f.store, err = store.Open(f.directory + "/data")
				require.NoError(t, errors.Join(err, f.store.SetLimits(store.Limits{MinFreeBytes: new(int64(0))})))

				var e *engine
				if runtimeName == "snapshotter" {
					f.startDaemon("containerd")
					t.Cleanup(func() { require.NoError(t, snapshotter.UnmountImages(f.directory+"/data")) })
				} else {
					e = f.startEngine(runtimeName)
					e.recordEngineConfig()
				}
				for _, state := range imageStates {
					c := &startCase{fixture: f, engine: e, reference: state.name + ":stable", images: map[string]store.Image{}}
					c.checkState(state, situation, disk)
					require.NoError(t, errors.Join(f.store.SetPublisherKeys(nil), f.store.RemoveReference(t.Context(), c.reference)))
				}
			})
		}
	}
}

func (c *startCase) checkState(state imageState, situation string, disk *testenv.LoopFilesystem) {
	t, ctx := c.t, c.t.Context()
	runtime, stop := c.openRuntime()
	for _, version := range []string{"old", "new"} {
		c.pullWithoutAgent(version)
		require.NoError(t, runtime.VerifyBeforeStart(ctx), state.name)
		require.NoError(t, c.store.ConfigureActivation(false, []string{c.reference})) // The next image does not become the fallback.
	}
	if importer, isEngine := runtime.(*dockerimport.Importer); isEngine {
		require.NoError(t, importer.Reconcile(ctx))
	}
	stop()
	state.apply(c)

	if situation == "power loss" {
		require.NoError(t, errors.Join(snapshotter.UnmountImages(c.directory+"/data"), durable.SyncFilesystem(disk.MountPoint)))
		disk.CutPower()
		if c.engine != nil {
			c.engine.newImporterAfterBoot(c.engine.socketPath)
		}
		var err error
		c.store, err = store.Open(c.directory + "/data")
		require.NoError(t, err)
	}
	if state.isLocked {
		lock, err := c.store.LockUpdates()
		require.NoError(t, err)
		defer lock.Close()
	}
	verify := func() error { return c.newCommand("wisp", "verify", "--before-start").Run() }
	if c.engine == nil && situation == "no agent" {
		require.Error(t, verify(), state.name)
		require.Equal(t, refusedStart, c.startByName(), state.name)
		return
	}

	runtime, stop = c.openRuntime()
	defer stop()
	if c.engine == nil || situation == "agent" {
		verify = func() error { return runtime.VerifyBeforeStart(ctx) }
	}
	isWritable := situation != "full disk" && situation != "read-only disk"
	switch situation {
	case "full disk":
		defer os.Remove(disk.FillSpace())
	case "read-only disk":
		require.NoError(t, unix.Mount(disk.MountPoint, disk.MountPoint, "", unix.MS_BIND, ""))
		defer func() { require.NoError(t, unix.Unmount(disk.MountPoint, unix.MNT_DETACH)) }()
		require.NoError(t, unix.Mount("", disk.MountPoint, "", unix.MS_BIND|unix.MS_REMOUNT|unix.MS_RDONLY, ""))
	}
	if state.needsRepair && situation != "power loss" { // Without a boot, only a scrub finds the damage.
		_, _ = runtime.VerifyImages(ctx)
	}

	verifyErr, actual := verify(), c.startByName()
	description := fmt.Sprintf("state %s: the check returned %v", state.name, verifyErr)
	switch {
	case state.expected == refusedStart:
		assert.Error(t, verifyErr, description)
		assert.True(t, actual == refusedStart || (state.mayKeepName && actual == c.formatContent("new")), "%s, and the name started %q", description, actual)
	case c.engine == nil && (!isWritable || state.name == "corrupt" || state.name == "incomplete"): // Each start checks the store, and needs space.
		assert.Contains(t, []string{refusedStart, c.formatContent(state.expected)}, actual, description)
	case state.needsRepair && !isWritable:
		assert.Error(t, verifyErr, description)
		assert.Equal(t, refusedStart, actual, description)
	default:
		assert.NoError(t, verifyErr, description)
		assert.Equal(t, c.formatContent(state.expected), actual, description)
	}
}
