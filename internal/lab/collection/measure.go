package collection

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/lab/testbed"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/backup"
)

// pushInterval separates the pushes to each of the Options.PusherCount largest repositories.
const pushInterval = time.Second

const cpuMetric = "process_cpu_seconds_total"

// PhaseResult has the measurements of one phase.
type PhaseResult struct {
	Name    string  `json:"name"`
	Seconds float64 `json:"seconds"`
	// PushSeconds and ReleaseSeconds are sorted. A release lasts from its push until every robot is ready.
	PushSeconds    []float64                 `json:"push_seconds"`
	ReleaseSeconds []float64                 `json:"release_seconds"`
	Collection     protocol.CollectionReport `json:"collection"`
	Check          protocol.CheckReport      `json:"fsck,omitzero"`
	Backup         backup.Result             `json:"backup,omitzero"`
	// These are the largest of any node. PeakResidentBytes and CPUSeconds cover the phase, and the others are from its end.
	ResidentBytes     uint64  `json:"resident_bytes"`
	PeakResidentBytes uint64  `json:"peak_resident_bytes"`
	CPUSeconds        float64 `json:"cpu_seconds"`
	// DatabaseBytes is etcd's file, and UsedDatabaseBytes what a defragmentation would leave at most.
	DatabaseBytes     uint64 `json:"database_bytes"`
	UsedDatabaseBytes uint64 `json:"used_database_bytes"`
}

// Report is the result of Run.
type Report struct {
	Phases []PhaseResult `json:"phases"`
	// Tables is the state before the first phase.
	Tables         []TableSize `json:"tables"`
	RestartSeconds float64     `json:"restart_seconds"`
}

func (r *run) measurePhase(ctx context.Context, measured phase) (PhaseResult, error) {
	var earlierCPUSeconds []float64
	for index, node := range r.cluster.Nodes {
		const resetPeakResidentSize = "5"
		metrics, err := r.scrapeNode(ctx, index)
		if err := errors.Join(err, os.WriteFile(fmt.Sprintf("/proc/%d/clear_refs", node.PID), []byte(resetPeakResidentSize), 0)); err != nil {
			return PhaseResult{}, err
		}
		earlierCPUSeconds = append(earlierCPUSeconds, metrics[cpuMetric])
	}
	result, err := r.runPhase(ctx, measured)
	for index := range r.cluster.Nodes {
		err = errors.Join(err, r.measureNode(ctx, index, earlierCPUSeconds[index], &result))
	}
	return result, err
}

// runPhase runs pushes and releases for as long as the phase runs. Any failure of one is an error.
func (r *run) runPhase(ctx context.Context, measured phase) (PhaseResult, error) {
	result, startTime := PhaseResult{Name: measured.name}, time.Now()
	if measured.name == idlePhaseName {
		err := measured.run(ctx, &result)
		result.Seconds = time.Since(startTime).Seconds()
		return result, err
	}
	tasks, ctx := errgroup.WithContext(ctx)
	phaseLifetime, endPhase := context.WithCancel(ctx)
	tasks.Go(func() (err error) {
		defer endPhase()
		err = measured.run(ctx, &result)
		result.Seconds = time.Since(startTime).Seconds()
		return err
	})
	tasks.Go(func() (err error) {
		for err == nil && phaseLifetime.Err() == nil {
			releaseTime := time.Now()
			err = r.releaseBuild(ctx)
			result.ReleaseSeconds = append(result.ReleaseSeconds, time.Since(releaseTime).Seconds())
		}
		return err
	})
	pushSeconds := make([][]float64, min(r.PusherCount, len(r.histories)))
	for index := range pushSeconds {
		tasks.Go(func() (err error) {
			pushSeconds[index], err = r.measurePushes(ctx, phaseLifetime, index)
			return err
		})
	}
	err := tasks.Wait()
	result.PushSeconds = slices.Concat(pushSeconds...)
	slices.Sort(result.PushSeconds)
	slices.Sort(result.ReleaseSeconds)
	return result, err
}

func (r *run) scrapeNode(ctx context.Context, index int) (map[string]float64, error) {
	return testbed.ScrapeMetrics(ctx, r.cluster.ClientConfig, r.cluster.ClientConfig.Endpoints[index])
}

func (r *run) measureNode(ctx context.Context, index int, earlierCPUSeconds float64, result *PhaseResult) error {
	node := r.cluster.Nodes[index]
	process, processErr := procfs.NewProc(node.PID)
	status, statusErr := process.NewStatus()
	metrics, metricsErr := r.scrapeNode(ctx, index)
	if err := cmp.Or(processErr, statusErr, metricsErr); err != nil {
		return fmt.Errorf("measure node %s: %w", node.Name, err)
	}

	result.ResidentBytes, result.PeakResidentBytes = max(result.ResidentBytes, status.VmRSS), max(result.PeakResidentBytes, status.VmHWM)
	result.CPUSeconds = max(result.CPUSeconds, metrics[cpuMetric]-earlierCPUSeconds)
	result.DatabaseBytes = max(result.DatabaseBytes, uint64(metrics["etcd_mvcc_db_total_size_in_bytes"]))
	result.UsedDatabaseBytes = max(result.UsedDatabaseBytes, uint64(metrics["etcd_mvcc_db_total_size_in_use_in_bytes"]))
	return nil
}

