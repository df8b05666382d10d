// Package reference reads the root filesystems that containerd and podman give to a container. It runs private
// instances of both, with their overlay drivers, and needs root.
package reference

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/containerd/containerd/v2/core/mount"
	"github.com/google/go-containerregistry/pkg/name"
	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/tarball"
	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/base/treediff"
)

const containerdConfig = `version = 2
disabled_plugins = ["io.containerd.grpc.v1.cri", "io.containerd.internal.v1.opt"]
`

// WritePodmanConfig writes a file into directory, and returns the environment variable that selects it. It keeps podman's
// locks in its --tmpdir. By default all instances share one segment of /dev/shm, and of two that create it together, one fails.
func WritePodmanConfig(directory string) (variable string, err error) {
	path := filepath.Join(directory, "containers.conf")
	return "CONTAINERS_CONF=" + path, os.WriteFile(path, []byte("[engine]\nlock_type = \"file\"\n"), 0o600)
}

// ErrRefused reports that a runtime does not accept an image.
var ErrRefused = errors.New("the runtime refuses the image")

// Runtimes holds the state of both runtimes. It is not safe for concurrent use.
type Runtimes struct {
	// runDirectory has a short path, as sockets and podman's run root need.
	directory, runDirectory string
	containerd              *exec.Cmd
	podmanVariable          string
	imageCount              int
}

// Start starts containerd. Both runtimes keep their images in a new subdirectory of parentDirectory until Close.
func Start(ctx context.Context, parentDirectory string) (_ *Runtimes, err error) {
	r := &Runtimes{}
	if r.directory, err = os.MkdirTemp(parentDirectory, "reference"); err == nil {
		r.directory, err = filepath.Abs(r.directory)
	}
	if err == nil {
		r.runDirectory, err = os.MkdirTemp("/tmp", "reference")
	}
	if err == nil {
		r.podmanVariable, err = WritePodmanConfig(r.directory)
	}
	if err == nil {
		err = r.startContainerd(ctx)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("start containerd: %w", err), r.Close())
	}
	return r, nil
}

func (r *Runtimes) startContainerd(ctx context.Context) error {
	configPath := r.directory + "/containerd.toml"
	if err := os.WriteFile(configPath, []byte(containerdConfig), 0o600); err != nil {
		return err
	}
	daemon := exec.Command("containerd", "--config", configPath, "--root", r.directory+"/containerd", "--state", r.runDirectory+"/state", "--address", r.runDirectory+"/socket")
	if err := daemon.Start(); err != nil {
		return err
	}
	r.containerd = daemon

	ctx, cancel := context.WithTimeout(ctx, 2*time.Minute)
	defer cancel()
	for {
		if _, err := runCommand(ctx, nil, r.getCtrArguments("version")); err == nil || notify.Sleep(ctx, 50*time.Millisecond) != nil {
			return err
		}
	}
}

// Close stops containerd and removes all images.
func (r *Runtimes) Close() (err error) {
	if r.containerd != nil {
		err = r.containerd.Process.Kill()
		_ = r.containerd.Wait() // It reports the signal.
	}
	for _, directory := range []string{r.directory, r.runDirectory} {
		if directory != "" {
			err = errors.Join(err, mount.UnmountRecursive(directory, unix.MNT_DETACH), os.RemoveAll(directory))
		}
	}
	return err
}

func (r *Runtimes) getCtrArguments(arguments ...string) []string {
	return slices.Concat([]string{"ctr", "--address", r.runDirectory + "/socket"}, arguments)
}

func (r *Runtimes) getPodmanArguments(arguments ...string) []string {
	return slices.Concat([]string{
		"env", r.podmanVariable,
		"podman", "--root", r.directory + "/podman", "--runroot", r.runDirectory + "/run", "--tmpdir", r.runDirectory + "/tmp", "--storage-driver", "overlay",
		"--network-config-dir", r.runDirectory + "/networks", "--cgroup-manager", "cgroupfs", "--events-backend", "none", "--runtime", "runc",
	}, arguments)
}

// ReadContainerdTree returns the tree of image under containerd's overlayfs snapshotter.
func (r *Runtimes) ReadContainerdTree(ctx context.Context, image v1.Image) (treediff.Tree, error) {
	imageName, err := r.loadImage(ctx, image, r.getCtrArguments("images", "import", "-"))
	if err != nil {
		return nil, err
	}
	mountPoint, err := os.MkdirTemp(r.directory, "mount")
	if err != nil {
		return nil, err
	}
	if _, err := runCommand(ctx, nil, r.getCtrArguments("images", "mount", "--rw", imageName, mountPoint)); err != nil {
		return nil, err
	}
	return readMountedTree(mountPoint)
}

// ReadPodmanTree returns the tree of image under podman's overlay driver.
func (r *Runtimes) ReadPodmanTree(ctx context.Context, image v1.Image) (treediff.Tree, error) {
	imageName, err := r.loadImage(ctx, image, r.getPodmanArguments("load"))
	if err != nil {
		return nil, err
	}
	mountPoint, err := runCommand(ctx, nil, r.getPodmanArguments("image", "mount", imageName))
	if err != nil {
		return nil, err
	}
	return readMountedTree(mountPoint)
}

func readMountedTree(mountPoint string) (treediff.Tree, error) {
	tree, err := treediff.ReadOverlayTree(mountPoint)
	return tree, errors.Join(err, unix.Unmount(mountPoint, unix.MNT_DETACH))
}

// loadImage passes image, under a new name, to the standard input of the command arguments.
func (r *Runtimes) loadImage(ctx context.Context, image v1.Image, arguments []string) (imageName string, err error) {
	r.imageCount++
	imageName = "reference.invalid/image:" + strconv.Itoa(r.imageCount)
	tag, err := name.NewTag(imageName)
	if err != nil {
		return "", err
	}

	reader, writer := io.Pipe()
	defer reader.Close()
	go func() { writer.CloseWithError(tarball.Write(tag, image, writer)) }()
	if _, err := runCommand(ctx, reader, arguments); err != nil {
		return "", fmt.Errorf("%w: %w", ErrRefused, err)
	}
	return imageName, nil
}

func runCommand(ctx context.Context, input io.Reader, arguments []string) (string, error) {
	var diagnostics bytes.Buffer
	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	command.Stdin, command.Stderr = input, &diagnostics
	output, err := command.Output()
	if err != nil {
		return "", fmt.Errorf("%s: %w: %s", arguments[0], errors.Join(context.Cause(ctx), err), bytes.TrimSpace(diagnostics.Bytes()))
	}
	return strings.TrimSpace(string(output)), nil
}
