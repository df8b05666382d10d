package agent

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cenkalti/backoff/v5"
	systemd "github.com/coreos/go-systemd/v22/daemon"

	"github.com/wisp-registry/wisp/internal/agent/activation"
	"github.com/wisp-registry/wisp/internal/agent/coordinator"
	"github.com/wisp-registry/wisp/internal/agent/datadirectory"
	"github.com/wisp-registry/wisp/internal/agent/permit"
	"github.com/wisp-registry/wisp/internal/agent/runtimes"
	"github.com/wisp-registry/wisp/internal/agent/selfupdate"
	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/transport"
)

const (
	// maxEnrollmentInterval applies while the registry is unreachable. A refused attempt costs a TLS handshake.
	maxEnrollmentInterval = 10 * time.Second
	tokenPollInterval     = time.Second
	// memoryReleaseDelay lets the collection that follows an update start first.
	memoryReleaseDelay = 5 * time.Second
)

var errTokenChanged = errors.New("the token has changed")

// daemon answers the control socket, from before the robot is enrolled.
type daemon struct {
	// started is closed once robot is set.
	started chan struct{}
	robot   *robot
	// directories is set before robot.
	directories []*datadirectory.Directory
	// servicesStarted is closed once services is set, which precedes robot.
	servicesStarted chan struct{}
	services        *runtimeServices
	// enrollmentErr is the latest failure to enroll, and enrollmentFailed reports a new one.
	enrollmentErr    atomic.Pointer[error]
	enrollmentFailed notify.Signal
	// enrollmentRefusal is the enrollmentErr that precedes a long delay, during that delay.
	enrollmentRefusal atomic.Pointer[error]
}

// Run runs the agent of config.DataDirectory until ctx ends. An enrolled agent needs no registry to start.
func Run(ctx context.Context, config Config) error {
	if err := checkHardwareIDFile(config.HardwareIDFile); err != nil { // The robot must still get its updates.
		config.Logger.Warn("the robot has no hardware ID, because --hardware-id-file is unusable", "error", err)
	}
	err := runDaemon(ctx, config)
	for errors.Is(err, errIdentityChanged) || errors.Is(err, errTokenChanged) {
		if errors.Is(err, errTokenChanged) {
			config.Registry.Token, config.TokenError = config.LoadToken()
		}
		err = runDaemon(ctx, config)
	}
	if ctx.Err() != nil {
		return nil //nolint:nilerr // Cancellation is how an agent is stopped.
	}
	return err
}

// runDaemon locks the data directory and starts the local servers before the robot, whose enrollment may wait.
func runDaemon(ctx context.Context, config Config) error {
	lock, err := lockForAgent(ctx, config.DataDirectory)
	if err != nil {
		return fmt.Errorf("lock data directory %s: %w", config.DataDirectory, err)
	}
	defer lock.Close()
	if err := storeAgentKeys(config); err != nil {
		return err
	}
	listener, err := listenOnControlSocket(config.DataDirectory)
	if err != nil {
		return err
	}
	d := &daemon{started: make(chan struct{}), servicesStarted: make(chan struct{})}
	server := transport.NewServer(d.newHandler(), nil)
	defer server.Close()
	go func() { _ = server.Serve(listener) }() // It returns when the server is closed.

	telemetryServer, err := startTelemetry(config)
	if err != nil {
		return err
	}
	defer telemetryServer.Close()
	services, err := startRuntimeServices(ctx, &config)
	if err != nil {
		return err
	}
	defer services.Close()
	d.services = services
	close(d.servicesStarted)

	// The variable is unset, because a container runtime that a hook starts would wait for a notification of its own.
	if _, err := systemd.SdNotify(true, systemd.SdNotifyReady); err != nil {
		config.Logger.Warn("notify systemd", "error", err)
	}
	return d.runRobot(ctx, config)
}

