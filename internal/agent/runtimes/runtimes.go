// Package runtimes states the contract between the agent and the container runtimes, and applies it to all of them at once.
package runtimes

import (
	"context"

	"github.com/wisp-registry/wisp/internal/agent/activation"
	"github.com/wisp-registry/wisp/internal/agent/store"
)

// Runtime starts the store's active images under their names. The implementations are Mounts, snapshotter.Service for
// containerd, and dockerimport.Importer for Docker and podman. Each runs TestRuntimeConformance in internal/lab/runtimes.
//
// The store alone decides which image is active. A Runtime keeps two invariants: a name never starts a partly prepared
// image, and a running container keeps its files when its name moves.
//
// All methods are safe for concurrent use, and may be repeated after an error or a crash.
type Runtime interface {
	// ListContainers, of activation.Runtime, may omit the containers that end with the process that started them.
	activation.Runtime

	// PrepareImage does the slow work that a start of image needs, whose objects the store must have. Unless that fails, it
	// then calls setReady once, and returns its error. It moves no name before setReady has succeeded. The call is a
	// parameter so that the runtime can protect its work from cleanups until the store requires the image.
	PrepareImage(ctx context.Context, image store.Image, setReady func() error) error

	// RegisterImage succeeds once a start by name gets the active image of reference, which may be an earlier one after a
	// rollback. After an error, the name may still start the previous image. No name gets other content while an application
	// holds the update lock; the error then wraps store.ErrUpdatesLocked.
	RegisterImage(ctx context.Context, reference string) error

	// VerifyImages reads the runtime's own copies from the disk, and repairs them from the store. It fails if damage may
	// remain. repairedCount is the number of images that it has rewritten, and so zero if all are intact.
	VerifyImages(ctx context.Context) (repairedCount int, err error)

	// VerifyBeforeStart succeeds only if the runtime's names select images that store.CheckNamedVersion allows. Its own copies
	// of them must be intact, and verified since the boot.
	VerifyBeforeStart(ctx context.Context) error

	// ListFailures returns, by reference, why the runtime cannot start its image. It does not contact the runtime, and so
	// returns even if that hangs.
	ListFailures(ctx context.Context) map[string]string
}
