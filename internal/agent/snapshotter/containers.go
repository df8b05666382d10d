package snapshotter

import (
	"context"
	"encoding/json"
	"syscall"

	containersapi "github.com/containerd/containerd/api/services/containers/v1"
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

// ListContainers implements activation.Runtime.
func (s *Service) ListContainers(ctx context.Context) (containers []activation.Container, err error) {
	response, err := containersapi.NewContainersClient(s.containerd).List(s.addNamespace(ctx), &containersapi.ListContainersRequest{})
	for _, record := range response.GetContainers() {
		var spec struct{ Process struct{ Args []string } }
		_ = json.Unmarshal(record.GetSpec().GetValue(), &spec) // Without an OCI spec, the command is unknown.
		containers = append(containers, activation.Container{
			ID: record.GetID(), Image: record.GetImage(), Command: spec.Process.Args, CreationTime: record.GetCreatedAt().AsTime(),
			Kill: func(ctx context.Context) error {
				_, err := tasksapi.NewTasksClient(s.containerd).Kill(s.addNamespace(ctx), &tasksapi.KillRequest{ContainerID: record.GetID(), Signal: uint32(syscall.SIGKILL)})
				return err
			},
		})
	}
	return containers, err
}
