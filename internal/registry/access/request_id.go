package access

import (
	"context"
	"net/http"

	"github.com/wisp-registry/wisp/internal/protocol"
)

type requestIDKey struct{}

// GetRequestID returns the ID that all attempts of the call that ctx belongs to share, or "" if the call has no
// protocol.RequestIDHeader.
func GetRequestID(ctx context.Context) string {
	requestID, _ := ctx.Value(requestIDKey{}).(string)
	return requestID
}

// readRequestID appends the token ID and the path to the client's ID, so that no caller gets the recorded result of
// another token or route.
func readRequestID(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if ctx, requestID := request.Context(), request.Header.Get(protocol.RequestIDHeader); requestID != "" {
			request = request.WithContext(context.WithValue(ctx, requestIDKey{}, requestID+"-"+GetPrincipal(ctx).TokenID+request.URL.Path))
		}
		handler.ServeHTTP(writer, request)
	})
}
