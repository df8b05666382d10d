package dockerimport

import (
	"context"
	"encoding/json"
	"net/http"
	"net/url"
	"path/filepath"
	"strings"
)

// MayHaveImportedContainers is false if no container of the podman with engineDirectory has an import. It needs no socket and no store.
func MayHaveImportedContainers(importerDirectory, engineDirectory string) bool {
	mayBeImport := newImportFilter(importerDirectory, engineDirectory)
	paths, _ := filepath.Glob(filepath.Join(engineDirectory, "*-containers/*containers.json")) // It fails only for a malformed pattern.
	for _, path := range paths {
		var containers []struct{ Image, Metadata string }
		if readPlainJSON(path, &containers) != nil {
			return true
		}
		for _, container := range containers {
			var metadata struct {
				ImageName string `json:"image-name"`
			}
			_ = json.Unmarshal([]byte(container.Metadata), &metadata) // A container of buildah has none.
			if mayBeImport("sha256:"+container.Image, metadata.ImageName) {
				return true
			}
		}
	}
	return false
}

// listRestartedContainers returns the containers that podman-restart.service starts. It uses the first filter if podman has that.
func (e engine) listRestartedContainers(ctx context.Context) (summaries []containerSummary, err error) {
	for _, filter := range []string{`{"should-start-on-boot":["true"]}`, `{"restart-policy":["always"]}`} {
		err = e.callEndpoint(ctx, http.MethodGet, "/containers/json?all=1&filters="+url.QueryEscape(filter), &summaries)
		if err == nil || !strings.Contains(err.Error(), "invalid filter") {
			break
		}
	}
	return summaries, err
}