// runRobot enrolls the robot, and then updates, activates and scrubs its images until ctx ends.
func (d *daemon) runRobot(ctx context.Context, config Config) error {
	enrolled, err := d.waitForEnrollment(ctx, config)
	if err != nil {
		return fmt.Errorf("enroll with a site token: %w", err)
	}
	if d.directories, err = config.applyReferences(enrolled.Enrollment, func() *store.Store { return d.robot.store }); err != nil {
		return err
	}
	instances, err := runtimes.NewInstanceMonitor(config.DataDirectory)
	if err != nil {
		return err
	}
	config.failureSources = append(config.failureSources, instances)
	if d.robot, err = d.waitForMove(ctx, config, enrolled); err != nil {
		return err
	}
	supervisor := activation.Supervisor{Options: config.Activation, Store: d.robot.store, Followed: config.Followed, Logger: config.Logger}
	supervisor.PublishHealth, supervisor.PublishImages = d.robot.coordinator.PublishHealth, d.robot.updater.PublishImages
	supervisor.ListDamagedInstances = instances.ListDamagedInstances
	supervisor.RefreshTag = func(ctx context.Context, tag protocol.Reference) error {
		_, err := d.robot.coordinator.Resolve(ctx, tag)
		return err
	}
	supervisor.Gate = permit.NewGate(permit.Config{
		Robot: enrolled.Enrollment.Robot, Site: d.robot.coordinator, Store: d.robot.store, RestartDuration: config.Activation.ComputeRestartDuration(), Logger: config.Logger,
	})
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	if config.SelfUpdate != (protocol.Reference{}) {
		installer := selfupdate.Installer{
			DataDirectory: config.DataDirectory, Store: d.robot.store, Restart: func() { cancel(selfupdate.ErrRestart) }, StartTime: time.Now(),
			HasLeader: func() bool { return d.robot.getStatus().SiteLeader != "" },
		}
		supervisor.StepFuncs = map[string]activation.StepFunc{config.SelfUpdate.String(): installer.RunStep}
		if err := installer.VerifyRunningBinary(ctx, config.SelfUpdate.String()); err != nil {
			config.Logger.Warn("compare the agent's binary with its image", "error", err)
		}
	}
	if err := errors.Join(supervisor.ConfigureStore(), d.robot.store.SetLimits(config.DiskLimits)); err != nil {
		return err
	}
	if err := recordDirectories(d.robot.store, d.directories); err != nil { // The agent must start on a read-only disk.
		config.Logger.Warn("record the published directories", "error", err)
	}
	if err := d.robot.updater.PublishImages(ctx); err != nil {
		return err
	}
	close(d.started)
	config.Logger.Info("agent started", "name", enrolled.Enrollment.Robot, "site", enrolled.Enrollment.Site, "addresses", d.robot.mesh.Addresses())
	return d.robot.runTask(ctx, func(ctx context.Context) error {
		go d.releaseIdleMemory(ctx)
		var group sync.WaitGroup
		defer group.Wait()
		group.Go(func() { supervisor.Run(ctx) })
		group.Go(func() { d.robot.maintainStore(ctx, config.Logger) })
		group.Go(func() { d.robot.keepSpaceFree(ctx, config.Logger) })
		group.Go(func() { d.robot.keepStoreSealed(ctx, config.Runtimes.Containerd.VerifiesOnAccess) })
		group.Go(func() { instances.Run(ctx, config.Logger) })
		group.Go(func() { d.robot.runtimes.WatchFailures(ctx, d.robot.updater.PublishImages) })
		for _, directory := range d.directories {
			group.Go(func() { directory.Run(ctx, d.robot.store) })
		}
		runScrubs(ctx, func() {
			for _, directory := range d.directories {
				directory.RequestVerification()
			}
			_, err := d.robot.store.Scrub(ctx)
			if err = errors.Join(err, d.robot.updater.RepairImages(ctx)); err != nil {
				config.Logger.Warn("scrub the store", "error", err)
			}
			d.robot.sealStore(ctx) // A cleared flag causes no event.
			if _, err := d.services.runtimes.VerifyImages(ctx); err != nil && ctx.Err() == nil {
				config.Logger.Warn("scrub the container runtimes", "error", err)
			}
		})
		if cause := context.Cause(ctx); errors.Is(cause, selfupdate.ErrRestart) {
			return cause
		}
		return nil
	})
}

// waitForEnrollment does not return a refusal: a service manager would restart the agent at a constant interval.
func (d *daemon) waitForEnrollment(ctx context.Context, config Config) (*identity, error) {
	delays, refusalDelays := backoff.NewExponentialBackOff(), backoff.NewExponentialBackOff()
	delays.MaxInterval = maxEnrollmentInterval
	for {
		enrolled, err := establishIdentity(ctx, config)
		isRefused := client.IsUntrusted(err) || (coordinator.IsRefusal(err) && config.TokenError == nil)
		if !isRefused && !isRegistryUnavailable(err) {
			return enrolled, err
		}
		config.Logger.Warn("enrollment failed and will be retried", "error", err)
		failure, delay := fmt.Errorf("enroll with a site token: %w", err), delays.NextBackOff()
		if isRefused {
			refusalDelays.MaxInterval = coordinator.GetMaxRefusalDelay(err)
			delay = min(refusalDelays.NextBackOff(), refusalDelays.MaxInterval)
			d.enrollmentRefusal.Store(&failure)
		}
		d.reportEnrollmentFailure(failure)
		err = waitWithSameToken(ctx, config, delay)
		if d.enrollmentRefusal.Store(nil); err != nil {
			return nil, err
		}
	}
}

