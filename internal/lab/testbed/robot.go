package testbed

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/base/durable"
	"github.com/wisp-registry/wisp/internal/base/immutable"
	"github.com/wisp-registry/wisp/internal/base/treediff"
	"github.com/wisp-registry/wisp/internal/lab/link"
)

const (
	// readinessPollInterval is the resolution of WaitForImage.
	readinessPollInterval = 50 * time.Millisecond
	// timestampGranularity is how long after a change another one might leave a modification time unchanged.
	timestampGranularity = time.Second
	cloneConcurrency     = 4
)

// ErrInactive means that a robot's agent is not running or is paused.
var ErrInactive = errors.New("the agent is not active")

// Robot is a host that runs an agent.
type Robot struct{ *Process }

// Status is the JSON output of "wisp status".
type Status struct {
	IsSiteLeader bool    `json:"is_site_leader"`
	PeerCount    int     `json:"peer_count"`
	Images       []Image `json:"images"`
}

// Image is a ready image.
type Image struct {
	Reference string `json:"reference"`
	Tag
}

// ConnectTo gives a stopped robot a new address on lan. It keeps its token and its data.
func (r *Robot) ConnectTo(lan *link.LAN) (err error) {
	if r.Host, err = lan.AddHost(); err == nil {
		r.SetFlag("--listen", netip.AddrPortFrom(r.Host.Address(), agentPort).String())
	}
	return err
}

// GetStatus runs "wisp status".
func (r *Robot) GetStatus(ctx context.Context) (Status, error) {
	return RunJSON[Status](ctx, r.Client, "status")
}

// WaitForImage returns within 50 ms after the robot's store lists expected as
// ready. It starts no process, and reads the store only after its state changed.
// The error wraps ErrInactive if the agent is, or becomes, inactive first.
func (r *Robot) WaitForImage(ctx context.Context, expected Image) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var lastRead time.Time
	var lastResult error
	return WaitUntil(ctx, readinessPollInterval, func() error {
		if !r.IsActive() {
			cancel(fmt.Errorf("%s: %w", r.Name, ErrInactive))
			return ErrInactive
		}
		info, err := os.Stat(store.GetStatePath(r.DataDirectory))
		if err != nil {
			return err
		}
		if lastRead.Sub(info.ModTime()) < timestampGranularity {
			lastRead = time.Now()
			lastResult = r.checkStoredImage(ctx, expected)
		}
		return lastResult
	})
}

func (r *Robot) checkStoredImage(ctx context.Context, expected Image) error {
	imageStore, err := store.OpenExisting(r.DataDirectory)
	if err != nil {
		return err
	}
	images, err := imageStore.ListImages(ctx)
	if err != nil {
		return err
	}
	isExpected := func(image store.Image) bool {
		return Image{image.Reference, Tag{image.Version.String(), image.Sequence}} == expected
	}
	if !slices.ContainsFunc(images, isExpected) {
		return fmt.Errorf("%s does not have %s at sequence %d", r.Name, expected.Reference, expected.Sequence)
	}
	return nil
}

// ReadMountedTree runs "wisp mount", reads the tree and runs "wisp unmount". The
// mount is in a private mount namespace, so it cannot outlive the call.
func (r *Robot) ReadMountedTree(ctx context.Context, reference string) (tree treediff.Tree, err error) {
	mountPoint := r.testbed.getPath("mounts", r.Name)
	if err := os.MkdirAll(mountPoint, 0o755); err != nil {
		return nil, err
	}
	err = r.Host.Run(func() error {
		if err := enterPrivateMountNamespace(); err != nil {
			return fmt.Errorf("create mount namespace: %w", err)
		}
		if _, err := r.runOnCurrentThread(ctx, "mount", reference, mountPoint); err != nil {
			return err
		}
		var readError error
		tree, readError = treediff.ReadTree(mountPoint)
		_, err := r.runOnCurrentThread(ctx, "unmount", mountPoint)
		return errors.Join(readError, err)
	})
	return tree, err
}

func enterPrivateMountNamespace() error {
	if err := unix.Unshare(unix.CLONE_NEWNS); err != nil {
		return err
	}
	return unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, "")
}

// SeedRobots gives the image to robots that have never been started, without
// using their uplinks: it pulls once in the data center and hardlinks the objects.
// The robots share those inodes, so corrupting one in place corrupts it for all.
func (t *Testbed) SeedRobots(ctx context.Context, reference string, robots []*Robot) (err error) {
	directory := t.config.SeedDirectory
	if directory == "" {
		if directory, err = os.MkdirTemp(t.config.Directory, "seed"); err != nil {
			return err
		}
		defer immutable.RemoveAll(directory)
	}
	if _, err := os.Stat(store.GetStatePath(directory)); err != nil {
		if _, err := t.Admin.RunCommand(ctx, "pull", reference, "--data-dir", directory); err != nil {
			return err
		}
	}
	source, err := store.OpenExisting(directory)
	if err != nil {
		return err
	}
	err = RunForEach(ctx, cloneConcurrency, robots, func(ctx context.Context, robot *Robot) error {
		_, err := source.Clone(ctx, robot.DataDirectory)
		return err
	})
	return errors.Join(err, durable.SyncFilesystem(directory))
}

// GetDigest returns the digest of the ready image of reference, or "".
func (s Status) GetDigest(reference string) string {
	if index := slices.IndexFunc(s.Images, func(image Image) bool { return image.Reference == reference }); index >= 0 {
		return s.Images[index].Digest
	}
	return ""
}
