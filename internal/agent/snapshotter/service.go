// Package snapshotter lets containerd start stored images without copying them. It serves a proxy snapshotter,
// and keeps a containerd image record for the active image of each reference. See docs/reference/runtimes.md.
package snapshotter

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	snapshotsapi "github.com/containerd/containerd/api/services/snapshots/v1"
	"github.com/containerd/containerd/v2/contrib/snapshotservice"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/wisp-registry/wisp/internal/agent/rootfs"
	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/base/durable"
)

// DirectoryName is the snapshotter's entry in the data directory.
const DirectoryName = "containerd"

const (
	// pluginName is the snapshotter's name in containerd's proxy_plugins table.
	pluginName          = "wisp"
	pollInterval        = time.Second
	pollsPerDockerCheck = 5
	maxSocketPathLength = 107
	// refreshTimeout limits how long a hung containerd delays the end of an update.
	refreshTimeout = 2 * time.Second
)

// Options selects a containerd daemon.
type Options struct {
	// Address is the path of containerd's socket.
	Address string
	// Namespace receives the image records.
	Namespace string
	// VerifiesOnAccess is as in rootfs.MountOptions.
	VerifiesOnAccess bool
}

// Service is a running snapshotter. Stopping it does not affect running containers.
type Service struct {
	options     Options
	snapshotter *snapshotter
	members     *store.MemberView
	server      *grpc.Server
	containerd  *grpc.ClientConn
	cancel      context.CancelFunc
	tasks       sync.WaitGroup
	// refreshRequests starts a poll, which then closes the received channel.
	refreshRequests chan chan struct{}
	// registrationMutex keeps an older active image from overwriting the record of a newer one.
	registrationMutex sync.Mutex
	measuredImages    map[string]measuredImage
	// needsAnnouncement requests announceRecords.
	needsAnnouncement atomic.Bool
	// docker is nil outside of dockerNamespace.
	docker     *dockerMonitor
	latestPoll atomic.Pointer[pollResult]
}

// Start serves the snapshotter of dataDirectory, whose lock the caller must hold. containerd may start later.
// followed is the argument of store.NewMemberView.
func Start(ctx context.Context, dataDirectory string, options Options, followed []string, logger *slog.Logger) (_ *Service, err error) {
	if userID := os.Geteuid(); userID != 0 {
		return nil, fmt.Errorf("it needs root, but the user ID is %d", userID)
	}
	directory, err := filepath.Abs(filepath.Join(dataDirectory, DirectoryName))
	if err != nil {
		return nil, err
	}
	s := &Service{options: options, server: grpc.NewServer(grpc.WaitForHandlers(true)), measuredImages: map[string]measuredImage{}}
	if s.snapshotter, err = openSnapshotter(ctx, dataDirectory, directory); err != nil {
		return nil, err
	}
	s.snapshotter.verifiesOnAccess = options.VerifiesOnAccess
	s.members, s.refreshRequests = store.NewMemberView(s.snapshotter.store, followed), make(chan chan struct{})
	s.latestPoll.Store(&pollResult{endTime: time.Now()})
	s.containerd, err = newConnection(options.Address)
	if err != nil {
		return nil, errors.Join(err, s.snapshotter.Close())
	}
	ctx, s.cancel = context.WithCancel(ctx)
	listener, err := listenOnSocket(filepath.Join(directory, "snapshotter.sock"))
	if err != nil {
		return nil, errors.Join(err, s.Close())
	}
	if options.Namespace == dockerNamespace {
		s.docker = newDockerMonitor(ctx, s.snapshotter, options.Address)
	}
	if err := s.snapshotter.updateRetainedVersions(ctx); err != nil {
		logger.Warn("release the versions of removed snapshots", "error", err)
	}
	if err := s.snapshotter.bindSnapshots(ctx); err != nil {
		logger.Warn("record the platforms of release 2's snapshots", "error", err)
	}
	snapshotsapi.RegisterSnapshotsServer(s.server, snapshotservice.FromSnapshotter(s.snapshotter))
	s.tasks.Go(func() { _ = s.server.Serve(flaggingListener{listener, &s.needsAnnouncement}) }) // It returns when the server is stopped.
	s.tasks.Go(func() { s.followActiveImages(ctx, logger) })
	return s, nil
}

