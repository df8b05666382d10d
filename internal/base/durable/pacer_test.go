package durable_test

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/base/durable"
	"github.com/wisp-registry/wisp/internal/base/testenv"
)

// A diskModel sleeps for the duration of a write.
type diskModel func(size int64)

func newSteadyDisk(rate float64) diskModel {
	return func(size int64) { time.Sleep(time.Duration(float64(size) / rate * float64(time.Second))) }
}

// newThrottledDisk accepts a tenth of rate at once in each 100 ms, as the kernel's throttle and a disk with a cache do.
func newThrottledDisk(rate float64) diskModel {
	const period = 100 * time.Millisecond
	var periodEnd time.Time
	var budget int64
	return func(size int64) {
		for {
			if now := time.Now(); !now.Before(periodEnd) {
				periodEnd, budget = now.Truncate(period).Add(period), int64(rate*period.Seconds())
			}
			accepted := min(size, budget)
			if size, budget = size-accepted, budget-accepted; size == 0 {
				return
			}
			time.Sleep(time.Until(periodEnd))
		}
	}
}

func TestPacerUsesMostOfAnyDiskInShortBursts(t *testing.T) {
	for name, newDisk := range map[string]func(float64) diskModel{"steady": newSteadyDisk, "throttled": newThrottledDisk} {
		for _, rate := range []float64{20e6, 100e6, 1e9} {
			synctest.Test(t, func(t *testing.T) {
				const duration = 20 * time.Second
				var pacer durable.Pacer
				var writtenBytes int64
				var longestBurst time.Duration
				write := newDisk(rate)
				for startTime := time.Now(); time.Since(startTime) < duration; {
					require.NoError(t, pacer.RunBurst(func(maxSize int64) (int64, error) {
						burstTime := time.Now()
						write(maxSize)
						writtenBytes, longestBurst = writtenBytes+maxSize, max(longestBurst, time.Since(burstTime))
						return maxSize, nil
					}))
				}
				require.Greater(t, float64(writtenBytes)/duration.Seconds(), 0.9*rate, "%s disk, rate %g", name, rate)
				require.Less(t, longestBurst, 100*time.Millisecond, "%s disk, rate %g", name, rate)
			})
		}
	}
}

func TestPacerRecoversFromAStallOfAnotherProgram(t *testing.T) {
	for name, newDisk := range map[string]func(float64) diskModel{"steady": newSteadyDisk, "throttled": newThrottledDisk} {
		for _, rate := range []float64{100e6, 1e9} {
			for _, stalledBurstNumber := range []int{1, 20, 200} {
				synctest.Test(t, func(t *testing.T) {
					const duration = 5 * time.Second
					var pacer durable.Pacer
					var writtenBytes int64
					write, startTime := newDisk(rate), time.Now()
					for burstNumber := 1; time.Since(startTime) < duration; burstNumber++ {
						require.NoError(t, pacer.RunBurst(func(maxSize int64) (int64, error) {
							if burstNumber == stalledBurstNumber {
								time.Sleep(80 * time.Millisecond)
							}
							burstTime := time.Now()
							write(maxSize)
							require.Less(t, time.Since(burstTime), 100*time.Millisecond, "%s disk, rate %g", name, rate)
							writtenBytes += maxSize
							return maxSize, nil
						}))
					}
					require.Greater(t, float64(writtenBytes)/duration.Seconds(), 0.5*rate, "%s disk, rate %g, stall of burst %d", name, rate, stalledBurstNumber)
				})
			}
		}
	}
}

func TestPacerKeepsItsRateAfterIsolatedShortStalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const duration, rate, stallInterval = 5 * time.Second, 1e9, 600 * time.Millisecond
		var pacer durable.Pacer
		var writtenBytes int64
		write, startTime := newSteadyDisk(rate), time.Now()
		for stallTime := startTime; time.Since(startTime) < duration; {
			require.NoError(t, pacer.RunBurst(func(maxSize int64) (int64, error) {
				if !time.Now().Before(stallTime) {
					stallTime = stallTime.Add(stallInterval)
					time.Sleep(40 * time.Millisecond)
				}
				write(maxSize)
				writtenBytes += maxSize
				return maxSize, nil
			}))
		}
		require.Greater(t, float64(writtenBytes)/duration.Seconds(), 0.5*rate)
	})
}

func TestPacerIsNotStarvedByAnotherWriter(t *testing.T) {
	for _, queueDelay := range []time.Duration{40 * time.Millisecond, 500 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			const duration = time.Minute
			var pacer durable.Pacer
			var writtenBytes int64
			write := newSteadyDisk(100e6)
			for startTime := time.Now(); time.Since(startTime) < duration; {
				require.NoError(t, pacer.RunBurst(func(maxSize int64) (int64, error) {
					time.Sleep(queueDelay)
					write(maxSize)
					writtenBytes += maxSize
					return maxSize, nil
				}))
			}
			require.Greater(t, float64(writtenBytes)/duration.Seconds(), 12e6, "queue delay %s", queueDelay)
		})
	}
}

func TestWritebackCleansEveryRangeAndSkipsDeletedFiles(t *testing.T) {
	t.Parallel()
	const size = 3<<20 + 5
	directory := testenv.CreateLoopFilesystem(t, "16M").MountPoint
	file, err := os.Create(filepath.Join(directory, "file"))
	require.NoError(t, err)
	defer file.Close()
	_, err = file.Write(make([]byte, size))
	require.NoError(t, err)

	writeback := durable.NewWriteback(new(durable.Pacer))
	writeback.AddRange(durable.Range{Path: file.Name(), Length: 1 << 20})
	writeback.AddRange(durable.Range{Path: filepath.Join(directory, "deleted"), Length: 1})
	writeback.AddRange(durable.Range{Path: file.Name(), Offset: 1 << 20, Length: size - 1<<20})
	require.NoError(t, writeback.Wait())

	var stat unix.Cachestat_t
	if unix.Cachestat(uint(file.Fd()), &unix.CachestatRange{}, &stat, 0) != nil {
		t.Skip("cachestat requires Linux 6.5")
	}
	require.Zero(t, stat.Dirty+stat.Writeback)
}

func TestOnlyExt4WithAJournalCommitsInOrder(t *testing.T) {
	t.Parallel()
	require.True(t, durable.HasOrderedJournal(testenv.CreateLoopFilesystem(t, "16M").MountPoint))
	require.False(t, durable.HasOrderedJournal(testenv.CreateLoopFilesystem(t, "16M", "-O", "^has_journal").MountPoint))
	require.False(t, durable.HasOrderedJournal("/proc"))
}
