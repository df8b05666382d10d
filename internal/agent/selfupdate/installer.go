package selfupdate

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os/exec"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/base/durable"
	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
)

const (
	maxBinarySize = 512 << 20
	// retryDelay is how long an agent runs before it repeats the trial of a binary that has failed.
	retryDelay = time.Minute
	// release4Flag is in the help of the agents from release 4 on, which take far less than helpTimeout to print it.
	release4Flag = "--activation-check"
	helpTimeout  = 30 * time.Second
)

// binaryPaths are the locations of the agent in its image.
var binaryPaths = []string{"wisp", "usr/bin/wisp", "usr/local/bin/wisp", "bin/wisp"}

var hashRunningBinary = sync.OnceValues(func() (object.Digest, error) { return hashFile(runningBinaryPath) })

// ErrRestart ends an agent whose launcher must start another binary.
var ErrRestart = errors.New("the agent restarts with a new binary")

// Installer performs the activation steps of the agent's own image, in an agent that has a Launcher.
type Installer struct {
	DataDirectory string
	Store         *store.Store
	// HasLeader reports whether the agent knows a site leader, without which it receives no update.
	HasLeader func() bool
	// Restart makes the process exit with RestartExitCode.
	Restart func()
	// StartTime is when the agent started. Each failure of a binary starts a new agent.
	StartTime time.Time
}

// VerifyRunningBinary makes the steps of reference due again if they have passed, but another binary is running.
func (i Installer) VerifyRunningBinary(ctx context.Context, reference string) error {
	statuses, err := i.Store.ListReferences()
	step := statuses[reference].Activation
	if err != nil || step.Phase != store.PhaseHealthy {
		return err
	}
	expected, running, err := i.identifyBinaries(ctx, step.Active)
	if err == nil && expected == running { // RunStep reports an error.
		return nil
	}
	return i.Store.RestartSteps(step)
}

// identifyBinaries returns the binary of image, which is zero if it has none, and that of this process.
func (i Installer) identifyBinaries(ctx context.Context, image store.Image) (expected, running object.Digest, err error) {
	loaded, err := manifest.Loader{Source: i.Store}.Load(ctx, image.Manifest)
	if err != nil {
		return expected, running, err
	}
	running, err = hashRunningBinary()
	return findBinary(loaded), running, err
}

// RunStep implements activation.StepFunc. The step of PhaseApplying starts a trial unless the binary of step.Active is
// running, and that of PhaseChecking confirms it.
func (i Installer) RunStep(ctx context.Context, step store.Activation) (failure, err error) {
	binary, running, err := i.identifyBinaries(ctx, step.Active)
	if err != nil {
		return nil, err
	}
	if binary.IsZero() {
		return fmt.Errorf("the image has no regular file at /%s", strings.Join(binaryPaths, " or /")), nil
	}

	directory := newBinaryDirectory(i.DataDirectory)
	current, _ := directory.readSelection() // A damaged selection is replaced.
	hasFailed := current.Trial.Binary == binary && current.Trial.ActivationNumber == step.Number
	// A restarted agent finds no leader while the uplink or the registry is down, although its predecessor still had one.
	mayHaveLackedLeader := hasFailed && step.Phase == store.PhaseChecking && current.Trial.NeedsLeader && current.Trial.hasTimedOut()
	switch hasLeader := i.HasLeader(); {
	case running == binary && step.Phase == store.PhaseApplying:
		return nil, nil
	case running == binary:
		return nil, i.confirmBinary(ctx, directory, current, binary)
	case mayHaveLackedLeader && !hasLeader:
		return nil, errors.New("the new agent has found no site leader, and is started again once the site has one")
	case mayHaveLackedLeader && current.Trial.StartCount < store.MaxAttemptCount:
		current.Trial.Failure = ""
		return i.startTrial(ctx, directory, current)
	case hasFailed && (step.Failure == "" || current.Trial.isInterrupted()):
		return fmt.Errorf("the new agent: %w", current.Trial.getFailure()), nil
	case (hasFailed || (current.Confirmed == binary && !current.Trial.isRunning())) && time.Since(i.StartTime) < retryDelay:
		return nil, fmt.Errorf("the agent's binary has failed, and is started again after %s", retryDelay)
	case hasFailed && current.Trial.NeedsLeader && !hasLeader:
		return nil, errors.New("the agent's binary has failed, and is started again once the site has a leader")
	default:
		current.Trial = trial{Binary: binary, ActivationNumber: step.Number, NeedsLeader: hasLeader}
		return i.startTrial(ctx, directory, current)
	}
}

