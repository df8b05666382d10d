package activation

import (
	"context"
	"errors"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const (
	// runtimeTimeout limits each call of a Runtime and of Container.Kill.
	runtimeTimeout = 5 * time.Second
	// clockTick is the unit of a process's start time.
	clockTick = 10 * time.Millisecond
)

// Runtime is a container runtime whose containers outlive its clients.
type Runtime interface {
	// ListContainers returns at least the running containers.
	ListContainers(ctx context.Context) ([]Container, error)
}

// Container is a container of a Runtime.
type Container struct {
	ID string
	// Image is the name from which the container was created.
	Image        string
	Command      []string
	CreationTime time.Time
	// Kill sends SIGKILL.
	Kill func(context.Context) error
}

// runClient is a process with the argument "run", such as "docker run", "podman run" or "ctr run".
type runClient struct {
	// arguments follow "run".
	arguments []string
	startTime time.Time
}

// matchesContainer reports whether container was created after c, with the image and the command or ID that c names.
func (c runClient) matchesContainer(container Container) bool {
	if container.CreationTime.Before(c.startTime) {
		return false
	}
	for index, argument := range c.arguments {
		switch {
		case shortenImageName(argument) != shortenImageName(container.Image):
		case container.matchesCommand(c.arguments[index+1:]):
			return true
		case !mayBeOptionValue(c.arguments, index): // It is the image, so the remaining arguments are the command.
			return false
		}
	}
	return false
}

// booleanOption matches the common options of "run" that take no value.
var booleanOption = regexp.MustCompile(`^(--(rm|init|interactive|tty|privileged|read-only|net-host|quiet)|-[itqP]+)$`)

func mayBeOptionValue(arguments []string, index int) bool {
	if index == 0 || strings.Contains(arguments[index], "/") {
		return false
	}
	option := arguments[index-1]
	return strings.HasPrefix(option, "-") && !strings.Contains(option, "=") && !booleanOption.MatchString(option)
}

func (c Container) matchesCommand(command []string) bool {
	return slices.Equal(command, c.Command[max(0, len(c.Command)-len(command)):]) || command[0] == c.ID
}

func shortenImageName(name string) string {
	return strings.TrimSuffix(strings.TrimPrefix(name, "localhost/"), ":latest")
}

// listAttachedContainers returns the container of each client in a process group. No runtime records that, so it is the
// first that matches the client: later ones belong to the application.
func (s *Supervisor) listAttachedContainers(ctx context.Context, groupID int) (attached []Container) {
	clients, err := listRunClients(groupID)
	var containers []Container
	if len(clients) > 0 {
		containers, err = s.listContainers(ctx)
	}
	if err != nil {
		s.Logger.Warn("list the containers of a hook", "error", err)
	}

	for _, client := range clients {
		if index := slices.IndexFunc(containers, client.matchesContainer); index >= 0 {
			attached = append(attached, containers[index])
		}
	}
	return attached
}

// listContainers returns the containers of the runtimes that answer, oldest first.
func (s *Supervisor) listContainers(ctx context.Context) (containers []Container, err error) {
	for _, runtime := range s.Runtimes {
		ctx, cancel := context.WithTimeout(ctx, runtimeTimeout)
		listed, listErr := runtime.ListContainers(ctx)
		cancel()
		containers, err = append(containers, listed...), errors.Join(err, listErr)
	}
	slices.SortFunc(containers, func(left, right Container) int { return left.CreationTime.Compare(right.CreationTime) })
	return containers, err
}

func (s *Supervisor) killContainers(ctx context.Context, containers []Container) {
	for _, container := range containers {
		ctx, cancel := context.WithTimeout(ctx, runtimeTimeout)
		if err := container.Kill(ctx); err != nil {
			s.Logger.Debug("kill the container of a hook, which may have ended", "container", container.ID, "error", err)
		}
		cancel()
	}
}

func listRunClients(groupID int) (clients []runClient, err error) {
	var uptime unix.Timespec
	now := time.Now()
	if err := unix.ClockGettime(unix.CLOCK_BOOTTIME, &uptime); err != nil {
		return nil, err
	}
	bootTime := now.Add(-time.Duration(uptime.Nano()))

	processes, err := procfs.AllProcs()
	for _, process := range processes {
		status, err := process.Stat()
		if err != nil || status.PGRP != groupID {
			continue
		}
		arguments, _ := process.CmdLine() // The process may have exited.
		if index := slices.Index(arguments, "run"); index >= 0 {
			clients = append(clients, runClient{arguments[index+1:], bootTime.Add(time.Duration(status.Starttime) * clockTick)})
		}
	}
	return clients, err
}
