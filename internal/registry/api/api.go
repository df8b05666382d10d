// Package api serves a subset of the registry's routes as JSON, with an OpenAPI description. See docs/api.md.
//
// An operation only converts its input to the request of a route. The scope, the checks, the handler and the response's type are
// those of that route, and so those of the command.
package api

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"reflect"

	"github.com/klauspost/compress/gzhttp"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
)

const (
	// PathPrefix starts the path of every operation.
	PathPrefix = "/api/v1/"
	// idempotencyKeyHeader makes the registry apply equal requests of one token once.
	idempotencyKeyHeader = "Idempotency-Key"
	maxErrorLength       = 400
)

// operation is one method on one path. Its input is in the query of a GET request, and otherwise in the body.
type operation struct {
	method, path, id, summary string
	scope                     protocol.Scope
	inputType, responseType   reflect.Type
	serve                     func(*access.Router, *http.Request) (any, error)
}

// converter returns the request of a route. requestID is empty for a GET request.
type converter[Input, Request any] func(input Input, requestID string) (Request, error)

func keepInput[Input any](input Input, _ string) (Input, error) { return input, nil }

func newOperation[Input, Request, Response any](method, path, id, summary string, route protocol.Route[Request, Response], convert converter[Input, Request]) operation {
	return operation{
		method: method, path: PathPrefix + path, id: id, summary: summary, scope: route.Scope, inputType: reflect.TypeFor[Input](), responseType: reflect.TypeFor[Response](),
		serve: func(router *access.Router, httpRequest *http.Request) (any, error) {
			var input Input
			if err := decodeInput(httpRequest, &input, route.MaxRequestSize); err != nil {
				return nil, protocol.Errorf(protocol.CodeInvalid, "invalid request: %s", protocol.TruncateText(err.Error(), maxErrorLength))
			}
			var requestID string
			if method != http.MethodGet {
				requestID = deriveRequestID(httpRequest.Context(), httpRequest.Header.Get(idempotencyKeyHeader), id, input)
			}
			request, err := convert(input, requestID)
			if err != nil {
				return nil, err
			}
			return access.CallRoute(httpRequest.Context(), router, route, request, requestID)
		},
	}
}

// deriveRequestID covers the token and the input, so that no caller gets the recorded result of another request.
func deriveRequestID(ctx context.Context, key, operationID string, input any) string {
	if key == "" {
		return protocol.GenerateRequestID()
	}
	encoded, _ := json.Marshal([]any{key, operationID, access.GetPrincipal(ctx).TokenID, input}) // The input was decoded from JSON.
	return protocol.KeyedRequestIDPrefix + object.ComputeDigest(encoded).Hex()
}

// RegisterRoutes serves the operations. router must have their routes before it serves.
func RegisterRoutes(router *access.Router) {
	for _, current := range operations {
		router.Handle(current.method+" "+current.path, current.scope, newHandler(func(request *http.Request) (any, error) { return current.serve(router, request) }))
	}
	router.Handle("GET "+PathPrefix+"openapi.json", protocol.ScopePublic, newHandler(func(*http.Request) (any, error) { return getDescription(), nil }))
}

func newHandler(serve func(*http.Request) (any, error)) http.Handler {
	return gzhttp.GzipHandler(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Cache-Control", "no-store")
		writer.Header().Set("X-Content-Type-Options", "nosniff")
		response, err := serve(request)
		if err != nil {
			protocol.WriteError(writer, err)
			return
		}
		if list, isLazy := response.(protocol.LazyList); isLazy {
			protocol.NewRawHandler(func(_ context.Context, _ io.Reader, output *protocol.ResponseStream) error {
				writer.Header().Set("Content-Type", "application/json")
				return list.WriteJSON(output)
			}).ServeHTTP(writer, request)
			return
		}
		writer.Header().Set("Content-Type", "application/json")
		_ = protocol.WriteJSON(writer, response) // A failure means that the client has disconnected.
	}))
}