// waitWithSameToken returns nil after delay, or errTokenChanged once config.LoadToken returns another valid token.
func waitWithSameToken(ctx context.Context, config Config, delay time.Duration) error {
	for ; delay > 0; delay -= tokenPollInterval {
		if err := notify.Sleep(ctx, min(delay, tokenPollInterval)); err != nil {
			return err
		}
		if config.LoadToken == nil {
			continue
		}
		if token, err := config.LoadToken(); err == nil && token != config.Registry.Token {
			return errTokenChanged
		}
	}
	return nil
}

// waitForMove builds the robot once no image of its former site is in use. The agent must not exit meanwhile, because containerd
// releases an image only through the running snapshotter.
func (d *daemon) waitForMove(ctx context.Context, config Config, enrolled *identity) (*robot, error) {
	delays := backoff.NewExponentialBackOff()
	delays.MaxInterval = maxEnrollmentInterval
	for {
		r, err := newRobot(ctx, config, enrolled, false)
		if !errors.Is(err, errFormerImageInUse) {
			return r, err
		}
		config.Logger.Warn("the robot waits before it joins its new site", "error", err)
		d.reportEnrollmentFailure(err)
		if err := notify.Sleep(ctx, delays.NextBackOff()); err != nil {
			return nil, err
		}
	}
}

func (d *daemon) reportEnrollmentFailure(err error) {
	d.enrollmentErr.Store(&err)
	d.enrollmentFailed.Broadcast()
}

// releaseIdleMemory returns the memory of each finished update to the kernel. The runtime would take minutes.
func (d *daemon) releaseIdleMemory(ctx context.Context) {
	for {
		for _, isBusy := range []bool{true, false} {
			// The following Sleep reports the end of ctx.
			_, _ = d.robot.coordinator.WaitUntil(ctx, func(snapshot coordinator.Snapshot) bool {
				return isBusy == (len(snapshot.View[0].Requests) > 0 || snapshot.Decision.IsDownloading)
			})
		}
		if notify.Sleep(ctx, memoryReleaseDelay) != nil {
			return
		}
		_ = d.robot.store.WaitForCollection() // A failure only makes the release early.
		debug.FreeOSMemory()
	}
}

// waitForRobot returns the robot once it has started, or the next failure to enroll. It does not wait for the retry of a refusal.
func (d *daemon) waitForRobot(ctx context.Context) (*robot, error) {
	if refusal := d.enrollmentRefusal.Load(); refusal != nil {
		return nil, *refusal
	}
	select {
	case <-d.started:
		return d.robot, nil
	case <-d.enrollmentFailed.Wait():
		return nil, *d.enrollmentErr.Load()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (d *daemon) newHandler() http.Handler {
	mux := http.NewServeMux()
	mux.Handle(statusRoute.Pattern(), statusRoute.NewHandler(d.serveStatus))
	mux.Handle(announceRoute.Pattern(), announceRoute.NewHandler(d.serveAnnouncement))
	mux.Handle(registerRoute.Pattern(), registerRoute.NewHandler(d.serveRegistration))
	mux.Handle(verifyRuntimesRoute.Pattern(), verifyRuntimesRoute.NewHandler(d.serveRuntimeVerification))
	mux.Handle(verifyDirectoriesRoute.Pattern(), verifyDirectoriesRoute.NewHandler(d.serveDirectoryVerification))
	pullOperation.registerRoute(mux, d)
	repairOperation.registerRoute(mux, d)
	loadOperation.registerRoute(mux, d)
	removeOperation.registerRoute(mux, d)
	removeDownloadsOperation.registerRoute(mux, d)
	return mux
}

func (d *daemon) serveStatus(ctx context.Context, _ protocol.Empty) (Status, error) {
	select {
	case <-d.started:
		status := d.robot.getStatus()
		status.Addresses, status.RuntimeFailures = d.robot.mesh.Addresses(), d.robot.runtimes.ListFailures(ctx)
		if d.services.names != nil {
			status.NameConflicts = d.services.names.DescribeConflicts(ctx)
		}
		return status, nil
	default:
	}
	if err := d.enrollmentErr.Load(); err != nil {
		return Status{StallReason: (*err).Error()}, nil
	}
	return Status{}, nil
}
