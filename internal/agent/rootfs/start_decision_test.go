package rootfs_test

import (
	"crypto/ed25519"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/datadirectory"
	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/agent/store/storetest"
	"github.com/wisp-registry/wisp/internal/base/durable"
	"github.com/wisp-registry/wisp/internal/base/immutable"
	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/publisher"
	"github.com/wisp-registry/wisp/internal/publisher/publishertest"
)

const firstContent, secondContent = "the content of the first version", "the content of the second version"

// decisionFixture is a store on its own filesystem, without an agent. Its active image has firstContent, and has started once.
type decisionFixture struct {
	*fixture
	t          *testing.T
	filesystem *testenv.LoopFilesystem
	first      store.Image
}

func buildPrintingImage(t *testing.T, content string) *storetest.Image {
	image := storetest.NewImage()
	image.Config = `{"config": {"Cmd": ["/busybox", "cat", "/version"]}}`
	image.AddFile(manifest.Entry{Path: "busybox", Mode: 0o755}, readText(t, testenv.RequireProgram(t, "busybox")))
	image.AddFile(manifest.Entry{Path: "version", Mode: 0o644}, content)
	return image
}

func newDecisionFixture(t *testing.T) *decisionFixture {
	testenv.RequireProgram(t, "runc")
	f := &decisionFixture{t: t, filesystem: testenv.CreateLoopFilesystem(t, "16M")}
	f.fixture = newFixtureAt(t, f.filesystem.MountPoint, buildPrintingImage(t, firstContent))
	pinned, err := f.store.PinImage(t.Context(), reference)
	require.NoError(t, err)
	f.first = pinned.Image
	require.NoError(t, pinned.Close())
	t.Cleanup(func() { require.NoError(t, f.store.RemoveMemoryMarkers()) })
	return f
}

// withdrawSecondVersion activates that version, and then receives a rollback to the first.
func (f *decisionFixture) withdrawSecondVersion() {
	second := buildPrintingImage(f.t, secondContent).MakeReady(f.t, f.store, reference, 2)
	record := protocol.TagRecord{Sequence: 3, Version: f.first.Version}.WithWithdrawals(protocol.NewWithdrawalList([]protocol.WithdrawnVersion{{Version: second.Version}}))
	signed := protocol.Sign(protocol.Signer{Key: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))}, record)
	_, err := f.store.RecordTag(reference, store.TagRecord{Sequence: 3, Version: f.first.Version, Signed: protocol.Marshal(protocol.Resolution{Record: signed})})
	require.NoError(f.t, err)
	buildPrintingImage(f.t, firstContent).MakeReady(f.t, f.store, reference, 3)
	_, err = f.store.RecordTag(reference, store.TagRecord{Sequence: 2, Version: second.Version})
	require.NoError(f.t, err)
}

// readVersion returns what each way to start name gets, or "" if that refuses.
func (f *decisionFixture) readVersion(name string) map[string]string {
	t, contents := f.t, map[string]string{}
	runWisp := func(arguments ...string) []byte {
		output, _ := exec.CommandContext(t.Context(), testenv.BuildWisp(t), append(arguments, "--data-dir", f.dataDirectory)...).Output()
		return output
	}
	readIfPresent := func(directory string) string {
		content, _ := os.ReadFile(filepath.Join(directory, "version"))
		return string(content)
	}
	contents["run"] = string(runWisp("run", name, "--network", "none"))
	exportDirectory := filepath.Join(t.TempDir(), "export")
	runWisp("export", name, exportDirectory)
	contents["export"] = readIfPresent(exportDirectory)

	imageStore := openFixture(t, f.dataDirectory).store
	followed, err := protocol.ParseReference(reference)
	require.NoError(t, err)
	statuses, err := imageStore.ListReferences()
	require.NoError(t, err)
	directory := datadirectory.New(datadirectory.Config{Path: t.TempDir(), Reference: followed, Logger: slog.New(slog.DiscardHandler)})
	_ = directory.Publish(t.Context(), imageStore, statuses[reference].StartImage) // The content shows the result.
	contents["directory"] = readIfPresent(filepath.Join(directory.Path, "current"))
	return contents
}

func TestEveryStartMakesTheSameDecision(t *testing.T) {
	t.Parallel()
	states := map[string]struct {
		// beforeFault and afterFault surround the fault of the disk. Either may be nil.
		beforeFault, afterFault func(*decisionFixture)
		expected                string
	}{
		"intact": {expected: firstContent},
		"corrupt": {afterFault: func(f *decisionFixture) {
			f.filesystem.CorruptOnDisk(firstContent)
			report, err := openFixture(f.t, f.dataDirectory).store.Verify(f.t.Context())
			require.NoError(f.t, err)
			require.Len(f.t, report.Quarantined, 1)
		}},
		"incomplete": {beforeFault: func(f *decisionFixture) {
			require.NoError(f.t, immutable.RemoveAll(f.store.GetObjectPath(object.ComputeDigest([]byte(firstContent)))))
			require.NoError(f.t, durable.SyncFilesystem(f.dataDirectory))
		}},
		"unsigned": {beforeFault: func(f *decisionFixture) {
			keys := map[string][]publisher.Key{"robot": {publishertest.NewSigner(f.t).Key}}
			require.NoError(f.t, f.store.SetAllPublisherKeys(store.PublisherKeys{RepositoryKeys: keys}))
		}},
		"withdrawn": {beforeFault: (*decisionFixture).withdrawSecondVersion, expected: firstContent},
		"locked": {expected: firstContent, beforeFault: func(f *decisionFixture) {
			lock, err := f.store.LockUpdates()
			require.NoError(f.t, err)
			f.t.Cleanup(func() { lock.Close() })
			buildPrintingImage(f.t, secondContent).MakeReady(f.t, f.store, reference, 2)
		}},
	}
	faults := map[string]func(*testenv.LoopFilesystem){
		"no fault":       func(*testenv.LoopFilesystem) {},
		"full disk":      func(filesystem *testenv.LoopFilesystem) { filesystem.FillSpace() },
		"read-only disk": (*testenv.LoopFilesystem).MakeReadOnly,
		"power loss":     (*testenv.LoopFilesystem).CutPower,
	}

	for stateName, state := range states {
		t.Run(stateName, func(t *testing.T) {
			t.Parallel()
			for faultName, injectFault := range faults {
				t.Run(faultName, func(t *testing.T) {
					f := newDecisionFixture(t)
					if state.beforeFault != nil {
						state.beforeFault(f)
					}
					if injectFault(f.filesystem); state.afterFault != nil {
						state.afterFault(f)
					}
					for _, name := range []string{reference, "robot@" + f.first.Version.String()} {
						require.Equal(t, map[string]string{"run": state.expected, "export": state.expected, "directory": state.expected}, f.readVersion(name), name)
					}
				})
			}
		})
	}
}
