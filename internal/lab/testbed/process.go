package testbed

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/base/notify"
)

const (
	logTailSize = 2000
	// restartDelay is RestartSec of the packaged systemd units.
	restartDelay = 2 * time.Second
)

// Process is a restartable daemon, either a registry node or an agent. Its
// Client runs commands on the same host and data directory. It is safe for concurrent use.
type Process struct {
	Client
	Name          string
	DataDirectory string
	// Zone is that of a registry node, or empty.
	Zone string
	// IsEdge is set for a registry node with that role.
	IsEdge  bool
	LogPath string
	// Niceness, unless zero, is the nice value of the process from its next start.
	Niceness int
	// DroppedCapabilities are removed from the bounding set of the process from its next start.
	DroppedCapabilities []uintptr
	// IsSupervised makes the process restart after it exits by itself, instead of failing the testbed.
	IsSupervised bool

	testbed   *Testbed
	arguments []string
	// mutex serializes starts and signals.
	mutex   sync.Mutex
	running *execution
}

// execution is one run of a Process.
type execution struct {
	command        *exec.Cmd
	isExitExpected atomic.Bool
	isPaused       bool
	exited         chan struct{}
}

func (t *Testbed) newProcess(client Client, name string, arguments ...string) *Process {
	dataDirectory := t.getPath(name)
	return &Process{
		Client:        client.WithEnvironment("WISP_DATA_DIR=" + dataDirectory),
		Name:          name,
		DataDirectory: dataDirectory,
		LogPath:       t.getPath(LogDirectory, name+".log"),
		testbed:       t,
		arguments:     arguments,
	}
}

// SetFlag overrides a flag from the next start of a stopped process.
func (p *Process) SetFlag(name, value string) { p.arguments = append(p.arguments, name, value) }

// Start starts the process, or restarts it after Kill or Stop. It does not wait for readiness.
func (p *Process) Start() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.running != nil {
		return fmt.Errorf("start %s: already running", p.Name)
	}
	return p.startExecution()
}

func (p *Process) startExecution() error {
	logFile, err := os.OpenFile(p.LogPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer logFile.Close()

	run := &execution{command: p.newCommand(p.testbed.lifetime, p.arguments), exited: make(chan struct{})}
	run.command.Stdout, run.command.Stderr = logFile, logFile
	started := make(chan error, 2)
	p.testbed.processes.Go(func() {
		started <- p.Host.Run(func() error {
			if err := p.configureThread(); err != nil {
				return err
			}
			if err := run.command.Start(); err != nil {
				return err
			}
			started <- nil
			p.waitForExit(run)
			return nil
		})
	})
	if err := <-started; err != nil {
		return fmt.Errorf("start %s: %w", p.Name, cmp.Or(context.Cause(p.testbed.lifetime), err))
	}
	p.running = run
	return nil
}

// configureThread sets the attributes that the child inherits from the calling thread, which must be disposable.
func (p *Process) configureThread() error {
	for _, capability := range p.DroppedCapabilities {
		if err := unix.Prctl(unix.PR_CAPBSET_DROP, capability, 0, 0, 0); err != nil {
			return fmt.Errorf("drop capability %d: %w", capability, err)
		}
	}
	if p.Niceness == 0 {
		return nil
	}
	return syscall.Setpriority(syscall.PRIO_PROCESS, 0, p.Niceness)
}

func (p *Process) waitForExit(run *execution) {
	defer close(run.exited)
	_ = run.command.Wait() // ProcessState has the result.
	switch {
	case run.isExitExpected.Load() || p.testbed.lifetime.Err() != nil:
	case p.IsSupervised:
		p.testbed.processes.Go(func() { p.restartExecution(run) })
	default:
		log, _ := os.ReadFile(p.LogPath) // The exit is reported even without a log.
		p.testbed.cancel(fmt.Errorf("%s exited unexpectedly (%s); its log ends with:\n%s",
			p.Name, run.command.ProcessState, log[max(0, len(log)-logTailSize):]))
	}
}

func (p *Process) restartExecution(exited *execution) {
	if notify.Sleep(p.testbed.lifetime, restartDelay) != nil {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.running != exited {
		return
	}
	if err := p.startExecution(); err != nil {
		p.testbed.cancel(err)
	}
}

// sendSignal ignores that a supervised process awaits its restart.
func (e *execution) sendSignal(signal syscall.Signal) error {
	if err := e.command.Process.Signal(signal); !errors.Is(err, os.ErrProcessDone) {
		return err
	}
	return nil
}

// Kill sends SIGKILL and waits for the exit. Unlike a power loss, it keeps unsynced writes.
func (p *Process) Kill(ctx context.Context) error { return p.terminateProcess(ctx, syscall.SIGKILL) }

// Stop sends SIGTERM and waits for the exit.
func (p *Process) Stop(ctx context.Context) error { return p.terminateProcess(ctx, syscall.SIGTERM) }

// Pause sends SIGSTOP. The host's kernel continues to acknowledge TCP segments.
func (p *Process) Pause() error { return p.sendSignal(syscall.SIGSTOP) }

// Resume sends SIGCONT.
func (p *Process) Resume() error { return p.sendSignal(syscall.SIGCONT) }

func (p *Process) sendSignal(signal syscall.Signal) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.running == nil {
		return fmt.Errorf("send signal %d to %s: not running", signal, p.Name)
	}
	p.running.isPaused = signal == syscall.SIGSTOP
	return p.running.sendSignal(signal)
}

// GetProcessID returns zero unless the process is started.
func (p *Process) GetProcessID() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.running == nil {
		return 0
	}
	return p.running.command.Process.Pid
}

// IsActive reports whether the process is started and not paused.
func (p *Process) IsActive() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.running != nil && !p.running.isPaused
}

func (p *Process) terminateProcess(ctx context.Context, signal syscall.Signal) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.running == nil {
		return fmt.Errorf("terminate %s: not running", p.Name)
	}
	p.running.isExitExpected.Store(true)
	if err := p.running.sendSignal(signal); err != nil {
		return fmt.Errorf("terminate %s: %w", p.Name, err)
	}
	select {
	case <-p.running.exited:
		p.running = nil
		return nil
	case <-ctx.Done():
		return fmt.Errorf("wait for %s to exit: %w", p.Name, context.Cause(ctx))
	}
}
