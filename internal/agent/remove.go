package agent

import (
	"context"
	"errors"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/agent/updater"
	"github.com/wisp-registry/wisp/internal/protocol"
)

var removeOperation = operation[protocol.Reference, protocol.Empty]{
	route: protocol.NewRoute[protocol.Reference, protocol.Empty]("agent/remove", ""),
	perform: func(ctx context.Context, r *robot, reference protocol.Reference) (protocol.Empty, error) {
		return protocol.Empty{}, r.updater.RemoveReference(ctx, reference)
	},
}

// RemoveReference removes reference from the store of dataDirectory, through its agent if one runs. It needs no registry.
func RemoveReference(ctx context.Context, dataDirectory string, reference protocol.Reference) error {
	imageStore, err := store.OpenExisting(dataDirectory)
	if err != nil {
		return err
	}
	lock, err := lockDataDirectory(ctx, dataDirectory)
	if errors.Is(err, errAgentRunning) {
		_, err = callAgent(ctx, dataDirectory, removeOperation.route, reference)
		return err
	}
	if err != nil {
		return err
	}
	defer lock.Close()
	return errors.Join(updater.RemovePendingReleases(getPendingDirectory(dataDirectory), reference), imageStore.RemoveReference(ctx, reference.String()))
}
