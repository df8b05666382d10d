package updater

import (
	"context"
	"errors"
	"slices"

	"github.com/wisp-registry/wisp/internal/protocol"
)

// RemoveReference calls store.Store.RemoveReference and publishes the result. It refuses a followed reference.
func (u *Updater) RemoveReference(ctx context.Context, reference protocol.Reference) error {
	if slices.Contains(u.config.Followed, reference) {
		return protocol.Errorf(protocol.CodeConflict, "the agent follows %s: first restart it without that --follow value", reference)
	}
	return errors.Join(RemovePendingReleases(u.config.PendingDirectory, reference), u.store.RemoveReference(ctx, reference.String()), u.publishInventory(ctx, true))
}