func findBinary(image *manifest.Manifest) object.Digest {
	for _, path := range binaryPaths {
		if entry := image.FindEntry(path); entry != nil && entry.HasObject() {
			return entry.Digest
		}
	}
	return object.Digest{}
}

func (i Installer) startTrial(ctx context.Context, directory binaryDirectory, updated selection) (failure, err error) {
	if err := i.storeBinary(ctx, directory, updated.Trial.Binary); err != nil {
		return nil, err
	}
	if failure, err := i.checkRelease(ctx, directory.getPath(updated.Trial.Binary.Hex())); failure != nil || err != nil {
		return failure, err
	}
	if err := directory.writeSelection(updated); err != nil {
		return nil, err
	}
	i.Restart()
	return nil, ErrRestart
}

// checkRelease refuses a binary of release 3 that would activate the wrong image, or at the wrong time. The binaries of releases 3
// and 4 state the same version, so their flags tell them apart.
func (i Installer) checkRelease(ctx context.Context, path string) (failure, err error) {
	feature, err := i.Store.FindRelease4Feature()
	if feature == "" {
		return nil, err
	}
	helpContext, cancel := notify.WithPausableTimeout(ctx, helpTimeout)
	defer cancel()
	command := exec.CommandContext(helpContext, path, "agent", "--help")
	command.WaitDelay = time.Second
	switch help, err := command.Output(); {
	case ctx.Err() != nil, errors.Is(err, syscall.ETXTBSY), errors.Is(err, syscall.EAGAIN), errors.Is(err, syscall.ENOMEM):
		return nil, cmp.Or(ctx.Err(), err)
	case err != nil:
		return fmt.Errorf("the new agent: list its flags: %w", err), nil
	case !bytes.Contains(help, []byte(release4Flag)):
		return fmt.Errorf("the new agent is of release 3 or earlier, and would ignore %s", feature), nil
	}
	return nil, nil
}

// storeBinary copies binary out of the store.
func (i Installer) storeBinary(ctx context.Context, directory binaryDirectory, binary object.Digest) error {
	path := directory.getPath(binary.Hex())
	if actual, _ := hashFile(path); actual != binary { // An error also means that a copy is needed.
		content, err := object.ReadAll(ctx, i.Store, binary, maxBinarySize)
		if err == nil {
			err = errors.Join(durable.MakeDirectory(string(directory), 0o700), durable.WriteVerified(path, content, 0o700))
		}
		if err != nil {
			return fmt.Errorf("install the agent's binary: %w", err)
		}
	}
	return nil
}

// confirmBinary waits until the running binary has proved itself. The launcher ends the wait if that takes too long.
func (i Installer) confirmBinary(ctx context.Context, directory binaryDirectory, current selection, binary object.Digest) error {
	if current.Trial.Binary == binary && current.Trial.isRunning() {
		for delay := minUptime; delay > 0; {
			if err := notify.Sleep(ctx, delay); err != nil {
				return err
			}
			if delay = 0; current.Trial.NeedsLeader && !i.HasLeader() {
				delay = time.Second
			}
		}
	}
	if err := i.storeBinary(ctx, directory, binary); err != nil {
		return err
	}
	return directory.writeSelection(selection{Confirmed: binary})
}
