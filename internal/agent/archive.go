package agent

import (
	"context"

	"github.com/wisp-registry/wisp/internal/client/archive"
	"github.com/wisp-registry/wisp/internal/protocol"
)

var loadOperation = operation[string, protocol.ImageStatus]{
	route: protocol.NewRoute[string, protocol.ImageStatus]("agent/load", ""),
	perform: func(ctx context.Context, r *robot, directory string) (protocol.ImageStatus, error) {
		source, err := r.openArchive(directory)
		if err != nil {
			return protocol.ImageStatus{}, err
		}
		return r.updater.LoadArchive(ctx, source)
	},
}

// openArchive applies the key rotations and node revocations of a valid archive, as if a peer had relayed them.
func (r *robot) openArchive(directory string) (*archive.Archive, error) {
	if r.trustStore == nil {
		return archive.Open(directory, r.enrollment.Trust)
	}
	source, err := archive.Open(directory, r.trustStore.GetTrust())
	if err != nil {
		return nil, err
	}
	return source, r.trustStore.applyRelayedUpdate(source.TrustUpdate)
}

// LoadArchive installs the archive at an absolute path. An enrolled robot needs no uplink for it.
func (c Command) LoadArchive(ctx context.Context, directory string) (protocol.ImageStatus, error) {
	return loadOperation.executeCommand(ctx, c, directory)
}
