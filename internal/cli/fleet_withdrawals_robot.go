//go:build robot

package cli

import (
	"context"
	"log/slog"

	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// markWithdrawnVersions only logs a warning, because replaying a tag's history needs the registry's rollout package.
func markWithdrawnVersions(_ context.Context, _ *client.Client, status protocol.FleetStatus) error {
	if len(status.Robots) > 0 {
		slog.Warn("a node of release 3 does not report robots with a withdrawn version: use the full build of wisp to count them")
	}
	return nil
}
