package dockerimport

import (
	"context"
	"net/http"
	"time"

	"github.com/wisp-registry/wisp/internal/agent/activation"
)

// NewRuntime returns a client of the engine at socketPath, without contacting it.
func NewRuntime(socketPath string) activation.Runtime { return newEngine(socketPath) }

type containerSummary struct{ ID, ImageID string }

// listAllContainers includes those that are not running, which a user may start again.
func (e engine) listAllContainers(ctx context.Context) (summaries []containerSummary, err error) {
	err = e.callEndpoint(ctx, http.MethodGet, "/containers/json?all=1", &summaries)
	return summaries, err
}

// ListContainers implements activation.Runtime.
func (i *Importer) ListContainers(ctx context.Context) ([]activation.Container, error) {
	return i.engine.ListContainers(ctx)
}

// ListContainers implements activation.Runtime.
func (e engine) ListContainers(ctx context.Context) (containers []activation.Container, err error) {
	var summaries []containerSummary
	err = e.callEndpoint(ctx, http.MethodGet, "/containers/json", &summaries)
	for _, summary := range summaries {
		var details struct {
			Created time.Time
			Config  struct {
				Image string
				Cmd   []string
			}
		}
		path := "/containers/" + summary.ID
		if e.callEndpoint(ctx, http.MethodGet, path+"/json", &details) != nil {
			continue // The container has been removed.
		}
		containers = append(containers, activation.Container{
			ID: summary.ID, Image: details.Config.Image, Command: details.Config.Cmd, CreationTime: details.Created,
			Kill: func(ctx context.Context) error { return e.callEndpoint(ctx, http.MethodPost, path+"/kill", nil) },
		})
	}
	return containers, err
}
