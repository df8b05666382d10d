package selfupdate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"syscall"
	"time"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/osthread"
)

const (
	// maxStartCount ends the trial of a binary that reboots the robot.
	maxStartCount = 3
	// stopTimeout separates SIGTERM from SIGKILL. It exceeds the time that an agent gives its hooks.
	stopTimeout = 20 * time.Second
	// minUptime is how long a binary runs before its trial passes. A confirmed one that exits earlier is replaced too.
	minUptime = 10 * time.Second
)

// ClaimLaunch reports whether a Launcher has started this process. The programs that it starts do not inherit that.
func ClaimLaunch() bool {
	defer os.Unsetenv(childVariable)
	return os.Getenv(childVariable) != ""
}

// Launcher runs agents with the arguments of this process.
type Launcher struct {
	DataDirectory string
	// TrialTimeout limits the time from the end of minUptime until an agent has confirmed its binary.
	TrialTimeout time.Duration
	Logger       *slog.Logger
}

// Run returns the result of the first agent that ends for a reason which another binary would not fix.
func (l Launcher) Run(ctx context.Context) error {
	directory := newBinaryDirectory(l.DataDirectory)
	var unusable object.Digest
	for ctx.Err() == nil {
		current, err := directory.readSelection()
		if err != nil {
			l.Logger.Warn("starting the installed agent", "cause", err)
		}
		if current.Trial.isRunning() && l.runTrial(ctx, directory, current) {
			continue
		}

		binary, startTime := current.Confirmed, time.Now()
		if binary == unusable {
			binary = object.Digest{}
		}
		switch err := runAgent(ctx, directory, binary); {
		case isRestart(err), ctx.Err() != nil:
		case err != nil && !binary.IsZero() && time.Since(startTime) < minUptime:
			l.Logger.Error("starting the installed agent, because the updated one has failed", "binary", binary, "error", err)
			unusable = binary
		default:
			return err
		}
	}
	return nil
}

// runTrial runs the binary of the trial until it exits or fails. It returns false if the disk cannot record the trial.
func (l Launcher) runTrial(ctx context.Context, directory binaryDirectory, current selection) (isRecorded bool) {
	if current.Trial.StartCount++; current.Trial.StartCount > maxStartCount {
		return l.recordFailure(directory, current, fmt.Errorf("restarts interrupted %d attempts", maxStartCount))
	}
	if err := directory.writeSelection(current); err != nil {
		l.Logger.Warn("cannot start the new agent", "error", err)
		return false
	}
	isUnconfirmed := func() bool {
		latest, _ := directory.readSelection() // A lost selection has no trial.
		return latest.Trial == current.Trial
	}

	trialContext, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(minUptime+l.TrialTimeout, func() {
		if isUnconfirmed() {
			cancel(fmt.Errorf("it was not healthy within %s", minUptime+l.TrialTimeout))
		}
	})
	defer timer.Stop()

	err := runAgent(trialContext, directory, current.Trial.Binary)
	if ctx.Err() != nil || !isUnconfirmed() {
		return true
	}
	return l.recordFailure(directory, current, cmp.Or(context.Cause(trialContext), err, errors.New("it has exited")))
}

func (l Launcher) recordFailure(directory binaryDirectory, current selection, failure error) (isRecorded bool) {
	l.Logger.Error("returning to the previous agent", "binary", current.Trial.Binary, "error", failure)
	current.Trial.Failure = failure.Error()
	return directory.writeSelection(current) == nil
}

func isRestart(err error) bool {
	exit, found := errors.AsType[*exec.ExitError](err)
	return found && exit.ExitCode() == RestartExitCode
}

// runAgent verifies and runs binary, or the launcher's own if that is zero. The agent does not outlive the launcher.
func runAgent(ctx context.Context, directory binaryDirectory, binary object.Digest) error {
	path := runningBinaryPath
	if !binary.IsZero() {
		path = directory.getPath(binary.Hex())
		if actual, err := hashFile(path); err != nil || actual != binary {
			return errors.Join(fmt.Errorf("%s is damaged", path), err)
		}
	}

	command := exec.CommandContext(ctx, path, os.Args[1:]...)
	command.Args[0], command.Env, command.Stdout, command.Stderr = os.Args[0], append(os.Environ(), childVariable+"=1"), os.Stdout, os.Stderr
	command.Cancel, command.WaitDelay = func() error { return command.Process.Signal(syscall.SIGTERM) }, stopTimeout
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return osthread.RunDedicated(command.Run) // The signal follows the end of the thread that started the child.
}
