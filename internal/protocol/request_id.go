package protocol

import (
	"context"
	"crypto/rand"
	"strconv"
	"strings"
	"time"
)

const (
	// TimedRequestIDPrefix is followed by requestTimeLength digits of Unix time, a hyphen and random text.
	TimedRequestIDPrefix = "t"
	requestTimeLength    = 10
	// KeyedRequestIDPrefix starts an ID that a node derives from a client's Idempotency-Key. Such an ID states no time.
	KeyedRequestIDPrefix = "api-"
)

// RequestIDHeader carries the request ID of a route with HasRequestIDHeader. Only clients other than Wisp may omit it.
const RequestIDHeader = "Wisp-Request-Id"

type outgoingRequestIDKey struct{}

// WithOutgoingRequestID returns a context in which Post sends requestID as RequestIDHeader.
func WithOutgoingRequestID(ctx context.Context, requestID string) context.Context {
	return context.WithValue(ctx, outgoingRequestIDKey{}, requestID)
}

// GenerateRequestID returns the ID of one write. The registry applies all requests that carry it at most
// once, and gives each the result of the first. The ID states the time, which lets the registry prune its
// record, unless the clock is before 2001 and thus not set.
func GenerateRequestID() string {
	return TimedRequestIDPrefix + strconv.FormatInt(time.Now().Unix(), 10) + "-" + rand.Text()
}

// GetRequestTime returns the Unix time that requestID states, or 0.
func GetRequestTime(requestID string) uint64 {
	remainder, hasPrefix := strings.CutPrefix(requestID, TimedRequestIDPrefix)
	digits, _, _ := strings.Cut(remainder, "-")
	if unixTime, err := strconv.ParseUint(digits, 10, 64); err == nil && hasPrefix && len(digits) == requestTimeLength {
		return unixTime
	}
	return 0
}
