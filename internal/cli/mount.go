package cli

import (
	"errors"

	"github.com/spf13/cobra"

	"github.com/wisp-registry/wisp/internal/agent/rootfs"
	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/protocol"
)

const verifyOnAccessUsage = "after a boot, verify each file at its first use instead of the whole image before the start"

func init() { registerCommand(newMountCommand) }

func newMountCommand() *cobra.Command {
	var options rootfs.MountOptions
	var podmanArgumentsPath string
	command := &cobra.Command{
		Use:   "mount REF DIRECTORY",
		Short: "Mount the verified root filesystem of a local image",
		Long: `Mount the verified root filesystem of a local image on an empty or absent DIRECTORY. Needs root.

Writes never reach the image, and "wisp unmount" discards them. Updates do not change a mounted tree.`,
		Args: cobra.MatchAll(cobra.ExactArgs(2), validateLeadingReference),
		RunE: func(command *cobra.Command, arguments []string) error {
			manager, err := newRootfsManager(command)
			if err != nil {
				return err
			}
			image, err := manager.Mount(command.Context(), arguments[0], arguments[1], options)
			if err != nil {
				return err
			}
			if podmanArgumentsPath != "" {
				if err := manager.WritePodmanArguments(command.Context(), image, arguments[1], podmanArgumentsPath); err != nil {
					return errors.Join(err, manager.Unmount(arguments[1]))
				}
			}
			return printRootfsResult(command, image, arguments[1])
		},
	}
	command.Flags().BoolVar(&options.IsReadOnly, "read-only", false, "refuse writes")
	command.Flags().BoolVar(&options.AllowsNoLoopDevice, "allow-no-loop-device", false, "mount from a read-only disk without a loop device; safe only if the agent shares /run with this command")
	command.Flags().BoolVar(&options.VerifiesOnAccess, "verify-on-access", false, verifyOnAccessUsage)
	command.Flags().StringVar(&podmanArgumentsPath, "podman-arguments", "", "write the NUL-terminated arguments of 'podman run' that apply the image's config to `FILE`")
	command.MarkFlagsMutuallyExclusive("read-only", "podman-arguments")
	return addJSONFlag(addMemberFlag(command))
}

func validateLeadingReference(_ *cobra.Command, arguments []string) error {
	_, err := protocol.ParseReference(arguments[0])
	return err
}

func newRootfsManager(command *cobra.Command) (*rootfs.Manager, error) {
	dataDirectory, err := getDataDirectory(command)
	if err != nil {
		return nil, err
	}
	manager, err := rootfs.NewManager(dataDirectory)
	if flag := command.Flag("member"); err == nil && flag != nil {
		manager = manager.SelectMember(flag.Value.String())
	}
	return manager, err
}

// printRootfsResult reports which version directory holds.
func printRootfsResult(command *cobra.Command, image store.Image, directory string) error {
	result := map[string]any{"reference": image.Reference, "digest": image.Version, "sequence": image.Sequence, "directory": directory}
	return printResult(command, result, []any{image.Reference, image.Version, directory})
}
