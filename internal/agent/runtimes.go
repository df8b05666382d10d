package agent

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/wisp-registry/wisp/internal/agent/dockerimport"
	"github.com/wisp-registry/wisp/internal/agent/ociserver"
	"github.com/wisp-registry/wisp/internal/agent/rootfs"
	"github.com/wisp-registry/wisp/internal/agent/snapshotter"
	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/notify"
	"github.com/wisp-registry/wisp/internal/object"
)

const (
	ociPasswordFile = "oci-password"
	// The layers of an old image are removed at the next poll, and those of an ended mount after pollsPerLayerCleanup.
	layerPollInterval    = 2 * time.Second
	pollsPerLayerCleanup = 30
)

// RuntimeOptions enables the daemon's services for container runtimes. The zero value enables none.
type RuntimeOptions struct {
	Containerd snapshotter.Options
	// DockerAddress and PodmanAddress are the API sockets of engines that receive a copy of each image.
	DockerAddress, PodmanAddress string
	OCIAddress                   string

	// snapshotter and importers are set by startRuntimeServices.
	snapshotter *snapshotter.Service
	importers   []*dockerimport.Importer
}

// listEngineAddresses is keyed by the name of each engine, which is also that of its importer's directory.
func (o RuntimeOptions) listEngineAddresses() map[string]string {
	return map[string]string{"docker": o.DockerAddress, "podman": o.PodmanAddress}
}

// newReadySetter returns a replacement for imageStore.SetReady that first prepares the image for every runtime.
func newReadySetter(config Config, imageStore *store.Store) func(context.Context, store.Image) error {
	return func(ctx context.Context, image store.Image) error {
		setReady := func() error { return imageStore.SetReady(ctx, image) }
		if image.Reference == "" {
			return setReady()
		}

		if service := config.Runtimes.snapshotter; service != nil {
			defer service.RefreshImages()
		}
		for _, importer := range config.Runtimes.importers {
			next := setReady
			setReady = func() error { return importer.PrepareImage(ctx, image, next) }
		}
		manager, err := rootfs.NewManager(config.DataDirectory)
		if err != nil {
			return err
		}
		return manager.PrepareImage(ctx, image, setReady)
	}
}

// runtimeServices are the running services, which need no enrollment.
type runtimeServices struct {
	closers []io.Closer
	cancel  context.CancelFunc
	tasks   sync.WaitGroup
	// registrars give the active image of a reference to one runtime each.
	registrars []func(ctx context.Context, reference string) error
	// names is nil without a registrar.
	names *store.MemberView
}

func (c *Config) formatFollowed() (references []string) {
	for _, reference := range c.Followed {
		references = append(references, reference.String())
	}
	return references
}

func (r *runtimeServices) Close() (err error) {
	r.cancel()
	r.tasks.Wait()
	for _, service := range r.closers {
		err = errors.Join(err, service.Close())
	}
	return err
}

func (r *runtimeServices) registerImage(ctx context.Context, reference string) (err error) {
	for _, register := range r.registrars {
		err = errors.Join(err, register(ctx, reference))
	}
	return err
}

// startRuntimeServices starts the enabled services, and connects config to them.
func startRuntimeServices(ctx context.Context, config *Config) (*runtimeServices, error) {
	imageStore, err := store.Open(config.DataDirectory)
	if err != nil {
		return nil, err
	}
	services := &runtimeServices{}
	ctx, services.cancel = context.WithCancel(ctx)
	for _, start := range []func(context.Context, *Config, *store.Store) error{
		services.startLayerMaintenance, services.startOCIEndpoint, services.startSnapshotter, services.startImporters,
	} {
		if err := start(ctx, config, imageStore); err != nil {
			return nil, errors.Join(err, services.Close())
		}
	}

	if len(services.registrars) > 0 {
		config.Activation.RegisterImage, config.Activation.TerminatorArguments = services.registerImage, formatTerminatorArguments(config.Runtimes)
		services.names = store.NewMemberView(imageStore, config.formatFollowed())
	}
	return services, nil
}

func (r *runtimeServices) startLayerMaintenance(ctx context.Context, config *Config, imageStore *store.Store) error {
	manager, err := rootfs.NewManager(config.DataDirectory)
	if err != nil {
		return err
	}
	config.Activation.VerifyLayers = manager.VerifyImageLayers
	r.tasks.Go(func() {
		runScrubs(ctx, func() {
			if err := manager.VerifyLayers(ctx); err != nil && ctx.Err() == nil {
				config.Logger.Warn("verify the layers", "error", err)
			}
		})
	})
	r.tasks.Go(func() {
		// A store that an earlier release or another user has filled has no layers, which would delay its next update.
		images, _ := imageStore.ListImages(ctx) // The updater reports an unreadable store.
		for _, image := range images {
			_ = manager.PrepareImage(ctx, image, func() error { return nil }) // It returns only that function's error.
		}

		var previousRoots []object.Digest
		for pollCount := 1; notify.Sleep(ctx, layerPollInterval) == nil; pollCount++ {
			roots, err := imageStore.ListRequiredManifests()
			slices.SortFunc(roots, object.Digest.Compare)
			if err == nil && (!slices.Equal(roots, previousRoots) || pollCount%pollsPerLayerCleanup == 0) {
				manager.RemoveUnusedFiles()
			}
			previousRoots = roots
		}
	})
	return nil
}

func (r *runtimeServices) startOCIEndpoint(ctx context.Context, config *Config, imageStore *store.Store) error {
	if config.Runtimes.OCIAddress == "" {
		return nil
	}
	server, err := ociserver.Start(ctx, ociserver.Config{
		Address: config.Runtimes.OCIAddress, PasswordPath: filepath.Join(getStateDirectory(config.DataDirectory), ociPasswordFile),
		Store: imageStore, Logger: config.Logger,
	})
	if err != nil {
		return fmt.Errorf("start the OCI endpoint: %w", err)
	}
	r.closers = append(r.closers, server)
	return nil
}

func (r *runtimeServices) startSnapshotter(ctx context.Context, config *Config, _ *store.Store) error {
	if config.Runtimes.Containerd.Address == "" {
		return nil
	}
	service, err := snapshotter.Start(ctx, config.DataDirectory, config.Runtimes.Containerd, config.formatFollowed(), config.Logger)
	if err != nil {
		return fmt.Errorf("start the containerd snapshotter: %w", err)
	}
	service.RefreshImages() // An application that starts after the agent must get an image that was activated meanwhile.
	config.Runtimes.snapshotter, config.Activation.Runtimes = service, append(config.Activation.Runtimes, service)
	r.closers, r.registrars = append(r.closers, service), append(r.registrars, service.RegisterImage)
	return nil
}

func (r *runtimeServices) startImporters(ctx context.Context, config *Config, imageStore *store.Store) error {
	for name, socketPath := range config.Runtimes.listEngineAddresses() {
		if socketPath == "" {
			continue
		}
		importer, err := dockerimport.New(dockerimport.Config{
			SocketPath: socketPath, Directory: filepath.Join(config.DataDirectory, name), Store: imageStore, Logger: config.Logger.With("engine", name),
			Followed: config.formatFollowed(),
		})
		if err != nil {
			return fmt.Errorf("start imports into %s: %w", name, err)
		}
		config.Runtimes.importers, r.registrars = append(config.Runtimes.importers, importer), append(r.registrars, importer.RegisterImage)
		config.Activation.Runtimes = append(config.Activation.Runtimes, dockerimport.NewRuntime(socketPath))
		r.tasks.Go(func() { importer.Run(ctx) })
	}
	return nil
}
