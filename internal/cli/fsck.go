package cli

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/wisp-registry/wisp/internal/object"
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
	// The metadata comes first, because it says which objects must exist.
	copies, err := callRegistry(command, protocol.CheckMetadata, protocol.Empty{})
	if err != nil {
		return err
	}
	report, err := runRegistryJob(command, protocol.StorageCheckJob, protocol.Empty{})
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

	var nodeErrors error
	for _, node := range report.UncheckedNodes {
		rows = append(rows, []any{"Unchecked node:", fmt.Sprintf("%s: %s", node.Name, node.Error)})
		if !node.IsUnreachable {
			nodeErrors = errors.Join(nodeErrors, fmt.Errorf("node %s could not verify its replicas: %s", node.Name, node.Error))
		}
	}

	result := struct {
		protocol.CheckReport
		Metadata map[string]protocol.MetadataStatus `json:"metadata"`
	}{report, copies}
	err = printDamageReport(command, result, report.DamagedVersions, report.DamagedBlobs, "push them again or delete them", append(rows, formatMetadataCopies(copies)...)...)
	if protocol.HaveDifferentChecksums(slices.Collect(maps.Values(copies))) {
		return errors.Join(err, nodeErrors, errors.New("the nodes have different metadata: a node that differs from a majority repairs itself, so repeat the check"))
	}
	return errors.Join(err, nodeErrors)
}

func formatMetadataCopies(copies map[string]protocol.MetadataStatus) (rows [][]any) {
	for _, name := range slices.Sorted(maps.Keys(copies)) {
		description := "not verified: the node is catching up, or its disk hangs"
		if status := copies[name]; status.Error != "" {
			description = "damaged, scheduled for repair: " + status.Error
		} else if status.Checksum != "" {
			description = fmt.Sprintf("checksum %s at revision %d", status.Checksum, status.Revision)
		}
		rows = append(rows, []any{"Metadata of " + name + ":", description})
	}
	return rows
}

// printDamageReport is printResult with a row for each damaged version and blob. It fails if there is one.
func printDamageReport(command *cobra.Command, result any, versions []protocol.DamagedVersion, blobs []object.Digest, remedy string, rows ...[]any) error {
	var descriptions []string
	for _, version := range versions {
		description := fmt.Sprintf("%s: %s", version.Reference, version.Error)
		rows, descriptions = append(rows, []any{"Damaged version:", description}), append(descriptions, description)
	}
	for _, digest := range blobs {
		rows, descriptions = append(rows, []any{"Damaged blob:", digest}), append(descriptions, "blob "+digest.String())
	}

	if err := printResult(command, result, rows...); err != nil || len(descriptions) == 0 {
		return err
	}
	return fmt.Errorf("%s and %s are damaged: %s; the first is %s",
		english.Plural(len(versions), "version", ""), english.Plural(len(blobs), "blob", ""), remedy, descriptions[0])
}
