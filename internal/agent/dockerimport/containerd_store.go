package dockerimport

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"

	imagesapi "github.com/containerd/containerd/api/services/images/v1"
	namespacesapi "github.com/containerd/containerd/api/services/namespaces/v1"
	v1 "github.com/opencontainers/image-spec/specs-go/v1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	"github.com/wisp-registry/wisp/internal/base/durable"
	"github.com/wisp-registry/wisp/internal/object"
)

const (
	defaultContainerdDirectory = "/var/lib/containerd"
	namespaceHeader            = "containerd-namespace"
	containerdBlobPath         = "io.containerd.content.v1.content/blobs/sha256"
)

// ErrStoreHidden reports that the agent cannot reach Docker's containerd image store. It could neither verify an import,
// nor keep --min-free, nor move a tag atomically.
var ErrStoreHidden = errors.New("the agent cannot see Docker's containerd image store")

// ContainerdStore locates the containerd that stores Docker's images. A field is empty if it is unknown.
type ContainerdStore struct {
	// Directory is containerd's root directory, as this process sees it.
	Directory string `json:"directory,omitempty"`
	// Address is the path of containerd's socket.
	Address string `json:"address,omitempty"`
	// namespace is Docker's. It is known if Address is.
	namespace string
}

// findContainerdStore fills the empty fields of configured, because Docker's API names none. The directory and the namespace
// are those that have the manifest of an import. imageIDs is the result of listTags. An ID is the digest of that manifest,
// and its salt makes it unique.
func findContainerdStore(ctx context.Context, configured ContainerdStore, imageIDs map[string]string) (ContainerdStore, error) {
	processes, directories := listContainerdProcesses(), []string{configured.Directory}
	if configured.Directory == "" {
		directories = []string{defaultContainerdDirectory}
		for _, process := range processes {
			directories = append(directories, process.root)
		}
	}

	for _, directory := range directories {
		found := ContainerdStore{Directory: directory, Address: configured.Address}
		imageID := found.findImport(imageIDs)
		if imageID == "" {
			continue
		}
		if index := slices.IndexFunc(processes, found.isServedBy); found.Address == "" && index >= 0 {
			found.Address = processes[index].findSocket()
		}
		var err error
		if found.Address != "" {
			found.namespace, err = found.findNamespace(ctx, imageID)
		}
		return found, err
	}
	return ContainerdStore{}, nil
}

// findImport returns the ID of an import whose manifest c has, or "".
func (c ContainerdStore) findImport(imageIDs map[string]string) string {
	for name, imageID := range imageIDs {
		if strings.HasPrefix(name, holdingRepository+":") && c.getBlobSize(imageID) > 0 {
			return imageID
		}
	}
	return ""
}

// findNamespace returns the namespace that has imageID. It is moby unless Docker is configured otherwise.
func (c ContainerdStore) findNamespace(ctx context.Context, imageID string) (name string, err error) {
	err = c.callAPI(ctx, func(ctx context.Context, connection *grpc.ClientConn) error {
		response, err := namespacesapi.NewNamespacesClient(connection).List(ctx, &namespacesapi.ListNamespacesRequest{})
		for _, namespace := range response.GetNamespaces() {
			ctx := metadata.NewOutgoingContext(ctx, metadata.Pairs(namespaceHeader, namespace.GetName()))
			if _, err := findTarget(ctx, imagesapi.NewImagesClient(connection), imageID); err == nil {
				name = namespace.GetName()
				return nil
			}
		}
		return errors.Join(fmt.Errorf("%w: the containerd at %s lists no image %s", ErrStoreHidden, c.Address, imageID), err)
	})
	return name, err
}

func (c ContainerdStore) isServedBy(process containerdProcess) bool {
	own, ownErr := os.Stat(c.Directory)
	served, servedErr := os.Stat(process.procDirectory + "/root" + process.root)
	return ownErr == nil && servedErr == nil && os.SameFile(own, served)
}

