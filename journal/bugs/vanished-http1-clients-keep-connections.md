# Vanished HTTP/1.1 clients kept their connections

**Found by.** An independent model's test.

**How it showed.** After enough clients had lost their machines, the node refused all others until it restarted.

**Cause.** Only HTTP/2 has pings, and the listener disables TCP keepalive to save the sites' bytes.

**Fix.** An HTTP/1.1 connection gets an idle timeout of 295 s and TCP keepalive, which covers a client that disappears during a request. Over the connection limit, every route closes it after one response.
`http.Server.IdleTimeout` would also close the sites' idle HTTP/2 connections.

**Cost.** A load balancer that keeps HTTP/1.1 connections idle for longer must reconnect.

**Test.** `TestServerClosesAnIdleHTTP1Connection`, `TestHTTP1ConnectionHasKeepaliveAndEndsOverTheLimit`.
