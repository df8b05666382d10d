package agent

import (
	"context"

	"github.com/wisp-registry/wisp/internal/protocol"
)

var loadOperation = operation[string, protocol.ImageStatus]{
	route: protocol.NewRoute[string, protocol.ImageStatus]("agent/load", ""),
	perform: func(ctx context.Context, r *robot, directory string) (protocol.ImageStatus, error) {
		return r.updater.LoadArchive(ctx, directory)
	},
}

// LoadArchive installs the archive at an absolute path. An enrolled robot needs no uplink for it.
func (c Command) LoadArchive(ctx context.Context, directory string) (protocol.ImageStatus, error) {
	return loadOperation.executeCommand(ctx, c, directory)
}
