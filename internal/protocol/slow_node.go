package protocol

const (
	// UserAgent identifies a client that repeats a refused request on another node.
	UserAgent = "wisp"
	// SlowNodeHeader on a response marks a refusal by a node that works, but is much slower than the others. On a request,
	// it makes such a node execute the request, because the client has no other.
	SlowNodeHeader = "Wisp-Slow-Node"
)
