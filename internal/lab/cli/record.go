package cli

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/wisp-registry/wisp/internal/base/immutable"
	"github.com/wisp-registry/wisp/internal/lab/fault"
	"github.com/wisp-registry/wisp/internal/lab/fault/workload"
	"github.com/wisp-registry/wisp/internal/lab/history"
	"github.com/wisp-registry/wisp/internal/lab/testbed"
)

func init() { registerCommand(newRecordCommand) }

type recordOptions struct {
	executable, historyPath string
	seed                    uint64
}

func newRecordCommand() *cobra.Command {
	var options recordOptions
	command := &cobra.Command{Use: "record", Short: "Record a history of a disposable deployment on separate machines, for \"wisp-lab check\""}
	flags := command.PersistentFlags()
	flags.StringVar(&options.executable, "wisp", "wisp", "the wisp binary under test")
	flags.StringVar(&options.historyPath, "history", "history.jsonl", "file to append to, on a filesystem that loses no writes")
	flags.Uint64Var(&options.seed, "seed", 1, "seed of the clients' draws")
	command.AddCommand(options.newClientsCommand(), options.newRobotCommand(), options.newFaultCommand())
	return command
}

// completeCommand requires flags of command, and makes it call record with a recorder and a temporary directory.
func (o *recordOptions) completeCommand(command *cobra.Command, requiredFlags []string, record func(context.Context, *history.Recorder, string) error) *cobra.Command {
	for _, name := range requiredFlags {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
	command.Args = cobra.NoArgs
	command.RunE = func(command *cobra.Command, _ []string) error {
		directory, err := os.MkdirTemp("", "wisp-lab-")
		if err != nil {
			return err
		}
		defer immutable.RemoveAll(directory)
		recorder, err := history.OpenRecorder(o.historyPath)
		if err != nil {
			return err
		}
		return errors.Join(record(command.Context(), recorder, directory), recorder.Close())
	}
	return command
}

func (o *recordOptions) newClientsCommand() *cobra.Command {
	command := &cobra.Command{Use: "clients", Short: "Push, move tags, fetch, delete, collect and roll out to one site"}
	deployment := workload.Deployment{Logger: slog.Default()}
	flags := command.Flags()
	endpoints := flags.String("registry", "", "comma-separated https://host:port endpoint of each node")
	caPath := flags.String("ca-file", "", "PEM file of the registry's certificate authority")
	tokenPath := flags.String("token-file", "", "file that holds an admin token")
	flags.DurationVar(&deployment.Duration, "duration", 5*time.Minute, "how long operations start; faults must end in that time")
	flags.StringVar(&deployment.Site, "site", "", "site whose agents follow lab/SITE:stable")
	flags.IntVar(&deployment.RobotCount, "robots", 0, "number of robots of the site")
	flags.StringSliceVar(&deployment.RelayAddresses, "relay", nil, "HOST:PORT to listen on for each endpoint; agents must use these, which count the uplink's payload")
	command.MarkFlagsRequiredTogether("site", "robots", "relay")
	return o.completeCommand(command, []string{"registry", "ca-file", "token-file"}, func(ctx context.Context, recorder *history.Recorder, directory string) error {
		token, err := os.ReadFile(*tokenPath)
		if err != nil {
			return err
		}
		admin := testbed.NewLocalClient(o.executable).WithEnvironment(
			"WISP_REGISTRY="+*endpoints, "WISP_CA_FILE="+*caPath, "WISP_TOKEN="+strings.TrimSpace(string(token)))
		deployment.Config = workload.Config{Admin: admin, Recorder: recorder, Directory: directory, Seed: o.seed, Mix: workload.DefaultMix, HasEdits: true}
		return deployment.RecordWorkload(ctx)
	})
}

func (o *recordOptions) newRobotCommand() *cobra.Command {
	command := &cobra.Command{Use: "robot", Short: "Read the status, pull, export and start containers on this robot, until interrupted"}
	var robot workload.Robot
	flags := command.Flags()
	flags.StringVar(&robot.Name, "name", "", "this robot's name in the history")
	flags.StringVar(&robot.Site, "site", "", "this robot's site")
	dataDirectory := flags.String("data-dir", "", "the agent's data directory")
	return o.completeCommand(command, []string{"name", "site", "data-dir"}, func(ctx context.Context, recorder *history.Recorder, directory string) error {
		robot.Runner = testbed.NewLocalClient(o.executable).WithEnvironment("WISP_DATA_DIR=" + *dataDirectory)
		robot.Recorder, robot.Directory = recorder, directory
		robot.RecordLocalState(ctx)
		defer robot.RecordLocalState(context.WithoutCancel(ctx))
		return robot.RunObserver(ctx, ctx, o.seed)
	})
}

func (o *recordOptions) newFaultCommand() *cobra.Command {
	command := &cobra.Command{Use: "fault", Short: "Record a fault that another tool has injected and is about to end"}
	flags := command.Flags()
	action := flags.String("action", "", "the action, such as power-loss, kill, pause or partition")
	site := flags.String("site", "", "the targets' site (default: they are registry nodes)")
	targets := flags.StringSlice("target", nil, "robot names, or node1, node2 and so on in the order of the endpoints")
	duration := flags.Duration("duration", 0, "how long the fault has been in effect, at least")
	return o.completeCommand(command, []string{"action", "target", "duration"}, func(_ context.Context, recorder *history.Recorder, _ string) error {
		return fault.RecordExternalFault(recorder, *action, *site, *targets, *duration)
	})
}