func newConnection(address string) (*grpc.ClientConn, error) {
	return grpc.NewClient("unix:"+address, grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff: backoff.Config{BaseDelay: pollInterval, Multiplier: 1, MaxDelay: pollInterval}, MinConnectTimeout: time.Minute,
		}))
}

func openSnapshotter(ctx context.Context, dataDirectory, directory string) (_ *snapshotter, err error) {
	s := &snapshotter{directory: directory, mountStamps: map[string]string{}, verifications: map[string]verification{}}
	if s.store, err = store.Open(dataDirectory); err != nil {
		return nil, err
	}
	if s.manager, err = rootfs.NewManager(dataDirectory); err != nil {
		return nil, err
	}
	// This mode restricts the socket and the mounted images to root.
	if err := durable.MakeDirectory(directory, 0o700); err != nil {
		return nil, err
	}
	return s, s.openDatabase(ctx)
}

func listenOnSocket(path string) (net.Listener, error) {
	if len(path) > maxSocketPathLength {
		return nil, fmt.Errorf("socket path %s exceeds %d bytes: use a shorter data directory", path, maxSocketPathLength)
	}
	if err := os.RemoveAll(path); err != nil {
		return nil, err
	}
	return net.Listen("unix", path)
}

// followActiveImages logs a failure only when it differs from the previous result.
func (s *Service) followActiveImages(ctx context.Context, logger *slog.Logger) {
	var previousErr, dockerErr error
	s.needsAnnouncement.Store(true)
	for pollCount := 0; ; pollCount++ {
		done := make(chan struct{})
		select {
		case <-ctx.Done():
			return
		case done = <-s.refreshRequests:
		case <-time.After(pollInterval):
		}

		result := pollResult{referenceErrs: map[string]error{}}
		_, err := s.registerImages(ctx, func(target) bool { return true }, result.referenceErrs)
		switch s.options.Namespace {
		case criNamespace:
			result.commonErr = s.checkCRISnapshotter(ctx)
		case dockerNamespace:
			if pollCount%pollsPerDockerCheck == 0 {
				dockerErr = s.docker.checkProcesses()
			}
			result.commonErr = dockerErr
		}
		result.endTime = time.Now()
		s.latestPoll.Store(&result)
		close(done)

		err = cmp.Or(err, result.commonErr)
		if s.options.Namespace == criNamespace && s.needsAnnouncement.Swap(false) {
			if announceErr := s.announceRecords(ctx); announceErr != nil {
				s.needsAnnouncement.Store(true)
				err = cmp.Or(err, announceErr)
			}
		}
		if err != nil && ctx.Err() == nil && err.Error() != fmt.Sprint(previousErr) {
			logger.Warn("image registration failed and will be retried", "error", err)
		}
		previousErr = err
	}
}

// PrepareImage calls setReady, and registers the image if that has activated it. The snapshotter needs no copy.
func (s *Service) PrepareImage(_ context.Context, _ store.Image, setReady func() error) error {
	defer s.RefreshImages()
	return setReady()
}

// VerifyImages repairs nothing, because containers read the store, and each poll verifies containerd's documents.
func (s *Service) VerifyImages(context.Context) (repairedCount int, err error) { return 0, nil }

// RefreshImages registers the active images now, and waits at most refreshTimeout for that. A failure is logged and retried.
func (s *Service) RefreshImages() {
	done, timeout := make(chan struct{}), time.After(refreshTimeout)
	select {
	case s.refreshRequests <- done:
	case <-timeout:
		return
	}

	select {
	case <-done:
	case <-timeout:
	}
}

// Close stops the service and leaves its mounts in place.
func (s *Service) Close() error {
	s.cancel()
	s.server.Stop()
	s.tasks.Wait()
	if s.docker != nil {
		_ = s.docker.checkProcesses() // It records a daemon that has just started.
	}
	return errors.Join(s.containerd.Close(), s.snapshotter.Close())
}
