package snapshotter

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	introspectionapi "github.com/containerd/containerd/api/services/introspection/v1"
	"google.golang.org/grpc/codes"
	cri "k8s.io/cri-api/pkg/apis/runtime/v1"
)

// snapshotterDirectoryPrefix starts the name of the directory that CRI reports for a snapshotter that exports none.
const snapshotterDirectoryPrefix = "io.containerd.snapshotter.v1."

// checkCRISnapshotter fails if containerd's CRI plugin creates containers with other snapshotters, which refuse the
// registered images. containerd 2 does not show that setting, but every version reports the snapshotter's directory.
func (s *Service) checkCRISnapshotter(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	response, err := cri.NewImageServiceClient(s.containerd).ImageFsInfo(ctx, &cri.ImageFsInfoRequest{})
	if len(response.GetImageFilesystems()) == 0 {
		return ignoreCode(err, codes.Unimplemented)
	}

	directory := response.GetImageFilesystems()[0].GetFsId().GetMountpoint()
	name := strings.TrimPrefix(filepath.Base(directory), snapshotterDirectoryPrefix)
	if name == pluginName {
		s.linkImageFilesystem(directory)
		return nil
	}
	if s.isExportedDirectory(ctx, directory) || s.hasCRIRuntimeHandler(ctx) {
		return nil
	}
	return fmt.Errorf(`containerd's CRI plugin uses the snapshotter %q: set snapshotter = %q, which containerd 2 reads from [plugins."io.containerd.cri.v1.images"]`, name, pluginName)
}

// linkImageFilesystem makes the directory that CRI reports lead to the snapshots. containerd does not create it, and a kubelet that
// cannot measure it evicts no pod. The kubelet logs the consequence of a failure.
func (s *Service) linkImageFilesystem(directory string) {
	if _, err := os.Stat(directory); errors.Is(err, fs.ErrNotExist) {
		_ = os.Remove(directory) // It may lead to a former data directory.
		_ = os.Symlink(s.snapshotter.directory, directory)
	}
}

// isExportedDirectory reports whether directory is the root in the exports of the proxy plugin.
func (s *Service) isExportedDirectory(ctx context.Context, directory string) bool {
	request := &introspectionapi.PluginsRequest{Filters: []string{"type==io.containerd.snapshotter.v1,id==" + pluginName}}
	response, _ := introspectionapi.NewIntrospectionClient(s.containerd).Plugins(ctx, request) // The next poll repeats a failed call.
	return len(response.GetPlugins()) == 1 && response.GetPlugins()[0].GetExports()["root"] == directory
}

// hasCRIRuntimeHandler reports whether an entry of the CRI plugin's runtimes table selects this snapshotter.
func (s *Service) hasCRIRuntimeHandler(ctx context.Context) bool {
	var config struct {
		Containerd struct {
			Runtimes map[string]struct{ Snapshotter string }
		}
	}
	response, _ := cri.NewRuntimeServiceClient(s.containerd).Status(ctx, &cri.StatusRequest{Verbose: true}) // The next poll repeats a failed call.
	_ = json.Unmarshal([]byte(response.GetInfo()["config"]), &config)
	for _, runtime := range config.Containerd.Runtimes {
		if runtime.Snapshotter == pluginName {
			return true
		}
	}
	return false
}
