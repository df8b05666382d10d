package snapshotter

import (
	"context"
	"encoding/json"
	"syscall"

	containersapi "github.com/containerd/containerd/api/services/containers/v1"
	imagesapi "github.com/containerd/containerd/api/services/images/v1"
	snapshotsapi "github.com/containerd/containerd/api/services/snapshots/v1"
	tasksapi "github.com/containerd/containerd/api/services/tasks/v1"
	"google.golang.org/grpc/metadata"

	"github.com/wisp-registry/wisp/internal/agent/activation"
)

// NewRuntime returns a client of containerd, without contacting it.
func NewRuntime(options Options) (activation.Runtime, error) {
	connection, err := newConnection(options.Address)
	return &Service{options: options, containerd: connection}, err
}

func (s *Service) addNamespace(ctx context.Context) context.Context {
	return metadata.AppendToOutgoingContext(ctx, "containerd-namespace", s.options.Namespace)
}

// ListContainers implements activation.Runtime. It repeats a container for each possible name of its image.
func (s *Service) ListContainers(ctx context.Context) (containers []activation.Container, err error) {
	response, err := containersapi.NewContainersClient(s.containerd).List(s.addNamespace(ctx), &containersapi.ListContainersRequest{})
	for _, record := range response.GetContainers() {
		var spec struct{ Process struct{ Args []string } }
		_ = json.Unmarshal(record.GetSpec().GetValue(), &spec) // Without an OCI spec, the command is unknown.
		killTask := func(ctx context.Context) error {
			_, err := tasksapi.NewTasksClient(s.containerd).Kill(s.addNamespace(ctx), &tasksapi.KillRequest{ContainerID: record.GetID(), Signal: uint32(syscall.SIGKILL)})
			return err
		}
		for _, name := range s.listImageNames(s.addNamespace(ctx), record) {
			containers = append(containers, activation.Container{
				ID: record.GetID(), Image: name, Command: spec.Process.Args, CreationTime: record.GetCreatedAt().AsTime(), Kill: killTask,
			})
		}
	}
	return containers, err
}

// listImageNames returns the names from which container may have been created. Docker records none, but gives the container's
// snapshot its ID. The result is empty if the container has been removed.
func (s *Service) listImageNames(ctx context.Context, container *containersapi.Container) (names []string) {
	if container.GetImage() != "" {
		return []string{container.GetImage()}
	}
	var lowest *snapshotsapi.Info
	for key := container.GetID(); key != ""; key = lowest.GetParent() {
		response, err := snapshotsapi.NewSnapshotsClient(s.containerd).Stat(ctx, &snapshotsapi.StatSnapshotRequest{Snapshotter: pluginName, Key: key})
		if err != nil {
			return nil
		}
		lowest = response.GetInfo()
	}

	response, _ := imagesapi.NewImagesClient(s.containerd).List(ctx, &imagesapi.ListImagesRequest{}) // After a failure, no name is known.
	for _, record := range response.GetImages() {
		if formatSnapshotName(record.GetLabels()) == lowest.GetName() {
			names = append(names, record.GetName())
		}
	}
	return names
}
