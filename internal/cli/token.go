package cli

import (
	"cmp"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/wisp-registry/wisp/internal/protocol"
)

func init() {
	registerGroup("token", "Create, list and revoke access tokens", newTokenCreateCommand, newTokenListCommand, newTokenRevokeCommand)
}

func newTokenCreateCommand() *cobra.Command {
	var request protocol.CreateTokenRequest
	command := &cobra.Command{
		Use:   "create (--site NAME | --scope push|pull|admin)",
		Short: "Create a token and print it; the registry keeps only its hash",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			token := protocol.GenerateToken()
			request.Hash, request.Scope = protocol.HashToken(token), cmp.Or(request.Scope, protocol.ScopeSite)
			if _, err := callRegistry(command, protocol.CreateToken, request); err != nil {
				return err
			}
			_, err := fmt.Fprintln(command.OutOrStdout(), token)
			return err
		},
	}
	command.Flags().StringVar(&request.Site, "site", "", "create a token that enrolls the robots of this site")
	command.Flags().StringVar((*string)(&request.Scope), "scope", "", "push, pull or admin")
	command.Flags().StringVar(&request.Description, "description", "", "text that 'wisp token list' shows")
	command.MarkFlagsOneRequired("site", "scope")
	return command
}

func newTokenListCommand() *cobra.Command {
	return addJSONFlag(&cobra.Command{
		Use:   "list",
		Short: "List tokens, including those of enrolled robots",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return printListing(command, protocol.ListTokens, protocol.Empty{}, tokenHeader, formatToken)
		},
	})
}

func newTokenRevokeCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "revoke ID",
		Short: "Permanently disable the token with an ID from 'wisp token list'",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			_, err := callRegistry(command, protocol.RevokeToken, protocol.RevokeTokenRequest{ID: arguments[0]})
			return err
		},
	}
}

var tokenHeader = []any{"ID", "SCOPE", "SITE", "ROBOT", "CREATED", "REVOKED", "DESCRIPTION"}

func formatToken(token protocol.TokenInfo) []any {
	return []any{token.ID, token.Scope, cmp.Or(token.Site, "-"), cmp.Or(token.Robot, "-"), formatUnixTime(token.UnixTime), token.IsRevoked, token.Description}
}
