package cli

import (
	"cmp"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/wisp-registry/wisp/internal/protocol"
)

func init() {
	registerGroup("oidc", "Let CI jobs and people log in with OpenID Connect", newOIDCSetCommand, newOIDCListCommand, newOIDCDeleteCommand)
}

func newOIDCSetCommand() *cobra.Command {
	var request protocol.SetLoginRuleRequest
	var clientID, secretPath string
	rule := &request.Rule
	command := &cobra.Command{
		Use:   "set NAME --issuer URL (--audience TEXT | --client-id ID) --claim NAME=VALUE... --scope SCOPE",
		Short: "Create or replace a rule; narrowing one disables its tokens",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			if err := requireRepositoryPatterns(command, rule.Repositories); err != nil {
				return err
			}
			if command.Flags().Changed("site") && rule.VisibleSite == "" {
				return errors.New("invalid empty --site")
			}
			if command.Flags().Changed("client-secret-file") {
				if request.ClientSecret, err = readWordFile("--client-secret-file", secretPath); err != nil {
					return err
				}
			}
			rule.Name, rule.Audience, rule.AllowsBrowser = arguments[0], cmp.Or(rule.Audience, clientID), clientID != ""
			_, err = callRegistry(command, protocol.SetLoginRule, request)
			return err
		},
	}
	flags := command.Flags()
	flags.StringVar(&rule.Issuer, "issuer", "", "URL of the provider, exactly as in the claim iss")
	flags.StringVar(&rule.Audience, "audience", "", "required claim aud, for the ID tokens of CI jobs")
	flags.StringVar(&clientID, "client-id", "", "the registry's client at the provider, for people with a browser; it is also the audience")
	flags.StringVar(&secretPath, "client-secret-file", "", "file with the client's secret, if the provider requires one")
	flags.StringArrayVar(&rule.Claims, "claim", nil, "NAME=VALUE that the ID token must have, or have in a list; may be repeated, and all must match")
	flags.StringVar((*string)(&rule.Scope), "scope", "", "push, pull, status or admin")
	flags.StringSliceVar((*[]string)(&rule.Repositories), "repository", nil, "limit the tokens to a repository or a pattern such as acme/*; may be repeated")
	flags.StringVar(&rule.VisibleSite, "site", "", "with --scope status, show only this site")
	flags.DurationVar(&rule.MaxDuration, "max-duration", protocol.DefaultLoginDuration, "time after a login beyond which no command renews its token")
	command.MarkFlagsMutuallyExclusive("audience", "client-id")
	return command
}

// readWordFile returns the secret in the file that flagName names.
func readWordFile(flagName, path string) (string, error) {
	content, err := readTextFile(path)
	if err != nil {
		return "", fmt.Errorf("read %s: %w", flagName, err)
	}
	words := strings.Fields(string(content))
	if len(words) != 1 {
		return "", fmt.Errorf("invalid %s: expected one word, found %d", flagName, len(words))
	}
	return words[0], nil
}

func newOIDCListCommand() *cobra.Command {
	return addJSONFlag(&cobra.Command{
		Use:   "list",
		Short: "List the rules",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			header := []any{"NAME", "ISSUER", "AUDIENCE", "BROWSER", "CLAIMS", "SCOPE", "SITE", "REPOSITORIES", "MAX DURATION", "SUSPENDED"}
			return printListing(command, protocol.ListLoginRules, protocol.Empty{}, header, func(rule protocol.LoginRuleStatus) []any {
				return []any{
					rule.Name, rule.Issuer, rule.Audience, rule.AllowsBrowser, strings.Join(rule.Claims, ","),
					rule.Scope, cmp.Or(rule.VisibleSite, "-"), strings.Join(rule.Repositories.List(), ","), rule.MaxDuration, rule.IsSuspended,
				}
			})
		},
	})
}

func newOIDCDeleteCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "delete NAME",
		Short: "Delete a rule, disable its tokens and pause the staged rollouts that have its rights",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			_, err := callRegistry(command, protocol.DeleteLoginRule, arguments[0])
			return err
		},
	}
}
