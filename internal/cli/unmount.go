package cli

import "github.com/spf13/cobra"

func init() { registerCommand(newUnmountCommand) }

func newUnmountCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "unmount DIRECTORY",
		Aliases: []string{"umount"},
		Short:   "Unmount an image and discard what was written to it",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			manager, err := newRootfsManager(command)
			if err != nil {
				return err
			}
			return manager.Unmount(arguments[0])
		},
	}
}
