package datagram

import (
	"bufio"
	"cmp"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/lab/link"
)

func newConditions(mbps float64, roundTripMilliseconds int, lossPercent float64, queueMilliseconds int, modifiers ...func(*link.Conditions)) link.Conditions {
	conditions := link.Conditions{
		BitsPerSecond: mbps * 1e6, Delay: time.Duration(roundTripMilliseconds) * time.Millisecond / 2,
		Loss: lossPercent / 100, Queue: time.Duration(queueMilliseconds) * time.Millisecond,
	}
	for _, modify := range modifiers {
		modify(&conditions)
	}
	return conditions
}

func withPolicer(byteCount int64) func(*link.Conditions) {
	return func(c *link.Conditions) { c.PolicerBytes = byteCount }
}

func withPhases(phases ...link.Phase) func(*link.Conditions) {
	return func(c *link.Conditions) { c.Phases = phases }
}

func withRateSteps(mbpsValues ...float64) func(*link.Conditions) {
	return func(c *link.Conditions) {
		for _, mbps := range mbpsValues {
			c.Phases = append(c.Phases, link.Phase{Duration: 10 * time.Second, BitsPerSecond: mbps * 1e6})
		}
	}
}

var simulatedLinks = map[string]link.Conditions{
	"2-600-1":       newConditions(2, 600, 1, 600),
	"5-800-1-short": newConditions(5, 800, 1, 50),
	"5-800-1":       newConditions(5, 800, 1, 2000),
	"5-800-1-noisy": newConditions(5, 800, 1, 2000, func(c *link.Conditions) { c.Jitter = 15 * time.Millisecond }),
	"5-800-3":       newConditions(5, 800, 3, 2000),
	"1-800-1-short": newConditions(1, 800, 1, 20),
	"2-600-10":      newConditions(2, 600, 10, 600),
	"2-600-15":      newConditions(2, 600, 15, 600),
	"0.25-600-1":    newConditions(0.25, 600, 1, 600),
	"40-120-0":      newConditions(40, 120, 0.1, 120),
	"cubic-2000":    newConditions(2, 600, 0, 2000),
	"cubic-lossy":   newConditions(2, 600, 1, 600),
	"policer-32":    newConditions(2, 600, 1, 0, withPolicer(32_000)),
	"policer-256":   newConditions(2, 600, 1, 0, withPolicer(256_000)),
	"policer-2000":  newConditions(2, 600, 1, 0, withPolicer(2_000_000)),
	"bursts":        newConditions(2, 600, 0, 600, func(c *link.Conditions) { c.BurstLoss, c.BurstLength = 0.05, 30 }),
	"jitter":        newConditions(5, 600, 1, 2000, func(c *link.Conditions) { c.Jitter = 75 * time.Millisecond }),
	"reordering":    newConditions(2, 600, 1, 600, func(c *link.Conditions) { c.Reordering, c.ReorderDelay = 0.1, 60*time.Millisecond }),
	"steps":         newConditions(2, 600, 0.5, 1000, withRateSteps(5, 1, 3, 0.2, 2, 0.5)),
	"stalls":        newConditions(2, 300, 0, 8000, withPhases(link.Phase{Duration: 7 * time.Second}, link.Phase{Duration: 3 * time.Second, IsStalled: true})),
	"long-stalls":   newConditions(2, 600, 0, 8000, withPhases(link.Phase{Duration: 12 * time.Second}, link.Phase{Duration: 8 * time.Second, IsStalled: true})),
	"outages":       newConditions(2, 600, 1, 600, withPhases(link.Phase{Duration: 40 * time.Second}, link.Phase{Duration: 20 * time.Second, IsDown: true})),
	"route":         newConditions(5, 300, 0.5, 600, withPhases(link.Phase{Duration: 8 * time.Second}, link.Phase{Duration: 600 * time.Second, ExtraDelay: 200 * time.Millisecond})),
	"unsteady-route": newConditions(5, 300, 0.5, 600, withPhases(
		link.Phase{Duration: 3 * time.Second}, link.Phase{Duration: time.Second, ExtraDelay: 200 * time.Millisecond},
		link.Phase{Duration: 2 * time.Second, ExtraDelay: 260 * time.Millisecond}, link.Phase{Duration: time.Hour, ExtraDelay: 200 * time.Millisecond})),
	"handovers": newConditions(5, 300, 0.5, 400, withPhases(
		link.Phase{Duration: 14500 * time.Millisecond}, link.Phase{Duration: 500 * time.Millisecond, IsDown: true},
		link.Phase{Duration: 13 * time.Second, BitsPerSecond: 2.5e6, ExtraDelay: 40 * time.Millisecond}, link.Phase{Duration: 2 * time.Second, IsDown: true})),
}

