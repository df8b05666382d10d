package collection

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/prometheus/procfs"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"golang.org/x/sync/errgroup"

	"github.com/wisp-registry/wisp/internal/lab/testbed"
	"github.com/wisp-registry/wisp/internal/localcluster"
	"github.com/wisp-registry/wisp/internal/notify"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/backup"
)

// Each of the pusherCount largest repositories gets one push per pushInterval.
const (
	pusherCount  = 9
	pushInterval = time.Second
)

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
	// These are the largest of any node. PeakResidentBytes covers the phase, and the others are from its end.
	ResidentBytes     uint64 `json:"resident_bytes"`
	PeakResidentBytes uint64 `json:"peak_resident_bytes"`
	DatabaseBytes     uint64 `json:"database_bytes"`
}

// Report is the result of Run.
type Report struct {
	Phases []PhaseResult `json:"phases"`
	// Tables is the state before the first phase.
	Tables         []TableSize `json:"tables"`
	RestartSeconds float64     `json:"restart_seconds"`
}

// measurePhase runs pushes and releases for as long as the phase runs. Any failure of one is an error.
func (r *run) measurePhase(ctx context.Context, measured phase) (PhaseResult, error) {
	result, startTime := PhaseResult{Name: measured.name}, time.Now()
	for _, node := range r.cluster.Nodes {
		const resetPeakResidentSize = "5"
		if err := os.WriteFile(fmt.Sprintf("/proc/%d/clear_refs", node.PID), []byte(resetPeakResidentSize), 0); err != nil {
			return result, err
		}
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
	pushSeconds := make([][]float64, min(pusherCount, len(r.histories)))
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

	for _, node := range r.cluster.Nodes {
		err = errors.Join(err, result.measureNode(node))
	}
	return result, err
}

func (p *PhaseResult) measureNode(node *localcluster.Node) error {
	process, processErr := procfs.NewProc(node.PID)
	status, statusErr := process.NewStatus()
	databasePaths, databaseErr := filepath.Glob(datadir.ToBackendFileName(filepath.Join(node.DataDirectory, "etcd", "*")))
	if err := cmp.Or(processErr, statusErr, databaseErr); err != nil {
		return fmt.Errorf("measure node %s: %w", node.Name, err)
	}

	p.ResidentBytes, p.PeakResidentBytes = max(p.ResidentBytes, status.VmRSS), max(p.PeakResidentBytes, status.VmHWM)
	for _, path := range databasePaths {
		if database, err := os.Stat(path); err == nil { // The node deletes the databases of its earlier starts.
			p.DatabaseBytes = max(p.DatabaseBytes, uint64(database.Size()))
		}
	}
	return nil
}

func (r *run) measurePushes(ctx, phaseLifetime context.Context, index int) (seconds []float64, err error) {
	registry, err := r.newClient(index)
	if err != nil {
		return nil, err
	}
	defer registry.Close()
	for delay := pushInterval * time.Duration(index) / pusherCount; notify.Sleep(phaseLifetime, delay) == nil; {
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
	fmt.Fprintln(table, "PHASE\tTIME\tPUSHES\tP50\tP99\tMAX\tRELEASES\tMAX\tKEPT\tDELETED\tOBJECTS\tFREED\tCOPIED\tRSS\tPEAK RSS\tDATABASE")
	for _, result := range r.Phases {
		pushes, collected := result.PushSeconds, result.Collection
		fmt.Fprintf(table, "%s\t%.1f s\t%d\t%s\t%s\t%s\t%d\t%s\t%d\t%d\t%d\t%s\t%s\t%s\t%s\t%s\n", result.Name, result.Seconds,
			len(pushes), formatPercentile(pushes, 50), formatPercentile(pushes, 99), formatPercentile(pushes, 100),
			len(result.ReleaseSeconds), formatPercentile(result.ReleaseSeconds, 100),
			collected.KeptVersionCount, len(collected.DeletedVersions), collected.KeptObjectCount,
			humanize.Bytes(uint64(max(collected.FreedBytes, 0))), humanize.Bytes(uint64(collected.CopiedBytes)),
			humanize.IBytes(result.ResidentBytes), humanize.IBytes(result.PeakResidentBytes), humanize.Bytes(result.DatabaseBytes))
	}
	for _, result := range r.Phases {
		if result.Check.VersionCount > 0 {
			fmt.Fprintf(table, "%s verified %d versions and %d files\n", result.Name, result.Check.VersionCount, result.Check.ObjectCount)
		}
		if result.Backup.Number > 0 {
			fmt.Fprintf(table, "%s copied %s\n", result.Name, humanize.Bytes(uint64(result.Backup.CopiedBytes)))
		}
	}
	fmt.Fprintf(table, "A node restarted in %.1f s\n\nTABLE\tRECORDS\tSIZE\n", r.RestartSeconds)
	for _, size := range r.Tables {
		fmt.Fprintf(table, "%s\t%d\t%s\n", size.Name, size.RecordCount, humanize.Bytes(uint64(size.Bytes)))
	}
	return table.Flush()
}
