package agent

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/wisp-registry/wisp/internal/agent/dockerimport"
	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/base/durable"
	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/protocol"
)

const (
	// importerConfigFile, in an importer's directory, has the dockerimport.Config of the latest agent.
	importerConfigFile  = "config.json"
	failurePollInterval = time.Second
)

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

func (r runtimeSet) verifyImages(ctx context.Context, request RuntimeVerification) (report RuntimeReport) {
	var failure error
	for _, runtime := range r {
		if request.IsBeforeStart {
			failure = errors.Join(failure, runtime.VerifyBeforeStart(ctx))
			continue
		}
		repairedCount, err := runtime.VerifyImages(ctx)
		report.RepairedCount, failure = report.RepairedCount+repairedCount, errors.Join(failure, err)
	}
	if failure != nil {
		report.Failure = failure.Error()
	}
	return report
}

// listFailures returns one reason for each reference whose image any runtime cannot start.
func (r runtimeSet) listFailures(ctx context.Context) map[string]string {
	reasons := map[string]string{}
	for _, runtime := range r {
		maps.Copy(reasons, runtime.ListFailures(ctx))
	}
	return reasons
}

// watchFailures calls publish after each change of listFailures, until ctx ends.
func (r runtimeSet) watchFailures(ctx context.Context, publish func(context.Context) error) {
	var published map[string]string
	for len(r) > 0 && notify.Sleep(ctx, failurePollInterval) == nil {
		if reasons := r.listFailures(ctx); !maps.Equal(reasons, published) && publish(ctx) == nil {
			published = reasons
		}
	}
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

	var importers runtimeSet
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
	return importers.verifyImages(ctx, request), nil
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
		return d.services.runtimes.verifyImages(ctx, request), nil
	case <-ctx.Done():
		return RuntimeReport{}, ctx.Err()
	}
}
