package rootfs

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/moby/sys/signal"
	"github.com/moby/sys/user"
	imagespec "github.com/opencontainers/image-spec/specs-go/v1"
	"github.com/opencontainers/runtime-spec/specs-go"
	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/agent/store"
)

const (
	defaultPath = "/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin"
	// maxAccountFileSize limits /etc/passwd and /etc/group.
	maxAccountFileSize = 16 << 20
)

// imageConfig is the part of an image config that describes the process.
type imageConfig struct {
	imagespec.ImageConfig
	// Healthcheck is Docker's extension.
	Healthcheck healthCheck
	stopSignal  syscall.Signal
}

type healthCheck struct {
	Test                           []string
	Interval, Timeout, StartPeriod time.Duration
	Retries                        int
}

func (m *Manager) loadImageConfig(ctx context.Context, image store.Image) (imageConfig, error) {
	data, err := m.loadConfig(ctx, image)
	if err != nil {
		return imageConfig{}, err
	}
	var document struct{ Config imageConfig }
	if err := json.Unmarshal(data, &document); err != nil && len(data) > 0 {
		return imageConfig{}, fmt.Errorf("parse image config: %w", err)
	}

	config := document.Config
	if config.stopSignal, err = signal.ParseSignal(cmp.Or(config.StopSignal, "SIGTERM")); err != nil {
		slog.Warn("using SIGTERM in place of the image's StopSignal", "error", err)
		config.stopSignal = unix.SIGTERM
	}
	if slices.Equal(config.Entrypoint, []string{""}) { // As in Docker, this value clears the Entrypoint of a base image.
		config.Entrypoint = nil
	}
	return config, nil
}

// buildProcess combines the image's config and options. It resolves user names in the tree at mountPoint.
func buildProcess(mountPoint string, config imageConfig, options RunOptions) (*specs.Process, error) {
	arguments := buildArguments(config, options)
	if len(arguments) == 0 {
		return nil, errors.New("the image has no Entrypoint or Cmd: specify a command after \"--\"")
	}
	account, err := resolveAccount(mountPoint, cmp.Or(options.User, config.User), options.AddedGroups)
	if err != nil {
		return nil, err
	}
	capabilities, capabilitiesErr := selectCapabilities(options)
	limits, limitsErr := parseResourceLimits(options.ResourceLimits)
	if err := errors.Join(capabilitiesErr, limitsErr); err != nil {
		return nil, err
	}

	defaults := []string{"PATH=" + defaultPath, "HOME=" + account.Home}
	if options.HasTerminal {
		defaults = append(defaults, "TERM=xterm")
	}
	process := &specs.Process{
		Terminal: options.HasTerminal,
		User:     specs.User{UID: uint32(account.Uid), GID: uint32(account.Gid)},
		Args:     arguments,
		Env:      MergeEnvironment(slices.Concat(defaults, config.Env, options.Environment)),
		Cwd:      path.Join("/", cmp.Or(options.WorkingDirectory, config.WorkingDir)),
		Rlimits:  limits,
		// execve clears the permitted and effective sets unless the user is root.
		Capabilities: &specs.LinuxCapabilities{Bounding: capabilities, Permitted: capabilities, Effective: capabilities},
	}
	// The primary group is also supplementary, so that a setgid program cannot drop it.
	for _, groupID := range append([]int{account.Gid}, account.Sgids...) {
		process.User.AdditionalGids = append(process.User.AdditionalGids, uint32(groupID))
	}
	return process, nil
}

func buildArguments(config imageConfig, options RunOptions) []string {
	switch {
	case options.Entrypoint != nil:
		return slices.Concat(options.Entrypoint, options.Command)
	case len(options.Command) > 0:
		return slices.Concat(config.Entrypoint, options.Command)
	default:
		return slices.Concat(config.Entrypoint, config.Cmd)
	}
}

// MergeEnvironment keeps the last value of each variable. As in Docker and containerd, a name without "=" removes it.
func MergeEnvironment(variables []string) []string {
	var merged []string
	indexesByName := map[string]int{}
	for _, variable := range variables {
		name, _, _ := strings.Cut(variable, "=")
		if index, found := indexesByName[name]; found {
			merged[index] = variable
		} else {
			indexesByName[name] = len(merged)
			merged = append(merged, variable)
		}
	}
	return slices.DeleteFunc(merged, func(variable string) bool {
		return strings.Index(variable, "=") <= 0 || strings.ContainsRune(variable, 0) // execve cannot pass a NUL.
	})
}

func resolveAccount(mountPoint, userName string, addedGroups []string) (*user.ExecUser, error) {
	root, err := os.Open(mountPoint)
	if err != nil {
		return nil, err
	}
	defer root.Close()
	users, err := readAccountFile(root, "/etc/passwd")
	if err != nil {
		return nil, err
	}
	groups, err := readAccountFile(root, "/etc/group")
	if err != nil {
		return nil, err
	}

	account, err := user.GetExecUser(userName, &user.ExecUser{Home: "/"}, bytes.NewReader(users), bytes.NewReader(groups))
	if err != nil {
		return nil, fmt.Errorf("resolve user %q in the image: %w", userName, err)
	}
	addedIDs, err := user.GetAdditionalGroups(addedGroups, bytes.NewReader(groups))
	if err != nil {
		return nil, fmt.Errorf("resolve groups %q in the image: %w", addedGroups, err)
	}
	account.Sgids = append(account.Sgids, addedIDs...)
	return account, nil
}

// readAccountFile resolves symlinks as the container does, relative to root. An absent file is empty.
func readAccountFile(root *os.File, name string) ([]byte, error) {
	descriptor, err := 0, error(unix.EAGAIN)
	for errors.Is(err, unix.EAGAIN) { // A concurrent rename or mount anywhere interrupts the resolution of "..".
		descriptor, err = unix.Openat2(int(root.Fd()), name, &unix.OpenHow{
			Flags: unix.O_RDONLY | unix.O_CLOEXEC | unix.O_NONBLOCK, Resolve: unix.RESOLVE_IN_ROOT,
		})
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, fmt.Errorf("open %s: %w", name, err)
	}
	file := os.NewFile(uintptr(descriptor), name)
	defer file.Close()
	content, err := io.ReadAll(io.LimitReader(file, maxAccountFileSize+1))
	if len(content) > maxAccountFileSize {
		return nil, fmt.Errorf("%s exceeds the limit of %d bytes", name, maxAccountFileSize)
	}
	return content, err
}
