package link

import "golang.org/x/sys/unix"

// ReplaceSocket replaces an unconnected IPv4 TCP socket with one in the host's namespace. Unlike a dial inside Run,
// the dial then occupies no thread.
func (h *Host) ReplaceSocket(descriptor int) error {
	return h.Run(func() error {
		replacement, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
		if err != nil {
			return err
		}
		defer unix.Close(replacement)
		return unix.Dup3(replacement, descriptor, unix.O_CLOEXEC)
	})
}
