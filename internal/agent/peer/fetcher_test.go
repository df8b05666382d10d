package peer

import (
	"context"
	"iter"
	"log/slog"
	"maps"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/object"
)

// fetchTestItems fetches itemCount items of 64 KiB. Those of a request arrive if receive returns nil.
func fetchTestItems(ctx context.Context, itemCount int, sources []Source, receive func(*Request[int]) error) *Mesh {
	mesh := &Mesh{members: map[string]*liveMember{}, logger: slog.New(slog.DiscardHandler)}
	for _, source := range sources {
		mesh.members[source.Name] = &liveMember{Member: *source.Member}
	}
	var mutex sync.Mutex
	sizes := map[int]int64{}
	for key := range itemCount {
		sizes[key] = 64 << 10
	}

	Fetch(ctx, mesh, Demand[int]{
		Mutex: &mutex,
		ListMissing: func() iter.Seq2[int, int64] {
			if len(sizes) == 0 {
				return nil
			}
			return maps.All(sizes)
		},
		ListSources: func(int) (current []Source) {
			for _, source := range sources {
				source.Member = &mesh.members[source.Name].Member
				current = append(current, source)
			}
			return current
		},
		Receive: func(_ context.Context, request *Request[int]) error {
			if err := receive(request); err != nil {
				return err
			}
			mutex.Lock()
			defer mutex.Unlock()
			for _, key := range request.Keys {
				delete(sizes, key)
			}
			return nil
		},
	})
	return mesh
}

func TestFetchMovesStalledRequestToSourcesInOrderOfPreference(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		sources := []Source{
			{Member: &Member{Name: "origin"}, Delay: 2 * time.Second, IsFallback: true},
			{Member: &Member{Name: "peer"}, Delay: time.Second / 2},
			{Member: &Member{Name: "parent"}},
		}
		startTime, requestTimes := time.Now(), map[string]time.Duration{}
		fetchTestItems(t.Context(), 1, sources, func(request *Request[int]) error {
			requestTimes[request.Source] = time.Since(startTime)
			if time.Sleep(idleTimeout); request.isSlow(0, idleTimeout) {
				return errSlowMember
			}
			return nil // The last source keeps its request.
		})
		require.Equal(t, map[string]time.Duration{"parent": 0, "peer": 1500 * time.Millisecond, "origin": 3 * time.Second}, requestTimes)
	})
}

func TestCongestedLANGetsOneRequestAndLongerTimeouts(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		for roundTrip, expectedDuration := range map[time.Duration]time.Duration{0: time.Second, 300 * time.Millisecond: 4 * time.Second} {
			sources := []Source{{Member: &Member{Name: "first", RoundTrip: roundTrip}}, {Member: &Member{Name: "second", RoundTrip: roundTrip}}}
			startTime := time.Now()
			fetchTestItems(t.Context(), 64, sources, func(request *Request[int]) error {
				time.Sleep(time.Second)
				require.Equal(t, roundTrip == 0, request.isSlow(0, 3*idleTimeout))
				return nil
			})
			require.Equal(t, expectedDuration, time.Since(startTime))
		}
	})
}

func TestConcurrentCorruptResponsesCountAsOneFault(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		sources := []Source{{Member: &Member{Name: "corrupt"}}, {Member: &Member{Name: "healthy"}, IsFallback: true}}
		mesh := fetchTestItems(t.Context(), 64, sources, func(request *Request[int]) error {
			if request.Source == "corrupt" {
				return object.ErrCorrupt
			}
			return nil
		})
		require.Equal(t, 1, mesh.members["corrupt"].invalidFetchCount)
	})
}
