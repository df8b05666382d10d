package blobs

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"os"
	"sync/atomic"
	"time"

	"github.com/cenkalti/backoff/v5"
	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

const (
	// idleTimeout ends a connection on which no byte moves in either direction.
	idleTimeout = time.Minute
	// maxRetryDuration applies while the server is unavailable or asks for fewer requests. The library gives up within 10 s.
	maxRetryDuration = 5 * time.Minute
)

// bucketClient adds what the library lacks: an idle timeout, long retries, and the correction of a configured region.
// It is safe for concurrent use.
type bucketClient struct {
	host    string
	options minio.Options
	current atomic.Pointer[minio.Client]
}

// newBucketClient modifies transport. With an empty region, the library looks it up.
func newBucketClient(endpoint *url.URL, transport *http.Transport, keys *credentials.Credentials, region string) (*bucketClient, error) {
	dial := transport.DialContext
	transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return idleTimeoutConnection{connection}, nil
	}
	c := &bucketClient{host: endpoint.Host, options: minio.Options{Creds: keys, Secure: endpoint.Scheme == "https", Transport: transport}}
	return c, c.setRegion(region)
}

func (c *bucketClient) setRegion(region string) error {
	options := c.options
	options.Region = region
	client, err := minio.New(c.host, &options)
	if err == nil {
		c.current.Store(client)
	}
	return err
}

// sendRequest calls send, and repeats that in the region that a refusal names, and after a temporary failure.
func (c *bucketClient) sendRequest(ctx context.Context, send func(*minio.Client) error) error {
	sendInRegion := func() error {
		err := send(c.current.Load())
		if response := minio.ToErrorResponse(err); response.Region != "" && isRegionRefusal(response) && c.setRegion(response.Region) == nil {
			return send(c.current.Load())
		}
		return err
	}
	_, err := backoff.Retry(ctx, func() (struct{}, error) {
		err := sendInRegion()
		if err != nil && !isTemporaryFailure(err) {
			err = backoff.Permanent(err)
		}
		return struct{}{}, err
	}, backoff.WithMaxElapsedTime(maxRetryDuration), backoff.WithNotify(func(err error, delay time.Duration) {
		slog.Warn("repeating a request to S3", "retry_delay", delay.Round(time.Millisecond), "error", err)
	}))
	if permanent, isPermanent := errors.AsType[*backoff.PermanentError](err); isPermanent {
		return permanent.Err
	}
	return err
}

func isRegionRefusal(response minio.ErrorResponse) bool {
	return response.Code == minio.AuthorizationHeaderMalformed || response.Code == minio.InvalidRegion || response.StatusCode == http.StatusMovedPermanently
}

func isTemporaryFailure(err error) bool {
	return minio.ToErrorResponse(err).StatusCode == http.StatusServiceUnavailable || errors.Is(err, os.ErrDeadlineExceeded)
}

// idleTimeoutConnection moves both deadlines, because a response is awaited while its request is still being written.
type idleTimeoutConnection struct{ net.Conn }

func (c idleTimeoutConnection) Read(buffer []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(idleTimeout)) // The read reports a closed connection.
	return c.Conn.Read(buffer)
}

func (c idleTimeoutConnection) Write(data []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(idleTimeout)) // The write reports a closed connection.
	return c.Conn.Write(data)
}
