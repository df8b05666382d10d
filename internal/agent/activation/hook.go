package activation

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"syscall"
	"time"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/notify"
)

const (
	// terminationDelay separates SIGTERM from SIGKILL. Container runtimes take 10 s to stop a container by default.
	terminationDelay        = 12 * time.Second
	terminationPollInterval = 20 * time.Millisecond
	// clientExitTimeout lets a runtime's client remove its killed container.
	clientExitTimeout = 5 * time.Second

	// startScript sends its process group to the watchdog, and then becomes the script $1.
	startScript = `echo $$ >&3 && exec /bin/sh -c "$1" 3>&-`
	// watchdogScript reads a process group, and terminates it at the end of its input, with SIGKILL after $1 seconds. Further
	// arguments are a command that also kills the group's containers. It is repeated once, because a SIGTERM can end it while it starts.
	watchdogScript = `trap "" TERM; read -r group || exit; read -r _; seconds=$1; shift
[ $# -gt 0 ] && { "$@" "$group" || "$@" "$group"; } && exit
kill -TERM "-$group"
while kill -0 "-$group"; do
	if [ $((seconds -= 1)) -lt 0 ]; then kill -KILL "-$group"; exit; fi
	sleep 1
done`
)

// hook is a command for sh -c. An empty one succeeds.
type hook struct {
	script string
	// mayStartDaemons keeps the processes that remain when the script exits. A timeout ends them in any case.
	mayStartDaemons bool
	// lock, unless nil, stays open until the script has ended, even if the agent is killed.
	lock *os.File
}

// runHook returns once the processes that it terminates have ended, so that two versions never run at once.
func (s *Supervisor) runHook(ctx context.Context, h hook, image store.Image) error {
	if h.script == "" {
		return nil
	}
	ctx, cancel := notify.WithPausableTimeout(ctx, s.Timeout)
	defer cancel()
	watchdogInput, stopWatchdog, err := startWatchdog(h.lock, s.TerminatorArguments)
	if err != nil {
		return err
	}
	defer stopWatchdog()

	command := exec.Command("/bin/sh", "-c", startScript, "sh", h.script)
	command.Env = append(os.Environ(), "WISP_REFERENCE="+image.Reference, "WISP_DIGEST="+image.Version.String(), fmt.Sprint("WISP_SEQUENCE=", image.Sequence))
	command.Stdout, command.Stderr, command.SysProcAttr = os.Stderr, os.Stderr, &syscall.SysProcAttr{Setpgid: true}
	command.ExtraFiles = []*os.File{watchdogInput}
	if err := command.Start(); err != nil {
		return err
	}
	exit := make(chan error, 1)
	go func() { exit <- command.Wait() }()

	select {
	case err := <-exit:
		if !h.mayStartDaemons {
			s.TerminateProcessGroup(ctx, command.Process.Pid)
		}
		return err
	case <-ctx.Done():
		s.TerminateProcessGroup(ctx, command.Process.Pid)
		return fmt.Errorf("no success within %s", s.Timeout)
	}
}

// startWatchdog starts a process that holds lock, and that terminates a hook if the agent ends before it has called stop.
func startWatchdog(lock *os.File, terminatorArguments []string) (input *os.File, stop func(), err error) {
	reader, input, err := os.Pipe()
	if err != nil {
		return nil, nil, err
	}
	defer reader.Close()

	command := exec.Command("/bin/sh", "-c", watchdogScript, "wisp-hook-watchdog", fmt.Sprint(terminationDelay.Seconds()))
	command.Stdin, command.ExtraFiles, command.SysProcAttr = reader, []*os.File{lock}, &syscall.SysProcAttr{Setsid: true}
	if executable, err := os.Open("/proc/self/exe"); err == nil {
		defer executable.Close()
		if len(terminatorArguments) > 0 { // The descriptor remains valid if an upgrade replaces the program.
			command.Args, command.ExtraFiles = slices.Concat(command.Args, []string{"/proc/self/fd/4"}, terminatorArguments), []*os.File{lock, executable}
		}
	}
	if err := command.Start(); err != nil {
		input.Close()
		return nil, nil, err
	}
	return input, func() {
		_ = command.Process.Kill() // It fails only if the process has ended.
		_ = command.Wait()         // It reports the signal.
		input.Close()
	}, nil
}

// TerminateProcessGroup sends SIGTERM, which a runtime's client forwards to its container, and SIGKILL after
// terminationDelay, which the container must get from its runtime.
func (s *Supervisor) TerminateProcessGroup(ctx context.Context, groupID int) {
	if waitForProcessGroup(groupID, 0) {
		return
	}
	ctx = context.WithoutCancel(ctx)
	containers := s.listAttachedContainers(ctx, groupID)
	_ = syscall.Kill(-groupID, syscall.SIGTERM) // It fails only if the group has just ended.
	hasEnded := waitForProcessGroup(groupID, terminationDelay)

	if len(containers) > 0 {
		s.killContainers(ctx, containers)
		hasEnded = hasEnded || waitForProcessGroup(groupID, clientExitTimeout)
	}
	if !hasEnded {
		_ = syscall.Kill(-groupID, syscall.SIGKILL) // As above.
	}
}

func waitForProcessGroup(groupID int, timeout time.Duration) (hasEnded bool) {
	for deadline := time.Now().Add(timeout); syscall.Kill(-groupID, 0) == nil; time.Sleep(terminationPollInterval) {
		if !time.Now().Before(deadline) {
			return false
		}
	}
	return true
}
