package dockerimport

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	leasesapi "github.com/containerd/containerd/api/services/leases/v1"
	"github.com/opencontainers/go-digest"
	"github.com/opencontainers/image-spec/identity"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
)

// layerIngestPattern matches containerd's name for the partial file of a member that startLayer has written.
var layerIngestPattern = regexp.MustCompile(`^tar-layer-\d+-\d+\.tar$`)

// releaseInterruptedLoads frees the partial archives and snapshots that Docker's containerd store would keep for a day.
// A failure only leaves less space. It requires importMutex, so that no import is running.
func (i *Importer) releaseInterruptedLoads(ctx context.Context, root containerdRoot) {
	if root == "" {
		return
	}
	var diffIDs []digest.Digest
	for _, layer := range i.state.Load().UnfinishedLayers {
		diffIDs = append(diffIDs, digest.Digest(layer.DiffID.String()))
	}
	err := root.deleteLeases(ctx, func(resource *leasesapi.Resource) bool {
		id := resource.GetID()
		return layerIngestPattern.MatchString(id) ||
			len(diffIDs) > 0 && (id == diffIDs[len(diffIDs)-1].String() || strings.HasSuffix(id, identity.ChainID(diffIDs).String()))
	})
	if err != nil {
		i.config.Logger.Warn("cannot release containerd's leases of interrupted imports", "error", err)
	}
}

// deleteLeases deletes each of Docker's expiring leases that has a selected resource, and waits for containerd's collection.
func (r containerdRoot) deleteLeases(ctx context.Context, isSelected func(*leasesapi.Resource) bool) error {
	connection, err := r.newConnection()
	if err != nil {
		return err
	}
	defer connection.Close()
	ctx, cancel := context.WithTimeout(metadata.AppendToOutgoingContext(ctx, "containerd-namespace", "moby"), responseTimeout)
	defer cancel()

	client := leasesapi.NewLeasesClient(connection)
	leases, err := client.List(ctx, &leasesapi.ListRequest{Filters: []string{`labels."containerd.io/gc.expire"`}})
	for _, lease := range leases.GetLeases() {
		resources, _ := client.ListResources(ctx, &leasesapi.ListResourcesRequest{ID: lease.GetID()}) // Its owner may have deleted it.
		if slices.ContainsFunc(resources.GetResources(), isSelected) {
			_, deleteErr := client.Delete(ctx, &leasesapi.DeleteRequest{ID: lease.GetID(), Sync: true})
			err = errors.Join(err, deleteErr)
		}
	}
	return err
}

func (r containerdRoot) newConnection() (*grpc.ClientConn, error) {
	for _, process := range listContainerdProcesses() {
		if process.root != r {
			continue
		}
		if path := process.findSocket(); path != "" {
			return grpc.NewClient("unix:"+path, grpc.WithTransportCredentials(insecure.NewCredentials()))
		}
	}
	return nil, fmt.Errorf("cannot find the socket of the containerd that uses %s", r)
}
