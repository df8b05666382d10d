// Package testbed runs a registry cluster and agents as real wisp processes on an
// emulated network, and drives them through the command line. It requires root.
package testbed

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/lab/link"
)

// LogDirectory is the subdirectory of Config.Directory that holds NAME.log for each Process.
const LogDirectory = "logs"

// Config describes a testbed without sites.
type Config struct {
	// Executable is the path of the wisp binary, or its name on PATH.
	Executable string
	// Directory receives credentials, data directories and logs. The caller removes it.
	// If an earlier testbed has left it, the same nodes and sites continue with their data.
	Directory string
	// SeedDirectory, unless empty, keeps the store of SeedRobots. Testbeds with the same image can thus share its files.
	SeedDirectory string

	NodeCount int
	// ZoneCount, unless 0, is the number of zones to which the nodes are assigned in turn.
	ZoneCount int
	// EdgeCount is the number of edges. If there are any, robots dial only them.
	EdgeCount int
	Seed      uint64
	// PrepareNode, unless nil, is called for each registry node before its first start.
	PrepareNode func(*Process) error
}

// Testbed is a running registry cluster to which sites can be added. It is safe for concurrent use.
type Testbed struct {
	Network *link.Network
	// Nodes are the core nodes of the registry, and Edges its edges. Both are in the data center.
	Nodes, Edges []*Process
	// Admin runs commands with the admin token on a host in the data center.
	Admin      Client
	AdminToken string

	config Config
	// lifetime ends at Close or at the first unexpected exit, and kills every Process.
	lifetime  context.Context
	cancel    context.CancelCauseFunc
	processes sync.WaitGroup
}

// Start starts the registry cluster and waits until it is healthy. The caller must call Close.
// Canceling ctx kills all processes.
func Start(ctx context.Context, config Config) (_ *Testbed, err error) {
	if config.Executable, err = exec.LookPath(config.Executable); err != nil {
		return nil, fmt.Errorf("find the wisp binary: %w", err)
	}
	if config.Directory, err = filepath.Abs(config.Directory); err != nil {
		return nil, err
	}
	t := &Testbed{Network: link.NewNetwork(config.Seed), config: config}
	if err := os.MkdirAll(t.getPath(LogDirectory), 0o755); err != nil {
		return nil, err
	}
	t.lifetime, t.cancel = context.WithCancelCause(ctx)
	if err := t.startRegistry(t.lifetime); err != nil {
		return nil, errors.Join(fmt.Errorf("start the registry: %w", err), t.Close())
	}
	return t, nil
}

// Context returns a child of Start's context that is also canceled when a
// process exits unexpectedly. Its cause then contains the end of that process's log.
func (t *Testbed) Context() context.Context { return t.lifetime }

// StartTask runs task in this process until Close. Its earlier return counts as an unexpected exit.
func (t *Testbed) StartTask(task func(context.Context) error) {
	t.processes.Go(func() { t.cancel(task(t.lifetime)) })
}

// OpenLogger returns a logger for tasks, which writes NAME.log until Close.
func (t *Testbed) OpenLogger(name string) (*slog.Logger, error) {
	file, err := os.Create(t.getPath(LogDirectory, name+".log"))
	if err != nil {
		return nil, err
	}
	context.AfterFunc(t.lifetime, func() { _ = file.Close() })
	return slog.New(slog.NewTextHandler(file, &slog.HandlerOptions{Level: slog.LevelDebug})), nil
}

// Close kills all processes, waits for them and removes the network.
func (t *Testbed) Close() error {
	t.cancel(nil)
	t.processes.Wait()
	return t.Network.Close()
}

func (t *Testbed) getPath(elements ...string) string {
	return filepath.Join(t.config.Directory, filepath.Join(elements...))
}

// WaitUntil calls check every interval until it returns nil. If ctx ends first,
// the error contains the cause and the last complete result of check.
func WaitUntil(ctx context.Context, interval time.Duration, check func() error) error {
	var lastError error
	for {
		err := check()
		if err == nil {
			return nil
		}
		if ctx.Err() == nil {
			lastError = err
		}
		if err := notify.Sleep(ctx, interval); err != nil {
			return errors.Join(err, lastError)
		}
	}
}

// RunForEach calls function for all items, at most limit at a time (negative:
// no limit). The first error cancels the other calls and is returned.
func RunForEach[T any](ctx context.Context, limit int, items []T, function func(context.Context, T) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(limit)
	for _, item := range items {
		group.Go(func() error { return function(ctx, item) })
	}
	return group.Wait()
}
