package updater

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/agent/peer/peertest"
	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/agent/transfer"
	"github.com/wisp-registry/wisp/internal/base/spool"
	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/bundle"
	"github.com/wisp-registry/wisp/internal/delta/scratch"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/manifest/manifesttest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/recipe"
)

// openSmallStore returns a store without a margin, on a filesystem of byteCount bytes at directory.
func openSmallStore(t *testing.T, byteCount int) (objectStore *store.Store, directory string) {
	testenv.RequireRoot(t)
	directory = t.TempDir()
	require.NoError(t, unix.Mount("tmpfs", directory, "tmpfs", 0, fmt.Sprint("size=", byteCount)))
	t.Cleanup(func() { require.NoError(t, unix.Unmount(directory, unix.MNT_DETACH)) })
	objectStore, err := store.Open(filepath.Join(directory, "store"))
	require.NoError(t, err)
	require.NoError(t, objectStore.SetLimits(store.Limits{MinFreeBytes: new(int64)}))
	return objectStore, directory
}

func openTransfers(directory string) (protocol.Signer, *transfer.Store) {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	signer := protocol.Signer{ClusterID: "cluster", Key: key}
	trust := protocol.Trust{ClusterID: signer.ClusterID, SigningKeys: []ed25519.PublicKey{key.Public().(ed25519.PublicKey)}}
	return signer, transfer.Open(transfer.Config{Directory: filepath.Join(directory, "transfers"), Trust: trust})
}

// The filesystem holds the update's files, its segments and spareBytes.
func TestResumedUpdateNeedsTheSameSpaceAsItsFirstAttempt(t *testing.T) {
	const fileBytes, temporaryBytes = 4 << 20, 1 << 20
	for spareBytes, expected := range map[int]error{temporaryBytes / 2: store.ErrInsufficientSpace, temporaryBytes * 3 / 2: nil} {
		objectStore, directory := openSmallStore(t, 2*fileBytes+spareBytes)
		signer, transfers := openTransfers(directory)
		source, err := transfers.Add(protocol.Sign(signer, protocol.Plan{ID: object.ComputeDigest([]byte("plan")), PartCount: 1}))
		require.NoError(t, err)

		u, output := &Updater{store: objectStore}, &workspace{objects: &Objects{store: objectStore}}
		usage := spaceUsage{files: store.Space{Bytes: fileBytes}, temporary: store.Space{Bytes: temporaryBytes}, spoolDirectory: directory, source: source}
		sink, err := output.reserveSpace(t.Context(), usage)
		require.NoError(t, err, "the first attempt does not know its segments")
		u.decodedPlans.Store(source.ID(), usage)
		content := make([]byte, fileBytes)
		require.NoError(t, source.PutDescriptor(0, protocol.Sign(signer, protocol.NewDescriptor(source.ID(), 0, content))))
		require.ErrorIs(t, u.ensureSegmentSpace(t.Context(), source), expected, "first attempt")

		file, err := spool.CreateIn(directory, func(file io.Writer) error { _, err := file.Write(content[:temporaryBytes]); return err })
		require.NoError(t, err)
		require.ErrorIs(t, u.ensureSegmentSpace(t.Context(), source), expected, "first attempt with its temporary file")
		require.NoError(t, errors.Join(file.Close(), source.PutSegment(0, 0, content[:protocol.SegmentSize])))
		sink.release()

		sink, err = output.reserveSpace(t.Context(), usage)
		if require.ErrorIs(t, err, expected, "resumed attempt"); err == nil {
			sink.release()
		}
	}
}

// A shortage of the other check would evict the cancelled plan that is being decoded.
func TestBundlesInTemporaryFilesDoNotCountTwice(t *testing.T) {
	objectStore, directory := openSmallStore(t, 8<<20)
	output := &workspace{objects: NewObjects(objectStore)}
	sink, err := output.reserveSpace(t.Context(), spaceUsage{files: store.Space{Bytes: 6 << 20}, spoolDirectory: directory})
	require.NoError(t, err)
	defer sink.release()
	checkSpace := func(byteCount int64) error {
		return objectStore.CheckSpace(store.SpaceRequest{Required: store.Space{Bytes: byteCount}})
	}

	buffer, err := scratch.New(directory, 5<<20)
	require.NoError(t, err)
	require.NoError(t, checkSpace(1<<20))
	require.ErrorIs(t, checkSpace(3<<20), store.ErrInsufficientSpace)
	buffer.Close()
	require.ErrorIs(t, checkSpace(3<<20), store.ErrInsufficientSpace)
}

// The leader's search may need that space at the same time, and either shortage would cost the site its delta bases.
func TestInstallationReservesNoSpaceForFilesThatNoRobotHolds(t *testing.T) {
	objectStore, _ := openSmallStore(t, 8<<20)
	mesh, _ := peertest.Start(t, peertest.NewConfig(t, "cluster", "depot", "robot"))
	u := &Updater{config: Config{Objects: NewObjects(objectStore), Mesh: mesh}}
	output, err := u.openWorkspace()
	require.NoError(t, err)
	defer output.Close()
	search, err := output.reserveSpace(t.Context(), spaceUsage{files: store.Space{Bytes: 6 << 20}})
	require.NoError(t, err)
	defer search.release()

	files := make([]object.Info, 1000)
	for index := range files {
		files[index] = object.Info{Digest: object.ComputeDigest(fmt.Append(nil, index)), Size: 4096}
	}
	require.ErrorIs(t, output.obtainObjects(t.Context(), files), store.ErrInsufficientSpace, "the files fit, so the test shows nothing")
	require.ErrorIs(t, output.obtainHeldObjects(t.Context(), files), errNotAtSite)
}

