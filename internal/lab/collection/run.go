// Package collection measures garbage collection of many versions, on real processes, while pushes and releases run.
package collection

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/lab/testbed"
	"github.com/wisp-registry/wisp/internal/localcluster"
)

const (
	nodeCoreCount = 4
	robotsPerSite = 4
	latestTag     = "latest"
	minFileCount  = 3 * moduleFileCount
	maxFileCount  = 60_000
)

// Options describes a run.
type Options struct {
	Executable string
	// Directory receives all state. The caller removes it.
	Directory       string
	Seed            uint64
	VersionCount    int
	RepositoryCount int
	FileCount       int
	// ChangedFileCount is the number of files that an average stored build rewrites. Later builds rewrite 36.
	ChangedFileCount int
	MedianFileSize   int
	NodeCount        int
	PusherCount      int
	SiteCount        int
	// BaselineDuration is how long pushes are measured without a collection.
	BaselineDuration time.Duration
	// Phases has elements of PhaseNames.
	Phases []string
	Logger *slog.Logger
}

type run struct {
	Options
	cluster   *localcluster.Cluster
	admin     testbed.Client
	histories []*history
	tables    []TableSize
	// released is the history that robots follow.
	released *history
	robots   []testbed.Client
	agents   sync.WaitGroup
	// cancel ends the run, and so stops the agents.
	cancel context.CancelCauseFunc
}

func (o Options) validate() error {
	switch {
	case min(o.RepositoryCount, o.SiteCount, o.NodeCount, o.PusherCount, o.ChangedFileCount) < 1:
		return errors.New("invalid options: expected at least 1 repository, site, node, pusher and changed file")
	case o.VersionCount < o.RepositoryCount:
		return fmt.Errorf("invalid version count %d: expected at least 1 for each of %d repositories", o.VersionCount, o.RepositoryCount)
	case o.FileCount < minFileCount || o.FileCount > maxFileCount || o.MedianFileSize < 0:
		return fmt.Errorf("invalid options: expected %d to %d files, and a file size of at least 0", minFileCount, maxFileCount)
	}
	return nil
}

// Run stores options.VersionCount versions. It then measures pushes and releases during each of the phases that
// options.Phases selects, and ends with the restart of one node.
func Run(ctx context.Context, options Options) (report Report, err error) {
	r := &run{Options: options}
	phases, phasesErr := r.selectPhases()
	if err := cmp.Or(options.validate(), phasesErr); err != nil {
		return report, err
	}
	if err := r.createCluster(ctx); err != nil {
		return report, err
	}
	defer r.cluster.Stop()
	defer r.agents.Wait()
	ctx, r.cancel = context.WithCancelCause(ctx)
	defer r.cancel(nil)
	for _, prepare := range []func(context.Context) error{r.populateRegistry, r.restartNodes, r.startSites} {
		if err := prepare(ctx); err != nil {
			return report, err
		}
	}

	report.Tables = r.tables
	for _, phase := range phases {
		r.Logger.Info("starting a phase", "name", phase.name)
		result, err := r.measurePhase(ctx, phase)
		if err != nil {
			return report, fmt.Errorf("phase %q: %w", phase.name, err)
		}
		r.Logger.Info("phase is complete", "name", phase.name, "seconds", result.Seconds, "push_p99", formatPercentile(result.PushSeconds, 99),
			"peak_resident_bytes", result.PeakResidentBytes, "object_count", result.Collection.KeptObjectCount)
		report.Phases = append(report.Phases, result)
	}

	restarted := r.cluster.Nodes[0]
	restarted.Stop()
	startTime := time.Now()
	err = restarted.Start(ctx)
	report.RestartSeconds = time.Since(startTime).Seconds()
	return report, err
}

// createCluster leaves the nodes stopped.
func (r *run) createCluster(ctx context.Context) (err error) {
	if r.Executable, err = exec.LookPath(r.Executable); err != nil {
		return fmt.Errorf("find the wisp binary: %w", err)
	}
	r.cluster, err = localcluster.Start(ctx, localcluster.Options{Executable: r.Executable, Directory: r.Directory, NodeCount: r.NodeCount, Logger: slog.New(slog.DiscardHandler)})
	if err != nil {
		return err
	}
	for _, node := range r.cluster.Nodes {
		node.Stop()
	}
	r.admin = testbed.NewLocalClient(r.Executable).WithEnvironment(
		"WISP_REGISTRY="+strings.Join(r.cluster.ClientConfig.Endpoints, ","), "WISP_CA_FILE="+r.cluster.CAFile, "WISP_TOKEN="+r.cluster.AdminToken)
	return nil
}

// restartNodes starts the node processes with nodeCoreCount threads each, and waits for full replication.
func (r *run) restartNodes(ctx context.Context) error {
	err := testbed.RunForEach(ctx, -1, r.cluster.Nodes, func(ctx context.Context, node *localcluster.Node) error {
		node.Command = slices.Concat([]string{"env", fmt.Sprint("GOMAXPROCS=", nodeCoreCount)}, node.Command)
		return node.Start(ctx)
	})
	if err != nil {
		return err
	}
	return testbed.WaitUntil(ctx, time.Second, func() error {
		_, err := r.admin.RunCommand(ctx, "cluster", "status")
		return err
	})
}

// newClient returns a client that uses only one node.
func (r *run) newClient(index int) (*client.Client, error) {
	config := r.cluster.ClientConfig
	config.Endpoints = []string{config.Endpoints[index%r.NodeCount]}
	return client.New(config)
}

// startSites starts the agents and waits until each has the first build of r.released.
func (r *run) startSites(ctx context.Context) error {
	for siteIndex := range r.SiteCount {
		token, err := r.admin.RunCommand(ctx, "token", "create", "--site", fmt.Sprint("site", siteIndex))
		if err != nil {
			return err
		}
		for range robotsPerSite {
			robot := r.admin.WithEnvironment("WISP_TOKEN="+token, "WISP_DATA_DIR="+filepath.Join(r.Directory, fmt.Sprint("robot", len(r.robots))))
			r.robots = append(r.robots, robot)
			r.agents.Go(func() {
				_, err := robot.RunCommand(ctx, "agent", "--listen", "127.0.0.1:0", "--follow", r.getReleaseReference())
				r.cancel(err)
			})
		}
	}
	return testbed.RunForEach(ctx, 1, r.robots, func(ctx context.Context, robot testbed.Client) error {
		return testbed.WaitUntil(ctx, time.Second, func() error {
			status, err := testbed.RunJSON[testbed.Status](ctx, robot, "status")
			if err == nil && len(status.Images) == 0 {
				return fmt.Errorf("the robot in %s has no image", robot.GetVariable("WISP_DATA_DIR"))
			}
			return err
		})
	})
}

func (r *run) getReleaseReference() string { return r.released.repository + ":" + latestTag }
