package rootfs

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/wisp-registry/wisp/internal/agent/rootfs/verifier"
	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/object"
)

// mountProbeTimeout is how long ProbeMount waits for a verifier.
const mountProbeTimeout = 2 * time.Second

// startRequest selects an image, and how its files are verified.
type startRequest struct {
	reference string
	// verifiesOnAccess is MountOptions.VerifiesOnAccess.
	verifiesOnAccess bool
	// container is nil for a mount, which outlives this process.
	container *RunOptions
}

// describeVerifier returns the configuration of the verifier for image. Each command of a container has its own start-up set.
func (m *Manager) describeVerifier(request startRequest, image store.Image) verifier.Config {
	key := fmt.Appendf(nil, "%s %q", image.Manifest, m.member)
	if request.container != nil {
		key = fmt.Appendf(key, " %q %q", request.container.Entrypoint, request.container.Command)
	}
	return verifier.Config{Store: m.store.GetLocation(), Manifest: image.Manifest, StartupKey: object.ComputeDigest(key), EndsWithCaller: request.container != nil}
}

// prepareVerification verifies the whole image, or else sets source.verifier to a new layer for one mount.
func (m *Manager) prepareVerification(ctx context.Context, request startRequest, source *imageSource) (err error) {
	if source.verifier = nil; request.verifiesOnAccess {
		markDescriptorsCloseOnExec()
		// The verifier sees later instances in memory only if this exists. After a failure, none can be created either.
		_, inMemory := m.store.InstanceDirectories()
		_ = createListableDirectory(filepath.Dir(inMemory))
		if source.verifier, err = verifier.Start(m.describeVerifier(request, source.pinned.Image)); err == nil {
			return nil
		}
		slog.Warn("verifying the whole image before its start", "cause", err)
	}
	return m.store.VerifyPinnedImage(ctx, source.pinned)
}

// MountState is the result of ProbeMount.
type MountState int

const (
	// MountUnusable means that the verifier is killed or hangs, or that a file which it has accepted is damaged by now.
	MountUnusable MountState = iota
	// MountWithoutVerifier means that the mount verifies no access.
	MountWithoutVerifier
	// MountVerifying means that every access is as safe as in a new mount with a verifier.
	MountVerifying
)

// ProbeMount returns the state of the mount on directory.
func ProbeMount(directory string) MountState {
	result := make(chan error, 1)
	go func() {
		_, err := os.Lstat(filepath.Join(directory, verifier.ProbePrefix+rand.Text()))
		result <- err
	}()
	select {
	case err := <-result:
		if errors.Is(err, fs.ErrNotExist) {
			return MountWithoutVerifier
		} else if errors.Is(err, verifier.ErrProbePassed) {
			return MountVerifying
		}
	case <-time.After(mountProbeTimeout):
	}
	return MountUnusable
}
