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

func TestKnownIssueRobotWithAFullDiskRefusesRecordsAfterAKeyRotation(t *testing.T) {
	t.Parallel()
	filesystem, nodes, rotated := testenv.CreateLoopFilesystem(t, "8M"), generateTwoNodes(), generateTwoNodes()
	updatePublicKey, updateKey, _ := ed25519.GenerateKey(nil)
	nodes.trust.UpdateKey, rotated.trust.Number = updatePublicKey, 1
	robot, path := nodes.newRobot(), getIdentityPath(filesystem.MountPoint)
	require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
	require.NoError(t, robot.writeFile(path))
	trust := newTrustStore(Config{DataDirectory: filesystem.MountPoint, Logger: slog.New(slog.DiscardHandler)}, robot)
	trust.mesh, _ = peertest.Start(t, peertest.NewConfig(t, t.Name(), "depot", "picker"))

	filesystem.FillSpace()
	updateErr := trust.ApplyUpdate(protocol.TrustUpdate{Chain: protocol.TrustChain{protocol.Sign(protocol.Signer{Key: updateKey}, rotated.trust)}})
	_, err := protocol.Sign(rotated.remaining, protocol.TagRecord{Sequence: 1}).Verify(trust.GetTrust())
	testenv.ExpectFailure(t, err == nil, err, "after", updateErr)
}
