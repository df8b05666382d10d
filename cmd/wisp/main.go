// Command wisp is the Wisp registry, agent and client.
package main

import (
	"os"

	"github.com/wisp-registry/wisp/internal/cli"
)

func main() { os.Exit(cli.Main()) }