// newTestEstimate returns the estimate of a plan for incompressible files of the given sizes, and their manifest.
func newTestEstimate(t *testing.T, freeBytes int, sizes ...int) (decoderEstimate, *manifest.Manifest, *object.MemoryStore) {
	objectStore, _ := openSmallStore(t, freeBytes)
	output, err := (&Updater{config: Config{Objects: NewObjects(objectStore)}}).openWorkspace()
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, output.Close()) })

	registry := &object.MemoryStore{}
	var entries []manifest.Entry
	for index, size := range sizes {
		entries = append(entries, manifesttest.NewFile(fmt.Sprint(index), registry.Add(testenv.GenerateContent(fmt.Sprint(index), size))))
	}
	target := manifesttest.NewManifest(t, entries...)
	built, err := recipe.Build(t.Context(), registry, target, nil, nil, bundle.SupportedCodecs())
	require.NoError(t, err)
	encoded, err := built.Encode()
	require.NoError(t, err)
	root, err := target.ComputeRoot()
	require.NoError(t, err)
	update, err := recipe.Decode(encoded, root, nil)
	require.NoError(t, err)
	return decoderEstimate{update: update, plan: protocol.Plan{Manifest: root}, bases: output, output: output}, target, registry
}

func TestReceivedBundlesAreDecodedAheadOnlyIfTheirTemporaryFilesFit(t *testing.T) {
	const fileBytes = 8 << 20
	for freeBytes, decodesAhead := range map[int]bool{fileBytes + 512<<10: false, 2 * fileBytes: true} {
		estimate, _, _ := newTestEstimate(t, freeBytes, fileBytes)
		estimate.isPresent, estimate.presentSizes = func(int) bool { return true }, []int64{fileBytes}
		usage, err := estimate.selectUsage(t.Context())
		require.NoError(t, err)
		require.Equal(t, !decodesAhead, estimate.update.SavesSpace)
		require.Equal(t, decodesAhead, usage.temporary.Bytes > 0)
		require.NoError(t, estimate.output.objects.store.CheckSpace(usage.buildRequest()))
	}
}

func TestResumedUpdateNeedsNoSpaceForItsStoredFiles(t *testing.T) {
	estimate, target, registry := newTestEstimate(t, 7<<20, 4<<20, 2<<20)
	_, err := manifest.Store(t.Context(), estimate.output, target)
	require.NoError(t, err)
	stored, err := registry.OpenObject(t.Context(), target.FindEntry("0").Digest)
	require.NoError(t, err)
	_, err = estimate.output.PutObject(t.Context(), stored)
	require.NoError(t, errors.Join(err, estimate.output.Commit(t.Context())))

	usage, err := estimate.selectUsage(t.Context())
	require.NoError(t, err)
	require.EqualValues(t, 2<<20, usage.files.Bytes)
	require.NoError(t, estimate.output.objects.store.EnsureRequestedSpace(t.Context(), usage.buildRequest()))
}

func TestQuickEncodingNeedsSpaceForItsLargerSegments(t *testing.T) {
	const fileBytes = 4 << 20
	for diskBytes, expected := range map[int]protocol.UplinkSpeed{fileBytes * 3 / 2: protocol.UplinkUnmeasured, fileBytes * 5 / 2: protocol.UplinkFast} {
		objectStore, directory := openSmallStore(t, diskBytes)
		signer, transfers := openTransfers(directory)
		plan := protocol.Plan{ID: object.Digest{1}, Manifest: object.Digest{2}, PartCount: 2, OutputSize: fileBytes}
		source, err := transfers.Add(protocol.Sign(signer, plan))
		require.NoError(t, err)
		u, output := &Updater{store: objectStore, config: Config{Transfers: transfers}}, &workspace{objects: &Objects{store: objectStore}}
		request := protocol.PlanRequest{Manifest: plan.Manifest, UplinkSpeed: protocol.UplinkFast}
		require.Equal(t, expected, u.limitUplinkSpeed(request).UplinkSpeed, "before the installation")

		usage := spaceUsage{files: store.Space{Bytes: fileBytes}, spoolDirectory: directory, source: source}
		sink, err := output.reserveSpace(t.Context(), usage)
		require.NoError(t, err)
		u.decodedPlans.Store(source.ID(), usage)
		require.Equal(t, expected, u.limitUplinkSpeed(request).UplinkSpeed, "during the installation")
		sink.release()
	}
}

func TestEstimateCountsTheTemporaryFilesOfDescriptors(t *testing.T) {
	estimate, _, _ := newTestEstimate(t, 8<<20, 1<<10)
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	signer := protocol.Signer{ClusterID: "cluster", Key: key}
	trust := protocol.Trust{ClusterID: signer.ClusterID, SigningKeys: []ed25519.PublicKey{key.Public().(ed25519.PublicKey)}}
	source, err := transfer.Open(transfer.Config{Directory: t.TempDir(), Trust: trust}).Add(protocol.Sign(signer, protocol.Plan{ID: object.Digest{1}, PartCount: 2}))
	require.NoError(t, err)
	estimate.others.source = source
	require.Zero(t, estimate.computeLeastUsage(t.Context()).temporary.Bytes)

	descriptor := protocol.NewDescriptor(source.ID(), 1, []byte("bundle"))
	descriptor.TemporarySize = 80 << 20
	require.NoError(t, source.PutDescriptor(1, protocol.Sign(signer, descriptor)))
	require.Equal(t, descriptor.TemporarySize, estimate.computeLeastUsage(t.Context()).temporary.Bytes)
}
