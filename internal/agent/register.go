package agent

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cenkalti/backoff/v5"

	"github.com/wisp-registry/wisp/internal/agent/snapshotter"
	"github.com/wisp-registry/wisp/internal/protocol"
)

const (
	// registrationTimeout limits the wait for a paused agent or a hung runtime.
	registrationTimeout = 2 * time.Minute
	// A failed registration is repeated for reconnectionTimeout, because the agent reconnects to a restarted containerd with a delay.
	reconnectionTimeout       = 10 * time.Second
	registrationRetryInterval = 500 * time.Millisecond
)

var registerRoute = protocol.NewRoute[string, protocol.Empty]("agent/register", "")

// RegisterActiveImage returns once the container runtimes of the agent of dataDirectory start the active image of reference.
// After an error, the agent makes them do so when it can.
func RegisterActiveImage(ctx context.Context, dataDirectory, reference string) error {
	if !slices.ContainsFunc(append([]string{snapshotter.DirectoryName}, engineNames...), func(name string) bool { return mayHaveEntry(dataDirectory, name) }) {
		return nil
	}

	ctx, cancel := context.WithTimeout(ctx, registrationTimeout)
	defer cancel()
	_, err := callAgent(ctx, dataDirectory, registerRoute, reference)
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s is active, but a container runtime may still start its previous image: %w", reference, err)
}

// mayHaveEntry is false only if name is known to be absent.
func mayHaveEntry(dataDirectory, name string) bool {
	_, err := os.Stat(filepath.Join(dataDirectory, name))
	return !errors.Is(err, fs.ErrNotExist)
}

// serveRegistration needs no enrollment, and so no network.
func (d *daemon) serveRegistration(ctx context.Context, reference string) (protocol.Empty, error) {
	select {
	case <-d.servicesStarted:
		registerImage := func() (protocol.Empty, error) {
			return protocol.Empty{}, d.services.runtimes.RegisterImage(ctx, reference)
		}
		return backoff.Retry(ctx, registerImage, backoff.WithBackOff(backoff.NewConstantBackOff(registrationRetryInterval)), backoff.WithMaxElapsedTime(reconnectionTimeout))
	case <-ctx.Done():
		return protocol.Empty{}, ctx.Err()
	}
}
