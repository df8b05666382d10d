package testbed

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/wisp-registry/wisp/internal/lab/link"
)

// terminationTimeout is how long a canceled command may clean up, for example remove its container.
const terminationTimeout = 5 * time.Second

// Client runs wisp commands on one host with a fixed environment.
type Client struct {
	// Host is nil for a client on this machine's own network.
	Host *link.Host
	// Stderr, unless nil, receives a copy of the standard error of commands.
	Stderr      io.Writer
	executable  string
	environment []string
}

// NewLocalClient returns a client that runs executable on this machine's own network.
func NewLocalClient(executable string) Client { return Client{executable: executable} }

func (c Client) runOnHost(function func() error) error {
	if c.Host == nil {
		return function()
	}
	return c.Host.Run(function)
}

// DialContext opens a connection from the client's host. On an emulated host, address must be numeric.
func (c Client) DialContext(ctx context.Context, network, address string) (connection net.Conn, err error) {
	if _, err := netip.ParseAddrPort(address); err != nil && c.Host != nil {
		return nil, err // A resolver goroutine would use the machine's network.
	}
	err = c.runOnHost(func() (err error) {
		connection, err = new(net.Dialer).DialContext(ctx, network, address)
		return err
	})
	return connection, err
}

// GetVariable returns the value that the client sets for an environment variable.
func (c Client) GetVariable(name string) string {
	for _, variable := range slices.Backward(c.environment) {
		if value, found := strings.CutPrefix(variable, name+"="); found {
			return value
		}
	}
	return ""
}

// Tag is the JSON output of "wisp push" and "wisp tag".
type Tag struct {
	Digest   string `json:"digest"`
	Sequence uint64 `json:"sequence"`
}

// WithEnvironment returns a client with additional NAME=VALUE variables, which override earlier ones.
func (c Client) WithEnvironment(variables ...string) Client {
	c.environment = slices.Concat(c.environment, variables)
	return c
}

// WithExecutable returns a client that runs another wisp binary.
func (c Client) WithExecutable(executable string) Client {
	c.executable = executable
	return c
}

// RunCommand runs wisp and returns its standard output, also with a *CommandError.
func (c Client) RunCommand(ctx context.Context, arguments ...string) (output string, err error) {
	err = c.runOnHost(func() (err error) {
		output, err = c.runOnCurrentThread(ctx, arguments...)
		return err
	})
	return output, err
}

// Runner runs wisp commands, as a Client does.
type Runner interface {
	RunCommand(ctx context.Context, arguments ...string) (output string, err error)
}

// RunJSON runs wisp with --json and decodes its output.
func RunJSON[T any](ctx context.Context, client Runner, arguments ...string) (result T, err error) {
	output, err := client.RunCommand(ctx, append(slices.Clip(arguments), "--json")...)
	if err != nil {
		return result, err
	}
	if err := json.Unmarshal([]byte(output), &result); err != nil {
		return result, fmt.Errorf("decode the output of wisp %s: %w", strings.Join(arguments, " "), err)
	}
	return result, nil
}

// runOnCurrentThread is RunCommand for callers that are already inside Host.Run.
func (c Client) runOnCurrentThread(ctx context.Context, arguments ...string) (string, error) {
	var stderr bytes.Buffer
	command := c.newCommand(ctx, arguments)
	command.Stderr = io.MultiWriter(&stderr, cmp.Or(c.Stderr, io.Discard))
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	command.WaitDelay = terminationTimeout
	output, err := command.Output()
	if err != nil {
		return strings.TrimSpace(string(output)), &CommandError{arguments, cmp.Or(context.Cause(ctx), err), strings.TrimSpace(stderr.String())}
	}
	return strings.TrimSpace(string(output)), nil
}

// newCommand returns a command that is killed when the thread that starts it exits.
// It inherits no WISP_ variable, so the user's credentials never reach the testbed.
func (c Client) newCommand(ctx context.Context, arguments []string) *exec.Cmd {
	inherited := slices.DeleteFunc(os.Environ(), func(variable string) bool { return strings.HasPrefix(variable, "WISP_") })
	command := exec.CommandContext(ctx, c.executable, arguments...)
	command.Env = slices.Concat(inherited, []string{"NO_PROXY=*"}, c.environment)
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
	return command
}

// CommandError is the failure of a wisp command.
type CommandError struct {
	Arguments []string
	// Cause is an *exec.ExitError if wisp failed by itself.
	Cause  error
	Stderr string
}

func (e *CommandError) Error() string {
	return fmt.Sprintf("wisp %s: %v: %s", strings.Join(e.Arguments, " "), e.Cause, e.Stderr)
}

func (e *CommandError) Unwrap() error { return e.Cause }
