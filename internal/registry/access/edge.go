package access

import (
	"net/http"
	"strings"
	"time"
)

// CallerHeader is SITE/ROBOT of the caller, on the response to a request that an edge has forwarded. The edge meters by it.
const CallerHeader = "Wisp-Edge-Caller"

// Edge is the process of an edge node through which a request has arrived. It is zero for a direct request.
type Edge struct {
	Name      string
	ProcessID uint64
	// RoundTrip is that of the client's connection to the edge, or zero.
	RoundTrip time.Duration
	// AcceptsPartReferences allows a protocol.PushedPlan that names parts instead of containing them.
	AcceptsPartReferences bool
}

// HasEdge reports whether an edge holds the caller's connection, or is itself the caller.
func (p Principal) HasEdge() bool { return p.Edge.Name != "" }

func (p Principal) writeCallerHeader(header http.Header) {
	if p.HasEdge() && p.TokenID != "" {
		header.Set(CallerHeader, p.Site+"/"+p.Robot)
	}
}

// ParseCallerHeader returns the Site and Robot that CallerHeader states, and whether the header is present.
func ParseCallerHeader(header http.Header) (caller Principal, found bool) {
	caller.Site, caller.Robot, found = strings.Cut(header.Get(CallerHeader), "/")
	return caller, found
}
