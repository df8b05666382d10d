package cli

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/client/push"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// maxReleaseAttempts limits how often garbage collection may remove a release's pages before it commits.
const maxReleaseAttempts = 5

func init() {
	registerGroup("release", "Combine images that must change together", newReleaseCreateCommand)
}

func newReleaseCreateCommand() *cobra.Command {
	command := addJSONFlag(&cobra.Command{
		Use:   "create REF NAME=SOURCE_REF...",
		Short: "Point a tag at a version that consists of several named images",
		Long: `Point the tag REF at a version that consists of several named images, its members.

Robots download, activate, check and roll back all members at once. Select one with the
--member flag of "wisp run", "wisp mount" and "wisp export".

With --statement, each SOURCE_REF must be REPOSITORY@DIGEST.`,
		Example: "  wisp release create robot/stack:candidate navigation=robot/navigation:v7 vision=robot/vision:v3",
		Args:    cobra.MinimumNArgs(2),
	})
	isForced := command.Flags().Bool("force", false, forceUsage)
	addStatementFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		target, request, err := parseRelease(arguments)
		if err != nil {
			return err
		}
		registry, err := newClient(command)
		if err != nil {
			return err
		}
		defer registry.Close()

		commit := protocol.CommitRequest{RequestID: protocol.GenerateRequestID(), Target: target, IsForced: *isForced}
		if command.Flags().Changed("statement") {
			if commit.Version, err = push.ComputeReleaseDigest(command.Context(), registry, request.Members); err != nil {
				return fmt.Errorf("compute the statement of %s: %w", target, err)
			}
		}
		result, err := createRelease(command.Context(), registry, request, commit)
		if err != nil {
			return fmt.Errorf("create release %s: %w", target, err)
		}
		if err := writeStatement(command, target, commit.Version); err != nil {
			return err
		}
		return printResult(command, result, []any{"digest", result.Digest}, []any{"sequence", result.Sequence})
	}
	return command
}

func parseRelease(arguments []string) (target protocol.Reference, request protocol.ReleaseRequest, err error) {
	request.Members = map[string]protocol.Reference{}
	for _, argument := range arguments[1:] {
		name, source, found := strings.Cut(argument, "=")
		if _, isRepeated := request.Members[name]; isRepeated || !found {
			return target, request, fmt.Errorf("invalid member %q: expected NAME=SOURCE_REF with a distinct name", argument)
		}
		if err = manifest.ValidateMemberName(name); err == nil {
			request.Members[name], err = protocol.ParseReference(source)
		}
		if err != nil {
			return target, request, err
		}
	}
	target, err = protocol.ParseReference(arguments[0])
	return target, request, err
}

// createRelease fails if commit has a Version, and the registry builds another.
func createRelease(ctx context.Context, registry *client.Client, request protocol.ReleaseRequest, commit protocol.CommitRequest) (_ push.Result, err error) {
	// Every attempt must build the same version, because they share a request ID.
	for name, source := range request.Members {
		resolution, err := client.Call(ctx, registry, protocol.Resolve, source)
		if err != nil {
			return push.Result{}, fmt.Errorf("member %q: %w", name, err)
		}
		request.Members[name] = protocol.Reference{Repository: source.Repository, Digest: object.ComputeDigest(resolution.Version)}
	}
	commit.Members = slices.Collect(maps.Values(request.Members))
	expected := commit.Version
	var response protocol.CommitResponse
	for range maxReleaseAttempts {
		if commit.Version, err = client.Call(ctx, registry, protocol.BuildRelease, request); err != nil {
			return push.Result{}, err
		}
		if !expected.IsZero() && commit.Version != expected {
			return push.Result{}, fmt.Errorf("the registry has built version %s, expected version %s", commit.Version, expected)
		}
		response, err = client.Call(ctx, registry, protocol.CommitVersion, commit)
		if err != nil || len(response.Missing) == 0 {
			return push.Result{Digest: commit.Version, Sequence: response.Sequence}, err
		}
	}
	return push.Result{}, fmt.Errorf("object %s is missing from the registry: push its image again", response.Missing[0])
}

// addMemberFlag gives command the --member flag that newRootfsManager reads. It returns command.
func addMemberFlag(command *cobra.Command) *cobra.Command {
	command.Flags().String("member", "", "the image to use, if REF is a release")
	return command
}
