package cli

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/wisp-registry/wisp/internal/base/batch"
	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/protocol"
)

const (
	// robotsPerChunk is the unit of concurrent formatting.
	robotsPerChunk = 512
	// robotsPerPage bounds the memory that a listing takes on a node.
	robotsPerPage = 20_000
)

func init() {
	registerGroup("fleet", "Inspect sites and robots", newFleetStatusCommand, newFleetFindCommand)
}

func newFleetStatusCommand() *cobra.Command {
	command := addJSONFlag(&cobra.Command{
		Use:   "status",
		Short: "Show what each robot runs, why it is behind, and each site's progress and uplink use",
		Args:  cobra.NoArgs,
	})
	var query protocol.FleetQuery
	command.Flags().StringSliceVar(&query.Sites, "site", nil, "show only these sites")
	command.Flags().StringVar(&query.Selector, "selector", "", selectorUsage)
	isSummary := command.Flags().Bool("summary", false, "show only the totals of the fleet and of each tag")
	command.Flags().IntVar(&query.PageSize, "limit", 0, "show one page, which ends with the site at which it has this many robots (default: all pages)")
	command.Flags().StringVar(&query.AfterSite, "after", "", "list only the sites whose names follow this one")
	command.MarkFlagsMutuallyExclusive("summary", "limit")
	command.MarkFlagsMutuallyExclusive("summary", "after")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if *isSummary {
			query.Detail = protocol.DetailTotals
		}
		if err := requireSelector(command, query.Selector); err != nil {
			return err
		}
		status, err := readFleetStatus(command, query)
		if err != nil {
			return err
		}

		if isJSON, _ := command.Flags().GetBool("json"); isJSON {
			return protocol.WriteJSON(command.OutOrStdout(), status)
		}
		rows := formatFleetSummary(status)
		if !*isSummary {
			rows = slices.Concat(formatRobots(status), [][]any{{}}, formatSites(status))
		}
		if status.LastSite != "" {
			rows = append(rows, nil, []any{"Next page:", "--after " + status.LastSite})
		}
		if status.IsRestoreHeld {
			rows = append(rows, nil, []any{"Restore:", protocol.RestoreHoldReason})
		}
		return printResult(command, nil, rows...)
	}
	return command
}

// readFleetStatus reads the page of query, or all pages if it has no PageSize. The totals are then those of the last page.
func readFleetStatus(command *cobra.Command, query protocol.FleetQuery) (status protocol.FleetStatus, err error) {
	registry, err := newClient(command)
	if err != nil {
		return status, err
	}
	defer registry.Close()

	readsAllPages := query.PageSize == 0
	query.PageSize = cmp.Or(query.PageSize, robotsPerPage)
	for {
		page, err := client.Call(command.Context(), registry, protocol.GetFleetStatus, query)
		if err != nil {
			return status, err
		}
		if page.Selector != query.Selector {
			return status, errors.New("a node of release 3 has ignored --selector: repeat the command after the upgrade")
		}
		if page.Totals.SiteCount == 0 {
			if err := markWithdrawnVersions(command.Context(), registry, page); err != nil {
				return status, err
			}
			page = convertRelease3Status(page, query)
		}
		page.Robots, page.Sites = append(status.Robots, page.Robots...), append(status.Sites, page.Sites...)
		if status, query.AfterSite = page, page.LastSite; page.LastSite == "" || !readsAllPages {
			return status, nil
		}
	}
}

func formatFleetSummary(status protocol.FleetStatus) [][]any {
	rows := [][]any{{"TAG", "ROBOTS", "UP TO DATE", "INACTIVE", "FAILED", "WITHDRAWN", "WAITING"}}
	for _, tag := range status.Tags {
		rows = append(rows, []any{tag.Tag, tag.FollowerCount, tag.UpToDateCount, tag.InactiveCount, tag.FailedFollowerCount, tag.WithdrawnCount, tag.WaitingCount})
	}
	totals := status.Totals
	return append(rows, nil,
		[]any{"Robots:", totals.RobotCount},
		[]any{"Sites:", fmt.Sprintf("%d (%d offline, %d stalled, %d downloading)", totals.SiteCount, totals.OfflineSiteCount, totals.StalledSiteCount, totals.DownloadingSiteCount)},
		[]any{"Uplink:", fmt.Sprintf("%s this month, %s in all", humanize.Bytes(uint64(totals.MonthUplinkBytes)), humanize.Bytes(uint64(totals.UplinkBytes)))},
		[]any{"Layer pulls:", humanize.Bytes(uint64(totals.LayerPullBytes))})
}

