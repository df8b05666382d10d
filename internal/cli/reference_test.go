package cli

import (
	"flag"
	"fmt"
	"os"
	"runtime"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"
)

const referencePath = "../../docs/commands.md"

var shouldUpdateReference = flag.Bool("update-reference", false, "rewrite "+referencePath)

func writeCommandReference(output *strings.Builder, command *cobra.Command) {
	if command.IsAvailableCommand() && command.HasParent() && (!command.HasSubCommands() || command.HasAvailableLocalFlags()) {
		fmt.Fprintf(output, "\n## %s\n\n%s.\n\n```\n%s\n", command.CommandPath(), command.Short, command.UseLine())
		if flags := command.LocalFlags(); flags.HasAvailableFlags() {
			fmt.Fprintf(output, "\n%s", strings.ReplaceAll(flags.FlagUsages(), `"linux/`+runtime.GOARCH+`"`, "this machine's"))
		}
		output.WriteString("```\n")
	}
	for _, subcommand := range command.Commands() {
		writeCommandReference(output, subcommand)
	}
}

func TestCommandReferenceIsCurrent(t *testing.T) {
	t.Parallel()
	var expected strings.Builder
	root := NewRootCommand()
	fmt.Fprintf(&expected, "# Command reference\n\n`make docs` generates this page. Results go to standard output, progress and logs to standard error.\n"+
		"`REF` is `repository:tag` or `repository@digest`. `wisp completion bash|zsh|fish` prints a completion script.\n"+
		"Every command takes these flags:\n\n```\n%s```\n", root.PersistentFlags().FlagUsages())
	writeCommandReference(&expected, root)
	if *shouldUpdateReference {
		require.NoError(t, os.WriteFile(referencePath, []byte(expected.String()), 0o644))
	}
	actual, err := os.ReadFile(referencePath)
	require.NoError(t, err)
	require.Equal(t, expected.String(), string(actual), "run 'make docs'")
}