func (r *run) measurePushes(ctx, phaseLifetime context.Context, index int) (seconds []float64, err error) {
	registry, err := r.newClient(index)
	if err != nil {
		return nil, err
	}
	defer registry.Close()
	for delay := pushInterval * time.Duration(index) / time.Duration(r.PusherCount); notify.Sleep(phaseLifetime, delay) == nil; {
		next, err := newBuild(ctx, r.histories[index])
		if err != nil {
			return nil, err
		}
		digests, startTime := next.listObjects(next.history.listFiles()), time.Now()
		if err := next.pushImage(ctx, registry, digests); err != nil {
			return nil, fmt.Errorf("push to %s: %w", next.history.repository, err)
		}
		seconds, delay = append(seconds, time.Since(startTime).Seconds()), pushInterval-time.Since(startTime)
	}
	return seconds, nil
}

func (r *run) releaseBuild(ctx context.Context) error {
	registry, err := r.newClient(r.released.buildCount)
	if err != nil {
		return err
	}
	defer registry.Close()
	next, err := newBuild(ctx, r.released)
	if err != nil {
		return err
	}
	if err := next.pushImage(ctx, registry, next.listObjects(r.released.listFiles())); err != nil {
		return err
	}
	return testbed.RunForEach(ctx, -1, r.robots, func(ctx context.Context, robot testbed.Client) error {
		ready, err := testbed.RunJSON[testbed.Tag](ctx, robot, "pull", r.getReleaseReference())
		if err == nil && ready.Digest != next.version.String() {
			return fmt.Errorf("release: expected version %s, actual version %s", next.version, ready.Digest)
		}
		return err
	})
}

// formatPercentile returns the nearest-rank percentile of sorted.
func formatPercentile(sorted []float64, percentile float64) string {
	if len(sorted) == 0 {
		return "-"
	}
	return fmt.Sprintf("%.3f s", sorted[int(math.Ceil(float64(len(sorted))*percentile/100))-1])
}

// WriteTable writes one row for each phase.
func (r Report) WriteTable(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "PHASE\tTIME\tCPU\tPUSHES\tP50\tP99\tMAX\tRELEASES\tMAX\tKEPT\tDELETED\tOBJECTS\tFREED\tCOPIED\tRSS\tPEAK RSS\tDATABASE\tIN USE")
	for _, result := range r.Phases {
		pushes, collected := result.PushSeconds, result.Collection
		fmt.Fprintf(table, "%s\t%.1f s\t%.0f s\t%d\t%s\t%s\t%s\t%d\t%s\t%d\t%d\t%d\t%s\t%s\t%s\t%s\t%s\t%s\n", result.Name, result.Seconds, result.CPUSeconds,
			len(pushes), formatPercentile(pushes, 50), formatPercentile(pushes, 99), formatPercentile(pushes, 100),
			len(result.ReleaseSeconds), formatPercentile(result.ReleaseSeconds, 100),
			collected.KeptVersionCount, len(collected.DeletedVersions), collected.KeptObjectCount,
			humanize.Bytes(uint64(max(collected.FreedBytes, 0))), humanize.Bytes(uint64(collected.CopiedBytes)),
			humanize.IBytes(result.ResidentBytes), humanize.IBytes(result.PeakResidentBytes), humanize.IBytes(result.DatabaseBytes), humanize.IBytes(result.UsedDatabaseBytes))
	}
	for _, result := range r.Phases {
		if result.Check.VersionCount > 0 {
			fmt.Fprintf(table, "%s verified %d versions and %d files\n", result.Name, result.Check.VersionCount, result.Check.ObjectCount)
		}
		if result.Backup.Number > 0 {
			fmt.Fprintf(table, "%s copied %s, and verified %s again\n", result.Name,
				humanize.Bytes(uint64(result.Backup.CopiedBytes)), humanize.Bytes(uint64(result.Backup.VerifiedBytes)))
		}
	}
	fmt.Fprintf(table, "A node restarted in %.1f s\n\nTABLE\tRECORDS\tSIZE\n", r.RestartSeconds)
	for _, size := range r.Tables {
		fmt.Fprintf(table, "%s\t%d\t%s\n", size.Name, size.RecordCount, humanize.Bytes(uint64(size.Bytes)))
	}
	return table.Flush()
}
