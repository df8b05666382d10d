package agent

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/wisp-registry/wisp/internal/notify"
)

const (
	// scrubInterval separates the rehashes of the whole store.
	scrubInterval = 24 * time.Hour
	// minScrubDelay leaves the disk to the application's start.
	minScrubDelay = 15 * time.Minute
)

// runScrubs calls scrub periodically until ctx ends. The first delay is random, so that a robot which is
// powered off every night is scrubbed too.
func runScrubs(ctx context.Context, scrub func()) {
	for delay := minScrubDelay + rand.N(scrubInterval-minScrubDelay); notify.Sleep(ctx, delay) == nil; delay = scrubInterval {
		scrub()
	}
}