func formatSites(status protocol.FleetStatus) [][]any {
	rows := [][]any{{"SITE", "ROBOTS", "LAST CONTACT", "THIS MONTH", "UPLINK USED", "LAYER PULLS", "TRANSPORT", "ACTIVITY"}}
	for _, site := range status.Sites {
		var activity []string
		if site.IsOffline && site.RobotCount > 0 {
			activity = append(activity, "offline")
		}
		if download := site.Download; download != nil {
			activity = append(activity, fmt.Sprintf("%d%% downloaded%s", download.Percent, download.FormatQueueSuffix()))
			if download.FinishTime != 0 {
				activity = append(activity, "done "+protocol.FormatAge(download.FinishTime, status.UnixTime))
			}
		}
		if site.StallReason != "" {
			activity = append(activity, "stalled: "+site.StallReason)
		}

		rows = append(rows, []any{
			site.Name, site.RobotCount, protocol.FormatAge(site.ContactTime, status.UnixTime), humanize.Bytes(uint64(site.MonthUplinkBytes)),
			humanize.Bytes(uint64(site.UplinkBytes)), humanize.Bytes(uint64(site.LayerPullBytes)), cmp.Or(site.Transport.Describe(), "-"),
			cmp.Or(strings.Join(activity, ", "), "-"),
		})
	}
	return rows
}

func formatRobots(status protocol.FleetStatus) [][]any {
	chunks, _ := batch.MapChunks(status.Robots, robotsPerChunk, func(robots []protocol.RobotStatus) (rows [][]any, _ error) {
		for _, robot := range robots {
			rows = append(rows, []any{
				robot.Site, robot.Name, formatActiveImages(robot.ListHeldImages()), cmp.Or(robot.AgentVersion, "-"),
				protocol.FormatAge(robot.ContactTime, status.UnixTime), formatRobotState(robot),
			})
		}
		return rows, nil
	})
	return append([][]any{{"SITE", "ROBOT", "ACTIVE IMAGES", "AGENT", "LAST CONTACT", "STATE"}}, slices.Concat(chunks...)...)
}

func formatActiveImages(images []protocol.ImageStatus) string {
	texts := make([]string, len(images))
	for index, image := range images {
		texts[index] = fmt.Sprintf("%s %.12s #%d", image.Reference, image.Digest.Hex(), image.Sequence)
		if !image.ActiveDigest.IsZero() {
			texts[index] = fmt.Sprintf("%s %.12s (holds %.12s #%d)", image.Reference, image.ActiveDigest.Hex(), image.Digest.Hex(), image.Sequence)
		}
	}
	return cmp.Or(strings.Join(texts, ", "), "-")
}

func formatRobotState(robot protocol.RobotStatus) string {
	var parts []string
	addPart := func(prefix, text string) {
		if text != "" && !slices.ContainsFunc(parts, func(part string) bool { return strings.Contains(part, text) }) {
			parts = append(parts, prefix+text)
		}
	}

	for _, progress := range robot.Tags {
		addPart(string(progress.State)+": ", cmp.Or(progress.Reason, progress.InactiveReason))
		addPart("failed: ", progress.WithheldFailure)
	}
	if len(parts) == 0 && len(robot.Tags) > 0 {
		addPart("", "up to date")
	}
	if robot.IsOffline {
		addPart("", "offline")
	} else {
		addPart("stalled: ", robot.StallReason)
	}
	addPart("warning: ", robot.Warning)
	return cmp.Or(strings.Join(parts, "; "), "-")
}
