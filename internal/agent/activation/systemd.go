package activation

import (
	"context"
	"crypto/rand"
	"os"
	"os/exec"
	"time"

	"github.com/wisp-registry/wisp/internal/base/notify"
)

const managerQueryTimeout = 5 * time.Second

// getManagerFlag returns the flag that selects the systemd manager which has started the agent, or "" if none has.
func getManagerFlag() string {
	switch {
	case os.Getenv("INVOCATION_ID") == "":
		return ""
	case os.Getenv("MANAGERPID") != "":
		return "--user"
	default:
		return "--system"
	}
}

// buildScopeCommand returns the command that moves a hook into a scope of its own, or nil unless a systemd manager that
// accepts this user's units has started the agent. What a hook leaves running would otherwise belong to the agent's
// unit, stop with it, and have its low CPU and I/O weights.
func buildScopeCommand() []string {
	managerFlag := getManagerFlag()
	mayCreateUnits := managerFlag == "--user" || os.Geteuid() == 0
	if managerFlag == "" || !mayCreateUnits {
		return nil
	}
	// The package's postinst recognizes a hook by this unit name.
	return []string{"systemd-run", managerFlag, "--scope", "--quiet", "--collect", "--no-ask-password", "--unit", "wisp-hook-" + rand.Text(), "--description", "Wisp hook", "--"}
}

// waitWhileShuttingDown returns once the agent's systemd manager is not shutting down, or ctx ends. A shutdown stops
// hooks and the application long before the agent, and their failure then says nothing about the image.
func waitWhileShuttingDown(ctx context.Context) {
	for isShuttingDown(ctx) {
		if notify.Sleep(ctx, pollInterval) != nil {
			return
		}
	}
}

func isShuttingDown(ctx context.Context) bool {
	managerFlag := getManagerFlag()
	if managerFlag == "" {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, managerQueryTimeout)
	defer cancel()
	state, _ := exec.CommandContext(ctx, "systemctl", managerFlag, "is-system-running").Output() // It fails in every state but "running".
	return string(state) == "stopping\n"
}
