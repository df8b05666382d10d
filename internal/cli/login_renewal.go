package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/protocol"
)

const renewalRetryInterval = time.Second

// getRenewalSecretPath is outside the cache directory, which CI systems share between jobs.
func getRenewalSecretPath(token string) (string, error) {
	directory, err := os.UserConfigDir()
	return filepath.Join(directory, "wisp", "logins", protocol.ComputeTokenID(protocol.HashToken(token))), err
}

// saveRenewalSecret also deletes the secrets that can no longer have a token.
func saveRenewalSecret(secret string) error {
	path, err := getRenewalSecretPath(protocol.DeriveLoginToken(secret))
	if err != nil {
		return err
	}
	directory := filepath.Dir(path)
	entries, _ := os.ReadDir(directory) // It may not exist yet.
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil && time.Since(info.ModTime()) > protocol.MaxLoginDuration {
			_ = os.Remove(filepath.Join(directory, entry.Name())) // The next login tries again.
		}
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	return os.WriteFile(path, []byte(secret), 0o600)
}

// startTokenRenewal keeps the token of a login valid until stop is called. The token's text stays the same, so running
// requests continue. It does nothing for other tokens, and leaves errors of the flags to the command.
func startTokenRenewal(command *cobra.Command) (stop func()) {
	config, err := loadClientConfig(command)
	if err != nil || !protocol.IsLoginToken(config.Token) {
		return func() {}
	}
	ctx, cancel := context.WithCancel(command.Context())
	var running sync.WaitGroup
	running.Go(func() {
		if err := renewToken(ctx, config); ctx.Err() == nil && !protocol.HasCode(err, protocol.CodeUnauthenticated) {
			slog.Warn("the token is not renewed", "reason", err)
		}
	})
	return func() { cancel(); running.Wait() }
}

// renewToken returns the reason why the renewals have ended.
func renewToken(ctx context.Context, config client.Config) error {
	path, err := getRenewalSecretPath(config.Token)
	if err != nil {
		return err
	}
	secret, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf(`"wisp login" has not run with this home directory: %w`, err)
	} else if err != nil {
		return err
	}
	registry, err := client.New(config)
	if err != nil {
		return err
	}
	defer registry.Close()

	for request := (protocol.RenewLoginRequest{RenewalSecret: string(secret)}); ; {
		expiry, err := client.Call(ctx, registry, protocol.RenewLogin, request)
		delay := renewalRetryInterval
		switch {
		case protocol.IsRetryable(err):
		case err != nil:
			return err
		case expiry.IsFinal:
			return fmt.Errorf("it expires at %s, after the --max-duration of its rule", formatUnixTime(expiry.ExpiryTime))
		default:
			request.ExpiryTime, delay = expiry.ExpiryTime, expiry.RenewalDelay
		}
		if err := notify.Sleep(ctx, delay); err != nil {
			return err
		}
	}
}
