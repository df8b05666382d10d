package runtimes_test

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"

	imagesapi "github.com/containerd/containerd/api/services/images/v1"
	"github.com/containerd/containerd/api/types"
	v1 "github.com/opencontainers/image-spec/specs-go/v1"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
)

func addDockerNamespace(ctx context.Context) context.Context {
	return metadata.AppendToOutgoingContext(ctx, "containerd-namespace", "moby")
}

// startContainerdStore starts containerd and an engine that keeps its images there: Docker with -containerd-store,
// and otherwise a dockerMock.
func (f *fixture) startContainerdStore() *engine {
	return f.startContainerdStoreIn("moby")
}

// startContainerdStoreIn is startContainerdStore for a namespace of containerd. Any other than moby gets a dockerMock.
func (f *fixture) startContainerdStoreIn(namespace string) *engine {
	f.startDaemon("containerd")
	f.prefixes["docker ctr"] = []string{"ctr", "--address", f.directory + "/containerd.sock", "--namespace", namespace}
	if *hasContainerdStore && namespace == "moby" {
		e := f.startDockerOnContainerd("overlayfs")
		f.prefixes["docker save"] = slices.Concat(f.prefixes["docker"], []string{"save", "--output"})
		return e
	}

	f.prefixes["docker save"] = slices.Concat(f.prefixes["docker ctr"], []string{"images", "export"})
	require.NoError(f.t, os.MkdirAll(f.directory+"/docker", 0o700))
	listener, err := net.Listen("unix", f.directory+"/docker.sock")
	require.NoError(f.t, err)
	server := &http.Server{Handler: dockerMock{f, imagesapi.NewImagesClient(f.dialContainerd()), namespace}}
	go func() { _ = server.Serve(listener) }() // It returns when the server is closed.
	f.t.Cleanup(func() { require.NoError(f.t, server.Close()) })
	return &engine{fixture: f, name: "docker", socketPath: listener.Addr().String()}
}

// dockerMock serves Docker's image endpoints with the calls to containerd that Docker 26 makes. ctr imports and
// exports archives with the same library.
type dockerMock struct {
	*fixture
	images    imagesapi.ImagesClient
	namespace string
}

func (m dockerMock) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	result, err := m.handleRequest(metadata.AppendToOutgoingContext(request.Context(), "containerd-namespace", m.namespace), request)
	if err == nil {
		err = json.NewEncoder(response).Encode(result)
	}
	if err != nil {
		http.Error(response, err.Error(), http.StatusInternalServerError)
	}
}

func (m dockerMock) handleRequest(ctx context.Context, request *http.Request) (any, error) {
	name := strings.TrimPrefix(request.URL.Path, "/images/")
	switch {
	case name == "/info":
		return map[string]any{"DockerRootDir": m.directory + "/docker", "Driver": "overlayfs", "DriverStatus": [][]string{{"driver-type", "io.containerd.snapshotter.v1"}}}, nil
	case name == "/containers/json":
		return nil, nil
	case name == "json":
		records, err := m.images.List(ctx, &imagesapi.ListImagesRequest{})
		var summaries []map[string]any
		for _, record := range records.GetImages() {
			summaries = append(summaries, map[string]any{"Id": record.GetTarget().GetDigest(), "RepoTags": []string{record.GetName()}})
		}
		return summaries, err
	case name == "load":
		command := m.newCommand("docker ctr", "images", "import", "--all-platforms", "-")
		command.Stdin, command.Stderr = request.Body, nil
		output, err := command.CombinedOutput()
		if err != nil {
			return nil, fmt.Errorf("%w: %s", err, output)
		}
		return map[string]string{"stream": string(output)}, nil
	case strings.HasSuffix(name, "/json"):
		return m.inspectImage(ctx, strings.TrimSuffix(name, "/json"))
	case request.Method == http.MethodDelete:
		return m.images.Delete(ctx, &imagesapi.DeleteImageRequest{Name: name, Sync: true})
	case strings.HasSuffix(name, "/tag"):
		return m.tagImage(ctx, strings.TrimSuffix(name, "/tag"), request.FormValue("repo")+":"+request.FormValue("tag"))
	}
	return nil, fmt.Errorf("unknown endpoint %s", request.URL.Path)
}

func (m dockerMock) findTarget(ctx context.Context, nameOrID string) (*types.Descriptor, error) {
	records, err := m.images.List(ctx, &imagesapi.ListImagesRequest{Filters: []string{fmt.Sprintf("name==%q", nameOrID), fmt.Sprintf("target.digest==%q", nameOrID)}})
	if err != nil {
		return nil, err
	}
	if len(records.GetImages()) == 0 {
		return nil, fmt.Errorf("no such image: %s", nameOrID)
	}
	return records.GetImages()[0].GetTarget(), nil
}

func (m dockerMock) tagImage(ctx context.Context, source, name string) (any, error) {
	target, err := m.findTarget(ctx, source)
	if err != nil {
		return nil, err
	}
	if _, err := m.inspectImage(ctx, source); err != nil { // Docker parses the config of the source.
		return nil, err
	}
	if _, err := m.images.Delete(ctx, &imagesapi.DeleteImageRequest{Name: name}); err != nil && status.Code(err) != codes.NotFound {
		return nil, err
	}
	return m.images.Create(ctx, &imagesapi.CreateImageRequest{Image: &imagesapi.Image{Name: name, Target: target}})
}

func (m dockerMock) inspectImage(ctx context.Context, name string) (any, error) {
	var manifest v1.Manifest
	var config v1.Image
	target, err := m.findTarget(ctx, name)
	if err == nil {
		err = m.readDocument(target.GetDigest(), &manifest)
	}
	if err == nil {
		err = m.readDocument(manifest.Config.Digest.String(), &config)
	}
	return map[string]any{"Id": target.GetDigest(), "RootFS": map[string]any{"Layers": config.RootFS.DiffIDs}}, err
}

func (m dockerMock) readDocument(blobDigest string, document any) error {
	content, err := m.newCommand("docker ctr", "content", "get", blobDigest).Output()
	if err != nil {
		return err
	}
	return json.Unmarshal(content, document)
}
