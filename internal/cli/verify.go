package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/wisp-registry/wisp/internal/agent"
	"github.com/wisp-registry/wisp/internal/agent/rootfs"
	"github.com/wisp-registry/wisp/internal/agent/runtimes"
	"github.com/wisp-registry/wisp/internal/agent/store"
)

func init() { registerCommand(newVerifyCommand) }

type verifyResult struct {
	ObjectCount           int `json:"object_count"`
	CorruptObjectCount    int `json:"corrupt_object_count"`
	UnreadableObjectCount int `json:"unreadable_object_count"`
	RepairedImageCount    int `json:"repaired_image_count"`
	// DamagedImageCount includes older images that no reference names.
	DamagedImageCount int      `json:"damaged_image_count"`
	DamagedReferences []string `json:"damaged_references,omitempty"`
	// RuntimeFailure describes the copies in Docker, podman, containers and published directories that remain damaged or unverified.
	RuntimeFailure string `json:"runtime_failure,omitempty"`
	repairErr      error
}

func newVerifyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "verify",
		Short: "Rehash a robot's store and repair damaged images",
		Long: `Rehash a robot's store and repair damaged images from peers or the registry.
Then rehash the copies in Docker, podman and published directories, and repair them from the store.

The command fails if the image of a reference remains damaged, a copy cannot be verified, or a container may read a damaged file. An intact store needs no network.`,
		Args: cobra.NoArgs,
	}
	isBeforeStart := command.Flags().Bool("before-start", false, "check only that the engines' names select intact, signed and not withdrawn images; for the unit that starts their containers")
	return configureRobotCommand(command, func(robot agent.Command, _ []string) error {
		if *isBeforeStart {
			return verifyBeforeStart(command, robot)
		}
		result, err := verifyAndRepair(command.Context(), robot)
		if err != nil {
			return err
		}
		engines, err := robot.VerifyRuntimes(command.Context(), agent.RuntimeVerification{})
		if err != nil {
			engines.Failure = err.Error()
		}
		result.RepairedImageCount += engines.RepairedCount
		failures := append(verifyOtherCopies(command.Context(), robot), engines.Failure)
		result.RuntimeFailure = strings.Join(slices.DeleteFunc(failures, func(failure string) bool { return failure == "" }), "\n")

		err = printResult(command, result,
			[]any{"objects", result.ObjectCount}, []any{"corrupt objects", result.CorruptObjectCount}, []any{"unreadable objects", result.UnreadableObjectCount},
			[]any{"repaired images", result.RepairedImageCount}, []any{"damaged images", result.DamagedImageCount})
		if result.RuntimeFailure != "" {
			err = errors.Join(fmt.Errorf("verify the copies in container runtimes and directories: %s", result.RuntimeFailure), err)
		}
		if len(result.DamagedReferences) > 0 {
			return errors.Join(fmt.Errorf("missing, corrupt or unreadable objects remain in %s", strings.Join(result.DamagedReferences, ", ")), result.repairErr, err)
		}
		return err
	})
}

func verifyBeforeStart(command *cobra.Command, robot agent.Command) error {
	report, err := robot.VerifyRuntimes(command.Context(), agent.RuntimeVerification{IsBeforeStart: true})
	if err != nil {
		return err
	}
	if report.Failure != "" {
		return fmt.Errorf("verify the copies in container runtimes: %s", report.Failure)
	}
	return printResult(command, verifyResult{})
}

// verifyOtherCopies returns what remains damaged in the published directories, and in mounts and containers.
func verifyOtherCopies(ctx context.Context, robot agent.Command) (failures []string) {
	directories, directoryErr := robot.VerifyDirectories(ctx)
	instances, err := runtimes.NewInstanceMonitor(robot.DataDirectory)
	if err == nil {
		err = instances.CheckInstances(ctx)
	}
	if err = errors.Join(directoryErr, err); err != nil {
		failures = append(failures, err.Error())
	}
	return append(failures, directories.Failure)
}

func verifyAndRepair(ctx context.Context, robot agent.Command) (verifyResult, error) {
	imageStore, err := store.OpenExisting(robot.DataDirectory)
	if err != nil {
		return verifyResult{}, err
	}
	manager, err := rootfs.NewManager(robot.DataDirectory)
	if err != nil {
		return verifyResult{}, err
	}
	if err := manager.VerifyLayers(ctx); err != nil {
		slog.Warn("cannot verify the layers of stubs", "error", err) // That must not prevent the repair of objects.
	}

	report, err := imageStore.Verify(ctx)
	result := verifyResult{ObjectCount: report.ObjectCount, CorruptObjectCount: len(report.Quarantined), UnreadableObjectCount: len(report.Unreadable)}
	if err != nil || len(report.Damaged) == 0 {
		return result, err
	}
	result.repairErr = robot.RepairImages(ctx)
	damaged, err := imageStore.CheckImages(ctx)
	result.RepairedImageCount, result.DamagedImageCount = max(0, len(report.Damaged)-len(damaged)), len(damaged)
	for _, damage := range damaged {
		for _, image := range damage.Images {
			result.DamagedReferences = append(result.DamagedReferences, image.Reference)
		}
	}
	return result, err
}
