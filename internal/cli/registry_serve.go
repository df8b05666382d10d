//go:build !robot

package cli

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"runtime/debug"
	"syscall"
	"time"

	"github.com/wisp-registry/wisp/internal/base/durable"
	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/server"
)

// minRestartInterval limits the rate of restarts while a disk stays full.
const minRestartInterval = time.Second

// runNode serves until ctx ends. A full or failing disk delays or restarts the node, but does not end the process.
func runNode(ctx context.Context, config server.Config, dataDirectory string, logger *slog.Logger) error {
	limitMemory(computeNodeMemoryLimit(measureMachineMemory()))
	config.MemoryLimit = debug.SetMemoryLimit(-1)
	debug.SetGCPercent(nodeGCPercent)
	go tuneGCPercent(ctx)
	// A node dials only other nodes and etcd. etcd's transports have no proxy setting, and read this variable.
	if err := os.Setenv("NO_PROXY", "*"); err != nil {
		return err
	}

	startTime := time.Now()
	config.HandleFatalError = func() {
		logger.Error("the metadata store or the pack index has failed, as it does when the disk is full; restarting the node", "data_dir", dataDirectory)
		time.Sleep(minRestartInterval - time.Since(startTime))
		restartProcess(ctx, logger)
	}
	for {
		node, err := startNode(ctx, config, dataDirectory, logger)
		if err == nil {
			return errors.Join(node.Wait(ctx), node.Close())
		}
		switch {
		case errors.Is(err, syscall.ENOSPC), errors.Is(err, syscall.EDQUOT):
			logger.Error("the disk is full; the node starts once there is space", "error", err)
		case errors.Is(err, syscall.EIO), errors.Is(err, syscall.EROFS), errors.Is(err, durable.ErrDamaged):
			logger.Error("the disk is failing; the node starts once it works", "error", err)
		default:
			return err
		}
		if notify.Sleep(ctx, minRestartInterval) != nil {
			return err
		}
	}
}

// runningNode is a node of either role.
type runningNode interface {
	Wait(ctx context.Context) error
	Close() error
}

func startNode(ctx context.Context, config server.Config, dataDirectory string, logger *slog.Logger) (runningNode, error) {
	if config.GetRole() == protocol.RoleEdge {
		return server.StartEdge(ctx, config, dataDirectory, logger)
	}
	return server.Start(ctx, config, dataDirectory, logger)
}

// restartProcess executes this program again with the same process ID, unless ctx has ended. It does not return.
func restartProcess(ctx context.Context, logger *slog.Logger) {
	if executable, err := os.Executable(); err == nil && ctx.Err() == nil {
		logger.Error("restart the process", "error", syscall.Exec(executable, os.Args, os.Environ()))
	}
	os.Exit(exitFailure)
}
