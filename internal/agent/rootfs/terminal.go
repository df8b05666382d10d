package rootfs

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/signal"
	"time"

	"golang.org/x/sys/unix"
	"golang.org/x/term"
)

// consoleSocket is the entry of an instance directory over which the runtime sends the container's pseudoterminal.
const consoleSocket = "console.sock"

// startTerminalRelay connects the pseudoterminal that the runtime will send to the streams of options. Call stopRelay
// once the container has exited. It waits for the remaining output and restores the user's terminal.
func (i *instance) startTerminalRelay(creation *creationMonitor, options RunOptions) (stopRelay func() error, err error) {
	listener, err := net.ListenUnix("unix", &net.UnixAddr{Name: getDescriptorPath(i.lock) + "/" + consoleSocket})
	if err != nil {
		return nil, err
	}

	result := make(chan error, 1)
	go func() {
		terminal, err := receiveTerminal(listener)
		if err == nil {
			err = errors.Join(relayTerminal(terminal, creation, options), terminal.Close())
		}
		result <- err
	}()
	return func() error {
		defer listener.Close()
		_ = listener.SetDeadline(time.Now().Add(time.Second))         // The terminal of a short-lived container may still be queued.
		if err := <-result; !errors.Is(err, os.ErrDeadlineExceeded) { // The runtime has reported why it sent none.
			return err
		}
		return nil
	}, nil
}

func receiveTerminal(listener *net.UnixListener) (*os.File, error) {
	connection, err := listener.AcceptUnix()
	if err != nil {
		return nil, err
	}
	defer connection.Close()

	control := make([]byte, unix.CmsgSpace(4))
	_, controlSize, _, _, err := connection.ReadMsgUnix(make([]byte, unix.PathMax), control)
	if err != nil {
		return nil, fmt.Errorf("receive the container's terminal: %w", err)
	}
	var descriptors []int
	messages, err := unix.ParseSocketControlMessage(control[:controlSize])
	if len(messages) == 1 {
		descriptors, err = unix.ParseUnixRights(&messages[0])
	}
	if len(descriptors) != 1 {
		return nil, errors.Join(errors.New("the runtime sent no terminal"), err)
	}
	return os.NewFile(uintptr(descriptors[0]), "terminal"), nil
}

// relayTerminal returns when no process has the other side of terminal open.
func relayTerminal(terminal *os.File, creation *creationMonitor, options RunOptions) error {
	if input, isFile := options.Stdin.(*os.File); isFile && term.IsTerminal(int(input.Fd())) {
		previous, err := term.MakeRaw(int(input.Fd()))
		if err != nil {
			return err
		}
		defer func() { _ = term.Restore(int(input.Fd()), previous) }() // It fails after a hangup.

		ctx, cancel := context.WithCancel(context.Background())
		defer cancel()
		copyWindowSize(input, terminal)
		go followWindowSize(ctx, input, terminal)
	}

	if options.Stdin != nil {
		go creation.copyInput(terminal, options.Stdin)
	}
	if _, err := io.Copy(lossyWriter{options.Stdout, creation}, terminal); !errors.Is(err, unix.EIO) {
		return err
	}
	return nil
}

func followWindowSize(ctx context.Context, source, destination *os.File) {
	resizes := make(chan os.Signal, 1)
	signal.Notify(resizes, unix.SIGWINCH)
	defer signal.Stop(resizes)
	for {
		select {
		case <-resizes:
			copyWindowSize(source, destination)
		case <-ctx.Done():
			return
		}
	}
}

func copyWindowSize(source, destination *os.File) {
	if size, err := unix.IoctlGetWinsize(int(source.Fd()), unix.TIOCGWINSZ); err == nil {
		_ = unix.IoctlSetWinsize(int(destination.Fd()), unix.TIOCSWINSZ, size) // It fails if the container has exited.
	}
}
