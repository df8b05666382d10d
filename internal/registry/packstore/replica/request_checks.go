package replica

import (
	"context"

	"github.com/wisp-registry/wisp/internal/object"
)

// maxPassedCheckCount covers 32 concurrent pushes of 1,024 packs each.
const maxPassedCheckCount = 32 << 10

// requestCheck identifies the content check of a file for one client request.
type requestCheck struct {
	requestDigest object.Digest
	file          File
}

type requestDigestKey struct{}

// WithRequestID returns a context in which Node.CheckContent does not read a file again that has passed for requestID.
// The repetition of a request through another node thus continues its checks.
func WithRequestID(ctx context.Context, requestID string) context.Context {
	return withRequestDigest(ctx, object.ComputeDigest([]byte(requestID)))
}

func withRequestDigest(ctx context.Context, digest object.Digest) context.Context {
	return context.WithValue(ctx, requestDigestKey{}, digest)
}

// getRequestDigest returns zero if ctx has no request ID.
func getRequestDigest(ctx context.Context) object.Digest {
	digest, _ := ctx.Value(requestDigestKey{}).(object.Digest)
	return digest
}
