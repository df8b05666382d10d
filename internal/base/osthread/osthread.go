// Package osthread runs functions that change the namespaces of their thread.
package osthread

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// RunDedicated calls function on a thread that exits when function returns, and returns its error.
func RunDedicated(function func() error) error {
	result := make(chan error, 1)
	go func() {
		runtime.LockOSThread() // The thread stays locked, so it exits with the goroutine.
		if unix.Gettid() == unix.Getpid() {
			// The main thread cannot exit, and /proc/self describes its namespaces. Holding it forces the
			// next attempt onto another thread.
			defer runtime.UnlockOSThread()
			result <- RunDedicated(function)
			return
		}
		result <- function()
	}()
	return <-result
}
