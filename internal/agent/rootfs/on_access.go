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

// mountProbeTimeout is how long IsMountResponsive waits for a verifier.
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
		if source.verifier, err = verifier.Start(m.describeVerifier(request, source.pinned.Image)); err == nil {
			return nil
		}
		slog.Warn("verifying the whole image before its start", "cause", err)
	}
	return m.store.VerifyPinnedImage(ctx, source.pinned)
}

// IsMountResponsive reports whether the mount on directory answers a lookup, which it does not if its verifier is killed or hangs.
func IsMountResponsive(directory string) bool {
	result := make(chan error, 1)
	go func() {
		_, err := os.Lstat(filepath.Join(directory, rand.Text()))
		result <- err
	}()
	select {
	case err := <-result:
		return errors.Is(err, fs.ErrNotExist)
	case <-time.After(mountProbeTimeout):
		return false
	}
}
