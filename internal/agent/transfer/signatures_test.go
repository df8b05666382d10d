package transfer

import (
	"bytes"
	"crypto/ed25519"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/peer/peertest"
	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/protocol"
)

func TestPlanOfARetiredKeyIsKeptAndSpreadsOnlyWithNewSignatures(t *testing.T) {
	t.Parallel()
	directory, plan := t.TempDir(), newTestPlan("plan", 300, 9*segmentSize)
	plan.putMissing(t, plan.addTo(t, openStore(t, directory)))

	signer := protocol.Signer{ClusterID: "cluster", Key: ed25519.NewKeyFromSeed(bytes.Repeat([]byte{1}, ed25519.SeedSize))}
	trust := protocol.Trust{
		ClusterID: "cluster", Number: 2, SigningKeys: []ed25519.PublicKey{signer.Key.Public().(ed25519.PublicKey)}, RetiredSigningKeys: testTrust.SigningKeys,
	}
	startStore := func(name, directory string) *Store {
		mesh, _ := startMesh(t, name)
		store := Open(Config{Directory: directory, Trust: trust, Mesh: mesh})
		peertest.RunInBackground(t, store.Run)
		return store
	}
	leader, follower := startStore("leader", directory), startStore("follower", t.TempDir())
	require.Len(t, leader.List(), 1)
	plan.requireContent(t, leader.List()[0])
	_, err := follower.Add(plan.signed)
	require.ErrorIs(t, err, protocol.ErrBadSignature)
	testenv.WaitUntil(t, func() bool {
		return protocol.NewPartSet(0, 2).Difference(leader.DescribePlans()[plan.id].UnsignedParts).IsEmpty()
	})

	plan.signed = protocol.Sign(signer, leader.List()[0].Plan())
	for index, content := range plan.contents {
		plan.descriptors[index] = protocol.Sign(signer, protocol.NewDescriptor(plan.id, index, content))
	}
	testRobot{leader}.startDownload(t, plan)
	require.Empty(t, leader.DescribePlans()[plan.id].UnsignedParts)
	peertest.Connect(t, leader.mesh, follower.mesh)
	plan.requireContent(t, testRobot{follower}.waitForTransfer(t, plan))

	reopened := Open(Config{Directory: directory, Trust: trust}).List()[0]
	require.False(t, reopened.HasRetiredSignature())
	plan.requireContent(t, reopened)
}
