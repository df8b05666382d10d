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

// importerConfigFile, in an importer's directory, has the dockerimport.Config of the latest agent.
const importerConfigFile = "config.json"

var verifyRuntimesRoute = protocol.NewRoute[RuntimeVerification, RuntimeReport]("agent/verify-runtimes", "")

// RuntimeVerification selects the copies to verify. The zero value rehashes all.
type RuntimeVerification struct {
	// IsBeforeStart selects only the active images that have not been verified since the boot.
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
	if request.IsBeforeStart {
		err = enabled.VerifyBeforeStart(ctx)
	} else {
		report.RepairedCount, err = enabled.VerifyImages(ctx)
	}
	if err != nil {
		report.Failure = err.Error()
	}
	return report
}

// VerifyRuntimes rehashes and repairs the copies in the engines of the running agent, or else of the latest one.
func (c Command) VerifyRuntimes(ctx context.Context, request RuntimeVerification) (RuntimeReport, error) {
	if !slices.ContainsFunc(engineNames, func(name string) bool { return hasEntry(c.DataDirectory, filepath.Join(name, importerConfigFile)) }) {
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
	imageStore, err := store.OpenExisting(c.DataDirectory)
	if err != nil {
		return RuntimeReport{}, err
	}

	var importers runtimes.Set
	for _, name := range engineNames {
		config := dockerimport.Config{Directory: filepath.Join(c.DataDirectory, name), Store: imageStore, Logger: slog.With("engine", name)}
		err := durable.ReadJSON(filepath.Join(config.Directory, importerConfigFile), &config)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if err != nil {
			return RuntimeReport{}, fmt.Errorf("find the socket of %s: %w", name, err)
		}
		importer, err := dockerimport.New(config)
		if err != nil {
			return RuntimeReport{}, err
		}
		importers = append(importers, importer)
	}
	return verifyRuntimeCopies(ctx, importers, request), nil
}

// recordImporterConfig tells VerifyRuntimes whether an engine is in use, and where it is.
func recordImporterConfig(config dockerimport.Config) error {
	path := filepath.Join(config.Directory, importerConfigFile)
	if config.SocketPath == "" {
		return os.RemoveAll(path)
	}
	return errors.Join(durable.MakeDirectory(config.Directory, 0o700), durable.WriteJSON(path, config, 0o600))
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
