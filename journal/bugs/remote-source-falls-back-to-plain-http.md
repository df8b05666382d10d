# `docker://` read an image over plain HTTP

**Found by** reading.

**Symptom.** A registry at a private IPv4 address was read without TLS if its TLS handshake failed, or took over 300 ms. Anyone on the path could replace the image, which the registry then signed.

**Cause.** go-containerregistry tries both schemes for those addresses, and follows redirects to plain HTTP. The earlier filter refused only requests with credentials.

**Fix.** The filter below the client refuses every request without TLS, unless its host is loopback or `--plain-http` is set. That includes redirects and token servers.
The flag also makes host names and public addresses usable without TLS, which they were not before.

**Cost.** A push or `wisp adopt` from such a registry, or from one that redirects to plain HTTP storage, needs the flag.

**Test.** `TestPlainHTTPBeyondLoopbackNeedsTheOption`.
