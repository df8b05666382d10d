package access

import (
	"context"
	"net/netip"
)

// ipv6NetworkBits is the prefix within which one machine can choose its address.
const ipv6NetworkBits = 64

type clientAddressKey struct{}

// WithClientAddress returns a context that carries the http.Request.RemoteAddr of an anonymous caller.
func WithClientAddress(ctx context.Context, address string) context.Context {
	return context.WithValue(ctx, clientAddressKey{}, address)
}

// GetClientNetwork returns the IPv4 address or the IPv6 network of WithClientAddress, or zero.
func GetClientNetwork(ctx context.Context) netip.Prefix {
	text, _ := ctx.Value(clientAddressKey{}).(string)
	parsed, _ := netip.ParseAddrPort(text) // The result is then zero.
	address := parsed.Addr().Unmap()
	network, _ := address.Prefix(min(address.BitLen(), ipv6NetworkBits)) // The length is valid.
	return network
}
