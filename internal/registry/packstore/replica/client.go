package replica

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"slices"
	"time"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/packstore/pack"
)

const (
	// These timeouts apply to a node that answers pings but not the request, as when its disk hangs. For the content of a
	// pack they restart with each byte, so that a slow link only takes longer.
	readTimeout  = 15 * time.Second
	writeTimeout = 2 * time.Minute
	// contentCheckTimeout includes the wait in the node's checkQueue.
	contentCheckTimeout = 10 * time.Minute

	maxFilesPerCheck = 20_000
)

// Client is the Node of another registry node.
type Client struct {
	*failureDetector
	transport http.RoundTripper
	endpoint  string
}

// NewClient returns a client of the node at endpoint ("https://host:port"). Its background pings end with lifetime.
func NewClient(lifetime context.Context, transport http.RoundTripper, endpoint string) *Client {
	c := &Client{transport: transport, endpoint: endpoint}
	c.failureDetector = newFailureDetector(lifetime, c.sendPing)
	return c
}

// Ping implements Node.
func (c *Client) Ping(ctx context.Context) error { return c.RunRequest(ctx, readTimeout, c.sendPing) }

// MeasureSpace implements Node. A node of an earlier release has unlimited Space.FreeBytes.
func (c *Client) MeasureSpace(ctx context.Context) (Space, error) {
	space, err := Call(ctx, c, readTimeout, spaceRoute, protocol.Empty{})
	if errors.Is(err, protocol.ErrUnknownRoute) {
		space.FreeBytes = math.MaxInt64
		space.IsWritable, err = Call(ctx, c, readTimeout, writableRoute, protocol.Empty{})
	}
	return space, err
}

// Call invokes route on the node of client. It fails after timeout, or once the node stops answering pings.
func Call[Request, Response any](ctx context.Context, client *Client, timeout time.Duration, route protocol.Route[Request, Response], request Request) (response Response, err error) {
	err = client.RunRequest(ctx, timeout, func(ctx context.Context) (err error) {
		response, err = route.Invoke(ctx, client.transport, client.endpoint, request)
		return err
	})
	return response, err
}

// WriteFile implements Node.
func (c *Client) WriteFile(ctx context.Context, request WriteRequest, content io.Reader) error {
	var header bytes.Buffer
	if err := protocol.WriteFrame(&header, request); err != nil {
		return err
	}
	return c.runTransfer(ctx, writeTimeout, func(ctx context.Context, restartTimeout func()) error {
		return c.postBody(ctx, writeRoute.Path, progressReader{io.MultiReader(&header, content), restartTimeout})
	})
}

// ReadRange implements Node.
func (c *Client) ReadRange(ctx context.Context, selected Range) (content []byte, err error) {
	err = c.runTransfer(ctx, readTimeout, func(ctx context.Context, restartTimeout func()) error {
		body, err := readRoute.Open(ctx, c.transport, c.endpoint, selected)
		if err != nil {
			return err
		}
		defer body.Close()
		content = make([]byte, selected.Length)
		_, err = io.ReadFull(progressReader{body, restartTimeout}, content)
		return err
	})
	return content, err
}

// CheckFiles implements Node.
func (c *Client) CheckFiles(ctx context.Context, files []File) (isPresent []bool, err error) {
	for batch := range slices.Chunk(files, maxFilesPerCheck) {
		response, err := Call(ctx, c, readTimeout, checkRoute, checkRequest{Files: batch})
		if err != nil {
			return nil, err
		}
		isPresent = append(isPresent, response.IsPresent...)
	}
	if len(isPresent) != len(files) {
		return nil, fmt.Errorf("check replicas at %s: expected %d results, actual %d", c.endpoint, len(files), len(isPresent))
	}
	return isPresent, nil
}

// CheckContent implements Node.
func (c *Client) CheckContent(ctx context.Context, file File, summary pack.Summary, selected Selection) (bool, error) {
	request := contentCheckRequest{File: file, Summary: summary, RequestDigest: getRequestDigest(ctx), Selection: selected}
	return Call(ctx, c, contentCheckTimeout, contentCheckRoute, request)
}

func (c *Client) sendPing(ctx context.Context) error { return c.postBody(ctx, pingRoute.Path, nil) }

func (c *Client) postBody(ctx context.Context, path string, body io.Reader) error {
	response, err := protocol.Post(ctx, c.transport, c.endpoint+path, body)
	if err != nil {
		return err
	}
	return response.Close()
}

// progressReader calls reportProgress after each read that returns data.
type progressReader struct {
	input          io.Reader
	reportProgress func()
}

func (r progressReader) Read(buffer []byte) (int, error) {
	count, err := r.input.Read(buffer)
	if count > 0 {
		r.reportProgress()
	}
	return count, err
}
