package recipe

import (
	"context"

	"github.com/wisp-registry/wisp/internal/manifest"
)

// EncodeSubsets is encodeSubsets for the manifests of r.
func (r *Recipe) EncodeSubsets(ctx context.Context) ([]byte, error) {
	bases := make([]*manifest.Chunked, len(r.Bases))
	for index, base := range r.Bases {
		bases[index] = manifest.NewChunked(base)
	}
	return r.encodeSubsets(ctx, manifest.NewChunked(r.Target), bases, r.Encode)
}
