package cli

import (
	"fmt"
	"path/filepath"
	"runtime"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/wisp-registry/wisp/internal/agent"
	"github.com/wisp-registry/wisp/internal/client/archive"
	"github.com/wisp-registry/wisp/internal/protocol"
)

func init() {
	registerGroup("archive", "Carry an image to a site on a USB drive", newArchiveSaveCommand, newArchiveLoadCommand)
}

func newArchiveSaveCommand() *cobra.Command {
	command := addJSONFlag(&cobra.Command{Use: "save REF DIRECTORY", Short: "Save a signed archive of an image", Args: cobra.ExactArgs(2)})
	platform := command.Flags().String("platform", "linux/"+runtime.GOARCH, "platform of the robots")
	bases := command.Flags().StringSlice("base", nil, "`REF` of an image that the site holds; the archive then has only the changes")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		references, err := parseReferences(append(arguments[:1:1], *bases...))
		if err != nil {
			return err
		}
		registry, err := newClient(command)
		if err != nil {
			return err
		}
		defer registry.Close()
		defer startTokenRenewal(command)()
		saver := archive.Saver{Registry: registry, Platform: *platform, Bases: references[1:], ReportProgress: func(savedCount, partCount int) {
			fmt.Fprintf(command.ErrOrStderr(), "saved part %d of %d\n", savedCount, partCount)
		}}
		result, err := saver.Save(command.Context(), references[0], arguments[1])
		if err != nil {
			return err
		}
		return printResult(command, result, []any{"Digest:", result.Digest}, []any{"Platform:", result.Platform}, []any{"Size:", humanize.Bytes(uint64(result.Size))})
	}
	return command
}

func parseReferences(texts []string) (references []protocol.Reference, err error) {
	references = make([]protocol.Reference, len(texts))
	for index, text := range texts {
		if references[index], err = protocol.ParseReference(text); err != nil {
			return nil, err
		}
	}
	return references, nil
}

func newArchiveLoadCommand() *cobra.Command {
	command := &cobra.Command{Use: "load DIRECTORY", Short: "Verify and install an archive on one robot, which shares it with its site", Args: cobra.ExactArgs(1)}
	return configureRobotCommand(command, func(robot agent.Command, arguments []string) error {
		directory, err := filepath.Abs(arguments[0])
		if err != nil {
			return err
		}
		status, err := robot.LoadArchive(command.Context(), directory)
		if err != nil {
			return err
		}
		return printResult(command, status, formatImageRows([]protocol.ImageStatus{status})...)
	})
}
