package link

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"sync"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// gatewayDeviceName is a template in which the kernel replaces %d.
const gatewayDeviceName = "wisplab%d"

// siteAddressRange contains every site's subnet.
var siteAddressRange = netip.MustParsePrefix("10.0.0.0/8")

// ServeGateway connects the sites of other machines to this machine's network stack until ctx ends. Each
// tunnel gets a TUN device and a route for each of its sites, which disappear with it. Tunnels are not
// authenticated. It requires root.
func ServeGateway(ctx context.Context, listener net.Listener) error {
	var blackholes sync.Map
	defer blackholes.Range(func(subnet, _ any) bool {
		_ = netlink.RouteDel(newBlackholeRoute(subnet.(netip.Prefix))) // Another program may have removed it.
		return true
	})
	var tunnels sync.WaitGroup
	defer tunnels.Wait()
	defer context.AfterFunc(ctx, func() { _ = listener.Close() })()
	for {
		connection, err := listener.Accept()
		if ctx.Err() != nil {
			return nil
		}
		if err != nil {
			return err
		}
		tunnels.Go(func() {
			defer connection.Close()
			if err := serveTunnel(ctx, newTunnel(connection), &blackholes); ctx.Err() == nil && !errors.Is(err, io.EOF) {
				slog.Error("tunnel failed", "peer", connection.RemoteAddr(), "error", err)
			}
		})
	}
}

// serveTunnel adds to blackholes each subnet for which it adds routes.
func serveTunnel(ctx context.Context, remote *tunnel, blackholes *sync.Map) error {
	device, err := createDevice(gatewayDeviceName)
	if err != nil {
		return err
	}
	file, err := detachFromPoller(device.Fds[0])
	if err != nil {
		return err
	}
	defer file.Close()
	if err := cmp.Or(netlink.LinkSetTxQLen(device, deviceQueueLength), netlink.LinkSetUp(device)); err != nil {
		return fmt.Errorf("configure interface %s: %w", device.Name, err)
	}
	go readDevice(file, maxUplinkMTU, remote.sendPacket)
	hasRoute := map[netip.Prefix]bool{}
	return remote.receivePackets(ctx, func(p packet) error {
		if subnet := netip.PrefixFrom(p.source, 24).Masked(); !hasRoute[subnet] {
			if err := addSiteRoute(device, subnet); err != nil {
				return fmt.Errorf("add a route to site subnet %s: %w", subnet, err)
			}
			hasRoute[subnet] = true
			blackholes.Store(subnet, nil)
		}
		_, err := file.Write(p.data)
		return err
	})
}

// detachFromPoller replaces device with a file whose reads fail with EAGAIN instead of waiting. As with a network
// card, the sender of a packet then pays for no wakeup.
func detachFromPoller(device *os.File) (*os.File, error) {
	defer device.Close()
	descriptor, err := unix.FcntlInt(device.Fd(), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	err = unix.SetNonblock(descriptor, false) // NewFile would register a nonblocking descriptor.
	return os.NewFile(uintptr(descriptor), device.Name()), cmp.Or(err, unix.SetNonblock(descriptor, true))
}

// addSiteRoute refuses a subnet that a route other than the default route already covers.
func addSiteRoute(device netlink.Link, subnet netip.Prefix) error {
	if !siteAddressRange.Contains(subnet.Addr()) {
		return fmt.Errorf("it is outside %s", siteAddressRange)
	}
	// The lookup fails if no route matches.
	routes, _ := netlink.RouteGetWithOptions(subnet.Addr().Next().AsSlice(), &netlink.RouteGetOptions{FIBMatch: true})
	for _, route := range routes {
		if route.Dst != nil && !route.Dst.IP.IsUnspecified() {
			return fmt.Errorf("it overlaps the route to %s", route.Dst)
		}
	}
	blackhole := newBlackholeRoute(subnet)
	if err := netlink.RouteAdd(&netlink.Route{LinkIndex: device.Attrs().Index, Dst: blackhole.Dst, Scope: netlink.SCOPE_LINK}); err != nil {
		return err
	}
	return netlink.RouteReplace(blackhole)
}

// newBlackholeRoute returns the route that keeps packets for subnet off the default route once its tunnel has ended.
func newBlackholeRoute(subnet netip.Prefix) *netlink.Route {
	destination := &net.IPNet{IP: subnet.Addr().AsSlice(), Mask: net.CIDRMask(subnet.Bits(), 32)}
	return &netlink.Route{Dst: destination, Type: unix.RTN_BLACKHOLE, Priority: 1}
}
