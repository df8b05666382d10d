package agent

import (
	"crypto/ed25519"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/peer/peertest"
	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/protocol"
)

func TestRobotWithAFullDiskStoresAKeyRotation(t *testing.T) {
	t.Parallel()
	filesystem, nodes, rotated := testenv.CreateLoopFilesystem(t, "8M"), generateTwoNodes(), generateTwoNodes()
	updatePublicKey, updateKey, _ := ed25519.GenerateKey(nil)
	nodes.trust.UpdateKey, rotated.trust.Number = updatePublicKey, 1
	rotated.trust.Authorities = make([]byte, 16<<10) // It needs further blocks.
	robot, path := nodes.newRobot(), getIdentityPath(filesystem.MountPoint)
	require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
	robot.UnlistedKeyNumbers = make([]int, 100)
	require.NoError(t, robot.writeFile(path))
	trust := newTrustStore(Config{DataDirectory: filesystem.MountPoint, Logger: slog.New(slog.DiscardHandler)}, robot)
	trust.mesh, _ = peertest.Start(t, peertest.NewConfig(t, t.Name(), "depot", "picker"))

	filesystem.FillSpace()
	require.NoError(t, trust.modifyIdentity(func(next *identity) { next.UnlistedKeyNumbers = nil })) // A shorter identity must keep the reserve.
	filesystem.FillSpace()
	require.NoError(t, trust.ApplyUpdate(protocol.TrustUpdate{Chain: protocol.TrustChain{protocol.Sign(protocol.Signer{Key: updateKey}, rotated.trust)}}))
	_, err := protocol.Sign(rotated.remaining, protocol.TagRecord{Sequence: 1}).Verify(trust.GetTrust())
	require.NoError(t, err)
	for _, suffix := range []string{"", identityCopySuffix} {
		stored, err := readIdentity(path + suffix)
		require.NoError(t, err)
		require.Equal(t, 1, stored.Enrollment.Trust.Number)
	}
}
