package agent

// This file serves the units of Docker and podman, so that a restart policy starts no unverified import.

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"

	"github.com/wisp-registry/wisp/internal/agent/dockerimport"
	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/base/durable"
)

// defaultDockerSocketPath is for an engine whose socket is no longer recorded.
const defaultDockerSocketPath = "/run/docker.sock"

func (c Command) isEngineDisabled(name string) bool {
	_, err := os.Stat(filepath.Join(c.DataDirectory, name, importerDisabledFile))
	return err == nil
}

// listKnownDirectories returns the recorded and the configured directory of the engine name.
func (c Command) listKnownDirectories(name, configuredDirectory string) []string {
	directories := slices.Compact([]string{dockerimport.ReadEngineDirectory(filepath.Join(c.DataDirectory, name)), configuredDirectory})
	return slices.DeleteFunc(directories, func(directory string) bool { return directory == "" })
}

// listEngineDirectories returns those of listKnownDirectories in which the engine name may have imports.
func (c Command) listEngineDirectories(name, configuredDirectory string) []string {
	return slices.DeleteFunc(c.listKnownDirectories(name, configuredDirectory), func(directory string) bool {
		return c.isEngineDisabled(name) || (!mayUseEngine(c.DataDirectory, name) && !dockerimport.HasImports(directory))
	})
}

// SuspendRestartPolicies must precede Docker's start. configuredDirectory is Docker's data-root.
// If the agent no longer uses Docker, it restores the policies instead.
func (c Command) SuspendRestartPolicies(ctx context.Context, configuredDirectory string) (err error) {
	if c.isEngineDisabled("docker") {
		if err := c.restoreRestartPolicies(ctx, configuredDirectory, ""); err != nil { // Docker must start all the same.
			slog.Warn("restore the restart policies", "error", err)
		}
		return nil
	}
	for _, directory := range c.listEngineDirectories("docker", configuredDirectory) {
		err = errors.Join(err, dockerimport.SuspendRestartPolicies(filepath.Join(c.DataDirectory, "docker"), directory))
	}
	return err
}

// RestoreRestartPolicies must precede the removal of the drop-ins. Docker may be running.
func (c Command) RestoreRestartPolicies(ctx context.Context, configuredDirectory string) error {
	config := dockerimport.Config{SocketPath: defaultDockerSocketPath}
	_ = durable.ReadJSON(filepath.Join(c.DataDirectory, "docker", importerConfigFile), &config) // The data disk may be absent.
	return c.restoreRestartPolicies(ctx, configuredDirectory, config.SocketPath)
}

func (c Command) restoreRestartPolicies(ctx context.Context, configuredDirectory, socketPath string) (err error) {
	for _, directory := range c.listKnownDirectories("docker", configuredDirectory) {
		err = errors.Join(err, dockerimport.RestoreRestartPolicies(ctx, directory, socketPath))
	}
	return err
}

// ResumeRestartPolicies must follow Docker's start. A running agent later resumes the containers that this refuses.
func (c Command) ResumeRestartPolicies(ctx context.Context, configuredDirectory string) error {
	hasSuspensions := func(directory string) bool { return len(dockerimport.ListSuspensions(directory)) > 0 }
	if !slices.ContainsFunc(c.listEngineDirectories("docker", configuredDirectory), hasSuspensions) {
		return nil
	}
	return c.checkContainers(ctx, "docker", (*dockerimport.Importer).ResumeRestartPolicies)
}

// CheckRestartedContainers fails if podman's restart policies would start an import that must not start.
func (c Command) CheckRestartedContainers(ctx context.Context, configuredDirectory string) error {
	hasContainers := func(directory string) bool {
		return dockerimport.MayHaveImportedContainers(filepath.Join(c.DataDirectory, "podman"), directory)
	}
	// Release 4 does not record podman's directory, which may differ from configuredDirectory.
	isDirectoryUnknown := mayUseEngine(c.DataDirectory, "podman") && dockerimport.ReadEngineDirectory(filepath.Join(c.DataDirectory, "podman")) == ""
	if !isDirectoryUnknown && !slices.ContainsFunc(c.listEngineDirectories("podman", configuredDirectory), hasContainers) {
		return nil
	}
	return c.checkContainers(ctx, "podman", (*dockerimport.Importer).CheckRestartedContainers)
}

// checkContainers first shares the agent's verification. check runs in this process, because the agent may be of an earlier release.
func (c Command) checkContainers(ctx context.Context, name string, check func(*dockerimport.Importer, context.Context) error) error {
	imageStore, err := store.OpenExisting(c.DataDirectory)
	if err != nil {
		return fmt.Errorf("no container of an import into %s can be verified: %w", name, err)
	}
	if report, err := c.VerifyRuntimes(ctx, RuntimeVerification{IsBeforeStart: true}); err != nil || report.Failure != "" {
		slog.Warn("verify the engines' names", "error", err, "failure", report.Failure) // That need not concern the containers.
	}
	importer, err := openImporter(c.DataDirectory, name, imageStore)
	if err != nil {
		return err
	}
	return check(importer, ctx)
}
