package transport

import (
	"net/http"
	"time"
)

// NewExternalTransport returns a transport for a server outside the cluster. Without its pings, HTTP/2 would send every
// request over a silently dropped connection until the kernel gives up, because a timeout resets only one stream.
func NewExternalTransport() *http.Transport {
	return &http.Transport{
		Proxy: http.ProxyFromEnvironment, IdleConnTimeout: time.Minute, TLSHandshakeTimeout: 10 * time.Second,
		HTTP2: &http.HTTP2Config{SendPingTimeout: 30 * time.Second, PingTimeout: 10 * time.Second},
	}
}
