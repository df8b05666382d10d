package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/wisp-registry/wisp/internal/base/notify"
)

const (
	// targetFailurePeriod is how long a target that failed is dialed after the others.
	targetFailurePeriod = 30 * time.Second
	// lookupInterval is the age at which the addresses of a host name are refreshed. They stay in use meanwhile.
	lookupInterval = time.Minute
	// minLookupInterval replaces it after the failure of one of them, because the node may have moved.
	minLookupInterval = 2 * time.Second
	// firstLookupDelay is how long the first dial waits for other names once one has addresses.
	firstLookupDelay = time.Second
)

// target is one way to reach a configured endpoint.
type target struct {
	// address is the endpoint's host:port, which the certificate must cover.
	address string
	// socketAddress is one of its IP addresses with the port, or the host:port of proxy.
	socketAddress string
	proxy         *url.URL
	// owner is set if the client prepares its sockets. They may take their own path, so it shares no failures.
	owner *Client
}

func (t target) String() string {
	switch {
	case t.proxy != nil:
		return t.address + " through proxy " + t.socketAddress
	case t.address != t.socketAddress:
		return t.address + " at " + t.socketAddress
	default:
		return t.address
	}
}

func (t target) formatKey() string { return fmt.Sprintf("%s %p", t, t.owner) }

// targetFailureTimes maps target.formatKey to the time.Time of its last failure. All clients of a process
// share it, so a command that changes its token waits for a failed node only once.
var targetFailureTimes sync.Map

func (t target) recordFailure() { targetFailureTimes.Store(t.formatKey(), time.Now()) }

// getFailureTime returns the zero time unless t has failed within targetFailurePeriod.
func (t target) getFailureTime() time.Time {
	if stored, found := targetFailureTimes.Load(t.formatKey()); found && time.Since(stored.(time.Time)) < targetFailurePeriod {
		return stored.(time.Time)
	}
	return time.Time{}
}

// endpoint is one configured address. endpointList.mutex guards the fields after needsLookup.
type endpoint struct {
	address     string
	needsLookup bool

	targets     []target
	lookupTime  time.Time
	isLookingUp bool
	lookupError error
}

var defaultProxyPorts = map[string]string{"http": "80", "https": "443", "socks5": "1080", "socks5h": "1080"}

func parseEndpoint(text string, selectProxy func(*http.Request) (*url.URL, error)) (*endpoint, error) {
	parsed, err := url.Parse(strings.TrimSpace(text))
	if err != nil || parsed.Scheme != "https" || parsed.Hostname() == "" || strings.Trim(parsed.Path, "/") != "" {
		return nil, fmt.Errorf("invalid registry endpoint %q: expected https://host:port", text)
	}
	portText := cmp.Or(parsed.Port(), "443")
	if port, err := strconv.ParseUint(portText, 10, 16); err != nil || port == 0 {
		return nil, fmt.Errorf("invalid registry endpoint %q: expected a port from 1 to 65535", text)
	}
	address := net.JoinHostPort(parsed.Hostname(), portText)

	proxy, err := selectProxy(&http.Request{URL: parsed})
	switch _, addressErr := netip.ParseAddrPort(address); {
	case err != nil:
		return nil, fmt.Errorf("select the proxy for %s: %w", address, err)
	case proxy == nil && addressErr != nil:
		return &endpoint{address: address, needsLookup: true}, nil
	case proxy == nil:
		return &endpoint{address: address, targets: []target{{address: address, socketAddress: address}}}, nil
	case defaultProxyPorts[proxy.Scheme] == "":
		return nil, fmt.Errorf("invalid proxy %s: expected the scheme http, https or socks5", proxy.Redacted())
	}
	proxyAddress := net.JoinHostPort(proxy.Hostname(), cmp.Or(proxy.Port(), defaultProxyPorts[proxy.Scheme]))
	return &endpoint{address: address, targets: []target{{address: address, socketAddress: proxyAddress, proxy: proxy}}}, nil
}

// endpointList expands the configured endpoints to targets. It is safe for concurrent use.
type endpointList struct {
	endpoints  []*endpoint
	lookupHost func(ctx context.Context, host string) ([]string, error)
	mutex      sync.Mutex
	changed    notify.Signal
}

// listTargets returns at least one target. Those that have failed recently come last, in the order of their failures.
func (l *endpointList) listTargets(ctx context.Context) ([]target, error) {
	if isFirstLookup := l.startLookups(); isFirstLookup {
		waitContext, cancel := context.WithTimeout(ctx, firstLookupDelay)
		defer cancel()
		_ = l.changed.WaitUntil(waitContext, func() bool { _, isPending, _ := l.readTargets(); return !isPending }) // A timeout is normal.
	}

	var targets []target
	var lookupErr error
	err := l.changed.WaitUntil(ctx, func() bool {
		var isPending bool
		targets, isPending, lookupErr = l.readTargets()
		return len(targets) > 0 || !isPending
	})
	if len(targets) == 0 {
		return nil, cmp.Or(err, lookupErr)
	}

	slices.SortStableFunc(targets, func(a, b target) int { return a.getFailureTime().Compare(b.getFailureTime()) })
	return targets, nil
}

func (l *endpointList) readTargets() (targets []target, isPending bool, lookupErr error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, e := range l.endpoints {
		targets, isPending, lookupErr = append(targets, e.targets...), isPending || e.isLookingUp, errors.Join(lookupErr, e.lookupError)
	}
	return targets, isPending, lookupErr
}

func (l *endpointList) startLookups() (isFirstLookup bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, e := range l.endpoints {
		if e.needsLookup && !e.isLookingUp && e.isLookupDue() {
			isFirstLookup = isFirstLookup || e.lookupTime.IsZero()
			e.isLookingUp, e.lookupTime = true, time.Now()
			go l.lookUpEndpoint(e)
		}
	}
	return isFirstLookup
}

func (e *endpoint) isLookupDue() bool {
	age := time.Since(e.lookupTime)
	hasFailed := slices.ContainsFunc(e.targets, func(t target) bool { return t.getFailureTime().After(e.lookupTime) })
	return e.lookupError != nil || age > lookupInterval || (hasFailed && age > minLookupInterval)
}

func (l *endpointList) hasSeveralTargets() bool {
	targets, _, _ := l.readTargets()
	return len(targets) > 1
}

// lookUpEndpoint keeps the previous addresses if the lookup fails. The resolver has its own timeout.
func (l *endpointList) lookUpEndpoint(e *endpoint) {
	host, port, _ := net.SplitHostPort(e.address) // parseEndpoint joined the address.
	addresses, err := l.lookupHost(context.Background(), host)

	defer l.changed.Broadcast()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if e.isLookingUp, e.lookupError = false, err; err != nil {
		return
	}
	e.targets = nil
	for _, index := range rand.Perm(len(addresses)) {
		e.targets = append(e.targets, target{address: e.address, socketAddress: net.JoinHostPort(addresses[index], port)})
	}
}
