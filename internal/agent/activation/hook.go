package activation

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/base/notify"
)

const (
	// terminationDelay separates SIGTERM from SIGKILL. Container runtimes take 10 s to stop a container by default.
	terminationDelay        = 12 * time.Second
	terminationPollInterval = 20 * time.Millisecond
	// clientExitTimeout lets a runtime's client remove its killed container.
	clientExitTimeout = 5 * time.Second

	// scriptVariable passes a hook's script to startScript. systemd-run 258 and later would expand a "$" in an argument.
	scriptVariable = "WISP_HOOK_SCRIPT"
	// startScript sends its process group to the watchdog, reports its start, and then becomes the hook's script.
	startScript = `set -- "$` + scriptVariable + `"; unset ` + scriptVariable + `
echo $$ >&3 && echo >&4 && exec /bin/sh -c "$1" </dev/null 3>&- 4>&-
exit 1
`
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

var errSlotEnded = errors.New("the restart slot has ended before --on-activate did, so the hook is repeated in another")

// hook is a command for sh -c. An empty one succeeds.
type hook struct {
	script string
	// mayStartDaemons keeps the processes that remain when the script exits. A timeout ends them in any case.
	mayStartDaemons bool
	// output, unless nil, replaces the agent's standard error as the script's output.
	output *os.File
	// lock, unless nil, stays open until the script has ended, even if the agent is killed.
	lock *os.File
	// hasSlotEnded, unless nil, is polled. Once it returns true, the script is killed without terminationDelay.
	hasSlotEnded func() bool
}

func (h hook) lacksSlot() bool { return h.hasSlotEnded != nil && h.hasSlotEnded() }

// runHook returns once the processes that it terminates have ended, so that two versions never run at once.
func (s *Supervisor) runHook(ctx context.Context, h hook, image store.Image) error {
	if h.script == "" {
		return nil
	}
	if scopeCommand := buildScopeCommand(); scopeCommand != nil {
		hasStarted, err := s.runScript(ctx, h, image, scopeCommand)
		if hasStarted || ctx.Err() != nil || h.lacksSlot() {
			return err
		}
		s.Logger.Warn("systemd-run cannot create a scope, so the command runs in the agent's unit", "error", err)
	}
	_, err := s.runScript(ctx, h, image, nil)
	return err
}

// runScript runs the script of h through wrapperCommand, which may be empty and must execute its further arguments in
// the same process. hasStarted is false if no part of the script has run.
func (s *Supervisor) runScript(ctx context.Context, h hook, image store.Image, wrapperCommand []string) (hasStarted bool, err error) {
	if h.lacksSlot() {
		return false, errSlotEnded
	}
	ctx, cancel := notify.WithPausableTimeout(ctx, s.Timeout)
	defer cancel()
	watchdogInput, stopWatchdog, err := startWatchdog(h.lock, s.TerminatorArguments)
	if err != nil {
		return false, err
	}
	defer stopWatchdog()
	startReader, startWriter, err := os.Pipe()
	if err != nil {
		return false, err
	}
	defer startReader.Close()

	arguments := slices.Concat(wrapperCommand, []string{"/bin/sh", "-s"})
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Env = append(os.Environ(), scriptVariable+"="+h.script,
		"WISP_REFERENCE="+image.Reference, "WISP_DIGEST="+image.Version.String(), fmt.Sprint("WISP_SEQUENCE=", image.Sequence))
	command.Stdin, command.Stdout, command.Stderr = strings.NewReader(startScript), os.Stderr, os.Stderr
	if h.output != nil {
		command.Stdout, command.Stderr = h.output, h.output
	}
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	command.ExtraFiles = []*os.File{watchdogInput, startWriter}
	err = command.Start()
	startWriter.Close()
	if err != nil {
		return false, err
	}

	err = s.waitForScript(ctx, h, command)
	byteCount, _ := startReader.Read(make([]byte, 1)) // The pipe has no writer left.
	return byteCount > 0, err
}

func (s *Supervisor) waitForScript(ctx context.Context, h hook, command *exec.Cmd) error {
	exit := make(chan error, 1)
	go func() { exit <- command.Wait() }()

	for !h.lacksSlot() {
		select {
		case err := <-exit:
			if !h.mayStartDaemons {
				s.TerminateProcessGroup(ctx, command.Process.Pid)
			}
			return err
		case <-ctx.Done():
			s.terminateProcessGroup(ctx, command.Process.Pid, h.lacksSlot)
			return fmt.Errorf("no success within %s", s.Timeout)
		case <-time.After(terminationPollInterval): // Go's timers do not count a suspension, so none can mark the slot's end.
		}
	}
	s.terminateProcessGroup(ctx, command.Process.Pid, h.lacksSlot)
	return errSlotEnded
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
	s.terminateProcessGroup(ctx, groupID, func() bool { return false })
}

// terminateProcessGroup sends SIGKILL early once isUrgent returns true.
func (s *Supervisor) terminateProcessGroup(ctx context.Context, groupID int, isUrgent func() bool) {
	if waitForProcessGroup(groupID, 0, isUrgent) {
		return
	}
	ctx = context.WithoutCancel(ctx)
	containers := s.listAttachedContainers(ctx, groupID)
	_ = syscall.Kill(-groupID, syscall.SIGTERM) // It fails only if the group has just ended.
	hasEnded := waitForProcessGroup(groupID, terminationDelay, isUrgent)

	if len(containers) > 0 {
		s.killContainers(ctx, containers)
		hasEnded = hasEnded || waitForProcessGroup(groupID, clientExitTimeout, isUrgent)
	}
	if !hasEnded {
		_ = syscall.Kill(-groupID, syscall.SIGKILL) // As above.
	}
}

func waitForProcessGroup(groupID int, timeout time.Duration, isUrgent func() bool) (hasEnded bool) {
	for deadline := time.Now().Add(timeout); syscall.Kill(-groupID, 0) == nil; time.Sleep(terminationPollInterval) {
		if !time.Now().Before(deadline) || isUrgent() {
			return false
		}
	}
	return true
}
