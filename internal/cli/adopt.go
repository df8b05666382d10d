package cli

import (
	"cmp"
	"fmt"
	"os"
	"runtime"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/wisp-registry/wisp/internal/agent"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/ociimage"
)

func init() { registerCommand(newAdoptCommand) }

func newAdoptCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "adopt SOURCE",
		Short: "Add an image that the robot already has to its store, so that pulls reuse its files",
		Long: `Add an image that the robot already has to its store, so that pulls reuse its files.
It needs no registry and no enrollment. SOURCE is any source of "wisp push", such as:
  docker-daemon:REFERENCE        an image in Docker
  containerd:REFERENCE           an image in containerd; CONTAINERD_NAMESPACE selects the namespace
  containers-storage:REFERENCE   an image in podman`,
		Example: "  wisp adopt docker-daemon:robot/app:stable",
		Args:    cobra.ExactArgs(1),
		RunE:    runAdopt,
	}
	command.Flags().String("platform", "", "platform to select from a multi-platform image (default: the agent's in the config file, or this machine's)")
	command.Flags().StringArray(publisherKeyFlag, nil, "the agent's keys in the config file")
	command.Flag(publisherKeyFlag).Hidden = true
	addReferenceTables(command.Flags())
	return addJSONFlag(addPlainHTTPFlag(command))
}

func runAdopt(command *cobra.Command, arguments []string) error {
	robot, err := loadRobotCommand(command)
	if err != nil {
		return err
	}
	imageStore, err := robot.OpenStore()
	if err != nil {
		return err
	}
	// A runtime's archive is as large as the image, and a robot's /tmp is often in memory.
	if err := os.Setenv("TMPDIR", cmp.Or(os.Getenv("TMPDIR"), robot.DataDirectory)); err != nil {
		return err
	}

	platform := cmp.Or(command.Flag("platform").Value.String(), "linux/"+runtime.GOARCH)
	source, err := openAdoptedSource(command, arguments[0], platform)
	if err != nil {
		return err
	}
	defer source.Close()
	image, err := selectImage(source.Images, platform)
	if err != nil {
		return err
	}

	meter := newProgressMeter(command.ErrOrStderr(), "scan", ociimage.MeasureLayers([]ociimage.Image{image}))
	result, err := agent.AdoptImage(command.Context(), robot.DataDirectory, imageStore, image, meter)
	if err != nil {
		return fmt.Errorf("adopt %s: %w", arguments[0], err)
	}
	return printResult(command, result, []any{"digest", result.Digest}, []any{"added", humanize.Bytes(uint64(result.AddedBytes))})
}

// openAdoptedSource keeps every platform of location unless --platform is set, because the robot may run a compatible one.
func openAdoptedSource(command *cobra.Command, location, platform string) (*ociimage.Source, error) {
	isExplicit := command.Flag("platform").Changed
	// podman would download the other platforms of a list.
	if isExplicit || strings.HasPrefix(location, "containers-storage:") || strings.HasPrefix(location, "rootfs:") {
		if source, err := openSource(command, location, platform); err == nil || isExplicit {
			return source, err
		}
	}
	return openSource(command, location, "")
}

// selectImage matches platform as a pull does.
func selectImage(images []ociimage.Image, platform string) (ociimage.Image, error) {
	var version manifest.Version
	imagesByPlatform := map[string]ociimage.Image{}
	for _, image := range images {
		version.Platforms, imagesByPlatform[image.Platform] = append(version.Platforms, manifest.PlatformManifest{Platform: image.Platform}), image
	}
	selected, err := version.MatchPlatform(platform)
	return imagesByPlatform[selected.Platform], err
}
