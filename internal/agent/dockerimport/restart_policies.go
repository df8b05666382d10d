package dockerimport

// Docker starts the containers that have a restart policy before it serves its socket, which a verification needs. So their policies are
// suspended in Docker's files before it starts, and each is resumed through its API once the container's image has passed.
// podman starts such containers from a unit, which can check them first. See journal/restart-policies.md.

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/base/durable"
)

const (
	// engineDirectoryFile, in Config.Directory, has the path of the engine's directory.
	engineDirectoryFile = "engine-directory"
	// importMarkerFile, in the engine's directory, shows that it has imports even while the data directory is absent.
	importMarkerFile = "wisp-imports"
	// suspensionFile, in a container's directory, has its suspension. Docker deletes it with the container.
	suspensionFile = "wisp-restart-policy.json"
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
}

// storedContainer is part of Docker's config.v2.json.
type storedContainer struct {
	Image  string
	Config struct{ Image string }
	State  struct {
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

// SuspendRestartPolicies keeps the Docker with engineDirectory, which must not be running, from starting a container of an import.
// If importerDirectory has no records, every image below namePrefix counts as one.
func SuspendRestartPolicies(importerDirectory, engineDirectory string) (err error) {
	records, _ := readState(importerDirectory) // It returns an empty state after an error.
	lacksRecords := len(records.Images) == 0 && HasImports(engineDirectory)
	paths, _ := filepath.Glob(filepath.Join(engineDirectory, "containers/*/config.v2.json"))
	for _, path := range paths {
		var container storedContainer
		if readPlainJSON(path, &container) != nil { // Docker omits that container too.
			continue
		}
		if _, isImport := records.findRecord(container.Image); !isImport && (!lacksRecords || !strings.HasPrefix(container.Config.Image, namePrefix)) {
			continue
		}
		suspendErr := suspendRestartPolicy(filepath.Dir(path), container)
		for index := 0; suspendErr != nil && index < reserveFileCount; index++ {
			storage{DockerRootDir: engineDirectory}.releaseReserve()
			suspendErr = suspendRestartPolicy(filepath.Dir(path), container)
		}
		err = errors.Join(err, suspendErr)
	}
	return err
}

func readPlainJSON(path string, value any) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return json.Unmarshal(content, value)
}

// suspendRestartPolicy stores the policy before it removes it. It leaves a suspension that has not ended.
func suspendRestartPolicy(directory string, container storedContainer) error {
	path, hostConfig := filepath.Join(directory, "hostconfig.json"), map[string]json.RawMessage{}
	var policy restartPolicy
	if readPlainJSON(path, &hostConfig) != nil || json.Unmarshal(hostConfig["RestartPolicy"], &policy) != nil || policy.isNone() {
		return nil //nolint:nilerr // Docker finds no policy either.
	}

	var previous suspension
	_ = readPlainJSON(filepath.Join(directory, suspensionFile), &previous) // It exists if a resumption was interrupted before the start.
	content, err := json.Marshal(suspension{ImageID: container.Image, Policy: policy, NeedsStart: previous.NeedsStart || container.needsStart(policy)})
	if err == nil {
		err = durable.WriteFile(filepath.Join(directory, suspensionFile), content, 0o600)
	}
	if err == nil {
		hostConfig["RestartPolicy"] = json.RawMessage(`{"Name":"no","MaximumRetryCount":0}`)
		content, err = json.Marshal(hostConfig)
	}
	if err == nil {
		err = durable.WriteFile(path, content, 0o644)
	}
	return err
}

// ListSuspensions returns one path for each container in engineDirectory whose restart policy is suspended.
func ListSuspensions(engineDirectory string) []string {
	paths, _ := filepath.Glob(filepath.Join(engineDirectory, "containers/*", suspensionFile)) // It fails only for a malformed pattern.
	return paths
}

// ResumeRestartPolicies ends the suspension of each container whose image passes checkContainerImage, and starts it if Docker would have.
// It changes no record and no tag, so an agent may be running.
func (i *Importer) ResumeRestartPolicies(ctx context.Context) error {
	pointers, err := i.prepareContainerChecks(ctx)
	if err != nil {
		return err
	}
	return i.resumeContainers(ctx, pointers, failureMap{})
}

// CheckRestartedContainers applies checkContainerImage to each container that podman's unit starts at a boot. An agent may be running.
func (i *Importer) CheckRestartedContainers(ctx context.Context) error {
	pointers, err := i.prepareContainerChecks(ctx)
	if err != nil {
		return err
	}
	containers, err := i.engine.listAllContainers(ctx)
	for _, container := range containers {
		var details struct {
			HostConfig struct{ RestartPolicy restartPolicy }
		}
		containerErr := i.engine.callEndpoint(ctx, http.MethodGet, "/containers/"+container.ID+"/json", &details)
		if name := details.HostConfig.RestartPolicy.Name; name == "always" || name == "unless-stopped" {
			_, containerErr = i.checkContainerImage(ctx, container.ImageID, pointers)
		}
		if containerErr != nil {
			err = errors.Join(err, fmt.Errorf("the container %.12s must not start: %w", container.ID, containerErr))
		}
	}
	return err
}

// prepareContainerChecks verifies, in memory, the containers' images that are not yet verified, and returns the result of ListPointers.
func (i *Importer) prepareContainerChecks(ctx context.Context) (map[string]store.NamedPointer, error) {
	location, err := i.locateStorage(ctx)
	if err != nil {
		return nil, err
	}
	containers, err := i.engine.listAllContainers(ctx)
	if err != nil {
		return nil, err
	}
	pointers, _ := i.images.ListPointers(ctx) // The record of an omitted image has its version.
	reader := location.newStackReader()
	for _, container := range containers {
		record, found := i.state.Load().findRecord(container.ImageID)
		if !found || i.state.Load().CorruptImages[record.ID] != "" || !slices.Contains(i.listUnsafeImageIDs(listImages(pointers)), record.ID) {
			continue
		}
		var result findings
		if record.ContentDigest.IsZero() {
			result, err = i.inspectExport(ctx, record, location)
		} else {
			result, err = i.inspectImage(ctx, reader, location, record, nil)
		}
		if err == nil && result.condition == conditionIntact {
			record.MountID = i.getMountID()
			i.state.Store(i.state.Load().copyWith(func(current *state) { current.replaceRecord(record) }))
		}
	}
	return pointers, nil
}

// replaceRecord replaces the result of findRecord for the ID of record.
func (s *state) replaceRecord(record imageRecord) {
	if s.Images[record.getManifest()].ID == record.ID {
		s.Images[record.getManifest()] = record
	} else {
		s.ReplacedImages[record.ID] = record
	}
}

// checkContainerImage is checkNames for the image of an existing container. It accepts one that is no import. owner is the image's reference.
func (i *Importer) checkContainerImage(ctx context.Context, imageID string, pointers map[string]store.NamedPointer) (owner string, _ error) {
	record, found := i.state.Load().findRecord(imageID)
	if !found {
		imageIDs, err := i.engine.listTags(ctx)
		if hasHoldingTag(imageIDs, imageID) {
			err = errors.New("the record of its image is lost")
		}
		return "", err
	}

	pointer := pointers[record.Reference]
	pointer.Owner = cmp.Or(pointer.Owner, record.Reference)
	for _, name := range slices.Sorted(maps.Keys(pointers)) { // Several references can have one manifest.
		if active := pointers[name].Active; active.Manifest == record.getManifest() && pointer.Active.Manifest != active.Manifest && !pointers[name].IsVersionName {
			pointer = pointers[name]
		}
	}
	if record.Condition != conditionIntact || slices.Contains(i.listUnsafeImageIDs(listImages(pointers)), imageID) {
		return pointer.Owner, errors.New("the copy of its image is unverified or damaged")
	}
	// An unknown version, as of an old import of release 4, passes unless a signature is required.
	return pointer.Owner, i.config.Store.CheckNamedVersion(pointer.Owner, record.selectVersion(pointer))
}

// markSuspendedInexactImages lists each repaired inexact image of a suspended container as corrupt, so that the activation hook replaces it.
func (i *Importer) markSuspendedInexactImages() {
	i.importMutex.Lock()
	defer i.importMutex.Unlock()
	for _, path := range i.listSuspensions() {
		var suspended suspension
		_ = readPlainJSON(path, &suspended) // resumeContainers reports it.
		if record := i.state.Load().ReplacedImages[suspended.ImageID]; record.Condition == conditionInexact && i.state.Load().CorruptImages[record.ID] == "" {
			i.recordFindings(func(current *state) { current.CorruptImages[record.ID] = record.Reference })
		}
	}
}

func (i *Importer) listSuspensions() []string {
	if directory := i.engineDirectory.Load(); directory != nil {
		return ListSuspensions(*directory)
	}
	return nil
}

// resumeContainers adds each container that stays suspended to failures.
func (i *Importer) resumeContainers(ctx context.Context, pointers map[string]store.NamedPointer, failures failureMap) (err error) {
	for _, path := range i.listSuspensions() {
		var suspended suspension
		var owner string
		containerErr := readPlainJSON(path, &suspended)
		if containerErr == nil {
			owner, containerErr = i.checkContainerImage(ctx, suspended.ImageID, pointers)
		}
		containerID := filepath.Base(filepath.Dir(path))
		if containerErr == nil {
			containerErr = i.resumeContainer(ctx, containerID, suspended, path)
		}
		if _, statErr := os.Stat(path); containerErr == nil || errors.Is(statErr, fs.ErrNotExist) { // Another process may have resumed or removed it.
			continue
		}
		containerErr = fmt.Errorf("the restart policy of the container %.12s is suspended: %w", containerID, containerErr)
		if err = errors.Join(err, containerErr); owner != "" {
			_ = failures.addFailure(owner, containerErr)
		}
	}
	return err
}

// resumeContainer tries the start once, as Docker does.
func (i *Importer) resumeContainer(ctx context.Context, containerID string, suspended suspension, path string) error {
	if err := i.engine.postJSON(ctx, "/containers/"+containerID+"/update", map[string]any{"RestartPolicy": suspended.Policy}); err != nil {
		return err
	}
	if suspended.NeedsStart {
		if err := i.engine.callEndpoint(ctx, http.MethodPost, "/containers/"+containerID+"/start", nil); ctx.Err() != nil {
			return ctx.Err()
		} else if err != nil {
			i.config.Logger.Warn("cannot start a container with a restart policy", "container", containerID, "error", err)
		}
	}
	// Docker renames the file with the policy into this directory without a sync.
	return errors.Join(durable.SyncDirectory(filepath.Dir(path)), os.Remove(path), durable.SyncDirectory(filepath.Dir(path)))
}
