package cli

import (
	"fmt"
	"log/slog"

	"github.com/spf13/cobra"
)

// addLogFlags adds --log-level and --log-format. The returned function installs and returns the default logger.
func addLogFlags(command *cobra.Command, level slog.Level) func() (*slog.Logger, error) {
	command.Flags().TextVar(&level, "log-level", level, "`LEVEL` of the log: debug, info, warn or error")
	format := command.Flags().String("log-format", "text", "text (key=value) or json")
	return func() (*slog.Logger, error) {
		switch options := (&slog.HandlerOptions{Level: level}); *format {
		case "text":
			slog.SetDefault(slog.New(slog.NewTextHandler(command.ErrOrStderr(), options)))
		case "json":
			slog.SetDefault(slog.New(slog.NewJSONHandler(command.ErrOrStderr(), options)))
		default:
			return nil, fmt.Errorf("invalid log-format %q: expected text or json", *format)
		}
		return slog.Default(), nil
	}
}
