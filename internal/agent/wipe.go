package agent

import (
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/wisp-registry/wisp/internal/agent/rootfs"
	"github.com/wisp-registry/wisp/internal/agent/snapshotter"
	"github.com/wisp-registry/wisp/internal/agent/store"
)

// WipeStore deletes all images of dataDirectory, and keeps the robot's identity. It fails while an agent runs, an image is in use
// or the update lock is held.
func WipeStore(ctx context.Context, dataDirectory string) error {
	imageStore, err := store.OpenWithoutState(dataDirectory)
	if err != nil {
		return err
	}
	lock, err := lockDataDirectory(ctx, dataDirectory)
	if err != nil {
		return fmt.Errorf("wipe the store of %s: %w", dataDirectory, err)
	}
	defer lock.Close()

	err = imageStore.RunUnlessLocked(func() error {
		if err := snapshotter.UnmountImages(dataDirectory); err != nil {
			return err
		}
		if err := rootfs.RemoveLayers(dataDirectory, imageStore); err != nil {
			return err
		}
		return errors.Join(os.RemoveAll(getPendingDirectory(dataDirectory)), imageStore.RemoveAll())
	})
	if err != nil {
		return fmt.Errorf("wipe the store of %s: %w", dataDirectory, err)
	}
	return nil
}
