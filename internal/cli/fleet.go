package cli

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/wisp-registry/wisp/internal/protocol"
)

func init() { registerGroup("fleet", "Inspect sites and robots", newFleetStatusCommand) }

func newFleetStatusCommand() *cobra.Command {
	command := addJSONFlag(&cobra.Command{
		Use:   "status",
		Short: "Show each site's and robot's version, progress, last contact and uplink use",
		Args:  cobra.NoArgs,
	})
	sites := command.Flags().StringSlice("site", nil, "show only these sites")
	command.RunE = func(command *cobra.Command, _ []string) error {
		status, err := callRegistry(command, protocol.GetFleetStatus, protocol.Empty{})
		if err != nil {
			return err
		}
		if len(*sites) > 0 {
			status.Sites = slices.DeleteFunc(status.Sites, func(site protocol.SiteStatus) bool { return !slices.Contains(*sites, site.Name) })
			status.Robots = slices.DeleteFunc(status.Robots, func(robot protocol.RobotStatus) bool { return !slices.Contains(*sites, robot.Site) })
			if len(status.Sites) == 0 {
				return fmt.Errorf("none of the sites %q exists", *sites)
			}
		}
		for index, robot := range status.Robots {
			status.Robots[index].Images = append([]protocol.ImageStatus{}, robot.Images...) // JSON has [], not null.
		}
		return printResult(command, status, slices.Concat(formatRobots(status.Robots), [][]any{{}}, formatSites(status.Sites))...)
	}
	return command
}

func formatSites(sites []protocol.SiteStatus) [][]any {
	rows := [][]any{{"SITE", "ROBOTS", "LAST CONTACT", "THIS MONTH", "UPLINK USED", "LAYER PULLS", "ACTIVITY"}}
	for _, site := range sites {
		rows = append(rows, []any{
			site.Name, site.RobotCount, formatRelativeTime(site.ContactTime), humanize.Bytes(uint64(site.MonthUplinkBytes)),
			humanize.Bytes(uint64(site.UplinkBytes)), humanize.Bytes(uint64(site.LayerPullBytes)), formatActivity(site.IsOffline, site.Download, site.StallReason),
		})
	}
	return rows
}

func formatRobots(robots []protocol.RobotStatus) [][]any {
	rows := [][]any{{"SITE", "ROBOT", "READY IMAGES", "LAST CONTACT", "ACTIVITY"}}
	for _, robot := range robots {
		images := make([]string, len(robot.Images))
		for index, image := range robot.Images {
			images[index] = fmt.Sprintf("%s %.12s #%d", image.Reference, image.Digest.Hex(), image.Sequence)
		}
		rows = append(rows, []any{
			robot.Site, robot.Name, cmp.Or(strings.Join(images, ", "), "-"), formatRelativeTime(robot.ContactTime),
			formatActivity(robot.IsOffline, robot.Download, robot.StallReason),
		})
	}
	return rows
}

func formatActivity(isOffline bool, download *protocol.DownloadStatus, stallReason string) string {
	var parts []string
	if isOffline {
		parts = append(parts, "offline")
	}
	if download != nil {
		parts = append(parts, fmt.Sprintf("%d%% downloaded", download.Percent))
		if download.FinishTime != 0 {
			parts = append(parts, "done "+formatRelativeTime(download.FinishTime))
		}
	}
	if stallReason != "" {
		parts = append(parts, "stalled: "+stallReason)
	}
	return cmp.Or(strings.Join(parts, ", "), "-")
}

func formatRelativeTime(unixTime int64) string {
	if unixTime == 0 {
		return "never"
	}
	return humanize.Time(time.Unix(unixTime, 0))
}
