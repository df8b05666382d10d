package edge

import (
	"context"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/singleflight"

	"github.com/wisp-registry/wisp/internal/protocol"
)

const maxGrantCount = 1 << 16

// grantCache has the patterns with which core nodes have allowed parts. A grant never expires, because a repository's tokens may
// read whatever it once had. Each credit's check covers the token itself, and its patterns. It is safe for concurrent use.
type grantCache struct {
	grants *lru.Cache[string, struct{}]
	calls  singleflight.Group
}

func newGrantCache() *grantCache {
	grants, _ := lru.New[string, struct{}](maxGrantCount) // Only a count below 1 is an error.
	return &grantCache{grants: grants}
}

func formatGrantKey(patterns protocol.RepositoryPatterns, part protocol.PartRequest) string {
	return string(protocol.Marshal(protocol.PartRequest{Plan: part.Plan, Index: part.Index, Part: part.Part})) + patterns.String()
}

// checkAccess calls authorize, which implements authorizePart, unless a grant covers patterns. Sites whose patterns differ only in
// their site data share one call for each part of a shared repository.
func (c *grantCache) checkAccess(ctx context.Context, patterns protocol.RepositoryPatterns, part protocol.PartRequest,
	authorize func() (protocol.RepositoryPatterns, error),
) error {
	sharedKey, ownKey := formatGrantKey(patterns.RemoveSiteData(), part), formatGrantKey(patterns, part)
	for !c.grants.Contains(sharedKey) && !c.grants.Contains(ownKey) {
		var isOwnCall bool
		results := c.calls.DoChan(sharedKey, func() (any, error) {
			isOwnCall = true
			sufficient, err := authorize()
			if err == nil {
				c.grants.Add(formatGrantKey(sufficient, part), struct{}{})
			}
			return nil, err
		})
		select {
		case result := <-results:
			if isOwnCall || protocol.IsRetryable(result.Err) { // Any other result of another caller counts only through its grant.
				return result.Err
			}
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}