// locateStorage is getStorage for an engine that may have no import, in which case it loads and removes an empty image.
// It wraps ErrStoreHidden unless it has found all of a containerd store. It requires importMutex.
func (i *Importer) locateStorage(ctx context.Context) (storage, error) {
	location, err := i.engine.getStorage(ctx)
	if err == nil && location.usesContainerd() && location.containerd.Directory == "" {
		location, err = i.engine.probeStorage(ctx)
	}
	switch {
	case err != nil:
		return location, err
	case location.usesContainerd() && location.containerd.Directory == "":
		return location, fmt.Errorf("%w: set --docker-containerd-directory to containerd's root directory", ErrStoreHidden)
	case location.usesContainerd() && location.containerd.Address == "":
		return location, fmt.Errorf("%w: set --docker-containerd-address to containerd's socket", ErrStoreHidden)
	}
	i.imageDirectory.Store(new(location.getImageDirectory()))
	i.recordEngineDirectory(location.DockerRootDir)
	return location, nil
}

func (e engine) probeStorage(ctx context.Context) (storage, error) {
	const name = holdingRepository + ":probe"
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	err := e.loadArchive(ctx, func(output io.Writer) error {
		return newImageArchive(output).finishImage(name, "linux/"+runtime.GOARCH, []byte(`{"comment": "`+rand.Text()+`"}`))
	})
	if err != nil {
		return storage{}, err
	}
	location, err := e.getStorage(ctx)
	return location, errors.Join(err, e.removeTag(ctx, name))
}

// callAPI runs call with a connection to containerd, in Docker's namespace.
func (c ContainerdStore) callAPI(ctx context.Context, call func(context.Context, *grpc.ClientConn) error) error {
	connection, err := grpc.NewClient("unix:"+c.Address, grpc.WithTransportCredentials(insecure.NewCredentials()))
	if err != nil {
		return err
	}
	defer connection.Close()
	ctx, cancel := context.WithTimeout(metadata.AppendToOutgoingContext(ctx, namespaceHeader, c.namespace), responseTimeout)
	defer cancel()
	return call(ctx, connection)
}

func (c ContainerdStore) getBlobPath(blobDigest string) string {
	return filepath.Join(c.Directory, containerdBlobPath, strings.TrimPrefix(blobDigest, "sha256:"))
}

// getBlobSize returns 0 if the blob is absent.
func (c ContainerdStore) getBlobSize(blobDigest string) int64 {
	if info, err := os.Stat(c.getBlobPath(blobDigest)); err == nil {
		return info.Size()
	}
	return 0
}

// readBlob fails unless the disk has the content of blobDigest.
func (c ContainerdStore) readBlob(blobDigest string) ([]byte, error) {
	content, err := durable.ReadUncached(c.getBlobPath(blobDigest))
	if actual := object.ComputeDigest(content).String(); err == nil && actual != blobDigest {
		return nil, fmt.Errorf("containerd's blob %s has the digest %s", blobDigest, actual)
	}
	return content, err
}

func (c ContainerdStore) readManifest(imageID string) (image v1.Manifest, err error) {
	content, err := c.readBlob(imageID)
	if err == nil {
		err = json.Unmarshal(content, &image)
	}
	return image, err
}

// listLayerBlobs returns the archives of layers. found is false if c is unknown or lacks one of them, which containerd
// collects once only updates of release 2 use the layer.
func (c ContainerdStore) listLayerBlobs(layers []layerRecord) (blobs []object.Info, found bool) {
	if c.Directory == "" {
		return nil, false
	}
	for _, layer := range layers {
		blobs = append(blobs, object.Info{Digest: layer.DiffID, Size: c.getBlobSize(layer.DiffID.String())})
	}
	return blobs, !slices.ContainsFunc(blobs, func(blob object.Info) bool { return blob.Size == 0 })
}

// isSavable reports whether "docker save" finds the archive of each layer of record.
func (c ContainerdStore) isSavable(record imageRecord) bool {
	image, _ := c.readManifest(record.ID) // An unreadable manifest lists no layer.
	blobs, found := c.listLayerBlobs(record.Layers)
	return found && slices.EqualFunc(image.Layers, blobs, func(listed v1.Descriptor, blob object.Info) bool {
		return listed.Digest.String() == blob.Digest.String()
	})
}
