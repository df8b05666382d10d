package protocol

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"strconv"
	"syscall"
	"time"
)

// Code classifies an Error.
type Code string

// The error codes. IsRetryable names those that a client retries.
const (
	CodeInvalid         Code = "invalid"
	CodeUnauthenticated Code = "unauthenticated"
	CodeForbidden       Code = "forbidden"
	CodeNotFound        Code = "not_found"
	CodeConflict        Code = "conflict"
	// CodeStaleEpoch refuses a robot that does not hold its site's lease.
	CodeStaleEpoch Code = "stale_epoch"
	CodeNoSpace    Code = "no_space"
	// CodeOverloaded asks the client to repeat the request after Error.RetryAfter.
	CodeOverloaded Code = "overloaded"
	// CodeUnavailable asks the client to try another node. A write may or may not have taken effect.
	CodeUnavailable Code = "unavailable"
	CodeInternal    Code = "internal"
)

var statusByCode = map[Code]int{
	CodeInvalid:         http.StatusBadRequest,
	CodeUnauthenticated: http.StatusUnauthorized,
	CodeForbidden:       http.StatusForbidden,
	CodeNotFound:        http.StatusNotFound,
	CodeConflict:        http.StatusConflict,
	CodeStaleEpoch:      http.StatusPreconditionFailed,
	CodeNoSpace:         http.StatusInsufficientStorage,
	CodeOverloaded:      http.StatusTooManyRequests,
	CodeUnavailable:     http.StatusServiceUnavailable,
	CodeInternal:        http.StatusInternalServerError,
}

const maxErrorBodySize = 64 << 10

// Error is a failure that crosses the wire. Its body is JSON, so that any HTTP tool can show it.
type Error struct {
	Code       Code          `json:"code" cbor:"1,keyasint"`
	Message    string        `json:"message" cbor:"2,keyasint"`
	RetryAfter time.Duration `json:"-" cbor:"3,keyasint,omitempty"`
	cause      error
}

// ErrUnknownRoute is wrapped by the error of a server that lacks the requested route.
var ErrUnknownRoute = errors.New("unknown route")

// Errorf returns an Error with a message formatted as by fmt.Errorf, including %w.
func Errorf(code Code, format string, arguments ...any) error {
	cause := fmt.Errorf(format, arguments...)
	return &Error{Code: code, Message: cause.Error(), cause: cause}
}

func (e *Error) Error() string { return e.Message }

func (e *Error) Unwrap() error { return e.cause }

// HasCode reports whether the outermost Error that err wraps has code.
func HasCode(err error, code Code) bool {
	wireError, found := errors.AsType[*Error](err)
	return found && wireError.Code == code
}

// IsRetryable reports whether a server's refusal may end without any change to the request.
func IsRetryable(err error) bool {
	return HasCode(err, CodeUnavailable) || HasCode(err, CodeOverloaded) || HasCode(err, CodeInternal)
}

// ConvertError returns the Error that represents err on the wire.
func ConvertError(err error) *Error {
	converted := &Error{Code: CodeInternal, Message: err.Error()}
	switch wireError, found := errors.AsType[*Error](err); {
	case found:
		converted.Code, converted.RetryAfter = wireError.Code, wireError.RetryAfter
	case errors.Is(err, syscall.ENOSPC):
		converted.Code = CodeNoSpace
	case errors.Is(err, context.DeadlineExceeded), errors.Is(err, context.Canceled):
		converted.Code = CodeUnavailable
	}
	return converted
}

// Status returns the HTTP status of e.
func (e *Error) Status() int {
	if status, found := statusByCode[e.Code]; found {
		return status
	}
	return http.StatusInternalServerError
}

// WriteError sends err as the response.
func WriteError(writer http.ResponseWriter, err error) {
	wireError := ConvertError(err)
	if wireError.RetryAfter > 0 {
		writer.Header().Set("Retry-After", strconv.Itoa(int(math.Ceil(wireError.RetryAfter.Seconds()))))
	}
	writer.Header().Set("Content-Type", "application/json")
	writer.WriteHeader(wireError.Status())
	_ = json.NewEncoder(writer).Encode(wireError) // A failure means that the client has disconnected.
}

// readError converts a failed response. One without a Wisp error body comes from a proxy or another server.
func readError(response *http.Response) error {
	wireError := &Error{}
	if err := json.NewDecoder(io.LimitReader(response.Body, maxErrorBodySize)).Decode(wireError); err != nil || wireError.Code == "" {
		wireError = &Error{Code: CodeInvalid, Message: fmt.Sprintf("unexpected HTTP status %d", response.StatusCode)}
		if response.StatusCode >= http.StatusInternalServerError || response.StatusCode == http.StatusTooManyRequests {
			wireError.Code = CodeUnavailable
		} else if response.StatusCode == http.StatusNotFound {
			wireError.cause = ErrUnknownRoute
			wireError.Message += ": the server lacks this route below " + PathPrefix + ", so it is another release or not Wisp"
		}
	}
	if seconds, err := strconv.Atoi(response.Header.Get("Retry-After")); err == nil {
		wireError.RetryAfter = time.Duration(seconds) * time.Second
	}
	return wireError
}
