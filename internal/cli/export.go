package cli

import "github.com/spf13/cobra"

func init() { registerCommand(newExportCommand) }

func newExportCommand() *cobra.Command {
	return addJSONFlag(addMemberFlag(&cobra.Command{
		Use:   "export REF DIRECTORY",
		Short: "Copy the verified files of a local image into a directory",
		Long: `Copy the files of a local image into an empty or absent DIRECTORY, checking every digest.

As root the copy is exact. Otherwise the files belong to you, and device nodes, setuid and setgid
bits of files, and privileged extended attributes are omitted.`,
		Args: cobra.MatchAll(cobra.ExactArgs(2), validateLeadingReference),
		RunE: func(command *cobra.Command, arguments []string) error {
			manager, err := newRootfsManager(command)
			if err != nil {
				return err
			}
			image, err := manager.Export(command.Context(), arguments[0], arguments[1])
			if err != nil {
				return err
			}
			return printRootfsResult(command, image, arguments[1])
		},
	}))
}
