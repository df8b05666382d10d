package server

import "slices"

// ListRoutePatterns returns the pattern of every route that a started node serves.
func (n *Node) ListRoutePatterns() []string {
	return slices.Concat(n.startupRouter.ListPatterns(), n.services.Load().router.ListPatterns())
}
