// Package selfupdate replaces the agent's binary with one from an image. The installed binary never changes. It stays
// running as a launcher, starts the selected binary as its child, and returns to the previous one if that fails.
// See docs/upgrading.md.
package selfupdate

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/base/durable"
	"github.com/wisp-registry/wisp/internal/object"
)

// The interface between a launcher and the agents of all later releases consists of these constants and of selection.
// It is independent of the store, whose format may change.
const (
	// childVariable has the launcher's version in the environment of an agent that has one.
	childVariable = "WISP_LAUNCHED"
	// firstLauncherVersion is that of releases 2 and 3, whose agents accept any value.
	firstLauncherVersion   = "1"
	currentLauncherVersion = "2"
	// RestartExitCode makes the launcher select a binary again.
	RestartExitCode = 75
	// timeoutPrefix starts the failure of a trial whose agent still ran at the timeout.
	timeoutPrefix = "it was not healthy within"

	directoryName = "binaries"
	selectionFile = "selection.json"
)

// selection is the content of selectionFile. Each binary is beside it, named by its digest.
type selection struct {
	// Confirmed has passed a trial. Zero selects the installed binary.
	Confirmed object.Digest `json:"confirmed,omitzero"`
	Trial     trial         `json:"trial,omitzero"`
}

// trial is the test of a binary for one activation.
type trial struct {
	Binary           object.Digest `json:"binary"`
	ActivationNumber uint64        `json:"activation_number"`
	// NeedsLeader reports that the previous agent knew a site leader, so the new one must find one too.
	NeedsLeader bool `json:"needs_leader,omitempty"`
	StartCount  int  `json:"start_count,omitempty"`
	// Failure, unless empty, has ended the trial.
	Failure string `json:"failure,omitempty"`
}

func (t trial) isRunning() bool { return !t.Binary.IsZero() && t.Failure == "" }

func (t trial) hasTimedOut() bool { return strings.HasPrefix(t.Failure, timeoutPrefix) }

func (t trial) isInterrupted() bool { return t.StartCount > store.MaxAttemptCount }

// getFailure returns store.ErrInterrupted for a binary that reboots the robot, so that its trial is not repeated.
func (t trial) getFailure() error {
	if t.isInterrupted() {
		return store.ErrInterrupted
	}
	return errors.New(cmp.Or(t.Failure, "the disk could not record its start"))
}

// binaryDirectory is the path of the directory that holds selectionFile.
type binaryDirectory string

func newBinaryDirectory(dataDirectory string) binaryDirectory {
	return binaryDirectory(filepath.Join(dataDirectory, directoryName))
}

func (d binaryDirectory) getPath(name string) string { return filepath.Join(string(d), name) }

// readSelection returns the zero selection for an absent file, and together with any error.
func (d binaryDirectory) readSelection() (current selection, err error) {
	if err = durable.ReadJSON(d.getPath(selectionFile), &current); err == nil || errors.Is(err, fs.ErrNotExist) {
		return current, nil
	}
	return selection{}, err
}

// writeSelection also removes the binaries that updated does not name.
func (d binaryDirectory) writeSelection(updated selection) error {
	if err := durable.MakeDirectory(string(d), 0o700); err != nil {
		return err
	}
	if err := durable.WriteJSON(d.getPath(selectionFile), updated, 0o600); err != nil {
		return err
	}

	entries, _ := os.ReadDir(string(d)) // The next write removes what remains.
	for _, entry := range entries {
		if name := entry.Name(); name != selectionFile && name != updated.Confirmed.Hex() && name != updated.Trial.Binary.Hex() {
			_ = os.Remove(d.getPath(name))
		}
	}
	return nil
}

const runningBinaryPath = "/proc/self/exe"

func hashFile(path string) (object.Digest, error) {
	file, err := os.Open(path)
	if err != nil {
		return object.Digest{}, err
	}
	defer file.Close()

	hasher := object.NewHasher()
	_, err = io.Copy(hasher, file)
	return hasher.Info().Digest, err
}
