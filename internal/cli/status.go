package cli

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/wisp-registry/wisp/internal/agent"
	"github.com/wisp-registry/wisp/internal/protocol"
)

func init() { registerCommand(newStatusCommand) }

func newStatusCommand() *cobra.Command {
	return addJSONFlag(&cobra.Command{
		Use:   "status",
		Short: "Show a robot's ready images, running updates and site",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			dataDirectory, err := getDataDirectory(command)
			if err != nil {
				return err
			}
			status, err := agent.GetStatus(command.Context(), dataDirectory)
			if err != nil {
				return err
			}
			rows := [][]any{{describeAgent(status)}}
			for _, reference := range status.DamagedReferences {
				rows = append(rows, []any{"damaged: " + reference + ` has missing, corrupt or unreadable files; the agent or "wisp verify" repairs it`})
			}
			for _, reference := range status.WithdrawnReferences {
				rows = append(rows, []any{"withdrawn: " + reference + " still starts a version that its site no longer gets"})
			}
			for _, reference := range status.UnsignedReferences {
				rows = append(rows, []any{"unsigned: " + reference + ` does not start until the agent has a signature of its active version; add one with "wisp signature add"`})
			}
			for _, version := range status.PartlySignedVersions {
				rows = append(rows, []any{"partly signed: " + version + " lacks the signature of a publisher key, so it may not start if another key is removed"})
			}
			for _, conflict := range status.NameConflicts {
				rows = append(rows, []any{"conflict: " + conflict})
			}
			for _, reference := range slices.Sorted(maps.Keys(status.RuntimeFailures)) {
				rows = append(rows, []any{"cannot start " + reference + ": " + status.RuntimeFailures[reference]})
			}
			for line := range strings.SplitSeq(formatUpdates(status), "\n") {
				rows = append(rows, []any{line})
			}
			return printResult(command, status, append(rows, formatImageRows(status.Images)...)...)
		},
	})
}

func describeAgent(status agent.Status) string {
	switch {
	case !status.IsAgentRunning:
		return "no agent is running"
	case status.Name == "":
		return "the agent is not ready"
	default:
		return fmt.Sprintf("robot: %s, site: %s, peers: %d, site leader: %s", status.Name, status.Site, status.PeerCount, cmp.Or(status.SiteLeader, "none")) +
			describeTransport(status.Transport)
	}
}

func describeTransport(transport protocol.Transport) string {
	if transport.Name == "" {
		return ""
	}
	return ", downloads: " + transport.Describe()
}

func formatImageRows(images []protocol.ImageStatus) [][]any {
	rows := [][]any{{"REFERENCE", "SEQUENCE", "DIGEST"}}
	for _, image := range images {
		rows = append(rows, []any{image.Reference, image.Sequence, image.Digest})
		if !image.ActiveDigest.IsZero() {
			rows = append(rows, []any{"", "active:", image.ActiveDigest})
		}
		if image.IsUpdateLocked {
			rows = append(rows, []any{"", "waiting:", "an application holds the update lock"})
		}
		if image.WaitReason != "" {
			rows = append(rows, []any{"", "waiting:", image.WaitReason})
		} else if image.IsHealthCheckPending {
			rows = append(rows, []any{"", "health check:", "pending"})
		}
		if failure := cmp.Or(image.HealthFailure, image.ActiveFailure); failure != "" {
			rows = append(rows, []any{"", "failure:", failure})
		}
		if image.OmittedXattrs != "" {
			rows = append(rows, []any{"", "warning:", image.OmittedXattrs})
		}
	}
	return rows
}
