package servertest

import (
	"testing"

	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// ReadFirstSegment returns the result of a credit for the first segment of a part.
func ReadFirstSegment(t testing.TB, registry *client.Client, request protocol.PartRequest) error {
	descriptor := protocol.Descriptor{Plan: request.Plan, Index: request.Index, Part: object.Info{Digest: request.Part, Size: 1}}
	return registry.ReadCredit(t.Context(), client.Credit{Epoch: request.Epoch, Descriptor: descriptor, SegmentCount: 1}, func(int, []byte) error { return nil })
}
