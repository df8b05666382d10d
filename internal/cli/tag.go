package cli

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/protocol"
)

func init() {
	registerGroup("tag", "Read, move and delete tags",
		newTagGetCommand, newTagSetCommand, newTagListCommand, newTagHistoryCommand, newTagDeleteCommand)
}

func newTagGetCommand() *cobra.Command {
	return addJSONFlag(newReferenceCommand("get", "Show the current version and sequence of a tag", runTagGet))
}

func runTagGet(command *cobra.Command, reference protocol.Reference) error {
	record := protocol.TagRecord{Repository: reference.Repository, Version: reference.Digest}
	resolution, err := callRegistry(command, protocol.Resolve, reference)
	if err == nil && reference.IsTag() {
		record, err = resolution.Record.DecodeUnverified()
	}
	if err != nil {
		return err
	}
	return printTagRecord(command, record)
}

func printTagRecord(command *cobra.Command, record protocol.TagRecord) error {
	return printResult(command, record, []any{"Digest:", record.Version}, []any{"Sequence:", record.Sequence})
}

func newTagSetCommand() *cobra.Command {
	command := addJSONFlag(&cobra.Command{
		Use:   "set SOURCE_REF TARGET_REF",
		Short: "Point the tag TARGET_REF at the version of SOURCE_REF, to promote or roll back",
		Args:  cobra.ExactArgs(2),
	})
	expectedSequence := command.Flags().Uint64("if-sequence", 0, "fail unless TARGET_REF has this sequence; 0 requires that it does not exist")
	isForced := command.Flags().Bool("force", false, forceUsage)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		source, sourceErr := protocol.ParseReference(arguments[0])
		target, targetErr := protocol.ParseReference(arguments[1])
		if err := errors.Join(sourceErr, targetErr); err != nil {
			return err
		}
		request := protocol.SetTagRequest{RequestID: protocol.GenerateRequestID(), Source: source, Target: target, IsForced: *isForced}
		if command.Flags().Changed("if-sequence") {
			request.IfSequence = expectedSequence
		}
		record, err := callRegistry(command, protocol.SetTag, request)
		if err != nil {
			return err
		}
		return printTagRecord(command, record)
	}
	return command
}

func newTagListCommand() *cobra.Command {
	return newListCommand("List the tags of one repository, or of all", func(command *cobra.Command, request protocol.ListRequest) error {
		return printListing(command, protocol.ListTags, request, []any{"TAG", "SEQUENCE", "DIGEST", "UPDATED"}, func(event protocol.TagEvent) []any {
			return []any{event.Reference(), event.Sequence, event.Version, formatUnixTime(event.UnixTime)}
		})
	})
}

func newTagHistoryCommand() *cobra.Command {
	return addJSONFlag(newReferenceCommand("history", "List every change of a tag, oldest first, with what it costs a site", runTagHistory))
}

func runTagHistory(command *cobra.Command, reference protocol.Reference) error {
	registry, err := newClient(command)
	if err != nil {
		return err
	}
	defer registry.Close()
	scanHistory := func(visit func(protocol.DescribedTagEvent) error) error {
		return client.ScanList(command.Context(), registry, protocol.DescribeTagHistory, reference, visit)
	}
	if isJSON, _ := command.Flags().GetBool("json"); isJSON {
		return protocol.LazyList(func(visit func(any) error) error {
			return scanHistory(func(event protocol.DescribedTagEvent) error { return visit(event) })
		}).WriteJSON(command.OutOrStdout())
	}

	rows, earlier := [][]any{{"SEQUENCE", "CHANGE", "DIGEST", "TIME", "TOKEN", "DOWNLOAD", "REVISION"}}, []protocol.TagEvent{{}}
	if err := scanHistory(func(event protocol.DescribedTagEvent) error {
		change := describeTagChange(earlier, event.TagEvent)
		earlier[len(earlier)-1].Rollout = protocol.Rollout{} // The sites and pins of all events may take gigabytes.
		earlier = append(earlier, event.TagEvent)

		download := "-"
		if event.DownloadBytes != nil {
			download = humanize.Bytes(uint64(*event.DownloadBytes))
		}
		rows = append(rows, []any{event.Sequence, change, event.Version, formatUnixTime(event.UnixTime), event.Actor, download, cmp.Or(event.Revision, "-")})
		return nil
	}); err != nil {
		return err
	}
	return printResult(command, nil, rows...)
}

// describeTagChange names what distinguishes event from the last of the earlier ones, of which there is at least one.
func describeTagChange(earlier []protocol.TagEvent, event protocol.TagEvent) string {
	previous := earlier[len(earlier)-1]
	before, after, hasMoved := previous.Rollout, event.Rollout, event.Version != previous.Version
	switch {
	case event.IsDeletion:
		return "delete"
	case len(after.Pins) < len(before.Pins):
		return "unpin"
	case !maps.Equal(after.Pins, before.Pins):
		return "pin"
	case after.IsPaused && !before.IsPaused:
		return fmt.Sprintf("pause:%.12s", after.Candidate.Hex())
	case !after.Candidate.IsZero():
		return fmt.Sprintf("rollout:%.12s", after.Candidate.Hex())
	case event.Version == before.Candidate:
		return "promote"
	case !hasMoved && !before.Candidate.IsZero(),
		hasMoved && slices.ContainsFunc(earlier, func(other protocol.TagEvent) bool { return other.Version == event.Version }):
		return "rollback"
	default:
		return "set"
	}
}

func newTagDeleteCommand() *cobra.Command {
	return newDeleteCommand("Delete a tag; its version, history and sequence remain", protocol.DeleteTag)
}
