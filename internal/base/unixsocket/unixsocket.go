// Package unixsocket uses Unix sockets whose paths may exceed the 108 bytes of a socket address.
package unixsocket

import (
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
)

// useAlias passes a short alias of path to use.
func useAlias[Result any](path string, use func(alias string) (Result, error)) (result Result, err error) {
	directory, err := os.Open(filepath.Dir(path))
	if err != nil {
		return result, err
	}
	defer directory.Close()
	return use(fmt.Sprintf("/proc/self/fd/%d/%s", directory.Fd(), filepath.Base(path)))
}

// Listen replaces any socket at path. The file remains when the listener is closed.
func Listen(path string) (net.Listener, error) {
	if err := os.RemoveAll(path); err != nil {
		return nil, err
	}
	return useAlias(path, func(alias string) (net.Listener, error) {
		listener, err := net.ListenUnix("unix", &net.UnixAddr{Name: alias})
		if err != nil {
			return nil, fmt.Errorf("create socket %s: %w", path, err)
		}
		listener.SetUnlinkOnClose(false) // The alias is invalid by then.
		return listener, nil
	})
}

// Dial connects to the socket at path.
func Dial(ctx context.Context, path string) (net.Conn, error) {
	return useAlias(path, func(alias string) (net.Conn, error) { return new(net.Dialer).DialContext(ctx, "unix", alias) })
}
