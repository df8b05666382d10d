package agent

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"

	"github.com/wisp-registry/wisp/internal/agent/ociserver"
	"github.com/wisp-registry/wisp/internal/agent/snapshotter"
	"github.com/wisp-registry/wisp/internal/agent/store"
)

const ociPasswordFile = "oci-password"

// RuntimeOptions enables the daemon's services for container runtimes. The zero value enables none.
type RuntimeOptions struct {
	Containerd snapshotter.Options
	OCIAddress string
}

type runtimeServices []io.Closer

func (r runtimeServices) Close() (err error) {
	for _, service := range r {
		err = errors.Join(err, service.Close())
	}
	return err
}

// startRuntimeServices starts the enabled services, which need no enrollment, and sets config.Activation.RegisterImage.
func startRuntimeServices(ctx context.Context, config *Config) (services runtimeServices, err error) {
	if address := config.Runtimes.OCIAddress; address != "" {
		imageStore, err := store.Open(config.DataDirectory)
		if err != nil {
			return nil, err
		}
		server, err := ociserver.Start(ctx, ociserver.Config{
			Address: address, PasswordPath: filepath.Join(getStateDirectory(config.DataDirectory), ociPasswordFile), Store: imageStore, Logger: config.Logger,
		})
		if err != nil {
			return nil, fmt.Errorf("start the OCI endpoint: %w", err)
		}
		services = append(services, server)
	}
	if options := config.Runtimes.Containerd; options.Address != "" {
		service, err := snapshotter.Start(ctx, config.DataDirectory, options, config.Logger)
		if err != nil {
			return nil, errors.Join(fmt.Errorf("start the containerd snapshotter: %w", err), services.Close())
		}
		services, config.Activation.RegisterImage = append(services, service), service.RegisterImage
	}
	return services, nil
}
