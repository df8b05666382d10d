package ocihttp

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
)

// Code is an error code of the specification, with the HTTP status that accompanies it.
type Code struct {
	Name   string
	Status int
}

// The codes of the specification, and Unknown for failures of the server.
var (
	BlobUnknown         = Code{"BLOB_UNKNOWN", http.StatusNotFound}
	BlobUploadInvalid   = Code{"BLOB_UPLOAD_INVALID", http.StatusBadRequest}
	BlobUploadUnknown   = Code{"BLOB_UPLOAD_UNKNOWN", http.StatusNotFound}
	Conflict            = Code{"DENIED", http.StatusConflict}
	Denied              = Code{"DENIED", http.StatusForbidden}
	DigestInvalid       = Code{"DIGEST_INVALID", http.StatusBadRequest}
	EndpointUnknown     = Code{"UNSUPPORTED", http.StatusNotFound}
	ManifestBlobUnknown = Code{"MANIFEST_BLOB_UNKNOWN", http.StatusBadRequest}
	ManifestInvalid     = Code{"MANIFEST_INVALID", http.StatusBadRequest}
	ManifestTooLarge    = Code{"MANIFEST_INVALID", http.StatusRequestEntityTooLarge}
	ManifestUnknown     = Code{"MANIFEST_UNKNOWN", http.StatusNotFound}
	NameInvalid         = Code{"NAME_INVALID", http.StatusBadRequest}
	NameUnknown         = Code{"NAME_UNKNOWN", http.StatusNotFound}
	ParameterInvalid    = Code{"UNSUPPORTED", http.StatusBadRequest}
	RangeInvalid        = Code{"BLOB_UPLOAD_INVALID", http.StatusRequestedRangeNotSatisfiable}
	SizeInvalid         = Code{"SIZE_INVALID", http.StatusBadRequest}
	TooManyRequests     = Code{"TOOMANYREQUESTS", http.StatusTooManyRequests}
	Unauthorized        = Code{"UNAUTHORIZED", http.StatusUnauthorized}
	Unknown             = Code{"UNKNOWN", http.StatusInternalServerError}
	Unsupported         = Code{"UNSUPPORTED", http.StatusMethodNotAllowed}
)

// Error is a failure that a client receives.
type Error struct {
	Code    Code
	Message string
}

func (e *Error) Error() string { return e.Message }

// Errorf returns an *Error with a message formatted as by fmt.Sprintf.
func Errorf(code Code, format string, arguments ...any) error {
	return &Error{code, fmt.Sprintf(format, arguments...)}
}

// GetCode returns the code of the *Error that err wraps, or Unknown.
func GetCode(err error) Code {
	if failure, found := errors.AsType[*Error](err); found {
		return failure.Code
	}
	return Unknown
}

// WriteError sends err as the response, with at most 2,000 characters of its message.
func WriteError(writer http.ResponseWriter, err error) {
	code := GetCode(err)
	if code == Unauthorized {
		writer.Header().Set("WWW-Authenticate", `Basic realm="wisp"`)
	}
	writer.Header().Set("Content-Type", "application/json")
	writer.WriteHeader(code.Status)
	entry := map[string]string{"code": code.Name, "message": fmt.Sprintf("%.2000s", err)}
	_ = json.NewEncoder(writer).Encode(map[string]any{"errors": []any{entry}}) // A failure means that the client has disconnected.
}
