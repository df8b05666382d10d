// Package collection measures garbage collection of many versions, on real processes, while pushes and releases run.
package collection

import (
	"context"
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
	"github.com/wisp-registry/wisp/internal/notify"
	"github.com/wisp-registry/wisp/internal/protocol"
)

const (
	nodeCount     = 3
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
	MedianFileSize  int
	SiteCount       int
	// BaselineDuration is how long pushes are measured without a collection.
	BaselineDuration time.Duration
	Logger           *slog.Logger
}

type run struct {
	Options
	cluster   *localcluster.Cluster
	admin     testbed.Client
	histories []*history
	// released is the history that robots follow.
	released *history
	robots   []testbed.Client
	agents   sync.WaitGroup
	// cancel ends the run, and so stops the agents.
	cancel context.CancelCauseFunc
}

// Run stores options.VersionCount versions. It then measures pushes and releases alone, during a collection that
// keeps every version, and during one whose retention policies delete about half. It ends with "wisp fsck".
func Run(ctx context.Context, options Options) (report Report, err error) {
	if options.RepositoryCount < 1 || options.VersionCount < options.RepositoryCount || options.SiteCount < 1 || options.MedianFileSize < 0 ||
		options.FileCount < minFileCount || options.FileCount > maxFileCount {
		return report, fmt.Errorf("invalid options: expected at least 1 repository and site, at least 1 version for each repository, %d to %d files, and a file size of at least 0", minFileCount, maxFileCount)
	}
	r := &run{Options: options}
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
	for _, phase := range []phase{{"no collection", r.waitForBaseline}, {"collect, keep all", r.collectGarbage}, {"collect, delete half", r.collectWithRetention}} {
		r.Logger.Info("starting a phase", "name", phase.name)
		result, err := r.measurePhase(ctx, phase)
		if err != nil {
			return report, fmt.Errorf("phase %q: %w", phase.name, err)
		}
		r.Logger.Info("phase is complete", "name", phase.name, "seconds", result.Seconds, "push_p99", formatPercentile(result.PushSeconds, 99))
		report.Phases = append(report.Phases, result)
	}
	startTime := time.Now()
	report.Check, err = testbed.RunJSON[protocol.CheckReport](ctx, r.admin, "fsck")
	report.CheckSeconds = time.Since(startTime).Seconds()
	return report, err
}

// createCluster leaves the nodes stopped.
func (r *run) createCluster(ctx context.Context) (err error) {
	if r.Executable, err = exec.LookPath(r.Executable); err != nil {
		return fmt.Errorf("find the wisp binary: %w", err)
	}
	r.cluster, err = localcluster.Start(ctx, localcluster.Options{Executable: r.Executable, Directory: r.Directory, NodeCount: nodeCount, Logger: slog.New(slog.DiscardHandler)})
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
	config.Endpoints = []string{config.Endpoints[index%nodeCount]}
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

func (r *run) waitForBaseline(ctx context.Context) (protocol.CollectionReport, error) {
	return protocol.CollectionReport{}, notify.Sleep(ctx, r.BaselineDuration)
}

func (r *run) collectGarbage(ctx context.Context) (protocol.CollectionReport, error) {
	return testbed.RunJSON[protocol.CollectionReport](ctx, r.admin, "gc")
}

func (r *run) collectWithRetention(ctx context.Context) (report protocol.CollectionReport, err error) {
	registry, err := r.newClient(0)
	if err != nil {
		return report, err
	}
	defer registry.Close()
	for index, versionCount := range distributeVersions(r.VersionCount, r.RepositoryCount) {
		policy := protocol.RetentionPolicy{Pattern: r.histories[index].repository, KeepLast: uint32(versionCount / 2)}
		if _, err := client.Call(ctx, registry, protocol.SetRetentionPolicy, policy); err != nil {
			return report, err
		}
	}
	return r.collectGarbage(ctx)
}
