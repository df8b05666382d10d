package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// siteDataArguments has, for each command whose --site selects site data, the indexes of the arguments that are references.
var siteDataArguments = map[string][]int{
	"push": {1}, "signature add": {0}, "diff": {0, 1}, "image delete": {0},
	"tag get": {0}, "tag set": {0, 1}, "tag history": {0}, "tag delete": {0},
	"rollout rollback": {0}, "rollout status": {0}, "rollout wait": {0},
}

// addSiteDataFlags adds --site to those of siteDataArguments that this build has.
func addSiteDataFlags(root *cobra.Command) {
	for name, indexes := range siteDataArguments {
		if command, remaining, err := root.Find(strings.Fields(name)); err == nil && len(remaining) == 0 {
			addSiteDataFlag(command, indexes)
		}
	}
}

func addSiteDataFlag(command *cobra.Command, referenceIndexes []int) {
	site := command.Flags().String("site", "", "use the data that only the site `NAME` has under this reference")
	run := command.RunE
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if !command.Flags().Changed("site") { // An empty name, as from an unset variable, must not select the shared repository.
			return run(command, arguments)
		}
		command.Flag("site").Changed = false // The rollout commands would otherwise take it for a selection of sites.
		arguments = slices.Clone(arguments)
		for _, index := range referenceIndexes {
			reference, err := protocol.ParseReference(arguments[index])
			if err == nil {
				reference, err = reference.SelectSiteData(*site)
			}
			if err != nil {
				return err
			}
			arguments[index] = reference.String()
		}
		return run(command, arguments)
	}
}

func prepareSiteData(ctx context.Context, registry *client.Client, target protocol.Reference) error {
	response, err := client.Call(ctx, registry, protocol.PrepareSiteData, protocol.SiteDataRequest{Repository: target.Repository})
	if errors.Is(err, protocol.ErrUnknownRoute) {
		return fmt.Errorf("site data needs the current release on all nodes: %w", err)
	}
	if site, name, _ := protocol.SplitSiteData(target.Repository); response.IsUnreadable {
		slog.Warn(`the site's robots get these files only after "wisp site access" has added the repository to its patterns`, "site", site, "repository", name)
	}
	return err
}
