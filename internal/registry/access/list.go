package access

import (
	"context"

	"github.com/wisp-registry/wisp/internal/protocol"
)

// RegisterList is Register for a list that may not fit in memory. scan passes one element at a time to visit.
func RegisterList[Request, Element any](router *Router, route protocol.Route[Request, []Element], scan func(ctx context.Context, request Request, visit func(Element) error) error) {
	openList := func(ctx context.Context, request Request) protocol.LazyList {
		return func(visit func(any) error) error {
			if err := CheckRequestRepositories(ctx, request); err != nil {
				return err
			}
			return scan(ctx, request, func(element Element) error { return visit(element) })
		}
	}
	router.handlers[route.Path] = func(ctx context.Context, request Request) (any, error) { return openList(ctx, request), nil }
	router.Handle(route.Pattern(), route.Scope, route.NewStreamHandler(func(ctx context.Context, request Request, output *protocol.ResponseStream) error {
		return openList(ctx, request).WriteCBOR(output)
	}))
}
