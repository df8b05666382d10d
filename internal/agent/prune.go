package agent

import (
	"context"
	"errors"
	"os"
	"path/filepath"

	"github.com/wisp-registry/wisp/internal/protocol"
)

var removeDownloadsOperation = operation[protocol.Empty, protocol.Empty]{
	route: protocol.NewRoute[protocol.Empty, protocol.Empty]("agent/remove-downloads", ""),
	perform: func(_ context.Context, r *robot, _ protocol.Empty) (protocol.Empty, error) {
		r.updater.RemoveCancelledPlans()
		return protocol.Empty{}, nil
	},
}

// RemoveDownloads deletes the downloads in dataDirectory that no robot requests. Without an agent, those are all.
func RemoveDownloads(ctx context.Context, dataDirectory string) error {
	lock, err := lockDataDirectory(ctx, dataDirectory)
	if errors.Is(err, errAgentRunning) {
		_, err = callAgent(ctx, dataDirectory, removeDownloadsOperation.route, protocol.Empty{})
		return err
	}
	if err != nil {
		return err
	}
	defer lock.Close()
	return os.RemoveAll(filepath.Join(getStateDirectory(dataDirectory), transferDirectory))
}
