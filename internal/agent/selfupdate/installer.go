package selfupdate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/durable"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/notify"
	"github.com/wisp-registry/wisp/internal/object"
)

const maxBinarySize = 512 << 20

// binaryPaths are the locations of the agent in its image.
var binaryPaths = []string{"wisp", "usr/bin/wisp", "usr/local/bin/wisp", "bin/wisp"}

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
}

// RunStep implements activation.StepFunc. The step of PhaseApplying starts a trial unless the binary of step.Active is
// running, and that of PhaseChecking confirms it.
func (i Installer) RunStep(ctx context.Context, step store.Activation) (failure, err error) {
	image, err := manifest.Loader{Source: i.Store}.Load(ctx, step.Active.Manifest)
	if err != nil {
		return nil, err
	}
	binary, found := findBinary(image)
	if !found {
		return fmt.Errorf("the image has no regular file at /%s", strings.Join(binaryPaths, " or /")), nil
	}
	running, err := hashFile(runningBinaryPath)
	if err != nil {
		return nil, err
	}

	directory := newBinaryDirectory(i.DataDirectory)
	current, _ := directory.readSelection() // A damaged selection is replaced.
	switch {
	case running == binary && step.Phase == store.PhaseApplying:
		return nil, nil
	case running == binary:
		return nil, i.confirmBinary(ctx, directory, current, binary)
	case current.Trial.Binary != binary || current.Trial.ActivationNumber != step.Number:
		current.Trial = trial{Binary: binary, ActivationNumber: step.Number, NeedsLeader: i.HasLeader()}
		return nil, i.startTrial(ctx, directory, current)
	default:
		return fmt.Errorf("the new agent: %s", cmp.Or(current.Trial.Failure, "the disk could not record its start")), nil
	}
}

func findBinary(image *manifest.Manifest) (_ object.Digest, found bool) {
	for _, path := range binaryPaths {
		if entry := image.FindEntry(path); entry != nil && entry.HasObject() {
			return entry.Digest, true
		}
	}
	return object.Digest{}, false
}

func (i Installer) startTrial(ctx context.Context, directory binaryDirectory, updated selection) error {
	if err := i.storeBinary(ctx, directory, updated.Trial.Binary, updated); err != nil {
		return err
	}
	i.Restart()
	return ErrRestart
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
