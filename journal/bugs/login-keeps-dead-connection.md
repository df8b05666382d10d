# Logins kept a silently dropped connection

**Found by.** An independent model's test.

**How it showed.** After a NAT had dropped the node's HTTP/2 connection to the identity provider, logins that needed the provider failed for 16 minutes. Webhooks were delayed likewise.

**Cause.** A timeout resets only its stream, and the retries kept the connection from becoming idle. Neither client sent pings.

**Fix.** Both use `transport.NewExternalTransport`, which pings a connection after 30 s of silence, and closes it 10 s later. In the reproduction a login succeeds after 35 s.

**Cost.** At most two pings before an idle connection closes. A webhook's connection is no longer shared with the process's other requests.

**Test.** `TestDroppedConnectionToAnIssuerIsReplaced`.
