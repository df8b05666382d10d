package cli

import (
	"encoding/csv"
	"strconv"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/wisp-registry/wisp/internal/protocol"
)

func newUplinkUsageCommand() *cobra.Command {
	var query protocol.UsageQuery
	var isCSV bool
	command := addJSONFlag(&cobra.Command{
		Use:   "usage",
		Short: "List the uplink bytes of each site and month, beside what layer pulls would have cost",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if !isCSV {
				return printListing(command, protocol.ListUplinkUsage, query, []any{"MONTH", "SITE", "UPLINK", "LAYER PULLS"}, formatUsage)
			}
			usage, err := callRegistry(command, protocol.ListUplinkUsage, query)
			if err != nil {
				return err
			}
			return csv.NewWriter(command.OutOrStdout()).WriteAll(formatUsageRecords(usage))
		},
	})
	command.Flags().StringVar(&query.Site, "site", "", "list only this site")
	command.Flags().StringVar(&query.Month, "month", "", "list only this month in UTC, such as 2026-12")
	command.Flags().BoolVar(&isCSV, "csv", false, "print the result as CSV")
	command.MarkFlagsMutuallyExclusive("json", "csv")
	return command
}

func formatUsage(usage protocol.SiteUsage) []any {
	layerPulls := "-"
	if usage.LayerPullBytes > 0 {
		layerPulls = humanize.Bytes(uint64(usage.LayerPullBytes))
	}
	return []any{usage.Month, usage.Site, humanize.Bytes(uint64(usage.UplinkBytes)), layerPulls}
}

// formatUsageRecords needs no escaping of formulas, because a site's name starts with a letter or digit.
func formatUsageRecords(usage []protocol.SiteUsage) [][]string {
	records := [][]string{{"month", "site", "uplink_bytes", "layer_pull_bytes"}}
	for _, row := range usage {
		records = append(records, []string{row.Month, row.Site, strconv.FormatInt(row.UplinkBytes, 10), strconv.FormatInt(row.LayerPullBytes, 10)})
	}
	return records
}
