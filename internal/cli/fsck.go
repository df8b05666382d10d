package cli

import (
	"fmt"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/wisp-registry/wisp/internal/protocol"
)

func init() { registerCommand(newStorageCheckCommand) }

func newStorageCheckCommand() *cobra.Command {
	return addJSONFlag(&cobra.Command{
		Use:   "fsck",
		Short: "Verify the registry's storage; fail unless every object of every version matches its digest",
		Args:  cobra.NoArgs,
		RunE:  runStorageCheck,
	})
}

func runStorageCheck(command *cobra.Command, _ []string) error {
	report, err := callRegistry(command, protocol.CheckStorage, protocol.Empty{})
	if err != nil {
		return err
	}
	rows := [][]any{
		{"Versions:", fmt.Sprintf("%d checked, %d damaged", report.VersionCount, len(report.DamagedVersions))},
		{"Files verified:", fmt.Sprintf("%d (%s)", report.ObjectCount, humanize.Bytes(uint64(report.ContentBytes)))},
	}
	if report.CorruptReplicaCount > 0 {
		rows = append(rows, []any{"Corrupt replicas:", fmt.Sprintf("%d, scheduled for repair", report.CorruptReplicaCount)})
	}
	for _, version := range report.DamagedVersions {
		rows = append(rows, []any{"Damaged version:", fmt.Sprintf("%s: %s", version.Reference, version.Error)})
	}
	for _, digest := range report.DamagedBlobs {
		rows = append(rows, []any{"Damaged blob:", digest})
	}
	if err := printResult(command, report, rows...); err != nil || len(report.DamagedVersions)+len(report.DamagedBlobs) == 0 {
		return err
	}
	return fmt.Errorf("%d versions and %d blobs are damaged: push them again or delete them", len(report.DamagedVersions), len(report.DamagedBlobs))
}
