package updater

import (
	"crypto/ed25519"
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/agent/transfer"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/testenv"
)

// The filesystem holds the update's files, its segments and half of its temporary files.
func TestKnownIssueResumedUpdateNeedsMoreSpaceThanItsFirstAttempt(t *testing.T) {
	testenv.RequireRoot(t)
	const fileBytes, temporaryBytes = 4 << 20, 1 << 20
	directory := t.TempDir()
	require.NoError(t, unix.Mount("tmpfs", directory, "tmpfs", 0, fmt.Sprint("size=", 2*fileBytes+temporaryBytes/2)))
	t.Cleanup(func() { require.NoError(t, unix.Unmount(directory, unix.MNT_DETACH)) })
	objectStore, err := store.Open(filepath.Join(directory, "store"))
	require.NoError(t, err)
	require.NoError(t, objectStore.SetLimits(store.Limits{MinFreeBytes: new(int64)}))

	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	signer := protocol.Signer{ClusterID: "cluster", Key: key}
	trust := protocol.Trust{ClusterID: signer.ClusterID, SigningKeys: []ed25519.PublicKey{key.Public().(ed25519.PublicKey)}}
	transfers := transfer.Open(transfer.Config{Directory: filepath.Join(directory, "transfers"), Trust: trust})
	source, err := transfers.Add(protocol.Sign(signer, protocol.Plan{ID: object.ComputeDigest([]byte("plan")), PartCount: 1}))
	require.NoError(t, err)

	u, output := &Updater{store: objectStore}, &workspace{objects: &Objects{store: objectStore}}
	usage := spaceUsage{files: store.Space{Bytes: fileBytes}, headroom: store.Space{Bytes: temporaryBytes}, source: source}
	sink, err := output.reserveSpace(t.Context(), usage)
	require.NoError(t, err, "the first attempt reserves its files")
	u.decodedPlans.Store(source.ID(), usage.files)
	content := make([]byte, fileBytes)
	require.NoError(t, source.PutDescriptor(0, protocol.Sign(signer, protocol.NewDescriptor(source.ID(), 0, content))))
	require.NoError(t, u.ensureSegmentSpace(t.Context(), source), "the first attempt has space for all segments")
	require.NoError(t, source.PutSegment(0, 0, content[:protocol.SegmentSize]))
	sink.release()

	if sink, err = output.reserveSpace(t.Context(), usage); err == nil {
		sink.release()
	} else {
		require.ErrorIs(t, err, store.ErrInsufficientSpace)
	}
	testenv.ExpectFailure(t, err == nil, "the second attempt is refused:", err)
}
