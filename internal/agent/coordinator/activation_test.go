package coordinator

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/peer"
	"github.com/wisp-registry/wisp/internal/agent/peer/peertest"
	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/agent/transfer"
	"github.com/wisp-registry/wisp/internal/protocol"
)

func TestOnlyALaterSignedPolicyOfTheSiteIsStored(t *testing.T) {
	t.Parallel()
	signer, trust := newSigner(t)
	otherSigner, _ := newSigner(t)
	imageStore, err := store.Open(t.TempDir())
	require.NoError(t, err)
	restartAgent := func(site string) *Coordinator {
		mesh, err := peer.Listen(peertest.NewConfig(t, "cluster", site, "robot"))
		require.NoError(t, err)
		t.Cleanup(func() { peertest.RunInBackground(t, mesh.Run)() }) // Only Run closes the listener.
		c, err := New(Config{
			Site: site, Mesh: mesh, Store: imageStore, Trust: trust,
			Transfers: transfer.Open(transfer.Config{Directory: t.TempDir()}), Logger: slog.New(slog.DiscardHandler),
		})
		require.NoError(t, err)
		return c
	}

	c, expected := restartAgent("depot"), protocol.ActivationPolicy{Site: "depot", Revision: 2, MaxConcurrent: 1}
	c.receiveActivationPolicy(protocol.Sign(signer, expected))
	c.receiveActivationPolicy(protocol.Sign(signer, protocol.ActivationPolicy{Site: "depot", Revision: 1}))
	c.receiveActivationPolicy(protocol.Sign(signer, protocol.ActivationPolicy{Site: "other", Revision: 3}))
	c.receiveActivationPolicy(protocol.Sign(otherSigner, protocol.ActivationPolicy{Site: "depot", Revision: 4}))
	require.NoError(t, c.storeActivationPolicy())
	require.Equal(t, expected, restartAgent("depot").activation.getPolicy())

	require.Zero(t, restartAgent("other").activation.getPolicy())
	require.Zero(t, restartAgent("depot").activation.getPolicy())
}
