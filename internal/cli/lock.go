package cli

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"syscall"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"
)

// holdLockCommandName inherits the update lock as descriptor 3, and a pidfd of the locking command as descriptor 4.
const (
	holdLockCommandName = "hold-lock"
	holdLockProcessFD   = 4
)

func init() {
	registerCommand(newLockCommand)
	registerCommand(newHoldLockCommand)
}

func newLockCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "lock -- COMMAND...",
		Short: "Run a command that holds the update lock, so that no image is activated meanwhile",
		Args:  cobra.MinimumNArgs(1),
		RunE:  runLock,
	}
}

func runLock(command *cobra.Command, arguments []string) error {
	imageStore, err := openExistingStore(command)
	if err != nil {
		return err
	}
	lock, err := imageStore.LockUpdates()
	if err != nil {
		return err
	}

	child := exec.CommandContext(command.Context(), arguments[0], arguments[1:]...)
	child.Stdin, child.Stdout, child.Stderr = command.InOrStdin(), command.OutOrStdout(), command.ErrOrStderr()
	child.Cancel = func() error { return child.Process.Signal(syscall.SIGTERM) }
	runErr := runWithLock(child, lock)
	if err := imageStore.UnlockUpdates(command.Context(), lock); err != nil {
		return errors.Join(runErr, err)
	}

	if exit, found := errors.AsType[*exec.ExitError](runErr); found && exit.Exited() {
		return exitCodeError(exit.ExitCode())
	}
	return runErr
}

// runWithLock runs child while a second process shares lock, which thus lasts as long as child even if this process
// is killed. child does not inherit it, because a daemon that child starts would hold it indefinitely.
func runWithLock(child *exec.Cmd, lock *os.File) error {
	if err := child.Start(); err != nil {
		return err
	}

	holder, err := startLockHolder(child.Process.Pid, lock)
	if err != nil {
		fmt.Fprintln(child.Stderr, "wisp: the update lock ends if this process is killed:", err)
		return child.Wait()
	}
	defer holder.Wait() //nolint:errcheck // It exits with child, and its result has no effect.
	return child.Wait()
}

func startLockHolder(processID int, lock *os.File) (*exec.Cmd, error) {
	descriptor, err := unix.PidfdOpen(processID, 0)
	if err != nil {
		return nil, os.NewSyscallError("pidfd_open", err)
	}
	process := os.NewFile(uintptr(descriptor), "pidfd")
	defer process.Close()

	holder := exec.Command("/proc/self/exe", holdLockCommandName)
	holder.ExtraFiles, holder.SysProcAttr = []*os.File{lock, process}, &syscall.SysProcAttr{Setsid: true}
	return holder, holder.Start()
}

func newHoldLockCommand() *cobra.Command {
	return &cobra.Command{
		Use:    holdLockCommandName,
		Hidden: true,
		Args:   cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			for {
				if _, err := unix.Poll([]unix.PollFd{{Fd: holdLockProcessFD, Events: unix.POLLIN}}, -1); !errors.Is(err, unix.EINTR) {
					return err
				}
			}
		},
	}
}
