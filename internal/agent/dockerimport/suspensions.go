package dockerimport

// This file suspends restart policies in Docker's files, and restores them without a verification. restart_policies.go resumes them.

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/base/durable"
)

const (
	// engineDirectoryFile, in Config.Directory, has the path of the engine's directory.
	engineDirectoryFile = "engine-directory"
	// importMarkerFile, in the engine's directory, shows that it has imports even while the data directory is absent.
	importMarkerFile = "wisp-imports"
	// suspensionFile, in a container's directory, has its suspension. Docker deletes it with the container.
	suspensionFile = "wisp-restart-policy.json"
	hostConfigFile = "hostconfig.json"
)

type restartPolicy struct {
	Name              string
	MaximumRetryCount int
}

func (p restartPolicy) isNone() bool { return p.Name == "" || p.Name == "no" }

// suspension is what Docker would have done with a container.
type suspension struct {
	ImageID    string        `json:"image_id"`
	Policy     restartPolicy `json:"policy"`
	NeedsStart bool          `json:"needs_start"`
	// ImageName is the name from which the container was created.
	ImageName string `json:"image_name,omitempty"`
	// Dependencies has the IDs of the containers without which it cannot start.
	Dependencies []string `json:"dependencies,omitempty"`
}

// storedContainer is part of Docker's config.v2.json.
type storedContainer struct {
	ID, Name, Image string
	Config          struct{ Image string }
	State           struct {
		Running  bool
		ExitCode int
	}
	RestartCount                                 int
	HasBeenStartedBefore, HasBeenManuallyStopped bool
}

// needsStart repeats Docker's rule for its own start, at which a container that was running has failed.
func (c storedContainer) needsStart(policy restartPolicy) bool {
	switch policy.Name {
	case "unless-stopped":
		return c.HasBeenStartedBefore && !c.HasBeenManuallyStopped
	case "on-failure":
		hasRetries := policy.MaximumRetryCount == 0 || c.RestartCount < policy.MaximumRetryCount
		return c.HasBeenStartedBefore && hasRetries && (c.State.Running || c.State.ExitCode != 0)
	default:
		return c.HasBeenStartedBefore
	}
}

// recordEngineDirectory is for SuspendRestartPolicies, which otherwise has only the configured directory.
func (i *Importer) recordEngineDirectory(directory string) {
	if previous := i.engineDirectory.Swap(&directory); previous != nil && *previous == directory {
		return
	}
	_ = os.WriteFile(filepath.Join(directory, importMarkerFile), nil, 0o600)
	if ReadEngineDirectory(i.config.Directory) != directory {
		_ = durable.WriteFile(filepath.Join(i.config.Directory, engineDirectoryFile), []byte(directory), 0o600)
	}
}

// ReadEngineDirectory returns the engine's directory as an Importer with importerDirectory has last seen it, or "".
func ReadEngineDirectory(importerDirectory string) string {
	content, _ := os.ReadFile(filepath.Join(importerDirectory, engineDirectoryFile))
	return string(content)
}

// HasImports reports whether an Importer has used the engine with engineDirectory.
func HasImports(engineDirectory string) bool {
	_, err := os.Stat(filepath.Join(engineDirectory, importMarkerFile))
	return err == nil
}

// newImportFilter returns a function that reports whether a container of the engine with engineDirectory may have an import.
// If importerDirectory has no records, every image below namePrefix counts as one.
func newImportFilter(importerDirectory, engineDirectory string) func(imageID, imageName string) bool {
	records, _ := readState(importerDirectory) // It returns an empty state after an error.
	lacksRecords := len(records.Images) == 0 && HasImports(engineDirectory)
	return func(imageID, imageName string) bool {
		_, found := records.findRecord(imageID)
		return found || slices.Contains(records.UnknownImages, imageID) || (lacksRecords && strings.HasPrefix(imageName, namePrefix))
	}
}

// SuspendRestartPolicies keeps the Docker with engineDirectory, which must not be running, from starting a container of an import.
// It also suspends the containers that depend on a suspended one, because Docker would try to start them only once.
func SuspendRestartPolicies(importerDirectory, engineDirectory string) (err error) {
	var containers []storedContainer
	paths, _ := filepath.Glob(filepath.Join(engineDirectory, "containers/*/config.v2.json"))
	for _, path := range paths {
		var container storedContainer
		if readPlainJSON(path, &container) == nil { // Docker omits the others too.
			containers = append(containers, container)
		}
	}

	mayBeImport, isVisited := newImportFilter(importerDirectory, engineDirectory), map[string]bool{}
	var visitContainer func(storedContainer)
	visitContainer = func(container storedContainer) {
		if isVisited[container.ID] {
			return
		}
		isVisited[container.ID] = true
		directory := filepath.Join(engineDirectory, "containers", container.ID)
		suspended := suspension{ImageID: container.Image, ImageName: container.Config.Image}
		for _, dependency := range listDependencies(directory, containers) {
			visitContainer(dependency)
			suspended.Dependencies = append(suspended.Dependencies, dependency.ID)
		}
		if !mayBeImport(suspended.ImageID, suspended.ImageName) && suspended.findSuspendedDependency(engineDirectory) == "" {
			return
		}
		suspendErr := suspendRestartPolicy(directory, container, suspended)
		for index := 0; suspendErr != nil && index < reserveFileCount; index++ {
			storage{DockerRootDir: engineDirectory}.releaseReserve()
			suspendErr = suspendRestartPolicy(directory, container, suspended)
		}
		err = errors.Join(err, suspendErr)
	}
	for _, container := range containers {
		visitContainer(container)
	}
	return err
}

