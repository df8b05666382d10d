package edge_test

import (
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/bundle"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

func TestPushedPartsComeFromTheCacheOfTheEdge(t *testing.T) {
	f := startFixture(t, 1)
	reference := protocol.Reference{Repository: "app", Tag: "small"}
	plan := f.pushFile(reference, protocol.MaxInlineBytes/2)
	expectedDigests := []object.Digest{f.getDescriptor(plan, 0).Part.Digest, f.getDescriptor(plan, 1).Part.Digest}

	robot := f.startLeader("robot")
	require.NoError(t, robot.session.Send(protocol.LeaderMessage{
		Watch: []protocol.TagWatch{{Reference: reference}},
		Transfers: &protocol.TransferUpdate{ID: 1, Offer: &protocol.PlanOffer{
			Targets: []protocol.OfferedTarget{{Reference: reference, Platform: "linux/" + runtime.GOARCH}},
			Codecs:  protocol.ListCodecIDs(bundle.SupportedCodecs()), InlineBytes: protocol.MaxInlineBytes,
		}},
	}))
	var pushed *protocol.PushedPlan
	var actualDigests []object.Digest
	f.waitForMessage(robot.session, func(message protocol.RegistryMessage) bool {
		if pushed = message.Plan; pushed != nil {
			require.Empty(t, pushed.PartReferences)
			for _, part := range pushed.EarlyParts {
				actualDigests = append(actualDigests, object.ComputeDigest(part))
			}
		}
		return pushed != nil && pushed.Response != nil
	})

	for _, part := range pushed.Response.Parts {
		digest := object.ComputeDigest(part)
		actualDigests = append(actualDigests, digest)
		if len(part) >= protocol.MaxInlineBytes/2 {
			cached, err := os.ReadFile(filepath.Join(f.edge.DataDirectory, "parts", digest.Hex()))
			require.NoError(t, err)
			require.Equal(t, part, cached)
		}
	}
	require.ElementsMatch(t, expectedDigests, actualDigests)
}
