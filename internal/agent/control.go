package agent

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"path/filepath"
	"syscall"
	"time"

	"github.com/gofrs/flock"

	"github.com/wisp-registry/wisp/internal/agent/selfupdate"
	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/base/durable"
	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/base/unixsocket"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/wire"
)

const lockPollInterval = 100 * time.Millisecond

var (
	errAgentRunning = errors.New("an agent is already running")
	errNoAnswer     = errors.New("did not answer")
)

// lockDataDirectory waits until no other command updates dataDirectory. It returns errAgentRunning if the
// holder of the lock is an agent, and waits for an agent that its launcher is starting.
func lockDataDirectory(ctx context.Context, dataDirectory string) (*flock.Flock, error) {
	return lockUnlessReserved(ctx, dataDirectory, selfupdate.IsLauncherRunning)
}

// lockForAgent is lockDataDirectory for an agent.
func lockForAgent(ctx context.Context, dataDirectory string) (*flock.Flock, error) {
	return lockUnlessReserved(ctx, dataDirectory, func(string) bool { return false })
}

// WaitForCommands implements selfupdate.Launcher.WaitForCommands.
func WaitForCommands(ctx context.Context, dataDirectory string) {
	if lock, err := lockForAgent(ctx, dataDirectory); err == nil { // The agent reports an error.
		lock.Close()
	}
}

func lockUnlessReserved(ctx context.Context, dataDirectory string, isReserved func(dataDirectory string) bool) (*flock.Flock, error) {
	// No file is migrated if another needs a later release.
	_, storeErr := store.OpenExisting(dataDirectory)
	_, identityErr := readIdentity(getIdentityPath(dataDirectory))
	for _, err := range []error{storeErr, identityErr} {
		if errors.Is(err, wire.ErrUnsupportedVersion) {
			return nil, err
		}
	}

	// This mode also restricts the control socket to the agent's user and root.
	if err := durable.MakeDirectory(getStateDirectory(dataDirectory), 0o700); err != nil {
		return nil, err
	}
	lock := flock.New(filepath.Join(getStateDirectory(dataDirectory), lockFile))
	for {
		// The socket comes first, because an agent's lock file may have been removed.
		if connection, err := dialControlSocket(ctx, dataDirectory); err == nil {
			return nil, errors.Join(errAgentRunning, connection.Close())
		}
		if !isReserved(dataDirectory) {
			if isLocked, err := lock.TryLock(); isLocked || err != nil {
				return lock, err
			}
		}
		if err := notify.Sleep(ctx, lockPollInterval); err != nil {
			return nil, err
		}
	}
}

// listenOnControlSocket replaces the socket of a previous agent. The caller must hold the lock.
func listenOnControlSocket(dataDirectory string) (net.Listener, error) {
	return unixsocket.Listen(filepath.Join(getStateDirectory(dataDirectory), socketFile))
}

func dialControlSocket(ctx context.Context, dataDirectory string) (net.Conn, error) {
	return unixsocket.Dial(ctx, filepath.Join(getStateDirectory(dataDirectory), socketFile))
}

func isAgentAbsent(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ECONNREFUSED)
}

func callAgent[Request, Response any](ctx context.Context, dataDirectory string, route protocol.Route[Request, Response], request Request) (Response, error) {
	transport := &http.Transport{
		DialContext:       func(ctx context.Context, _, _ string) (net.Conn, error) { return dialControlSocket(ctx, dataDirectory) },
		DisableKeepAlives: true,
	}
	response, err := route.Invoke(ctx, transport, "http://agent", request)
	if err != nil && !errors.As(err, new(*protocol.Error)) {
		err = fmt.Errorf("the agent of %s %w: %w", dataDirectory, errNoAnswer, err)
	}
	return response, err
}
