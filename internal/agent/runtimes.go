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
	"github.com/wisp-registry/wisp/internal/agent/runtimes"
	"github.com/wisp-registry/wisp/internal/agent/snapshotter"
	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/base/notify"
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
	// DockerContainerd is dockerimport.Config.Containerd.
	DockerContainerd dockerimport.ContainerdStore
	OCIAddress       string

	// started is set by startRuntimeServices.
	started runtimes.Set
}

// engineNames are also the names of the importers' directories.
var engineNames = []string{"docker", "podman"}

// runtimeServices are the running services, which need no enrollment.
type runtimeServices struct {
	closers  []io.Closer
	cancel   context.CancelFunc
	tasks    sync.WaitGroup
	runtimes runtimes.Set
	// names is nil without a runtime.
	names *store.MemberView
}

// formatFollowed includes c.References, because the runtimes start before applyReferences.
func (c *Config) formatFollowed() (references []string) {
	var site string // A robot has no site data before its enrollment.
	if enrolled, err := readIdentity(getIdentityPath(c.DataDirectory)); err == nil {
		site = enrolled.Enrollment.Site
	}
	for _, reference := range c.listFollowed(site) {
		if reference != c.SelfUpdate { // No container starts it.
			references = append(references, reference.String())
		}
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

// startRuntimeServices starts the enabled services, and connects config to them.
func startRuntimeServices(ctx context.Context, config *Config) (*runtimeServices, error) {
	imageStore, err := store.Open(config.DataDirectory)
	if err != nil {
		return nil, err
	}
	services := &runtimeServices{closers: []io.Closer{imageStore.AnnounceRepairs()}}
	ctx, services.cancel = context.WithCancel(ctx)
	for _, start := range []func(context.Context, *Config, *store.Store) error{
		services.startLayerMaintenance, services.startOCIEndpoint, services.startSnapshotter, services.startImporters,
	} {
		if err := start(ctx, config, imageStore); err != nil {
			return nil, errors.Join(err, services.Close())
		}
	}

	config.Runtimes.started = services.runtimes
	for _, runtime := range services.runtimes {
		config.Activation.Runtimes = append(config.Activation.Runtimes, runtime)
	}
	if len(services.runtimes) > 0 {
		config.Activation.TerminatorArguments = formatTerminatorArguments(config.Runtimes)
		config.Activation.RegisterImage = runtimes.NewDispatcher(config.DataDirectory, imageStore, services.runtimes).RegisterImage
		services.names = store.NewMemberView(imageStore, config.formatFollowed())
	}
	return services, nil
}

func (r *runtimeServices) startLayerMaintenance(ctx context.Context, config *Config, imageStore *store.Store) error {
	mounts, err := runtimes.NewMounts(config.DataDirectory)
	if err != nil {
		return err
	}
	r.tasks.Go(func() {
		runScrubs(ctx, func() {
			if _, err := mounts.VerifyImages(ctx); err != nil && ctx.Err() == nil {
				config.Logger.Warn("verify the layers", "error", err)
			}
		})
	})
	r.tasks.Go(func() {
		// A store that an earlier release or another user has filled has no layers, which would delay its next update.
		images, _ := imageStore.ListImages(ctx) // The updater reports an unreadable store.
		for _, image := range images {
			_ = mounts.PrepareImage(ctx, image, func() error { return nil }) // It returns only that function's error.
		}

		var previousRoots []object.Digest
		for pollCount := 1; notify.Sleep(ctx, layerPollInterval) == nil; pollCount++ {
			roots, err := imageStore.ListRequiredManifests()
			slices.SortFunc(roots, object.Digest.Compare)
			if err == nil && (!slices.Equal(roots, previousRoots) || pollCount%pollsPerLayerCleanup == 0) {
				mounts.RemoveUnusedFiles()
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

func (r *runtimeServices) startSnapshotter(ctx context.Context, config *Config, imageStore *store.Store) error {
	if config.Runtimes.Containerd.Address == "" {
		if err := snapshotter.ReleaseImages(config.DataDirectory, imageStore); err != nil {
			config.Logger.Warn("release the images of the disabled containerd snapshotter", "error", err)
		}
		return nil
	}
	service, err := snapshotter.Start(ctx, config.DataDirectory, config.Runtimes.Containerd, config.formatFollowed(), config.Logger)
	if err != nil {
		return fmt.Errorf("start the containerd snapshotter: %w", err)
	}
	service.RefreshImages() // An application that starts after the agent must get an image that was activated meanwhile.
	r.closers, r.runtimes = append(r.closers, service), append(r.runtimes, service)
	return nil
}

func (r *runtimeServices) startImporters(ctx context.Context, config *Config, imageStore *store.Store) error {
	configs := map[string]dockerimport.Config{
		"docker": {SocketPath: config.Runtimes.DockerAddress, Containerd: config.Runtimes.DockerContainerd},
		"podman": {SocketPath: config.Runtimes.PodmanAddress},
	}
	for _, name := range engineNames {
		engine := configs[name]
		engine.Directory, engine.Store = filepath.Join(config.DataDirectory, name), imageStore
		engine.Followed, engine.Logger = config.formatFollowed(), config.Logger.With("engine", name)
		if err := recordImporterConfig(engine); err != nil { // The agent must start on a full disk.
			engine.Logger.Warn(`cannot record the engine's socket for "wisp verify"`, "error", err)
		}
		if engine.SocketPath == "" {
			continue
		}

		importer, err := dockerimport.New(engine)
		if err != nil {
			return fmt.Errorf("start imports into %s: %w", name, err)
		}
		r.runtimes = append(r.runtimes, importer)
		r.tasks.Go(func() { importer.Run(ctx) })
	}
	return nil
}
