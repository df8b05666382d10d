package metadata

import (
	"cmp"
	"context"

	"github.com/wisp-registry/wisp/internal/registry/kv"
)

// PinRevision returns a context in which any number of requests that have already arrived are authorized without a further read.
func (s *TokenStore) PinRevision(ctx context.Context) (context.Context, error) {
	return s.tokenMirror.PinRevision(ctx)
}

// PinAuthenticationRevision is PinRevision for a request whose token has just been authenticated. It makes no read.
func (s *TokenStore) PinAuthenticationRevision(ctx context.Context) context.Context {
	return s.tokenMirror.PinCurrentRevision(ctx)
}

// getAuthenticationRevision returns a revision that is as current as the latest AuthenticateToken in ctx.
func (s *TokenStore) getAuthenticationRevision(ctx context.Context) int64 {
	return cmp.Or(kv.GetPinnedRevision(ctx), s.tokenMirror.Revision())
}
