package cli

import (
	"cmp"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/wisp-registry/wisp/internal/protocol"
)

func init() {
	registerGroup("token", "Create, list and revoke access tokens", newTokenCreateCommand, newTokenListCommand, newTokenRevokeCommand, newTokenConfirmCommand)
}

func newTokenCreateCommand() *cobra.Command {
	var request protocol.CreateTokenRequest
	var lifetime string
	command := &cobra.Command{
		Use:   "create (--site NAME | --scope push|pull|status|admin)",
		Short: "Create a token and print it; the registry keeps only its hash",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := parseTokenLimits(command, lifetime, &request); err != nil {
				return err
			}

			token := protocol.GenerateToken()
			if request.Scope == protocol.ScopeAdmin {
				token = protocol.GenerateAdminToken()
			}
			request.Hash, request.Scope = protocol.HashToken(token), cmp.Or(request.Scope, protocol.ScopeSite)
			if _, err := callRegistry(command, protocol.CreateToken, request); err != nil {
				return err
			}
			_, err := fmt.Fprintln(command.OutOrStdout(), token)
			return err
		},
	}
	command.Flags().StringVar(&request.Site, "site", "", "create a token that enrolls the robots of this site, or with --scope status shows only that site")
	command.Flags().StringVar((*string)(&request.Scope), "scope", "", "push, pull, status or admin")
	command.Flags().StringVar(&request.Description, "description", "", "text that 'wisp token list' shows")
	command.Flags().StringSliceVar((*[]string)(&request.Repositories), "repository", nil,
		"limit the token, or with --site the whole site, to a repository or a pattern such as acme/*; may be repeated")
	command.Flags().StringVar(&lifetime, "expires", "", "time after which the token is refused, such as 12h or 90d; enrolled robots keep their access")
	command.MarkFlagsOneRequired("site", "scope")
	return command
}

// parseTokenLimits refuses empty values, such as those of an unset shell variable, which would otherwise mean no limit.
func parseTokenLimits(command *cobra.Command, lifetime string, request *protocol.CreateTokenRequest) (err error) {
	if err := requireRepositoryPatterns(command, request.Repositories); err != nil {
		return err
	}
	if command.Flags().Changed("site") {
		if err := protocol.ValidateName("site", request.Site); err != nil {
			return err
		}
	}
	if command.Flags().Changed("scope") && request.Scope == "" {
		return errors.New("invalid empty --scope: expected push, pull, status or admin")
	}
	if !command.Flags().Changed("expires") {
		return nil
	}

	request.Lifetime, err = parseDuration(lifetime)
	if err != nil || request.Lifetime <= 0 {
		return fmt.Errorf("invalid --expires %q: expected a positive duration such as 12h or 90d", lifetime)
	}
	return nil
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

func newTokenConfirmCommand() *cobra.Command {
	var includesAll bool
	command := &cobra.Command{
		Use:   "confirm (ID... | --all)",
		Short: "Enable tokens that a restore has suspended",
		Args:  cobra.ArbitraryArgs,
		RunE: func(command *cobra.Command, ids []string) (err error) {
			if includesAll == (len(ids) > 0) {
				return errors.New("expected either IDs from 'wisp token list' or --all")
			}
			if includesAll {
				if ids, err = listSuspendedTokens(command); err != nil {
					return err
				}
			}
			return printListing(command, protocol.ConfirmTokens, protocol.ConfirmTokensRequest{IDs: ids}, tokenHeader, formatToken)
		},
	}
	command.Flags().BoolVar(&includesAll, "all", false, "confirm every suspended token; first revoke those that were revoked after the snapshot")
	return addJSONFlag(command)
}

func listSuspendedTokens(command *cobra.Command) (ids []string, err error) {
	tokens, err := callRegistry(command, protocol.ListTokens, protocol.Empty{})
	for _, token := range tokens {
		if token.IsSuspended && !token.IsRevoked {
			ids = append(ids, token.ID)
		}
	}
	return ids, err
}

var tokenHeader = []any{"ID", "SCOPE", "SITE", "ROBOT", "REPOSITORIES", "CREATED", "EXPIRES", "REVOKED", "DESCRIPTION"}

func formatToken(token protocol.TokenInfo) []any {
	expiry := "-"
	if token.ExpiryTime != 0 {
		expiry = formatUnixTime(token.ExpiryTime)
	}
	revocation := strconv.FormatBool(token.IsRevoked)
	if token.IsSuspended && !token.IsRevoked {
		revocation = "suspended"
	}
	return []any{
		token.ID, token.Scope, cmp.Or(token.Site, token.VisibleSite, "-"), cmp.Or(token.Robot, "-"), cmp.Or(strings.Join(token.Repositories, ","), "*"),
		formatUnixTime(token.UnixTime), expiry, revocation, token.Description,
	}
}