// readTrace converts the first two minutes of a Mahimahi trace, which has a line with the millisecond of each packet.
func readTrace(b *testing.B, path string) link.Conditions {
	const step, stepCount = 50 * time.Millisecond, 2400
	file, err := os.Open(path)
	require.NoError(b, err)
	defer file.Close()
	conditions, totalRate := newConditions(1, 300, 0, 2000), 0.0
	for lines := bufio.NewScanner(file); lines.Scan(); {
		millisecond, err := strconv.Atoi(lines.Text())
		require.NoError(b, err)
		index := millisecond / int(step.Milliseconds())
		for len(conditions.Phases) <= min(index, stepCount-1) {
			conditions.Phases = append(conditions.Phases, link.Phase{Duration: step, IsStalled: true})
		}
		if index < stepCount {
			conditions.Phases[index].IsStalled, conditions.Phases[index].BitsPerSecond = false, conditions.Phases[index].BitsPerSecond+8*maxMTU/step.Seconds()
			totalRate += 8 * maxMTU / step.Seconds()
		}
	}
	conditions.BitsPerSecond = totalRate / float64(len(conditions.Phases))
	return conditions
}

// BenchmarkSimulatedLinks prints the median and the worst of 20 seeds, for a first and several later transfers.
// WISP_TRACES may name a directory with Mahimahi's *.down traces.
func BenchmarkSimulatedLinks(b *testing.B) {
	links := maps.Clone(simulatedLinks)
	tracePaths, err := filepath.Glob(filepath.Join(cmp.Or(os.Getenv("WISP_TRACES"), "none"), "*.down"))
	require.NoError(b, err)
	for _, path := range tracePaths {
		links["trace-"+filepath.Base(path)] = readTrace(b, path)
	}
	for _, name := range slices.Sorted(maps.Keys(links)) {
		b.Run(name, func(b *testing.B) {
			seedCount := uint64(20)
			if len(links[name].Phases) > 100 {
				seedCount = 1 // A trace has no random loss.
			}
			fmt.Printf("%-34s%s\n", name, summarizeLink(b, links[name], seedCount, strings.HasPrefix(name, "cubic")))
			b.SkipNow()
		})
	}
}

func summarizeLink(b *testing.B, conditions link.Conditions, seedCount uint64, hasCompetitor bool) (summary string) {
	sizes := []int{10e6, 50e3, 200e3, 1e6, 10e6}
	ratios, times, delays := make([][]float64, len(sizes)), make([][]float64, len(sizes)), make([][]float64, len(sizes))
	for seed := range seedCount {
		simulated := newSimulation(conditions, seed)
		if hasCompetitor {
			simulated.competitor = &cubicFlow{delay: conditions.Delay, window: 10}
			simulated.runIdle(time.Duration(seed) * time.Second)
		}
		for step, size := range sizes {
			result := simulated.runTransfer(size, conditions.Delay)
			require.NoError(b, simulated.err)
			require.True(b, result.isComplete)
			value := result.duration.Seconds()
			if size > 1e6 {
				value /= conditions.TransmissionTime(int64(size)).Seconds()
			}
			ratios[step], times[step], delays[step] = append(ratios[step], result.byteRatio), append(times[step], value), append(delays[step], result.addedDelay.Seconds()*1e3)
		}
	}
	describe := func(format string, values []float64) string {
		slices.Sort(values)
		return fmt.Sprintf(format+"/"+format, values[len(values)/2], values[len(values)-1])
	}
	for step := range sizes {
		summary += fmt.Sprintf(" | %s %s %s", describe("%.3f", ratios[step]), describe("%.2f", times[step]), describe("%.0f", delays[step]))
	}
	return summary
}
