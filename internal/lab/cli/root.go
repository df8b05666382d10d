// Package cli implements the wisp-lab command line. Each command has one file,
// which registers it from an init function.
package cli

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

var commandConstructors []func() *cobra.Command

// registerCommand adds a top-level command. Call it only from an init function.
func registerCommand(newCommand func() *cobra.Command) {
	commandConstructors = append(commandConstructors, newCommand)
}

// Execute runs the command that os.Args names and returns the process's exit
// code. SIGINT and SIGTERM cancel the command's context.
func Execute() int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()

	root := &cobra.Command{
		Use:           "wisp-lab",
		Short:         "Generate test images and measure Wisp on emulated networks",
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	for _, newCommand := range commandConstructors {
		root.AddCommand(newCommand())
	}
	if err := root.ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "wisp-lab:", err)
		return 1
	}
	return 0
}
