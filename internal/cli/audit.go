package cli

import (
	"cmp"

	"github.com/spf13/cobra"

	"github.com/wisp-registry/wisp/internal/protocol"
)

func init() { registerCommand(newAuditCommand) }

func newAuditCommand() *cobra.Command {
	return addJSONFlag(&cobra.Command{
		Use:   "audit",
		Short: "List who changed tags, rollouts, tokens, robots, policies and nodes, oldest first",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			entries, err := callRegistry(command, protocol.ListAuditEntries, protocol.Empty{})
			if err != nil {
				return err
			}

			rows := [][]any{{"TIME", "TOKEN", "SCOPE", "RECORD", "CHANGE"}}
			for _, entry := range entries {
				for _, change := range entry.Changes {
					rows = append(rows, []any{formatUnixTime(entry.UnixTime), entry.Actor, cmp.Or(entry.Actor.Scope, "registry"), change.Kind + " " + change.Name, change.Detail})
				}
			}
			return printResult(command, protocol.ReplaceNil(entries), rows...)
		},
	})
}
