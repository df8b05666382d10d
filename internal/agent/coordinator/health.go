package coordinator

import (
	"time"

	"github.com/wisp-registry/wisp/internal/agent/site"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// PublishHealth shares the results of this robot's repeated health checks on the LAN, so that the leader can answer a
// protocol.HealthQuery at once. The caller must not modify health afterwards.
func (c *Coordinator) PublishHealth(health []protocol.ImageHealth) {
	c.Publish(func(self *site.Member) { self.Health = health })
}

// isActiveAndHealthy reports whether starts use the ready version of image, and that has passed its health check.
func isActiveAndHealthy(image protocol.ImageStatus) bool {
	return image.ActiveDigest.IsZero() && !image.IsHealthCheckPending && image.HealthFailure == ""
}

// findHealth returns zero unless member repeats the health check of the ready version of image.
func findHealth(member site.Member, image protocol.ImageStatus) protocol.ImageHealth {
	for _, health := range member.Health {
		if health.Reference == image.Reference && health.Version == image.Digest && isActiveAndHealthy(image) {
			return health
		}
	}
	return protocol.ImageHealth{}
}

// getHealthIntervalSeconds returns protocol.ImageStatus.HealthIntervalSeconds, which no passed check changes.
func getHealthIntervalSeconds(member site.Member, image protocol.ImageStatus) int64 {
	return int64((findHealth(member, image).Interval + time.Second - 1) / time.Second)
}

// listRobotHealth omits the peers whose heartbeat is overdue.
func listRobotHealth(view site.View, query protocol.HealthQuery) []protocol.RobotHealth {
	robots := []protocol.RobotHealth{}
	for _, member := range view {
		for _, image := range member.Images {
			status := image.Status
			if member.IsSuspect || status.Reference != query.Tag || status.Digest != query.Version {
				continue
			}
			if status.HealthFailure != "" {
				robots = append(robots, protocol.RobotHealth{Name: member.Name, IsFailing: true})
			} else if isActiveAndHealthy(status) {
				health := findHealth(member, status)
				robots = append(robots, protocol.RobotHealth{Name: member.Name, HealthySeconds: int64(health.HealthyDuration / time.Second), IsFailing: health.IsFailing})
			}
		}
	}
	return robots
}
