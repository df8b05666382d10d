// Command wisp-lab generates test images and measures Wisp on emulated networks.
package main

import (
	"os"

	"github.com/wisp-registry/wisp/internal/lab/cli"
)

func main() {
	os.Exit(cli.Execute())
}
