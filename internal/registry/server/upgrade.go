package server

import (
	"context"
	"fmt"
	"net/http"
	"slices"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/kv"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

// requestIDPaths are the routes for which each agent and command since release 3 sends protocol.RequestIDHeader. On the
// others, the requests of release 2 equal those of release 3. A route that gains the header later must not be added.
var requestIDPaths = []string{
	protocol.Enroll.Path, protocol.RenewIdentity.Path, protocol.RevokeRobot.Path, protocol.RemoveRobot.Path,
	protocol.CreateToken.Path, protocol.RevokeToken.Path, protocol.AddNode.Path, protocol.DrainNode.Path, protocol.RemoveNode.Path,
	protocol.UpdateCollectionSchedule.Path, protocol.SetRetentionPolicy.Path, protocol.DeleteRetentionPolicy.Path, protocol.ChangeUplinkSettings.Path,
}

// refuseUnsupportedClients passes a request to next unless it is recognizably from an agent or command of release 1 or 2.
func refuseUnsupportedClients(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		lacksRequestID := request.Header.Get(protocol.RequestIDHeader) == "" && slices.Contains(requestIDPaths, request.URL.Path)
		if lacksRequestID && request.UserAgent() == protocol.UserAgent {
			protocol.WriteError(writer, protocol.Errorf(protocol.CodeInvalid, "this program is of release 1 or 2, which the registry does not support: install the current package"))
			return
		}
		next.ServeHTTP(writer, request)
	})
}

// excludeUnsupportedReleases raises the format versions of nodes to that of release 3. Once CompleteUpgrade has recorded it,
// releases 1 and 2 refuse to start. It fails with kv.ErrUnavailable while one of them serves, beside a node of release 3.
func (n *Node) excludeUnsupportedReleases(ctx context.Context, nodes []metadata.Node) error {
	for index, node := range nodes {
		if node.FormatVersion >= metadata.Release3FormatVersion {
			continue
		}
		if status := n.queryNodeStatus(ctx, node); status.IsUnsupported() && status.State == protocol.NodeVoter {
			return fmt.Errorf("%w: node %s: %w", kv.ErrUnavailable, node.Name, protocol.ErrUnsupportedNode)
		}
		nodes[index].FormatVersion = metadata.Release3FormatVersion
	}
	return nil
}
