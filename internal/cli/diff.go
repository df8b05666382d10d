package cli

import (
	"cmp"
	"errors"
	"fmt"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/wisp-registry/wisp/internal/protocol"
)

func init() { registerCommand(newDiffCommand) }

func newDiffCommand() *cobra.Command {
	command := addJSONFlag(&cobra.Command{
		Use:   "diff OLD_REF NEW_REF",
		Short: "Show what an update costs a site, and which files cost most",
		Long: `Show the bytes that a site with OLD_REF downloads for NEW_REF, without protocol overhead.
The registry encodes the update if it has not yet, and keeps the result for the sites.`,
		Example: "  wisp diff robot/app:stable robot/app:candidate --max-bytes 20MB",
		Args:    cobra.ExactArgs(2),
	})
	var request protocol.DiffRequest
	command.Flags().StringVar(&request.Platform, "platform", "", "the platform to compare, such as linux/arm64 (default: the first of NEW_REF)")
	command.Flags().IntVar(&request.FileLimit, "limit", 20, "the number of directories and of files to list")
	var maxBytes *int64
	command.Flags().Var(sizeFlag{&maxBytes}, "max-bytes", "fail if the download is larger than this, such as 20MB")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		var oldErr, newErr error
		request.Old, oldErr = protocol.ParseReference(arguments[0])
		request.New, newErr = protocol.ParseReference(arguments[1])
		if err := errors.Join(oldErr, newErr); err != nil {
			return err
		}
		diff, err := runRegistryJob(command, protocol.DiffJob, request)
		if err != nil {
			return err
		}

		diff.Files, diff.Directories, diff.Savings = protocol.ReplaceNil(diff.Files), protocol.ReplaceNil(diff.Directories), protocol.ReplaceNil(diff.Savings)
		if err := printResult(command, diff, formatDiff(diff)...); err != nil || maxBytes == nil || diff.DownloadBytes <= *maxBytes {
			return err
		}
		return fmt.Errorf("the download of %d bytes exceeds --max-bytes of %d bytes", diff.DownloadBytes, *maxBytes)
	}
	return command
}

func formatDiff(diff protocol.ImageDiff) [][]any {
	formatSize := func(size int64) string { return humanize.Bytes(uint64(size)) }
	rows := [][]any{
		{"Platform:", diff.Platform},
		{"Changed:", fmt.Sprintf("%s of %s (file count: %s)", formatSize(diff.ChangedBytes), formatSize(diff.ImageBytes), humanize.Comma(int64(diff.ChangedFileCount)))},
		{"Download:", fmt.Sprintf("%s per site, including %s of metadata", formatSize(diff.DownloadBytes), formatSize(diff.MetadataBytes))},
	}
	if len(diff.Savings) > 0 {
		rows = append(rows, nil, []any{"WOULD SAVE", "CONTENT", "OPTION OF BOTH PUSHES"})
	}
	for _, saving := range diff.Savings {
		rows = append(rows, []any{formatSize(saving.DownloadBytes), saving.Content, saving.Option})
	}

	if len(diff.Directories) > 0 {
		rows = append(rows, nil, []any{"DOWNLOAD", "SIZE", "FILES", "DIRECTORY"})
	}
	for _, directory := range diff.Directories {
		rows = append(rows, []any{formatSize(directory.DownloadBytes), formatSize(directory.Size), directory.FileCount, "/" + directory.Path})
	}

	if len(diff.Files) > 0 {
		rows = append(rows, nil, []any{"DOWNLOAD", "SIZE", "CODEC", "PATH", "BASE", "REASON"})
	}
	for _, file := range diff.Files {
		base := "/" + file.BasePath
		switch file.BasePath {
		case "":
			base = "none"
		case file.Path:
			base = "same path"
		}
		rows = append(rows, []any{formatSize(file.DownloadBytes), formatSize(file.Size), strings.Join(file.Codecs, "+"), "/" + file.Path, base, cmp.Or(file.Reason, "-")})
	}
	return rows
}
