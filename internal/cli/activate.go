package cli

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/wisp-registry/wisp/internal/agent"
	"github.com/wisp-registry/wisp/internal/agent/activation"
	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/protocol"
)

func init() { registerCommand(newActivateCommand) }

func newActivateCommand() *cobra.Command {
	return addJSONFlag(newReferenceCommand("activate", "Make the next start use the ready image, even if it failed a health check",
		func(command *cobra.Command, reference protocol.Reference) error {
			imageStore, err := openExistingStore(command)
			if err != nil {
				return err
			}
			image, err := imageStore.Activate(command.Context(), reference.String())
			if err != nil {
				return err
			}
			waitForPublication(command, imageStore, image)
			if err := registerActiveImage(command, image.Reference); err != nil {
				return err
			}
			status := protocol.ImageStatus{Reference: reference, Digest: image.Version, Sequence: image.Sequence}
			return printResult(command, status, formatImageRows([]protocol.ImageStatus{status})...)
		}))
}

// waitForPublication lets the agent switch the directory of active, which starts follow.
func waitForPublication(command *cobra.Command, imageStore *store.Store, active store.Image) {
	const timeout, pollInterval = 5 * time.Second, 50 * time.Millisecond
	for deadline := time.Now().Add(timeout); time.Now().Before(deadline); time.Sleep(pollInterval) {
		if statuses, _ := imageStore.ListReferences(); statuses[active.Reference].StartImage == statuses[active.Reference].Active {
			return
		}
	}
	command.PrintErrf("starts of %s use its previous version until the agent has switched its directory\n", active.Reference)
}

func registerActiveImage(command *cobra.Command, reference string) error {
	dataDirectory, err := getDataDirectory(command)
	if err != nil {
		return err
	}
	return agent.RegisterActiveImage(command.Context(), dataDirectory, reference)
}

func openExistingStore(command *cobra.Command) (*store.Store, error) {
	dataDirectory, err := getDataDirectory(command)
	if err != nil {
		return nil, err
	}
	return store.OpenExisting(dataDirectory)
}

// addActivationFlags adds the agent's activation flags, and returns the function that reads them.
func addActivationFlags(command *cobra.Command) func([]agent.ReferenceConfig) (activation.Options, error) {
	var options activation.Options
	flags := command.Flags()
	flags.BoolVar(&options.IsManual, "manual-activation", false, "keep starting the previous image until 'wisp activate'")
	flags.StringVar(&options.ReadyHook, "on-ready", "", "shell command to run when a followed image is downloaded and verified")
	flags.StringVar(&options.ActivationHook, "on-activate", "", "shell command that restarts the application; never runs while the update lock is held")
	flags.StringVar(&options.ActivationCheck, "activation-check", "", "shell command that must succeed before an update restarts the application, such as a test for being docked")
	flags.StringVar(&options.HealthCheck, "health-check", "", "shell command that must succeed after an activation, or the previous image returns")
	// This reports an application that fails outside a soak too. It is off because, without --on-activate, each check starts the image.
	// Set it if the check only queries the running application. See journal/stages.md.
	flags.DurationVar(&options.HealthInterval, "health-interval", 0,
		fmt.Sprintf("repeat the health check at this interval after it has passed (default: every %s, and only during a soak)", activation.DefaultSoakInterval))
	flags.IntVar(&options.HealthFailureCount, "health-failures", 3, "consecutive failures of the repeated check that are reported; during a soak, the previous image returns")
	flags.DurationVar(&options.Timeout, "hook-timeout", 2*time.Minute, "limit for each hook, and for the attempts of a health check")
	return func(references []agent.ReferenceConfig) (activation.Options, error) {
		options.ReferenceActions = map[string]activation.Actions{} // The agent replaces the keys once it knows its site.
		for _, reference := range references {
			options.ReferenceActions[reference.Name.String()] = reference.Actions
		}
		if options.Timeout <= 0 {
			return options, fmt.Errorf("invalid hook-timeout %s: expected a positive duration", options.Timeout)
		}
		return options, options.ValidateRepetition()
	}
}
