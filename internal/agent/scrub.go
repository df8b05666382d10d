package agent

import (
	"context"
	"time"

	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/base/notify"
)

const (
	// scrubInterval separates the rehashes of the whole store.
	scrubInterval = 24 * time.Hour
	// minScrubDelay leaves the disk to the application's start.
	minScrubDelay = 15 * time.Minute
)

// runScrubs calls scrub at each multiple of scrubInterval after the boot, until ctx ends. The verification after a boot reads every
// file from the disk too, so a robot that is powered off every night needs no other scrub.
func runScrubs(ctx context.Context, scrub func()) { scheduleScrubs(ctx, readUptime, scrub) }

func scheduleScrubs(ctx context.Context, readUptime func() time.Duration, scrub func()) {
	for notify.Sleep(ctx, max(minScrubDelay, scrubInterval-readUptime()%scrubInterval)) == nil {
		scrub()
	}
}

// readUptime uses the clock of Go's timers.
func readUptime() time.Duration {
	var uptime unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &uptime) // It fails only for an unknown clock.
	return time.Duration(uptime.Nano())
}
