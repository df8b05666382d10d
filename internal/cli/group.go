package cli

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/wisp-registry/wisp/internal/protocol"
)

// registerGroup adds a top-level command that only has subcommands. An unknown subcommand is an error.
func registerGroup(name, summary string, constructors ...func() *cobra.Command) {
	registerCommand(func() *cobra.Command {
		group := &cobra.Command{Use: name, Short: summary, Args: cobra.NoArgs}
		group.RunE = func(command *cobra.Command, _ []string) error { return command.Help() }
		for _, constructor := range constructors {
			group.AddCommand(constructor())
		}
		return group
	})
}

// newReferenceCommand returns a command whose only argument is a reference.
func newReferenceCommand(name, summary string, run func(*cobra.Command, protocol.Reference) error) *cobra.Command {
	return &cobra.Command{
		Use:   name + " REF",
		Short: summary,
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			reference, err := protocol.ParseReference(arguments[0])
			if err != nil {
				return err
			}
			return run(command, reference)
		},
	}
}

// newDeleteCommand returns the "delete REF" subcommand for route.
func newDeleteCommand(summary string, route protocol.Route[protocol.DeleteRequest, protocol.Empty]) *cobra.Command {
	return newReferenceCommand("delete", summary, func(command *cobra.Command, reference protocol.Reference) error {
		_, err := callRegistry(command, route, protocol.DeleteRequest{RequestID: protocol.GenerateRequestID(), Reference: reference})
		return err
	})
}

// newListCommand returns a "list [REPOSITORY]" subcommand.
func newListCommand(summary string, run func(*cobra.Command, protocol.ListRequest) error) *cobra.Command {
	return addJSONFlag(&cobra.Command{
		Use:   "list [REPOSITORY]",
		Short: summary,
		Args:  cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			var request protocol.ListRequest
			if len(arguments) > 0 {
				request.Repository = arguments[0]
			}
			return run(command, request)
		},
	})
}

// printListing calls a route that returns a list, and prints one row per element below header.
func printListing[Request, Element any](command *cobra.Command, route protocol.Route[Request, []Element], request Request, header []any, formatRow func(Element) []any) error {
	elements, err := callRegistry(command, route, request)
	if err != nil {
		return err
	}
	rows := [][]any{header}
	for _, element := range elements {
		rows = append(rows, formatRow(element))
	}
	return printResult(command, elements, rows...)
}

func formatUnixTime(seconds int64) string { return time.Unix(seconds, 0).UTC().Format(time.RFC3339) }
