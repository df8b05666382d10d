package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os/exec"
	"path"
	"runtime"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/wisp-registry/wisp/internal/agent"
	"github.com/wisp-registry/wisp/internal/agent/selfupdate"
	"github.com/wisp-registry/wisp/internal/agent/site"
	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/protocol"
)

func init() { registerCommand(newAgentCommand) }

func newAgentCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "agent",
		Short: "Keep a robot's images up to date and share them with its site",
		Args:  cobra.NoArgs,
	}
	loadConfig := addRobotFlags(command, ":7420", slog.LevelInfo)
	followed := command.Flags().StringSlice("follow", nil, "reference to keep up to date; may be repeated")
	selfUpdate := command.Flags().String("self-update", "", "follow `REF`, an image with the agent's binary at /wisp or /usr/bin/wisp, and run that binary")
	metricsAddress := command.Flags().String("metrics-listen", "", "HOST:PORT for /metrics, /healthz and /readyz, without TLS or authentication")
	// This moves downloads off the metered link and its budget. It is empty because a robot cannot tell which traffic is free.
	// Set it on robots that have a second uplink, such as the Wi-Fi of a depot. See journal/unmetered-uplinks.md.
	unmeteredInterfaces := command.Flags().StringSlice("unmetered-interface", nil,
		"`NAME` of a network interface whose traffic is free, such as wlan0 or 'wl*'; the site prefers it for downloads (repeatable)")
	loadActivationOptions := addActivationFlags(command)
	referenceTables := addReferenceTables(command.Flags())
	var diskLimits store.Limits
	addDiskLimitFlags(command, &diskLimits)
	var runtimes agent.RuntimeOptions
	command.Flags().StringVar(&runtimes.Containerd.Address, "containerd-address", "", "socket of a containerd that may start the active images, through a snapshotter")
	// rootfs.MountOptions.VerifiesOnAccess states when to turn this on.
	command.Flags().BoolVar(&runtimes.Containerd.VerifiesOnAccess, "verify-on-access", false, verifyOnAccessUsage+"; applies to containerd, and delays the agent's own verification")
	command.Flags().StringVar(&runtimes.Containerd.Namespace, "containerd-namespace", "default", "containerd namespace for the active images")
	command.Flags().StringVar(&runtimes.DockerAddress, "docker-address", "", "socket of a Docker Engine into which each image is imported, as localhost/REF, before it is ready")
	command.Flags().StringVar(&runtimes.DockerContainerd.Directory, "docker-containerd-directory", "", "root directory of Docker's containerd image store, if the agent cannot find it")
	command.Flags().StringVar(&runtimes.DockerContainerd.Address, "docker-containerd-address", "", "socket of the containerd of that store, if the agent cannot see its process")
	command.Flags().StringVar(&runtimes.PodmanAddress, "podman-address", "", "socket of a podman service into which each image is imported, as localhost/REF, before it is ready")
	command.Flags().StringVar(&runtimes.OCIAddress, "oci-listen", "", "loopback IP:PORT from which tools such as skopeo copy the active images, with a password")
	command.RunE = func(command *cobra.Command, _ []string) error {
		config, err := loadConfig()
		if err != nil {
			return err
		}
		references, err := parseReferences(*followed)
		if err != nil {
			return err
		}
		for _, reference := range references {
			if !slices.Contains(config.Followed, reference) {
				config.Followed = append(config.Followed, reference)
			}
		}
		if own, err := protocol.ParseReference(*selfUpdate); err == nil { // runSelfUpdatingAgent reports an invalid one.
			references = append(references, own)
		}
		if config.References, err = referenceTables.loadReferences(references); err != nil {
			return err
		}
		if config.Activation, err = loadActivationOptions(config.References); err != nil {
			return err
		}
		if config.UnmeteredInterfaces, err = parseInterfacePatterns(*unmeteredInterfaces); err != nil {
			return err
		}
		config.MetricsAddress, config.Runtimes, config.DiskLimits = *metricsAddress, runtimes, diskLimits
		limitMemory(agentMemoryLimit)
		if *selfUpdate != "" {
			return runSelfUpdatingAgent(command.Context(), config, *selfUpdate)
		}
		return agent.Run(command.Context(), config)
	}
	return command
}

func parseInterfacePatterns(values []string) (patterns []string, _ error) {
	for _, value := range values {
		pattern := strings.TrimSpace(value)
		if _, err := path.Match(pattern, ""); err != nil || pattern == "" || strings.ContainsAny(pattern, "/ ") {
			return nil, fmt.Errorf("invalid --unmetered-interface %q: expected the name of a network interface, or a pattern such as 'wl*'", value)
		}
		patterns = append(patterns, pattern)
	}
	return patterns, nil
}

