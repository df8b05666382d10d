package cli

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/client/push"
	"github.com/wisp-registry/wisp/internal/ociimage"
	"github.com/wisp-registry/wisp/internal/protocol"
)

func init() { registerCommand(newPushCommand) }

const forceUsage = "move the tag even if robots that follow it would lose their platform, or wait for a signature"

func newPushCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "push SOURCE REF",
		Short: "Upload an image and point a tag at it",
		Long: `Upload the files of an image that the registry lacks, and point a tag at the image.
If a push is interrupted, run it again: finished uploads are not repeated.

SOURCE is one of:
  oci:DIRECTORY[:TAG]                    an OCI image layout
  oci-archive:FILE[:TAG]                 a tar file of an OCI image layout
  docker-archive:FILE[:REPOSITORY:TAG]   the output of "docker save"
  docker://REFERENCE                     an image in another registry
  docker-daemon:REFERENCE                an image in Docker
  containerd:REFERENCE                   an image in containerd
  containers-storage:REFERENCE           an image in podman
  rootfs:DIRECTORY                       a root filesystem
  files:DIRECTORY                        data for every platform, such as maps`,
		Example: "  wisp push oci:build/image:latest robot/app:candidate",
		Args:    cobra.ExactArgs(2),
		RunE:    runPush,
	}
	command.Flags().String("platform", "", "push only this platform, such as linux/arm64; for rootfs, the platform to record (default: all; for rootfs, this machine's)")
	command.Flags().Bool("force", false, forceUsage)
	command.Flags().Bool("allow-large-xattrs", false, "accept files with over 3,700 bytes of xattrs, which robots with ext4 may omit")
	command.Flags().StringArray("exclude", nil, "omit the paths that match this .dockerignore pattern, such as '**/*.pyc' (repeatable)")
	command.Flags().Bool("split-debug", false, "strip executables and libraries, and keep their debug sections in the registry for debuginfod")
	addStatementFlag(command)
	return addJSONFlag(addPlainHTTPFlag(command))
}

func addPlainHTTPFlag(command *cobra.Command) *cobra.Command {
	command.Flags().Bool("plain-http", false, "let a docker:// source use HTTP without TLS, over which the network can replace the image; loopback needs no flag")
	return command
}

// openSource opens location for a command that has the flag of addPlainHTTPFlag.
func openSource(command *cobra.Command, location, platform string) (*ociimage.Source, error) {
	return ociimage.OpenWithOptions(command.Context(), location, newSourceOptions(command, platform))
}

func newSourceOptions(command *cobra.Command, platform string) ociimage.SourceOptions {
	return ociimage.SourceOptions{Platform: platform, AllowsPlainHTTP: command.Flag("plain-http").Value.String() == "true"}
}

func runPush(command *cobra.Command, arguments []string) error {
	target, err := protocol.ParseReference(arguments[1])
	if err != nil {
		return err
	}
	options, err := parsePushOptions(command)
	if err != nil {
		return err
	}
	config, err := loadClientConfig(command)
	if err != nil {
		return err
	}
	registry, err := client.New(config)
	if err != nil {
		return err
	}
	defer registry.Close()
	defer startTokenRenewal(command)()
	sourceOptions := newSourceOptions(command, command.Flag("platform").Value.String())
	if protocol.IsSiteData(target.Repository) {
		if err := prepareSiteData(command.Context(), registry, target); err != nil {
			return fmt.Errorf("push %s: %w", target, err)
		}
		sourceOptions.DataRepository = target.Repository
	}
	source, err := ociimage.OpenWithOptions(command.Context(), arguments[0], sourceOptions)
	if err != nil {
		return err
	}
	defer source.Close()

	if options.Cache, err = openListingCache(command.Context(), registry, config.Token); err != nil {
		slog.Warn("the layer cache is unavailable, so every layer is scanned", "error", err)
	}
	result, err := push.PublishImages(command.Context(), registry, source.Images, target, options)
	if err != nil {
		return fmt.Errorf("push %s: %w", target, err)
	}
	if err := writeStatement(command, target, result.Digest); err != nil {
		return err
	}
	return printResult(command, result,
		[]any{"digest", result.Digest}, []any{"sequence", result.Sequence}, []any{"uploaded", humanize.Bytes(uint64(result.UploadedBytes))})
}

func parsePushOptions(command *cobra.Command) (push.Options, error) {
	options := push.Options{BeginPhase: func(name string, totalSize int64) ociimage.Meter {
		return newProgressMeter(command.ErrOrStderr(), name, totalSize)
	}}
	options.IsForced = command.Flag("force").Value.String() == "true"
	options.AllowsLargeXattrs = command.Flag("allow-large-xattrs").Value.String() == "true"
	options.SplitsDebug = command.Flag("split-debug").Value.String() == "true"
	patterns, err := command.Flags().GetStringArray("exclude")
	if err == nil && len(patterns) > 0 {
		options.Exclusion, err = ociimage.ParseExclusion(patterns)
	}
	return options, err
}

// openListingCache returns the cache of token or, if that is from a login, of its identity.
func openListingCache(ctx context.Context, registry *client.Client, token string) (ociimage.ListingCache, error) {
	secret := token
	directory, err := os.UserCacheDir()
	if err == nil && protocol.IsLoginToken(token) {
		secret, err = client.Call(ctx, registry, protocol.GetLayerCacheSecret, protocol.Empty{})
	}
	if err != nil {
		return nil, err
	}
	return ociimage.OpenDiskCache(filepath.Join(directory, "wisp", "layers"), secret)
}

// newProgressMeter prints a line when a phase starts, about every second, and when it reaches totalSize. Whole
// lines stay readable in CI logs, where most pushes run.
func newProgressMeter(output io.Writer, phase string, totalSize int64) ociimage.Meter {
	var mutex sync.Mutex
	var doneSize int64
	var printTime time.Time
	meter := func(byteCount int64) {
		mutex.Lock()
		defer mutex.Unlock()
		doneSize += byteCount
		if isLast := byteCount > 0 && doneSize == totalSize; !isLast && time.Since(printTime) < time.Second {
			return
		}
		printTime = time.Now()
		line := phase + ": " + humanize.Bytes(uint64(doneSize))
		if totalSize > 0 {
			line += fmt.Sprintf(" of %s (%d%%)", humanize.Bytes(uint64(totalSize)), 100*doneSize/totalSize)
		}
		fmt.Fprintln(output, line)
	}
	meter(0)
	return meter
}