// listDependencies returns those of containers that must run before the container with directory can start.
func listDependencies(directory string, containers []storedContainer) []storedContainer {
	var hostConfig struct {
		Links                         []string
		NetworkMode, IpcMode, PidMode string
	}
	_ = readPlainJSON(filepath.Join(directory, hostConfigFile), &hostConfig) // Docker then finds no policy.
	var names []string
	for _, mode := range []string{hostConfig.NetworkMode, hostConfig.IpcMode, hostConfig.PidMode} {
		if name, found := strings.CutPrefix(mode, "container:"); found {
			names = append(names, name)
		}
	}
	if slices.Contains([]string{"", "default", "bridge"}, hostConfig.NetworkMode) { // In another network, a link is only an alias.
		for _, link := range hostConfig.Links {
			name, _, _ := strings.Cut(link, ":")
			names = append(names, name)
		}
	}

	var dependencies []storedContainer
	for _, name := range names {
		index := slices.IndexFunc(containers, func(other storedContainer) bool { return other.Name == "/"+strings.TrimPrefix(name, "/") })
		if index < 0 {
			index = slices.IndexFunc(containers, func(other storedContainer) bool { return name != "" && strings.HasPrefix(other.ID, name) })
		}
		if index >= 0 {
			dependencies = append(dependencies, containers[index])
		}
	}
	return dependencies
}

func getSuspensionPath(engineDirectory, containerID string) string {
	return filepath.Join(engineDirectory, "containers", containerID, suspensionFile)
}

// findSuspendedDependency returns the ID of a container, or "".
func (s suspension) findSuspendedDependency(engineDirectory string) string {
	for _, containerID := range s.Dependencies {
		if _, err := os.Stat(getSuspensionPath(engineDirectory, containerID)); err == nil {
			return containerID
		}
	}
	return ""
}

func readPlainJSON(path string, value any) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return json.Unmarshal(content, value)
}

// suspendRestartPolicy stores the policy before it removes it. It leaves a suspension that has not ended.
func suspendRestartPolicy(directory string, container storedContainer, suspended suspension) error {
	var hostConfig struct{ RestartPolicy restartPolicy }
	if readPlainJSON(filepath.Join(directory, hostConfigFile), &hostConfig) != nil || hostConfig.RestartPolicy.isNone() {
		return nil //nolint:nilerr // Docker finds no policy either.
	}

	var previous suspension
	_ = readPlainJSON(filepath.Join(directory, suspensionFile), &previous) // It exists if a resumption was interrupted before the start.
	suspended.Policy, suspended.NeedsStart = hostConfig.RestartPolicy, previous.NeedsStart || container.needsStart(hostConfig.RestartPolicy)
	content, err := json.Marshal(suspended)
	if err == nil {
		err = durable.WriteFile(filepath.Join(directory, suspensionFile), content, 0o600)
	}
	if err != nil {
		return err
	}
	return writeRestartPolicy(directory, restartPolicy{Name: "no"})
}

// writeRestartPolicy changes the container with directory. Docker must not be running.
func writeRestartPolicy(directory string, policy restartPolicy) (err error) {
	path, hostConfig := filepath.Join(directory, hostConfigFile), map[string]json.RawMessage{}
	if err := readPlainJSON(path, &hostConfig); err != nil {
		return err
	}
	if hostConfig["RestartPolicy"], err = json.Marshal(policy); err != nil {
		return err
	}
	content, err := json.Marshal(hostConfig)
	if err != nil {
		return err
	}
	return durable.WriteFile(path, content, 0o644)
}

func (e engine) updateRestartPolicy(ctx context.Context, containerID string, policy restartPolicy) error {
	return e.postJSON(ctx, "/containers/"+containerID+"/update", map[string]any{"RestartPolicy": policy})
}

// removeSuspension first syncs the policy, whose file Docker renames into the same directory without a sync.
func removeSuspension(path string) error {
	return errors.Join(durable.SyncDirectory(filepath.Dir(path)), os.Remove(path), durable.SyncDirectory(filepath.Dir(path)))
}

// RestoreRestartPolicies ends all suspensions, without a verification or a start, in a Docker that gets no further imports.
// It edits Docker's files if socketPath is empty, or if nothing listens there.
func RestoreRestartPolicies(ctx context.Context, engineDirectory, socketPath string) (err error) {
	for _, path := range ListSuspensions(engineDirectory) {
		var suspended suspension
		directory := filepath.Dir(path)
		restoreErr := readPlainJSON(path, &suspended)
		if restoreErr == nil && socketPath != "" {
			restoreErr = newEngine(socketPath).updateRestartPolicy(ctx, filepath.Base(directory), suspended.Policy)
		}
		isStopped := socketPath == "" || errors.Is(restoreErr, fs.ErrNotExist) || errors.Is(restoreErr, unix.ECONNREFUSED)
		if isStopped && !suspended.Policy.isNone() {
			restoreErr = writeRestartPolicy(directory, suspended.Policy)
		}
		if restoreErr == nil {
			restoreErr = removeSuspension(path)
		}
		if restoreErr != nil {
			err = errors.Join(err, fmt.Errorf("restore the restart policy of the container %.12s: %w", filepath.Base(directory), restoreErr))
		}
	}
	return errors.Join(err, os.RemoveAll(filepath.Join(engineDirectory, importMarkerFile)))
}

// ListSuspensions returns one path for each container in engineDirectory whose restart policy is suspended.
func ListSuspensions(engineDirectory string) []string {
	paths, _ := filepath.Glob(filepath.Join(engineDirectory, "containers/*", suspensionFile)) // It fails only for a malformed pattern.
	return paths
}
