package runtimes

import (
	"context"

	"github.com/wisp-registry/wisp/internal/agent/activation"
	"github.com/wisp-registry/wisp/internal/agent/rootfs"
)

// Mounts is the Runtime of "wisp run" and "wisp mount". It needs no agent, because each start reads and verifies the store.
// Its only copies are the layers of stubs.
type Mounts struct{ *rootfs.Manager }

// NewMounts returns the Mounts of the existing store in dataDirectory.
func NewMounts(dataDirectory string) (Mounts, error) {
	manager, err := rootfs.NewManager(dataDirectory)
	return Mounts{manager}, err
}

// RegisterImage has no name to move, because each start resolves its reference in the store.
func (Mounts) RegisterImage(context.Context, string) error { return nil }

// VerifyImages withdraws each damaged layer. It counts no repair, because the next start writes the replacement.
func (m Mounts) VerifyImages(ctx context.Context) (repairedCount int, err error) {
	return 0, m.VerifyLayers(ctx)
}

// VerifyBeforeStart has nothing to verify, because each start checks the store and the layers.
func (Mounts) VerifyBeforeStart(context.Context) error { return nil }

// ListFailures returns none, because a start builds the layers that PrepareImage could not. InstanceMonitor reports damaged mounts.
func (Mounts) ListFailures(context.Context) map[string]string { return nil }

// ListContainers returns none, because a container ends with its "wisp run".
func (Mounts) ListContainers(context.Context) ([]activation.Container, error) { return nil, nil }
