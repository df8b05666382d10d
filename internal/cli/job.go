package cli

import (
	"fmt"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// jobProgressInterval separates two lines about the same step.
const jobProgressInterval = 10 * time.Second

// runRegistryJob is callRegistry for a job. It prints the progress to standard error.
func runRegistryJob[Request, Response any](command *cobra.Command, route protocol.JobRoute[Request, Response], request Request) (response Response, err error) {
	registry, err := newClient(command)
	if err != nil {
		return response, err
	}
	defer registry.Close()
	defer startTokenRenewal(command)()

	var printedStep string
	var printTime time.Time
	return client.RunJob(command.Context(), registry, route, request, func(progress protocol.JobProgress) {
		isRecent := progress.Step == printedStep && time.Since(printTime) < jobProgressInterval
		if progress.Step == "" || isRecent {
			return
		}
		printedStep, printTime = progress.Step, time.Now()
		line := progress.Step
		if progress.TotalCount > 0 {
			line += fmt.Sprintf(": %s of %s", humanize.Comma(int64(progress.DoneCount)), humanize.Comma(int64(progress.TotalCount)))
		}
		fmt.Fprintln(command.ErrOrStderr(), line)
	})
}