// runSelfUpdatingAgent runs the launcher or, in a child of that, the agent.
func runSelfUpdatingAgent(ctx context.Context, config agent.Config, reference string) (err error) {
	if config.SelfUpdate, err = protocol.ParseReference(reference); err != nil {
		return err
	}
	isLaunched, err := selfupdate.ClaimLaunch(config.DataDirectory)
	if err != nil {
		return err
	}
	if !isLaunched {
		err := selfupdate.Launcher{DataDirectory: config.DataDirectory, TrialTimeout: config.Activation.Timeout, WaitForCommands: agent.WaitForCommands, Logger: config.Logger}.Run(ctx)
		if exit, found := errors.AsType[*exec.ExitError](err); found && exit.Exited() {
			return exitCodeError(exit.ExitCode())
		}
		return err
	}

	// Its steps come first, because a slow health check of another image would use up the time of a trial.
	isOwn := func(followed protocol.Reference) bool { return followed == config.SelfUpdate }
	config.Followed = slices.Insert(slices.DeleteFunc(config.Followed, isOwn), 0, config.SelfUpdate)
	if err = agent.Run(ctx, config); errors.Is(err, selfupdate.ErrRestart) {
		return exitCodeError(selfupdate.RestartExitCode)
	}
	return err
}

// addRobotFlags adds the flags of a command that may join a site, and returns the function that reads them.
func addRobotFlags(command *cobra.Command, listenAddress string, logLevel slog.Level) func() (agent.Config, error) {
	config := agent.Config{Version: releaseVersion}
	flags := command.Flags()
	flags.StringVar(&config.Name, "name", "", "robot name (default: the host name); the registry adds a suffix to a name that is taken")
	flags.String("hardware-id-file", "", "file with the machine's serial number (default $WISP_HARDWARE_ID_FILE, or the firmware's UUID or the SoC's serial number)")
	flags.StringVar(&config.ListenAddress, "listen", listenAddress, "HOST:PORT at which peers reach this robot")
	flags.StringSliceVar(&config.Peers, "peers", nil, "comma-separated HOST:PORT addresses of robots of this site")
	flags.StringVar(&config.Platform, "platform", "linux/"+runtime.GOARCH, "platform to select from a multi-platform image")
	flags.BoolVar(&config.IsIsolated, "isolated", false, "download separately when no site leader is reachable, for Wi-Fi with client isolation")
	// This saves about 12% of the bytes where much code is new. It is off because decoding then takes about 2.5 times the CPU time.
	// Turn it on for a metered or very slow uplink. See journal/delta-policy.md.
	flags.BoolVar(&config.PrefersBytes, "prefer-bytes", false, "accept slower decoding for fewer downloaded bytes; applies if all robots of the site have it")
	flags.DurationVar(&config.HolderTimeout, "holder-timeout", site.DefaultHolderTimeout,
		"how long to wait for unreachable robots before downloading their content again")
	flags.StringArray(publisherKeyFlag, nil, "accept only versions that a PEM public key in `FILE` has signed (repeatable)")
	installLogger := addLogFlags(command, logLevel)
	return func() (_ agent.Config, err error) {
		if err := verifyRobotFlags(config); err != nil {
			return config, err
		}
		if config.PublisherKeys, err = loadPublisherKeys(command); err != nil {
			return config, err
		}
		config.HardwareIDFile = getSetting(command, "hardware-id-file")
		if config.Logger, err = installLogger(); err != nil {
			return config, err
		}
		if config.DataDirectory, err = getDataDirectory(command); err == nil {
			config.Registry, err = loadRegistryConfig(command)
		}
		config.LoadToken = func() (string, error) { return loadToken(command) }
		config.Registry.Token, config.TokenError = config.LoadToken()
		return config, err
	}
}

func verifyRobotFlags(config agent.Config) error {
	for index, address := range append([]string{config.ListenAddress}, config.Peers...) {
		_, portText, _ := net.SplitHostPort(address) // It is empty after an error.
		if port, err := strconv.ParseUint(portText, 10, 16); err != nil || (port == 0 && index > 0) {
			return fmt.Errorf("invalid address %q in --listen or --peers: expected HOST:PORT, with a port from 1 to 65535", address)
		}
	}
	if config.HolderTimeout < 0 {
		return fmt.Errorf("invalid --holder-timeout %s: expected zero or a positive duration", config.HolderTimeout)
	}
	if config.Name != "" {
		return protocol.ValidateName("robot", config.Name)
	}
	return nil
}
