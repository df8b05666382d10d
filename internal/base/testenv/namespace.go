package testenv

import (
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
)

// namespaceVariable is set in a process that runs one test in its own network namespace.
const namespaceVariable = "WISP_TEST_NETWORK_NAMESPACE"

// EnterNetworkNamespace runs the calling top-level test in a child process with a private network, which ipCommands
// configure, and with additional environment variables. It returns true in the child. The parent gets false after
// the child has passed, and must then return.
func EnterNetworkNamespace(t *testing.T, ipCommands []string, environment ...string) bool {
	t.Helper()
	RequireRoot(t)
	ip := RequireProgram(t, "ip")
	if os.Getenv(namespaceVariable) == "" {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(append(os.Environ(), namespaceVariable+"=1"), environment...)
		child.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Cloneflags: syscall.CLONE_NEWNET}
		RunCommand(t, child)
		return false
	}

	configure := exec.CommandContext(t.Context(), ip, "-batch", "-")
	configure.Stdin = strings.NewReader("link set lo up\n" + strings.Join(ipCommands, "\n") + "\n")
	RunCommand(t, configure)
	return true
}
