package protocol

import (
	"bytes"
	"context"
	"io"
	"net/http"
)

// PathPrefix starts the path of every route and names the protocol version.
const PathPrefix = "/wisp/v1/"

// Route is one operation, typed by its messages. Scope is what a registry requires of the caller; routes
// between robots leave it empty.
type Route[Request, Response any] struct {
	Path  string
	Scope Scope
	// MaxRequestSize limits the encoded request. A larger one is refused with CodeInvalid.
	MaxRequestSize int
	// MaxResponseSize limits the encoded response.
	MaxResponseSize int
	// HasRequestIDHeader is set for a write whose request message has no request ID.
	HasRequestIDHeader bool
}

const (
	defaultMaxRequestSize = 64 << 10
	// maxPublicRequestSize limits what a caller without a token can make a node read.
	maxPublicRequestSize = 8 << 10
)

// NewRoute returns the route at PathPrefix + name. Its request limit is small, unless only nodes can call it.
func NewRoute[Request, Response any](name string, scope Scope) Route[Request, Response] {
	route := Route[Request, Response]{Path: PathPrefix + name, Scope: scope, MaxRequestSize: defaultMaxRequestSize, MaxResponseSize: MaxMessageSize}
	switch scope {
	case ScopePublic:
		return route.WithRequestLimit(maxPublicRequestSize)
	case ScopeNode:
		return route.WithRequestLimit(MaxMessageSize)
	default:
		return route
	}
}

// WithRequestLimit returns r with another MaxRequestSize.
func (r Route[Request, Response]) WithRequestLimit(maxRequestSize int) Route[Request, Response] {
	r.MaxRequestSize = maxRequestSize
	return r
}

// WithResponseLimit returns r with another MaxResponseSize.
func (r Route[Request, Response]) WithResponseLimit(maxResponseSize int) Route[Request, Response] {
	r.MaxResponseSize = maxResponseSize
	return r
}

// ReadResponse decodes all of input into response.
func (r Route[Request, Response]) ReadResponse(input io.Reader, response *Response) error {
	return readLimitedMessage(input, response, r.MaxResponseSize)
}

// WithRequestIDHeader returns r with HasRequestIDHeader set.
func (r Route[Request, Response]) WithRequestIDHeader() Route[Request, Response] {
	r.HasRequestIDHeader = true
	return r
}

// Empty is the message of a route without parameters or without a result.
type Empty struct{}

// Stream marks a request or response body that is a byte stream instead of one message.
type Stream struct{}

// Ping answers at once, without touching any state. Clients use it to test a silent connection.
var Ping = NewRoute[Empty, Empty]("ping", ScopePublic)

// Pattern returns the http.ServeMux pattern of r.
func (r Route[Request, Response]) Pattern() string { return http.MethodPost + " " + r.Path }

// NewHandler adapts handle to HTTP.
func (r Route[Request, Response]) NewHandler(handle func(context.Context, Request) (Response, error)) http.Handler {
	return r.NewStreamHandler(func(ctx context.Context, request Request, output *ResponseStream) error {
		response, err := handle(ctx, request)
		if err != nil {
			return err
		}
		_, err = output.Write(Marshal(response))
		return err
	})
}

// NewStreamHandler adapts a function that reads one message and writes a byte stream.
func (r Route[Request, Response]) NewStreamHandler(handle func(context.Context, Request, *ResponseStream) error) http.Handler {
	return NewRawHandler(func(ctx context.Context, input io.Reader, output *ResponseStream) error {
		var request Request
		if _, isEmpty := any(request).(Empty); isEmpty {
			return handle(ctx, request, output) // An unfinished body must not hold a handler.
		}
		if err := readLimitedMessage(input, &request, r.MaxRequestSize); err != nil {
			return err
		}
		return handle(ctx, request, output)
	})
}

// ResponseStream is the body of a successful response.
type ResponseStream struct {
	writer    http.ResponseWriter
	isStarted bool
}

// Write implements io.Writer.
func (s *ResponseStream) Write(data []byte) (int, error) {
	s.isStarted = true
	return s.writer.Write(data)
}

// Flush sends the headers and buffered bytes.
func (s *ResponseStream) Flush() error {
	s.isStarted = true
	return http.NewResponseController(s.writer).Flush()
}

// SendFrame writes and flushes one message of a message stream.
func (s *ResponseStream) SendFrame(message any) error {
	if err := WriteFrame(s, message); err != nil {
		return err
	}
	return s.Flush()
}

// NewRawHandler adapts a function over both bodies. An error before the first write becomes an error
// response. A later one resets the stream, so that the client cannot take partial output for the whole.
func NewRawHandler(handle func(ctx context.Context, input io.Reader, output *ResponseStream) error) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		// A constant header costs one byte after its first use; Date would cost 25 in every response.
		writer.Header().Set("Content-Type", "application/octet-stream")
		writer.Header()["Date"] = nil
		output := &ResponseStream{writer: writer}
		if err := handle(request.Context(), request.Body, output); err != nil {
			if output.isStarted {
				panic(http.ErrAbortHandler)
			}
			WriteError(writer, err)
		}
	})
}

// Invoke makes one attempt at r on the server at baseURL ("https://host:port").
func (r Route[Request, Response]) Invoke(ctx context.Context, transport http.RoundTripper, baseURL string, request Request) (Response, error) {
	var response Response
	body, err := r.Open(ctx, transport, baseURL, request)
	if err != nil {
		return response, err
	}
	defer body.Close()
	err = r.ReadResponse(body, &response)
	return response, err
}

// Open makes one attempt at r and returns the response body.
func (r Route[Request, Response]) Open(ctx context.Context, transport http.RoundTripper, baseURL string, request Request) (io.ReadCloser, error) {
	return Post(ctx, transport, baseURL+r.Path, bytes.NewReader(Marshal(request)))
}

// DeferredBody is a body that Post sends only once the server starts to read it. That costs a round trip, and a refusal wastes no bytes.
type DeferredBody struct{ io.Reader }

// Post sends body and returns the body of a successful response. A refusal is returned as an *Error.
func Post(ctx context.Context, transport http.RoundTripper, url string, body io.Reader) (io.ReadCloser, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, body)
	if err != nil {
		return nil, err
	}
	if _, isDeferred := body.(DeferredBody); isDeferred {
		request.Header.Set("Expect", "100-continue")
	}
	if requestID, found := ctx.Value(outgoingRequestIDKey{}).(string); found {
		request.Header.Set(RequestIDHeader, requestID)
	}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK {
		defer response.Body.Close()
		return nil, readError(response)
	}
	return response.Body, nil
}
