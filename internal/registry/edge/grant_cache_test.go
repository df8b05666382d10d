package edge

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/protocol"
)

func TestGrantsCoverOnlyTheirPatterns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cache, refusal := newGrantCache(), protocol.Errorf(protocol.CodeNotFound, "hidden")
		depot, harbor := protocol.RepositoryPatterns{"*", "wisp-site/depot/*"}, protocol.RepositoryPatterns{"*", "wisp-site/harbor/*"}
		sharedPart, depotPart := protocol.PartRequest{Index: 1}, protocol.PartRequest{Index: 2}
		var callCount atomic.Int64
		var running sync.WaitGroup
		startCheck := func(patterns protocol.RepositoryPatterns, part protocol.PartRequest, sufficient protocol.RepositoryPatterns, expected error) {
			running.Go(func() {
				assert.Equal(t, expected, cache.checkAccess(t.Context(), patterns, part, func() (protocol.RepositoryPatterns, error) {
					callCount.Add(1)
					time.Sleep(time.Second)
					return sufficient, expected
				}))
			})
			synctest.Wait()
		}

		for range 2 { // The checks of the first iteration wait for each other, and those of the second find grants.
			startCheck(depot, sharedPart, protocol.RepositoryPatterns{"*"}, nil)
			startCheck(harbor, sharedPart, protocol.RepositoryPatterns{"*"}, nil)
			running.Wait()
		}
		require.EqualValues(t, 1, callCount.Load())

		for range 2 {
			startCheck(protocol.RepositoryPatterns{"app"}, sharedPart, nil, refusal)
			startCheck(depot, depotPart, depot, nil)
			startCheck(harbor, depotPart, nil, refusal)
			startCheck(protocol.RepositoryPatterns{"*"}, depotPart, nil, refusal)
			running.Wait()
		}
		require.EqualValues(t, 1+4+3, callCount.Load())
	})
}
