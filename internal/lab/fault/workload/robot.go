package workload

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path"
	"strings"
	"time"

	"github.com/wisp-registry/wisp/internal/lab/history"
	"github.com/wisp-registry/wisp/internal/lab/testbed"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// pullTimeout keeps a stalled pull from suspending the other observations of its robot.
const pullTimeout = 2 * time.Second

var shellPath = path.Join("/", imageDirectory, shellName)

// containerScript hashes the image twice, so an update that changes a running container is detected.
var containerScript = fmt.Sprintf(`cd /%s && set -- * && %[2]s sha256sum "$@" && %[2]s sleep 0.5 && %[2]s sha256sum "$@"`, imageDirectory, shellPath)

// Robot observes one robot through the commands that its users run. It is safe for concurrent use.
type Robot struct {
	Name string
	Site string
	// Tag is the one that the robot's agent follows. It defaults to GetFollowedTag(Site).
	Tag protocol.Reference
	// Runner sets WISP_DATA_DIR to the agent's data directory.
	Runner   testbed.Runner
	Recorder *history.Recorder
	// Directory receives temporary exports. It must be outside the robot's filesystem, which an export syncs.
	Directory string
	// CanOnlyExport is set if the robot's filesystem cannot hold the writable layer of a container.
	CanOnlyExport bool
}

func (r Robot) getTag() protocol.Reference { return cmp.Or(r.Tag, GetFollowedTag(r.Site)) }

// RunObserver reads the status, pulls, exports and starts containers until load ends.
func (r Robot) RunObserver(ctx, load context.Context, seed uint64) error {
	random := NewRandom(seed, r.Name)
	pull := func(ctx context.Context) history.Operation { return r.recordPull(ctx, r.getTag()) }
	observations := []func(context.Context) history.Operation{r.RecordStatus, r.RecordStatus, pull, r.recordExport}
	if !r.CanOnlyExport {
		observations = append(observations, r.recordRun)
	}
	return RepeatUntilDone(load, random, 1500*time.Millisecond, func() error {
		observations[random.IntN(len(observations))](ctx)
		return nil
	})
}

// RunPuller pulls the tag that the registry's clients move most often, until load ends.
func (r Robot) RunPuller(ctx, load context.Context, seed uint64) error {
	return RepeatUntilDone(load, NewRandom(seed, r.Name+"-pulls"), 100*time.Millisecond, func() error {
		r.recordPull(ctx, getSharedTag(0))
		return nil
	})
}

// RecordLocalState reads the status and every file. Call it after a crash, before the agent can repair anything.
func (r Robot) RecordLocalState(ctx context.Context) {
	r.RecordStatus(ctx)
	r.recordExport(ctx)
}

// WaitForRepair records a recovery that ends when the robot's store is intact and its image can be exported.
// "wisp verify" takes the place of the agent's daily scrub.
func (r Robot) WaitForRepair(ctx context.Context) error {
	recovery := history.Operation{Kind: history.KindRecovery, Client: r.Name, Site: r.Site}
	return RecordWait(ctx, r.Recorder, recovery, func(ctx context.Context) error {
		if _, err := r.Runner.RunCommand(ctx, "verify"); err != nil {
			return err
		}
		return getFailure(r.recordExport(ctx))
	})
}

func (r Robot) recordCall(kind history.Kind, call func(*history.Operation) error) history.Operation {
	return recordCall(r.Recorder, history.Operation{Kind: kind, Client: r.Name, Site: r.Site, Reference: r.getTag().String()}, call)
}

// RecordStatus runs "wisp status". The Sequence of the result is zero if the followed tag has no ready image.
func (r Robot) RecordStatus(ctx context.Context) history.Operation {
	return r.recordCall(history.KindStatus, func(operation *history.Operation) error {
		status, err := testbed.RunJSON[testbed.Status](ctx, r.Runner, "status")
		for _, ready := range status.Images {
			if ready.Reference == operation.Reference {
				operation.Digest, operation.Sequence = ready.Digest, ready.Sequence
			}
		}
		return err
	})
}

func (r Robot) recordPull(ctx context.Context, tag protocol.Reference) history.Operation {
	ctx, cancel := context.WithTimeoutCause(ctx, pullTimeout, ErrInterrupted)
	defer cancel()
	return r.recordCall(history.KindPull, func(operation *history.Operation) error {
		operation.Reference = tag.String()
		return runTagCommand(ctx, r.Runner, operation, "pull", operation.Reference)
	})
}

func (r Robot) recordExport(ctx context.Context) history.Operation {
	return r.recordCall(history.KindExport, func(operation *history.Operation) error {
		directory, err := os.MkdirTemp(r.Directory, "export")
		if err != nil {
			return err
		}
		defer os.RemoveAll(directory)
		return exportImage(ctx, r.Runner, directory, operation)
	})
}

func (r Robot) recordRun(ctx context.Context) history.Operation {
	return r.recordCall(history.KindRun, func(operation *history.Operation) error {
		output, err := r.Runner.RunCommand(ctx, "run", operation.Reference, "--stop-timeout", "1ms", "--", shellPath, "sh", "-c", containerScript)
		operation.Content = hashListing(strings.Split(output, "\n"))
		return err
	})
}

// exportImage exports operation.Reference, and stores the digest, sequence and content hash in operation.
func exportImage(ctx context.Context, runner testbed.Runner, outputDirectory string, operation *history.Operation) (err error) {
	if err := runTagCommand(ctx, runner, operation, "export", operation.Reference, outputDirectory); err != nil {
		return err
	}
	operation.Content, err = hashRootfs(outputDirectory)
	return err
}

func runTagCommand(ctx context.Context, runner testbed.Runner, operation *history.Operation, arguments ...string) error {
	result, err := testbed.RunJSON[testbed.Tag](ctx, runner, arguments...)
	operation.Digest, operation.Sequence = result.Digest, result.Sequence
	return err
}
