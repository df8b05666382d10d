package cli

import (
	"errors"
	"os"
	"os/exec"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/wisp-registry/wisp/internal/agent/store"
)

func init() { registerCommand(newLockCommand) }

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
	child.ExtraFiles = []*os.File{lock} // The lock then outlives a crash of this process.
	child.Cancel = func() error { return child.Process.Signal(syscall.SIGTERM) }
	runErr := child.Run()
	if err := errors.Join(lock.Close(), imageStore.ActivatePending()); err != nil && !errors.Is(err, store.ErrUpdatesLocked) {
		return errors.Join(runErr, err)
	}
	if exit, found := errors.AsType[*exec.ExitError](runErr); found && exit.Exited() {
		return exitCodeError(exit.ExitCode())
	}
	return runErr
}
