package server

import (
	"net/http"
	"slices"
)

// ListRoutePatterns returns the pattern of every route that a started node serves.
func (n *Node) ListRoutePatterns() []string {
	return slices.Concat(n.startupRouter.ListPatterns(), n.services.Load().router.ListPatterns())
}

// GetServiceRouter returns a handler whose requests no revocation cancels, like those of a paused node.
func (n *Node) GetServiceRouter() http.Handler { return n.services.Load().router }

// CheckRemoval is what "wisp cluster remove" requires of the cluster's status.
var CheckRemoval = checkRemoval

var WriteOriginalPermit = writeOriginalPermit
