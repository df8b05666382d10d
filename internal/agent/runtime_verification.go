package agent

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"

	"github.com/wisp-registry/wisp/internal/agent/dockerimport"
	"github.com/wisp-registry/wisp/internal/agent/runtimes"
	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/base/durable"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// The latest agent leaves one of these in an importer's directory, unless its disk was full.
const (
	// importerConfigFile has the dockerimport.Config.
	importerConfigFile = "config.json"
	// importerDisabledFile is empty, and means that the engine is no longer in use.
	importerDisabledFile = "disabled"
)

var errNoRuntime = errors.New("there is no container runtime to check: the agent needs docker_address, podman_address or, while it runs, containerd_address")

var verifyRuntimesRoute = protocol.NewRoute[RuntimeVerification, RuntimeReport]("agent/verify-runtimes", "")

// RuntimeVerification selects the copies to verify. The zero value rehashes all.
type RuntimeVerification struct {
	// IsBeforeStart selects Runtime.VerifyBeforeStart.
	IsBeforeStart bool `cbor:"1,keyasint,omitempty"`
}

// RuntimeReport is the result of verifying the copies that container runtimes keep.
type RuntimeReport struct {
	RepairedCount int `cbor:"1,keyasint"`
	// Failure describes the copies that remain damaged or unverified, or is empty.
	Failure string `cbor:"2,keyasint,omitempty"`
}

func verifyRuntimeCopies(ctx context.Context, enabled runtimes.Set, request RuntimeVerification) (report RuntimeReport) {
	var err error
	switch {
	case !request.IsBeforeStart:
		report.RepairedCount, err = enabled.VerifyImages(ctx)
	case len(enabled) == 0:
		err = errNoRuntime
	default:
		err = enabled.VerifyBeforeStart(ctx)
	}
	if err != nil {
		report.Failure = err.Error()
	}
	return report
}

// VerifyRuntimes rehashes and repairs the copies in the engines of the running agent, or else of the latest one.
func (c Command) VerifyRuntimes(ctx context.Context, request RuntimeVerification) (RuntimeReport, error) {
	imageStore, err := store.OpenExisting(c.DataDirectory)
	if err != nil {
		return RuntimeReport{}, err
	}
	if !request.IsBeforeStart && !slices.ContainsFunc(engineNames, func(name string) bool { return mayUseEngine(c.DataDirectory, name) }) {
		return RuntimeReport{}, nil
	}
	lock, err := lockDataDirectory(ctx, c.DataDirectory)
	if errors.Is(err, errAgentRunning) {
		return callAgent(ctx, c.DataDirectory, verifyRuntimesRoute, request)
	}
	if err != nil {
		return RuntimeReport{}, err
	}
	defer lock.Close()

	var importers runtimes.Set
	for _, name := range engineNames {
		if !mayUseEngine(c.DataDirectory, name) {
			continue
		}
		importer, err := openImporter(c.DataDirectory, name, imageStore)
		if err != nil {
			return RuntimeReport{}, err
		}
		importers = append(importers, importer)
	}
	return verifyRuntimeCopies(ctx, importers, request), nil
}

// mayUseEngine is false only if no agent has imported into the engine, or the latest one has recorded that it does not.
func mayUseEngine(dataDirectory, name string) bool {
	_, disabledErr := os.Stat(filepath.Join(dataDirectory, name, importerDisabledFile))
	return mayHaveEntry(dataDirectory, filepath.Join(name, importerConfigFile)) || (mayHaveEntry(dataDirectory, name) && disabledErr != nil)
}

// openImporter returns the importer of the latest agent for the engine name.
func openImporter(dataDirectory, name string, imageStore *store.Store) (*dockerimport.Importer, error) {
	config := dockerimport.Config{Directory: filepath.Join(dataDirectory, name), Store: imageStore, Logger: slog.With("engine", name)}
	if err := durable.ReadJSON(filepath.Join(config.Directory, importerConfigFile), &config); err != nil {
		return nil, fmt.Errorf("find the socket of %s, which an agent records if its disk has space: %w", name, err)
	}
	return dockerimport.New(config)
}

// recordImporterConfig tells VerifyRuntimes whether an engine is in use, and where it is.
func recordImporterConfig(config dockerimport.Config) error {
	path := filepath.Join(config.Directory, importerConfigFile)
	disabledPath := filepath.Join(config.Directory, importerDisabledFile)
	if config.SocketPath == "" {
		if err := errors.Join(os.RemoveAll(path), os.WriteFile(disabledPath, nil, 0o600)); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return nil
	}
	return errors.Join(os.RemoveAll(disabledPath), durable.MakeDirectory(config.Directory, 0o700), durable.WriteJSON(path, config, 0o600))
}

// serveRuntimeVerification needs no enrollment, and so no network.
func (d *daemon) serveRuntimeVerification(ctx context.Context, request RuntimeVerification) (RuntimeReport, error) {
	select {
	case <-d.servicesStarted:
		return verifyRuntimeCopies(ctx, d.services.runtimes, request), nil
	case <-ctx.Done():
		return RuntimeReport{}, ctx.Err()
	}
}
