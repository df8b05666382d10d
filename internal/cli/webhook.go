package cli

import (
	"cmp"
	"crypto/rand"
	"encoding/base64"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/wisp-registry/wisp/internal/protocol"
)

const webhookSecretSize = 32

func init() {
	registerGroup("webhook", "Send events of tags and rollouts to other systems", newWebhookSetCommand, newWebhookListCommand, newWebhookDeleteCommand)
}

func newWebhookSetCommand() *cobra.Command {
	request := protocol.SetWebhookRequest{Secret: make([]byte, webhookSecretSize)}
	var urlPath string
	command := &cobra.Command{
		Use:   "set NAME --url-file FILE",
		Short: "Create or replace a webhook, and print the secret of a new one",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if command.Flags().Changed("event") && len(request.Patterns) == 0 {
				return errors.New("invalid --event: expected a pattern such as rollout.*")
			}
			content, err := readTextFile(urlPath)
			if err != nil {
				return fmt.Errorf("read --url-file: %w", err)
			}
			request.Name, request.URL = arguments[0], strings.TrimSpace(string(content))
			_, _ = rand.Read(request.Secret) // It never fails.
			result, err := callRegistry(command, protocol.SetWebhook, request)
			if err == nil && result.IsSecretNew {
				_, err = fmt.Fprintln(command.OutOrStdout(), "whsec_"+base64.StdEncoding.EncodeToString(request.Secret))
			}
			return err
		},
	}
	flags := command.Flags()
	flags.StringVar(&urlPath, "url-file", "", "file with the receiver's URL, which is often a secret")
	flags.StringSliceVar(&request.Patterns, "event", nil, "comma-separated patterns such as rollout.*,robot.failed (default: all events)")
	flags.StringVar((*string)(&request.Format), "format", string(protocol.WebhookJSON), "json or slack")
	flags.BoolVar(&request.ReplacesSecret, "rotate-secret", false, "give an existing webhook a new secret, and print it")
	_ = command.MarkFlagRequired("url-file") // The flag exists.
	return command
}

func newWebhookListCommand() *cobra.Command {
	return addJSONFlag(&cobra.Command{
		Use:   "list",
		Short: "List the webhooks, with their undelivered events and the latest failure",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return printListing(command, protocol.ListWebhooks, protocol.Empty{}, []any{"NAME", "EVENTS", "FORMAT", "PENDING", "FAILURE"}, func(webhook protocol.WebhookStatus) []any {
				return []any{webhook.Name, cmp.Or(strings.Join(webhook.Patterns, ","), "*"), webhook.Format, webhook.PendingCount, webhook.Failure}
			})
		},
	})
}

func newWebhookDeleteCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "delete NAME",
		Short: "Delete a webhook; its pending events are not sent",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			_, err := callRegistry(command, protocol.DeleteWebhook, arguments[0])
			return err
		},
	}
}
