package agent

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/wisp-registry/wisp/internal/agent/snapshotter"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// registrationTimeout limits the wait for a paused agent or a hung runtime.
const registrationTimeout = 2 * time.Minute

var registerRoute = protocol.NewRoute[string, protocol.Empty]("agent/register", "")

// RegisterActiveImage returns once the container runtimes of the agent of dataDirectory start the active image of reference.
// After an error, the agent makes them do so when it can.
func RegisterActiveImage(ctx context.Context, dataDirectory, reference string) error {
	hasDirectory := func(name string) bool {
		_, err := os.Stat(filepath.Join(dataDirectory, name))
		return err == nil
	}
	hasImporter := slices.ContainsFunc(slices.Collect(maps.Keys(RuntimeOptions{}.listEngineAddresses())), hasDirectory)
	if !hasImporter && !hasDirectory(snapshotter.DirectoryName) {
		return nil
	}

	ctx, cancel := context.WithTimeout(ctx, registrationTimeout)
	defer cancel()
	_, err := callAgent(ctx, dataDirectory, registerRoute, reference)
	// containerd starts nothing without an agent, and an agent of release 2 lacks the route.
	if err == nil || isAgentAbsent(err) && !hasImporter || errors.Is(err, protocol.ErrUnknownRoute) {
		return nil
	}
	return fmt.Errorf("%s is active, but a container runtime may still start its previous image: %w", reference, err)
}

// serveRegistration needs no enrollment, and so no network.
func (d *daemon) serveRegistration(ctx context.Context, reference string) (protocol.Empty, error) {
	select {
	case <-d.servicesStarted:
		return protocol.Empty{}, d.services.registerImage(ctx, reference)
	case <-ctx.Done():
		return protocol.Empty{}, ctx.Err()
	}
}
