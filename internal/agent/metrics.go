package agent

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/wisp-registry/wisp/internal/base/telemetry"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/transport"
)

// startTelemetry serves metrics and health endpoints over plain HTTP at config.MetricsAddress, if it is set.
func startTelemetry(config Config) (*http.Server, error) {
	mux := http.NewServeMux()
	server := transport.NewServer(mux, nil)
	if config.MetricsAddress == "" {
		return server, nil
	}
	mux.Handle(telemetry.LivenessPattern, telemetry.LivenessHandler)
	mux.Handle(telemetry.ReadinessPattern, telemetry.NewReadinessHandler(config.checkReadiness))
	// The full binary also links the registry, whose packages register their metrics during initialization.
	mux.Handle(telemetry.MetricsPattern, telemetry.NewMetricsHandler(config.readGauges, "etcd_", "os_fd_", "wisp_registry_"))
	listener, err := net.Listen("tcp", config.MetricsAddress)
	if err != nil {
		return nil, fmt.Errorf("serve metrics: %w", err)
	}
	go func() { _ = server.Serve(listener) }() // It returns when the server is closed.
	return server, nil
}

// checkReadiness requires an enrolled robot with a ready image for each followed reference.
func (c Config) checkReadiness(ctx context.Context) error {
	status, err := GetStatus(ctx, c.DataDirectory)
	if status.Name == "" {
		return errors.Join(err, errors.New("the robot is not enrolled"))
	}
	for _, reference := range c.listFollowed(status.Site) {
		if _, found := (protocol.RobotState{Images: status.Images}).FindImage(reference); !found {
			err = errors.Join(err, fmt.Errorf("%s has no ready image", reference))
		}
	}
	return err
}

func (c Config) readGauges(ctx context.Context, gauges *telemetry.Gauges) {
	status, err := GetStatus(ctx, c.DataDirectory)
	gauges.AddFlag("wisp_agent_site_leader", "Whether this robot holds the site lease.", status.IsSiteLeader, nil)
	gauges.AddFlag("wisp_agent_stalled", "Whether an update makes no progress, or its activation has failed.", err != nil || status.findFailure() != "", nil)
	gauges.Add("wisp_agent_damaged_references", "References whose ready or active image awaits a repair.", int64(len(status.DamagedReferences)), nil)
	gauges.Add("wisp_agent_withdrawn_references", "References whose active image is withdrawn.", int64(len(status.WithdrawnReferences)), nil)
	gauges.Add("wisp_agent_peers", "Robots reachable over the LAN.", int64(status.PeerCount), nil)
	gauges.Add("wisp_agent_updates", "Running updates.", int64(len(status.Updates)), nil)
	for _, image := range status.Images {
		labels := prometheus.Labels{"reference": image.Reference.String(), "digest": image.Digest.String()}
		if !image.IsDamaged {
			gauges.Add("wisp_agent_image_sequence", "Tag sequence of a ready image.", int64(image.Sequence), labels)
		}
		gauges.AddFlag("wisp_agent_image_active", "Whether starts use a ready image.", image.ActiveDigest.IsZero(), labels)
		gauges.AddFlag("wisp_agent_image_waiting", "Whether a ready image waits for the update lock, the activation policy or the activation check.", image.IsWaiting(), labels)
		hasFailed := image.HealthFailure != "" || image.ActiveFailure != ""
		gauges.AddFlag("wisp_agent_image_failed", "Whether a ready image, or the one that is active instead, has failed.", hasFailed, labels)
	}
}
