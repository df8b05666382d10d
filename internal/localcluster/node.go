package localcluster

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/cluster"
	"github.com/wisp-registry/wisp/internal/registry/server"
	"github.com/wisp-registry/wisp/internal/transport"
)

const (
	readinessPollInterval = 20 * time.Millisecond
	readinessTimeout      = 2 * time.Minute
	stopTimeout           = 5 * time.Second
	logExcerptSize        = 1000
)

// Node is one registry process. Its methods must not be called concurrently.
type Node struct {
	Name     string `json:"name"`
	Endpoint string `json:"endpoint"`
	// Zone is that of the node's configuration, or empty.
	Zone          string            `json:"zone"`
	Role          protocol.NodeRole `json:"role"`
	PID           int               `json:"pid"`
	DataDirectory string            `json:"data_dir"`
	LogFile       string            `json:"log_file"`
	// Command runs the node, also after DataDirectory was emptied.
	Command []string `json:"command"`

	cluster *Cluster
	stop    context.CancelFunc
	exited  chan struct{}
}

// Start runs a node that is not running and waits until it serves. It does not update cluster.json.
func (n *Node) Start(ctx context.Context) error {
	logFile, err := os.OpenFile(n.LogFile, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer logFile.Close()
	var lifetime context.Context
	lifetime, n.stop = context.WithCancel(context.WithoutCancel(ctx))
	command := exec.CommandContext(lifetime, n.Command[0], n.Command[1:]...)
	command.Env = append(os.Environ(), "WISP_MARKER_DIRS="+filepath.Join(n.cluster.options.Directory, "config", "markers")) // Nothing goes into the home directory.
	command.Stdout, command.Stderr, command.WaitDelay = logFile, logFile, stopTimeout
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	command.Cancel = func() error {
		return errors.Join(command.Process.Signal(syscall.SIGCONT), command.Process.Signal(syscall.SIGTERM))
	}
	n.exited = make(chan struct{})
	started := make(chan error)
	go n.runProcess(lifetime, command, started, n.exited)
	if err := <-started; err != nil {
		return fmt.Errorf("start registry node %s: %w", n.Name, err)
	}
	n.PID = command.Process.Pid
	return n.waitUntilReady(ctx)
}

func (n *Node) runProcess(lifetime context.Context, command *exec.Cmd, started chan<- error, exited chan<- struct{}) {
	defer close(exited)
	// The kernel sends Pdeathsig when the parent thread ends, so this thread must outlive the child.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	err := command.Start()
	started <- err
	if err != nil {
		return
	}
	_ = command.Wait() // ProcessState holds the exit status.
	if lifetime.Err() == nil {
		n.cluster.options.Logger.Warn("registry node exited", "node", n.Name, "status", command.ProcessState.String(), "log_file", n.LogFile)
	}
}

// Stop terminates the process, if it runs, and waits for its exit.
func (n *Node) Stop() {
	if n.stop != nil {
		n.stop()
		<-n.exited
	}
}

func (n *Node) waitUntilReady(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, readinessTimeout)
	defer cancel()
	tlsConfig := transport.NewTLSConfig()
	tlsConfig.RootCAs = n.cluster.ClientConfig.Roots
	transport := transport.NewTransport(tlsConfig)
	defer transport.CloseIdleConnections()
	var warning sync.Once
	for {
		// The process ID distinguishes this process from one that was started separately with Command.
		readiness, err := server.GetReadiness.Invoke(ctx, transport, n.Endpoint, protocol.Empty{})
		if err == nil && readiness.PID == n.PID {
			return nil
		}
		if err != nil && strings.Contains(err.Error(), cluster.ErrEmptyDirectories.Error()) {
			warning.Do(func() { slog.Warn("a node waits", "command", strings.Join(n.Command, " "), "reason", err) })
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("wait for registry node %s (see %s): %w", n.Name, n.LogFile, context.Cause(ctx))
		case <-n.exited:
			log, _ := os.ReadFile(n.LogFile) // The exit is reported also without the log.
			return fmt.Errorf("registry node %s exited during start-up; %s ends with:\n%s", n.Name, n.LogFile, bytes.TrimSpace(log[max(0, len(log)-logExcerptSize):]))
		case <-time.After(readinessPollInterval):
		}
	}
}
