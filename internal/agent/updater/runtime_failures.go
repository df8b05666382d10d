package updater

import (
	"context"

	"github.com/wisp-registry/wisp/internal/agent/site"
)

// addRuntimeFailures reports each image that a container runtime cannot start as waiting for its health check. Every
// leader and node, also of release 3, then counts the robot as behind and shows the reason, but blames no version.
func (u *Updater) addRuntimeFailures(ctx context.Context, images []site.Image) {
	if u.config.Runtimes == nil {
		return
	}
	reasons := u.config.Runtimes.ListFailures(ctx)
	for index := range images {
		status := &images[index].Status
		if reason := reasons[status.Reference.String()]; reason != "" && status.HealthFailure == "" {
			status.IsHealthCheckPending, status.WaitReason = true, reason
		}
	}
}
