package dockerimport

import (
	"context"
	"errors"
	"regexp"
	"slices"
	"strings"

	leasesapi "github.com/containerd/containerd/api/services/leases/v1"
	"google.golang.org/grpc"
)

// layerIngestPattern matches containerd's name for the partial file of a member that startLayer has written.
var layerIngestPattern = regexp.MustCompile(`^tar-layer-\d+-\d+\.tar$`)

// releaseInterruptedLoads frees the partial archives and snapshots that Docker's containerd store would keep for a day.
// A failure only leaves less space. It requires importMutex, so that no import is running.
func (i *Importer) releaseInterruptedLoads(ctx context.Context, location ContainerdStore) {
	if location.Address == "" {
		return
	}
	layers := i.state.Load().UnfinishedLayers
	err := location.deleteLeases(ctx, func(resource *leasesapi.Resource) bool {
		id := resource.GetID()
		isUnfinished := len(layers) > 0 && (id == layers[len(layers)-1].DiffID.String() || strings.HasSuffix(id, computeChainID(layers)))
		return isUnfinished || layerIngestPattern.MatchString(id)
	})
	if err != nil {
		i.config.Logger.Warn("cannot release containerd's leases of interrupted imports", "error", err)
	}
}

// deleteLeases deletes each of Docker's expiring leases that has a selected resource, and waits for containerd's collection.
func (c ContainerdStore) deleteLeases(ctx context.Context, isSelected func(*leasesapi.Resource) bool) error {
	return c.callAPI(ctx, func(ctx context.Context, connection *grpc.ClientConn) error {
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
	})
}
