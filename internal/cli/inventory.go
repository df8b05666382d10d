package cli

import (
	"cmp"
	"errors"
	"fmt"
	"strings"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

const pathPatternUsage = "only files whose name matches this pattern, such as 'libssl.so*', or with a slash their path; a directory includes its content"

func newImageFilesCommand() *cobra.Command {
	var query protocol.FileQuery
	command := addJSONFlag(newReferenceCommand("files", "List the files of a version, with their digests, without downloading it", func(command *cobra.Command, reference protocol.Reference) error {
		query.Reference = reference
		return printListing(command, protocol.ListFiles, query, []any{"PLATFORM", "MODE", "OWNER", "SIZE", "CONTENT", "PATH"}, func(file protocol.FileInfo) []any {
			return []any{file.Platform, fmt.Sprintf("%04o", file.Mode), fmt.Sprint(file.UID, ":", file.GID), file.Size, formatContent(file.FileContent), formatPath(file.FileContent)}
		})
	}))
	command.Flags().StringVar(&query.Platform, "platform", "", "only this platform, such as linux/arm64 (default: all)")
	command.Flags().StringVar(&query.Pattern, "path", "", pathPatternUsage)
	return command
}

func formatContent(file protocol.FileContent) string {
	if file.Digest.IsZero() {
		return file.Type
	}
	return file.Digest.String()
}

func formatPath(file protocol.FileContent) string {
	if file.LinkTarget == "" {
		return file.Path
	}
	return file.Path + " -> " + file.LinkTarget
}

func newFleetFindCommand() *cobra.Command {
	var search protocol.FileSearch
	var digestText string
	command := addJSONFlag(&cobra.Command{
		Use:     "find (--path PATTERN | --digest SHA256)",
		Short:   "List the robots that have a file in a ready or active image",
		Example: "  wisp fleet find --path 'liblzma.so*'",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if command.Flags().Changed("digest") {
				if search.Digest, err = object.ParseDigest("sha256:" + strings.ToLower(strings.TrimPrefix(digestText, "sha256:"))); err != nil {
					return fmt.Errorf("invalid --digest: %w", err)
				}
			}
			if search.Pattern == "" && search.Digest.IsZero() {
				return errors.New("expected --path or --digest")
			}
			if err := requireSelector(command, search.Selector); err != nil {
				return err
			}
			result, err := runRegistryJob(command, protocol.FindFilesJob, search)
			if err != nil {
				return err
			}
			if err := printResult(command, result, formatSearchResult(result)...); err != nil || len(result.Unsearched) == 0 {
				return err
			}
			return fmt.Errorf("the result is incomplete: %s not searched", english.Plural(len(result.Unsearched), "group of robots was", "groups of robots were"))
		},
	})
	command.Flags().StringVar(&search.Pattern, "path", "", pathPatternUsage)
	command.Flags().StringVar(&digestText, "digest", "", "only files whose content has this SHA-256")
	command.Flags().StringSliceVar(&search.Sites, "site", nil, "only robots of these sites")
	command.Flags().StringVar(&search.Selector, "selector", "", selectorUsage)
	return command
}

func formatSearchResult(result protocol.FileSearchResult) [][]any {
	rows := [][]any{{"PATH", "CONTENT", "IMAGES"}}
	for _, file := range result.Files {
		numbers := make([]string, len(file.ImageIndexes))
		for position, index := range file.ImageIndexes {
			numbers[position] = fmt.Sprint(index + 1)
		}
		rows = append(rows, []any{formatPath(file.FileContent), formatContent(file.FileContent), strings.Join(numbers, ",")})
	}
	if len(result.Files) == 0 {
		rows = [][]any{{"No searched image has such a file."}}
	}

	for index, image := range result.Images {
		rows = append(append(rows, nil), formatHeldImage(fmt.Sprintf("Image %d:", index+1), image)...)
	}
	for _, image := range result.Unsearched {
		rows = append(append(rows, nil, []any{"Not searched:", image.Failure}), formatHeldImage("Image:", image)...)
	}
	return rows
}

func formatHeldImage(label string, image protocol.HeldImage) [][]any {
	rows := [][]any{{label, strings.TrimSpace(cmp.Or(image.Version.String(), "unknown") + " " + image.Platform)}}
	if len(image.ActiveRobots) > 0 {
		rows = append(rows, []any{fmt.Sprintf("Active on %d:", len(image.ActiveRobots)), strings.Join(image.ActiveRobots, ", ")})
	}
	if len(image.ReadyRobots) > 0 {
		rows = append(rows, []any{fmt.Sprintf("Ready on %d:", len(image.ReadyRobots)), strings.Join(image.ReadyRobots, ", ")})
	}
	return rows
}
