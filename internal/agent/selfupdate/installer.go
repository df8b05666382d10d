package selfupdate

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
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
	// Every agent that can update itself has release3Flag, and those from release 4 on also have release4Flag.
	release3Flag, release4Flag = "self-update", "activation-check"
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
	if failure, err := i.checkRelease(ctx, updated.Trial.Binary); failure != nil || err != nil {
		return failure, err
	}
	if err := i.storeBinary(ctx, directory, updated.Trial.Binary, updated); err != nil {
		return nil, err
	}
	i.Restart()
	return nil, ErrRestart
}

// checkRelease refuses a binary of release 3 that would activate the wrong image, or at the wrong time. Releases 3 and 4 state the
// same version, so the names of their flags tell them apart. Only a trial runs the binary, because that may reboot the robot.
func (i Installer) checkRelease(ctx context.Context, binary object.Digest) (failure, err error) {
	feature, err := i.Store.FindRelease4Feature()
	if feature == "" {
		return nil, err
	}
	content, err := object.ReadAll(ctx, i.Store, binary, maxBinarySize)
	if err == nil && bytes.Contains(content, []byte(release3Flag)) && !bytes.Contains(content, []byte(release4Flag)) {
		failure = fmt.Errorf("the new agent is of release 3 or earlier, and would ignore %s", feature)
	}
	return failure, err
}

// storeBinary copies binary out of the store, and then writes updated.
func (i Installer) storeBinary(ctx context.Context, directory binaryDirectory, binary object.Digest, updated selection) error {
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
	return directory.writeSelection(updated)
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
	return i.storeBinary(ctx, directory, binary, selection{Confirmed: binary})
}
