package client

import (
	"sync"
	"time"
)

// endpointFailurePeriod is how long a new Client avoids an endpoint that did not respond.
const endpointFailurePeriod = 30 * time.Second

// endpointFailureTimes maps an address to the time.Time at which it last did not respond. All clients of a process
// share it, so a command that changes its token waits for a failed node only once.
var endpointFailureTimes sync.Map

func recordEndpointFailure(address string) { endpointFailureTimes.Store(address, time.Now()) }

// selectEndpoint returns the index after previousIndex. The first dial of a Client skips recent failures.
func selectEndpoint(addresses []string, previousIndex int, isFirstDial bool) int {
	for offset := 1; isFirstDial && offset <= len(addresses); offset++ {
		index := (previousIndex + offset) % len(addresses)
		if failureTime, found := endpointFailureTimes.Load(addresses[index]); !found || time.Since(failureTime.(time.Time)) > endpointFailurePeriod {
			return index
		}
	}
	return (previousIndex + 1) % len(addresses)
}
