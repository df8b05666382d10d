package demo

import (
	"context"
	"encoding/json"
	"fmt"
	"path/filepath"
	"strings"
	"time"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/protocol"
)

const (
	badBuildNumber     = 3
	candidateReference = "robot:candidate"

	// An export stands for the start of a container, which would need root. The health check is a file of the image.
	activationHook = `rm -rf application && "$WISP_DEMO_PROGRAM" export $WISP_REFERENCE application --data-dir .`
	healthCheck    = `cd application && . ./health-check`
	// failingCheck passes twice after each start.
	failingCheck = `test -e second && { echo "planner: out of memory"; exit 1; }; test -e first && : >second; : >first` + "\n"
)

// formatHook returns a command that runs script in the directory of a robot.
func (d *demo) formatHook(robotIndex int, script string) string {
	return "cd '" + strings.ReplaceAll(d.getRobotDirectory(robotIndex), "'", `'\''`) + "' && " + script
}

// rollOutBadBuild returns once the registry has rolled the build back, and all robots run the previous one.
func (d *demo) rollOutBadBuild(ctx context.Context) (Result, error) {
	result, rootDirectory := Result{Description: "bad build"}, filepath.Join(d.directory, "rootfs")
	if err := writeBuild(rootDirectory, d.executable, badBuildNumber); err != nil {
		return result, err
	}
	initialBytes := d.uplink.CountBytes()
	for _, arguments := range [][]string{
		{"push", "rootfs:" + rootDirectory, candidateReference},
		{"rollout", "start", candidateReference, reference, "--stage", "robots-per-site=1", "--stage", "percent=100", "--soak", "1m", "--on-failure", "rollback"},
	} {
		if _, err := d.runCommand(ctx, arguments...); err != nil {
			return result, err
		}
	}

	status, err := d.waitForRollback(ctx)
	if err != nil {
		return result, err
	}
	result.UplinkBytes, result.RollbackReason = d.uplink.CountBytes()-initialBytes, status.Tag.StagePlan.RollbackReason
	layerSize, err := measureLayerSize(rootDirectory)
	result.LayerPullBytes = layerSize * RobotCount
	return result, err
}

func (d *demo) waitForRollback(ctx context.Context) (protocol.RolloutStatus, error) {
	for {
		var status protocol.RolloutStatus
		output, err := d.runCommand(ctx, "rollout", "status", reference, "--json")
		if err == nil {
			err = json.Unmarshal([]byte(output), &status)
		}
		switch plan := status.Tag.StagePlan; {
		case err != nil:
			return status, err
		case plan == nil || plan.StageIndex > 0 || status.Tag.Rollout.IsPaused:
			return status, fmt.Errorf("the rollout of the bad build was not rolled back at its first stage: %s", output)
		case plan.State == protocol.StagesRolledBack && status.ActiveCount == RobotCount:
			return status, nil
		}
		if err := notify.Sleep(ctx, 200*time.Millisecond); err != nil {
			return status, fmt.Errorf("wait for the rollback: %w", err)
		}
	}
}
