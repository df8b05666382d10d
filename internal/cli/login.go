package cli

import (
	"crypto/rand"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"log/slog"
	"strings"

	"github.com/spf13/cobra"

	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/protocol"
)

func init() { registerCommand(newLoginCommand) }

func newLoginCommand() *cobra.Command {
	var request protocol.ExchangeLoginRequest
	var idTokenPath string
	var browser browserLogin
	command := &cobra.Command{
		Use:   "login [--id-token-file FILE]",
		Short: "Log in with a browser or an ID token, and print a token of one hour",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			config, err := loadCommandConfig(command)
			if err != nil {
				return err
			}
			hasIDToken := command.Flags().Changed("id-token-file")
			if hasIDToken {
				if request.IDToken, err = readWordFile("--id-token-file", idTokenPath); err != nil {
					return err
				}
			}
			config.LoginIssuer = new(readIssuer(request.IDToken))
			registry, err := client.New(config)
			if err != nil {
				return err
			}
			defer registry.Close()

			if !hasIDToken {
				if request.Code, err = browser.requestCode(command, registry, request.Rule); err != nil {
					return err
				}
			}
			return exchangeLogin(command, registry, request)
		},
	}
	flags := command.Flags()
	flags.StringVar(&idTokenPath, "id-token-file", "", "file with the ID token of a CI job, or /dev/stdin")
	flags.StringVar(&request.Rule, "rule", "", "use only this OIDC rule (default: that with the widest scope)")
	flags.DurationVar(&request.Lifetime, "expires", protocol.MaxLoginLifetime, "lifetime of the token, at most 1h")
	flags.Uint16Var(&browser.port, "port", 0, "port on 127.0.0.1 to which the browser returns (default: any free one)")
	flags.BoolVar(&browser.printsURLOnly, "no-browser", false, "print the URL of the login, but start no browser")
	return command
}

// readIssuer returns the unverified issuer of idToken, or "" if that is malformed. A robot's build has no library for JWTs.
func readIssuer(idToken string) string {
	parts := strings.Split(idToken, ".")
	if len(parts) != 3 {
		return ""
	}
	var claims map[string]any
	if payload, err := base64.RawURLEncoding.DecodeString(parts[1]); err != nil || json.Unmarshal(payload, &claims) != nil {
		return ""
	}
	issuer, _ := claims["iss"].(string)
	return issuer
}

// exchangeLogin prints a new token for the identity of request.
func exchangeLogin(command *cobra.Command, registry *client.Client, request protocol.ExchangeLoginRequest) error {
	renewalSecret := rand.Text()
	token := protocol.DeriveLoginToken(renewalSecret)
	request.Hash = protocol.HashToken(token)
	info, err := client.Call(command.Context(), registry, protocol.ExchangeLogin, request)
	if err != nil {
		return err
	}
	if err := saveRenewalSecret(renewalSecret); err != nil {
		slog.Warn("no command can renew this token", "error", err)
	}
	fmt.Fprintf(command.ErrOrStderr(), "Logged in as %s, with scope %s until %s\n", escapeControlCharacters(info.Identity.String()), info.Scope, formatUnixTime(info.ExpiryTime))
	_, err = fmt.Fprintln(command.OutOrStdout(), token)
	return err
}
