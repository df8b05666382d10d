package dockerimport

// Docker starts the containers that have a restart policy before it serves its socket, which a verification needs. So their policies are
// suspended in Docker's files before it starts, and each is resumed through its API once the container's image has passed.
// podman starts such containers from a unit, which can check them first. See journal/restart-policies.md.

import (
	"cmp"
	"context"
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
)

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
	containers, err := i.engine.listRestartedContainers(ctx)
	for _, container := range containers {
		if _, containerErr := i.checkContainerImage(ctx, container.ImageID, pointers); containerErr != nil {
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
	i.state.Store(i.state.Load().copyWith(func(current *state) { current.addVersions(i.findMissingVersions(ctx)) }))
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
		if hasHoldingTag(imageIDs, imageID) || slices.Contains(i.state.Load().UnknownImages, imageID) {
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
	version := record.selectVersion(pointer)
	err := i.config.Store.CheckNamedVersion(pointer.Owner, version)
	if version.IsZero() && errors.Is(err, store.ErrUnsigned) { // Without a required signature, it passes.
		err = errors.New("the version of its image is unknown, so its signature cannot be checked: create the container again")
	}
	return pointer.Owner, err
}

// markIrreparableImages lists the image of a suspended container as corrupt if it is a repaired inexact one, or if its record is lost.
// The activation hook then replaces the container.
func (i *Importer) markIrreparableImages() {
	i.importMutex.Lock()
	defer i.importMutex.Unlock()
	for _, path := range i.listSuspensions() {
		var suspended suspension
		_ = readPlainJSON(path, &suspended) // resumeContainers reports it.
		previous, reference := i.state.Load(), ""
		if record := previous.ReplacedImages[suspended.ImageID]; record.Condition == conditionInexact {
			reference = record.Reference
		} else if slices.Contains(previous.UnknownImages, suspended.ImageID) {
			reference = strings.TrimPrefix(suspended.ImageName, namePrefix)
		}
		if reference != "" && previous.CorruptImages[suspended.ImageID] == "" {
			i.recordFindings(func(current *state) { current.CorruptImages[suspended.ImageID] = reference })
		}
	}
}

func (i *Importer) listSuspensions() []string {
	if directory := i.engineDirectory.Load(); directory != nil {
		return ListSuspensions(*directory)
	}
	return nil
}

// resumeContainers resumes each container after its dependencies. It adds each that stays suspended to failures.
func (i *Importer) resumeContainers(ctx context.Context, pointers map[string]store.NamedPointer, failures failureMap) (err error) {
	isVisited := map[string]bool{}
	var visitContainer func(containerID string)
	visitContainer = func(containerID string) {
		if isVisited[containerID] {
			return
		}
		isVisited[containerID] = true
		engineDirectory := *i.engineDirectory.Load()
		path := getSuspensionPath(engineDirectory, containerID)
		var suspended suspension
		var owner string
		containerErr := readPlainJSON(path, &suspended)
		for _, dependencyID := range suspended.Dependencies {
			visitContainer(dependencyID)
		}
		if containerErr == nil {
			owner, containerErr = i.checkContainerImage(ctx, suspended.ImageID, pointers)
		}
		if dependencyID := suspended.findSuspendedDependency(engineDirectory); containerErr == nil && dependencyID != "" {
			containerErr = fmt.Errorf("it depends on the container %.12s", dependencyID)
		}
		if containerErr == nil {
			containerErr = i.resumeContainer(ctx, containerID, suspended, path)
		}
		if _, statErr := os.Stat(path); containerErr == nil || errors.Is(statErr, fs.ErrNotExist) { // Another process may have resumed or removed it.
			return
		}
		containerErr = fmt.Errorf("the restart policy of the container %.12s is suspended: %w", containerID, containerErr)
		if err = errors.Join(err, containerErr); owner != "" {
			_ = failures.addFailure(owner, containerErr)
		}
	}
	for _, path := range i.listSuspensions() {
		visitContainer(filepath.Base(filepath.Dir(path)))
	}
	return err
}

// resumeContainer tries the start once, as Docker does.
func (i *Importer) resumeContainer(ctx context.Context, containerID string, suspended suspension, path string) error {
	if err := i.engine.updateRestartPolicy(ctx, containerID, suspended.Policy); err != nil {
		return err
	}
	if suspended.NeedsStart {
		if err := i.engine.callEndpoint(ctx, http.MethodPost, "/containers/"+containerID+"/start", nil); ctx.Err() != nil {
			return ctx.Err()
		} else if err != nil {
			i.config.Logger.Warn("cannot start a container with a restart policy", "container", containerID, "error", err)
		}
	}
	return removeSuspension(path)
}
