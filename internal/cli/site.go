package cli

import (
	"errors"
	"strings"

	"github.com/spf13/cobra"

	"github.com/wisp-registry/wisp/internal/protocol"
)

func init() {
	registerGroup("site", "Manage what sites may read, and their labels", newSiteAccessCommand, newSiteLabelCommand)
}

func newSiteAccessCommand() *cobra.Command {
	var change protocol.SiteAccessChange
	var isDefault bool
	command := addJSONFlag(&cobra.Command{
		Use:   "access (SITE | --default)",
		Short: "Show or replace the repositories that all robots of a site can read",
		Args:  cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			change.Site = strings.Join(arguments, "")
			if hasSite := change.Site != ""; hasSite == isDefault {
				return errors.New("expected either a site or --default")
			}
			if err := requireRepositoryPatterns(command, change.Repositories); err != nil {
				return err
			}
			access, err := callRegistry(command, protocol.ChangeSiteAccess, change)
			if err != nil {
				return err
			}
			result := map[string][]string{"repositories": access.Repositories.List()}
			return printResult(command, result, []any{"Repositories:", access.Repositories.String()})
		},
	})
	command.Flags().BoolVar(&isDefault, "default", false, "show or replace what a new site gets if its first token has no --repository")
	command.Flags().StringSliceVar((*[]string)(&change.Repositories), "repository", nil, "allow only this repository, or a pattern such as acme/* or *; may be repeated")
	return command
}

// requireRepositoryPatterns refuses an empty --repository, such as that of an unset shell variable.
func requireRepositoryPatterns(command *cobra.Command, patterns protocol.RepositoryPatterns) error {
	if command.Flags().Changed("repository") && len(patterns) == 0 {
		return errors.New("invalid --repository: expected a repository or a pattern such as acme/*")
	}
	return nil
}
