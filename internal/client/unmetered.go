package client

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"path"
	"slices"
	"time"

	"github.com/wisp-registry/wisp/internal/base/notify"
)

const (
	interfacePollInterval = time.Second
	// The delay between the tests of an interface that does not reach the registry doubles between these values.
	minInterfaceTestDelay, maxInterfaceTestDelay = 2 * time.Second, time.Minute
)

var errInterfaceChanged = errors.New("the robot's unmetered interface has changed")

// interfaceTest schedules the tests of one interface.
type interfaceTest struct {
	// startTime is that of the latest test.
	startTime, dueTime time.Time
	delay              time.Duration
}

// SelectInterfaces binds new connections to an interface that matches one of patterns, as in path.Match, whenever a TLS
// handshake with the registry has succeeded through one. They otherwise follow the routing table. An interface stays selected
// until it goes down, or a dial or RequestInterfaceTest fails, so an idle robot sends nothing.
// reportChange follows each change. It returns when ctx ends.
func (c *Client) SelectInterfaces(ctx context.Context, patterns []string, logger *slog.Logger, reportChange func()) {
	tests := map[string]interfaceTest{}
	for reported := ""; ctx.Err() == nil; _ = notify.Sleep(ctx, interfacePollInterval) { // The condition reports the end of ctx.
		names := listUsableInterfaces(patterns)
		if selected := c.GetUnmeteredInterface(); selected != "" && !slices.Contains(names, selected) {
			c.abandonInterface(selected)
		}
		c.runRequestedInterfaceTest(ctx)
		if c.GetUnmeteredInterface() == "" && reported == "" {
			tests = c.testInterfaces(ctx, names, tests, logger)
		}
		if selected := c.GetUnmeteredInterface(); selected != reported {
			logger.Info("the unmetered interface has changed", "interface", selected, "previous_interface", reported)
			reported = selected
			reportChange()
		}
	}
}

// RequestInterfaceTest makes SelectInterfaces test the selected interface again, if there is one. It does not wait.
func (c *Client) RequestInterfaceTest() { c.needsInterfaceTest.Store(true) }

func (c *Client) runRequestedInterfaceTest(ctx context.Context) {
	selected := c.GetUnmeteredInterface()
	if isRequested := c.needsInterfaceTest.Swap(false); isRequested && selected != "" && c.testInterface(ctx, selected) != nil {
		c.abandonInterface(selected)
	}
}

// listUsableInterfaces returns the matching interfaces that have a carrier and an address.
func listUsableInterfaces(patterns []string) (names []string) {
	interfaces, _ := net.Interfaces() // The next poll tries again.
	for _, pattern := range patterns {
		for _, candidate := range interfaces {
			if isMatch, _ := path.Match(pattern, candidate.Name); !isMatch || candidate.Flags&net.FlagRunning == 0 {
				continue
			}
			addresses, _ := candidate.Addrs() // The interface may just have been removed.
			if slices.ContainsFunc(addresses, isRoutableAddress) && !slices.Contains(names, candidate.Name) {
				names = append(names, candidate.Name)
			}
		}
	}
	return names
}

func isRoutableAddress(address net.Addr) bool {
	network, isIP := address.(*net.IPNet)
	return isIP && network.IP.IsGlobalUnicast()
}

// testInterfaces selects the first of names that is due and works. It returns the schedule of those that have failed.
func (c *Client) testInterfaces(ctx context.Context, names []string, previous map[string]interfaceTest, logger *slog.Logger) map[string]interfaceTest {
	tests := map[string]interfaceTest{}
	for _, name := range names {
		test := previous[name]
		current := c.getCurrentConnection()
		mayFollowOutage := current != nil && current.dialTime.After(test.startTime) // The registry may have caused the failure.
		if mayFollowOutage || time.Now().After(test.dueTime) {
			test.startTime = time.Now()
			err := c.testInterface(ctx, name)
			if err == nil {
				break
			}
			if test.delay == 0 && ctx.Err() == nil {
				logger.Warn("an unmetered interface does not reach the registry", "interface", name, "error", err)
			}
			test.delay = min(max(2*test.delay, minInterfaceTestDelay), maxInterfaceTestDelay)
			test.dueTime = time.Now().Add(test.delay)
		}
		tests[name] = test
	}
	return tests
}

// testInterface selects the named interface if the registry answers through it. A captive portal fails the handshake.
func (c *Client) testInterface(ctx context.Context, name string) error {
	targets, err := c.endpoints.listTargets(ctx)
	if err != nil {
		return err
	}
	tested, err := (&hedgedDial{options: dialOptions{config: c.config, interfaceName: name}, targets: targets}).runDial(ctx)
	if err != nil {
		return err
	}
	tested.close(net.ErrClosed)

	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.path.interfaceName = name
	return nil
}

// abandonInterface closes the connection through an interface that has failed, without waiting for a timeout.
func (c *Client) abandonInterface(name string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.path.interfaceName = ""
	if c.current != nil && c.current.options.interfaceName == name {
		c.closeLocked(errInterfaceChanged)
	}
}

// closeMeteredConnection makes the next call use the selected interface, if there is one.
func (c *Client) closeMeteredConnection() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.path.interfaceName != "" && c.current != nil && c.current.isOpen() && !c.current.isUnmetered() {
		c.closeLocked(errInterfaceChanged)
	}
}

// GetUnmeteredInterface returns the interface of the next connection, or "" if that follows the routing table.
func (c *Client) GetUnmeteredInterface() string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.path.interfaceName
}

func (c *connection) isUnmetered() bool { return c.options.interfaceName != "" }
