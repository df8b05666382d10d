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

	"github.com/gofrs/flock"

	"github.com/wisp-registry/wisp/internal/base/durable"
	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/base/osthread"
	"github.com/wisp-registry/wisp/internal/object"
)

const (
	// stopSignalDelay is how long the launcher may take to notice a signal that has also ended its agent.
	stopSignalDelay = time.Second
	// stopTimeout separates SIGTERM from SIGKILL. It exceeds the time that an agent gives its hooks.
	stopTimeout = 20 * time.Second
	// minUptime is how long a binary runs before its trial passes. A confirmed one that exits earlier is replaced too.
	minUptime = 10 * time.Second
)

var errUnsupportedLauncher = errors.New("the installed binary is of release 2, whose launcher and commands cannot run beside this release: " +
	"install the current package on the robot")

// ClaimLaunch reports whether a Launcher has started this process. The programs that it starts do not inherit that.
// It refuses a launcher of release 2, and stores the reason, which the previous agent then reports.
func ClaimLaunch(dataDirectory string) (isLaunched bool, err error) {
	defer os.Unsetenv(childVariable)
	launcherVersion := os.Getenv(childVariable)
	if launcherVersion != firstLauncherVersion {
		return launcherVersion != "", nil
	}
	if IsLauncherRunning(dataDirectory) { // Release 3 states the same version, but holds the lock.
		return true, nil
	}

	directory := newBinaryDirectory(dataDirectory)
	current, _ := directory.readSelection() // A lost selection has no trial.
	if current.Trial.isRunning() {
		current.Trial.Failure = errUnsupportedLauncher.Error()
		err = directory.writeSelection(current)
	}
	return true, errors.Join(errUnsupportedLauncher, err)
}

// newLauncherLock returns the lock that each Launcher holds in shared mode.
func newLauncherLock(directory binaryDirectory) *flock.Flock {
	return flock.New(string(directory), flock.SetFlag(os.O_RDONLY))
}

// IsLauncherRunning reports whether an agent of dataDirectory that is absent is about to start.
func IsLauncherRunning(dataDirectory string) bool {
	lock := newLauncherLock(newBinaryDirectory(dataDirectory))
	defer lock.Close()
	isLocked, err := lock.TryLock()
	return err == nil && !isLocked
}

// Launcher runs agents with the arguments of this process.
type Launcher struct {
	DataDirectory string
	// TrialTimeout limits the time from the end of minUptime until an agent has confirmed its binary.
	TrialTimeout time.Duration
	// WaitForCommands returns once no command holds the data directory, which would use up the time of a trial.
	WaitForCommands func(ctx context.Context, dataDirectory string)
	Logger          *slog.Logger
}

// Run returns the result of the first agent that ends for a reason which another binary would not fix.
func (l Launcher) Run(ctx context.Context) error {
	directory := newBinaryDirectory(l.DataDirectory)
	lock := newLauncherLock(directory)
	defer lock.Close()
	l.WaitForCommands(ctx, l.DataDirectory)
	if err := cmp.Or(durable.MakeDirectory(string(directory), 0o700), lock.RLock()); err != nil {
		l.Logger.Warn("commands do not wait while the agent restarts", "error", err)
	}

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
	if current.Trial.StartCount++; current.Trial.isInterrupted() {
		return l.recordFailure(directory, current, current.Trial.getFailure())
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
	timeout, stopTimeout := notify.WithPausableTimeout(ctx, minUptime+l.TrialTimeout)
	defer stopTimeout()
	stopCheck := context.AfterFunc(timeout, func() {
		if isUnconfirmed() {
			cancel(fmt.Errorf("%s %s", timeoutPrefix, minUptime+l.TrialTimeout))
		}
	})

	err := runAgent(trialContext, directory, current.Trial.Binary)
	if stopCheck(); !isUnconfirmed() || notify.Sleep(ctx, stopSignalDelay) != nil {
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
	command.Args[0], command.Env, command.Stdout, command.Stderr = os.Args[0], append(os.Environ(), childVariable+"="+currentLauncherVersion), os.Stdout, os.Stderr
	command.Cancel, command.WaitDelay = func() error { return command.Process.Signal(syscall.SIGTERM) }, stopTimeout
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return osthread.RunDedicated(command.Run) // The signal follows the end of the thread that started the child.
}
