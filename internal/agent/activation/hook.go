package activation

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"time"

	"github.com/wisp-registry/wisp/internal/agent/store"
)

const (
	// maxTerminationDelay separates SIGTERM from SIGKILL. Container runtimes take 10 s to stop a container by default.
	maxTerminationDelay     = 12 * time.Second
	terminationPollInterval = 20 * time.Millisecond
)

// hook is a command for sh -c. An empty one succeeds.
type hook struct {
	script string
	// mayStartDaemons keeps the processes that remain when the script exits. A timeout ends them in any case.
	mayStartDaemons bool
}

// runHook returns once the processes that it terminates have ended, so that two versions never run at once.
func (s *Supervisor) runHook(ctx context.Context, h hook, image store.Image) error {
	if h.script == "" {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, s.Timeout)
	defer cancel()

	command := exec.Command("/bin/sh", "-c", h.script)
	command.Env = append(os.Environ(), "WISP_REFERENCE="+image.Reference, "WISP_DIGEST="+image.Version.String(), fmt.Sprint("WISP_SEQUENCE=", image.Sequence))
	command.Stdout, command.Stderr, command.SysProcAttr = os.Stderr, os.Stderr, &syscall.SysProcAttr{Setpgid: true}
	if err := command.Start(); err != nil {
		return err
	}
	exit := make(chan error, 1)
	go func() { exit <- command.Wait() }()

	terminationDelay := min(s.Timeout, maxTerminationDelay)
	select {
	case err := <-exit:
		if !h.mayStartDaemons {
			terminateProcessGroup(command.Process.Pid, terminationDelay)
		}
		return err
	case <-ctx.Done():
		terminateProcessGroup(command.Process.Pid, terminationDelay)
		return fmt.Errorf("no success within %s", s.Timeout)
	}
}

// terminateProcessGroup sends SIGTERM, which lets a runtime's client stop its container, and SIGKILL after delay.
func terminateProcessGroup(groupID int, delay time.Duration) {
	deadline := time.Now().Add(delay)
	for err := syscall.Kill(-groupID, syscall.SIGTERM); err == nil; err = syscall.Kill(-groupID, 0) {
		if time.Now().After(deadline) {
			_ = syscall.Kill(-groupID, syscall.SIGKILL) // It fails only if the group has just ended.
			return
		}
		time.Sleep(terminationPollInterval)
	}
}
