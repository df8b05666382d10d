package server

import (
	"context"
	"net"

	"github.com/wisp-registry/wisp/internal/transport/datagram"
)

// listenForDatagrams leaves n.datagrams nil if the UDP port is taken, because clients then use TCP.
func (n *Node) listenForDatagrams(ctx context.Context, address net.Addr) {
	var listener *datagram.Listener
	waitForIdleCore, err := n.openIdleCoreProbe()
	if err == nil {
		listener, err = datagram.Listen(ctx, address.String(), waitForIdleCore)
	}
	if err != nil {
		n.logger.Warn("downloads use TCP, which costs sites more bytes and time, because the UDP port is unavailable", "error", err)
		return
	}
	n.datagrams = listener
	n.deferClose(listener.Close)
}
