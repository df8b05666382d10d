package cli

import (
	"bufio"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"text/tabwriter"
	"unicode"

	"github.com/spf13/cobra"

	"github.com/wisp-registry/wisp/internal/protocol"
)

// addJSONFlag gives command the --json flag that printResult reads. It returns command.
func addJSONFlag(command *cobra.Command) *cobra.Command {
	command.Flags().Bool("json", false, "print the result as JSON")
	return command
}

// printResult writes result to standard output as JSON if --json is set, and otherwise writes rows as a table.
func printResult(command *cobra.Command, result any, rows ...[]any) error {
	if isJSON, _ := command.Flags().GetBool("json"); isJSON {
		return protocol.WriteJSON(command.OutOrStdout(), result)
	}
	output := bufio.NewWriter(command.OutOrStdout()) // The table writes each cell separately.
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	for _, row := range rows {
		cells := make([]string, len(row))
		for index, value := range row {
			cells[index] = strings.ReplaceAll(escapeControlCharacters(fmt.Sprint(value)), "\n", `\n`)
		}
		fmt.Fprintln(table, strings.Join(cells, "\t"))
	}
	return errors.Join(table.Flush(), output.Flush())
}

// escapeControlCharacters keeps text from images and robots from controlling the terminal. Newlines remain.
func escapeControlCharacters(text string) string {
	if !strings.ContainsFunc(text, func(character rune) bool { return character < ' ' || character > '~' }) {
		return text
	}

	var escaped strings.Builder
	for _, character := range text {
		if character == '\n' || unicode.IsGraphic(character) {
			escaped.WriteRune(character)
		} else {
			escaped.WriteString(strings.Trim(strconv.QuoteRune(character), "'"))
		}
	}
	return escaped.String()
}
