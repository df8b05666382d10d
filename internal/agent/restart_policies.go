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
)

// listEngineDirectories returns those of the recorded and the configured directory in which the engine name may have imports.
func (c Command) listEngineDirectories(name, configuredDirectory string) []string {
	importerDirectory := filepath.Join(c.DataDirectory, name)
	if _, err := os.Stat(filepath.Join(importerDirectory, importerDisabledFile)); err == nil {
		return nil
	}
	directories := slices.Compact([]string{dockerimport.ReadEngineDirectory(importerDirectory), configuredDirectory})
	return slices.DeleteFunc(directories, func(directory string) bool {
		return directory == "" || (!mayUseEngine(c.DataDirectory, name) && !dockerimport.HasImports(directory))
	})
}

// SuspendRestartPolicies must precede Docker's start. configuredDirectory is Docker's data-root.
func (c Command) SuspendRestartPolicies(configuredDirectory string) (err error) {
	for _, directory := range c.listEngineDirectories("docker", configuredDirectory) {
		err = errors.Join(err, dockerimport.SuspendRestartPolicies(filepath.Join(c.DataDirectory, "docker"), directory))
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
	if len(c.listEngineDirectories("podman", configuredDirectory)) == 0 {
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
