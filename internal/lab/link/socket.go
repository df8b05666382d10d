package link

import "golang.org/x/sys/unix"

// ReplaceSocket replaces an unconnected IPv4 socket with one in the host's namespace. Unlike a dial inside Run,
// the dial then occupies no thread.
func (h *Host) ReplaceSocket(descriptor int) error {
	socketType, err := unix.GetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_TYPE)
	if err != nil {
		return err
	}
	return h.Run(func() error {
		replacement, err := unix.Socket(unix.AF_INET, socketType|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
		if err != nil {
			return err
		}
		defer unix.Close(replacement)
		return unix.Dup3(replacement, descriptor, unix.O_CLOEXEC)
	})
}
