package dockerimport

// The engine starts containers without asking the agent. This file lets the unit that starts them ask instead.

import (
	"context"
	"errors"
	"fmt"

	"github.com/wisp-registry/wisp/internal/agent/store"
)

// VerifyBeforeStart succeeds once the copy of each active image has been verified since the engine's filesystem was mounted, and
// is not corrupt. If that is already so, it reads no image and waits for no import, so a hook may call it.
func (i *Importer) VerifyBeforeStart(ctx context.Context) error {
	if i.checkActiveImages(ctx) == nil {
		return nil
	}
	i.importMutex.Lock()
	verifyErr := i.verifyOncePerMount(ctx)
	i.importMutex.Unlock()
	if i.checkActiveImages(ctx) == nil {
		return nil
	}

	// A failure that concerns only other images, such as an update without space, must not prevent the start.
	repairErr := i.Reconcile(ctx)
	if err := i.checkActiveImages(ctx); err != nil {
		return errors.Join(err, verifyErr, repairErr)
	}
	return nil
}

func (i *Importer) checkActiveImages(ctx context.Context) error {
	pointers, err := i.images.ListPointers(ctx)
	if i.getMountID().IsZero() {
		_, locateErr := i.locateStorage(ctx)
		err = errors.Join(err, locateErr)
	}
	for name, pointer := range pointers {
		if len(i.listUnverified([]store.Image{pointer.Active})) > 0 {
			err = errors.Join(err, fmt.Errorf("the engine's copy of %s is not verified", name))
		} else if i.state.Load().Images[pointer.Active.Manifest].Condition == conditionCorrupt {
			err = errors.Join(err, fmt.Errorf("the engine's copy of %s is corrupt", name))
		}
	}
	return err
}
