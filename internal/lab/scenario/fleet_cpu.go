package scenario

import (
	"context"
	"math"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/lab/monitor"
)

// saturationPercent is the CPU use from which a second counts as saturated.
const saturationPercent = 90

// HostResult is the CPU use of one machine from the move of the tags until its last robot was ready.
type HostResult struct {
	// BusyPercents has one value for each second, over all cores. Steal time counts as busy.
	BusyPercents []float64 `json:"busy_percents"`
}

func (h HostResult) countSaturatedSeconds() (count int) {
	for _, percent := range h.BusyPercents {
		if percent >= saturationPercent {
			count++
		}
	}
	return count
}

// measureHost samples this machine's CPU use while function runs.
func measureHost(ctx context.Context, function func() error) (result HostResult, err error) {
	ctx, cancel := context.WithCancel(ctx)
	var group errgroup.Group
	group.Go(func() error {
		defer cancel()
		return function()
	})
	group.Go(func() error {
		busy, idle, err := readCPUSeconds()
		for err == nil && notify.Sleep(ctx, time.Second) == nil {
			previousBusy, previousTotal := busy, busy+idle
			if busy, idle, err = readCPUSeconds(); busy+idle > previousTotal {
				result.BusyPercents = append(result.BusyPercents, math.Round(100*(busy-previousBusy)/(busy+idle-previousTotal)))
			}
		}
		return err
	})
	err = group.Wait()
	return result, err
}

// readCPUSeconds counts steal time as busy.
func readCPUSeconds() (busy, idle float64, err error) {
	busy, steal, idle, err := monitor.ReadCPUSeconds()
	return busy + steal, idle, err
}
