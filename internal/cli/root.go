// Package cli implements the wisp commands, one file per command.
package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

const (
	exitFailure     = 1
	exitInterrupted = 130
)

// releaseVersion is set by packaging/build.sh.
var releaseVersion = "development"

var commandConstructors []func() *cobra.Command

// registerCommand adds a top-level command. Each command's file calls it from init.
func registerCommand(constructor func() *cobra.Command) {
	commandConstructors = append(commandConstructors, constructor)
}

// exitCodeError ends the process with its value and no message, as when a container's exit code is passed on.
type exitCodeError int

func (e exitCodeError) Error() string { return fmt.Sprintf("exit code %d", int(e)) }

// NewRootCommand returns the wisp command tree.
func NewRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:               "wisp",
		Short:             "A container registry and pull client that moves images as files",
		Version:           releaseVersion,
		PersistentPreRunE: prepareFlags,
		SilenceUsage:      true,
		SilenceErrors:     true,
	}
	addGlobalFlags(root)
	for _, constructor := range commandConstructors {
		root.AddCommand(constructor())
	}
	addSiteDataFlags(root)
	addUsageToArgumentErrors(root)
	return root
}

func addUsageToArgumentErrors(command *cobra.Command) {
	if checkArguments := command.Args; checkArguments != nil && !command.HasSubCommands() {
		command.Args = func(command *cobra.Command, arguments []string) error {
			if err := checkArguments(command, arguments); err != nil {
				return fmt.Errorf("%w; usage: %s", err, command.UseLine())
			}
			return nil
		}
	}
	for _, child := range command.Commands() {
		addUsageToArgumentErrors(child)
	}
}

// Main runs the command line of this process and returns its exit code. SIGINT and SIGTERM cancel the
// command's context.
func Main() int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	err := NewRootCommand().ExecuteContext(ctx)
	if err == nil {
		return 0
	}
	if code, found := errors.AsType[exitCodeError](err); found {
		return int(code)
	}
	fmt.Fprintln(os.Stderr, "wisp:", escapeControlCharacters(err.Error()))
	if ctx.Err() != nil {
		return exitInterrupted
	}
	return exitFailure
}
