package cli

import (
	"github.com/spf13/cobra"

	"github.com/wisp-registry/wisp/internal/protocol"
)

func init() {
	registerGroup("retention", "Manage the policies by which garbage collection deletes untagged versions",
		newRetentionSetCommand, newRetentionListCommand, newRetentionDeleteCommand)
}

func newRetentionSetCommand() *cobra.Command {
	var policy protocol.RetentionPolicy
	command := &cobra.Command{
		Use:   "set PATTERN",
		Short: "Replace the policy of REPOSITORY, 'PREFIX/*' or '*'; tagged versions and versions in use are always kept",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			policy.Pattern = arguments[0]
			_, err := callRegistry(command, protocol.SetRetentionPolicy, policy)
			return err
		},
	}
	command.Flags().Uint32Var(&policy.KeepLast, "keep-last", 0, "keep this many of the newest images of each repository that are neither tagged nor in use")
	command.Flags().Uint32Var(&policy.KeepDays, "keep-days", 0, "keep versions for this many days of registry uptime after their first push")
	command.MarkFlagsOneRequired("keep-last", "keep-days")
	return command
}

func newRetentionListCommand() *cobra.Command {
	return addJSONFlag(&cobra.Command{
		Use:   "list",
		Short: "List retention policies",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return printListing(command, protocol.ListRetentionPolicies, protocol.Empty{}, []any{"PATTERN", "KEEP LAST", "KEEP DAYS"},
				func(policy protocol.RetentionPolicy) []any {
					return []any{policy.Pattern, policy.KeepLast, policy.KeepDays}
				})
		},
	})
}

func newRetentionDeleteCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "delete PATTERN",
		Short: "Delete a retention policy",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			_, err := callRegistry(command, protocol.DeleteRetentionPolicy, arguments[0])
			return err
		},
	}
}
