package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/wisp-registry/wisp/internal/base/telemetry"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
)

// registerHealthRoutes serves the endpoints that load balancers poll. They need no token and reveal only the state.
func (n *Node) registerHealthRoutes(router *access.Router) {
	router.Handle(telemetry.LivenessPattern, protocol.ScopePublic, telemetry.LivenessHandler)
	router.Handle(telemetry.ReadinessPattern, protocol.ScopePublic, telemetry.NewReadinessHandler(func(ctx context.Context) error {
		status, err := n.getNodeStatus(ctx, protocol.Empty{})
		if err == nil && (status.State == protocol.NodeJoining || status.State == protocol.NodeNoQuorum) {
			err = fmt.Errorf("node state is %s", status.State)
		}
		if err == nil && n.useServices(ctx, func(context.Context) error { return n.Packs.CheckReadiness() }) != nil {
			err = errors.New("the pack index is being rebuilt, or its disk hangs")
		}
		return cmp.Or(err, n.checkSpeed())
	}))
}
