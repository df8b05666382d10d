package blobs

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"net/http"
	"net/url"
	"os"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/s3utils"
)

const (
	// BucketScheme starts the location of a Bucket.
	BucketScheme = "s3://"

	defaultEndpoint = "https://s3.amazonaws.com"
	// requestTimeout ends a request to a server that only trickles. It allows 8 concurrent packs at 2.5 Mbit/s.
	requestTimeout = time.Hour
	// readAttemptCount applies to a response that breaks off. The library repeats other failures.
	readAttemptCount = 3
)

// Bucket is a Storage below a prefix of an S3-compatible bucket. A failure that says nothing about a blob, such as a timeout or a
// refused credential, cancels the context from WithAbort, so that no caller can take it for damage.
type Bucket struct {
	client       *bucketClient
	name, prefix string
}

// OpenBucket takes s3://BUCKET[/PREFIX], and reads the endpoint, region and credentials as the AWS tools do. It sends no request.
func OpenBucket(location string) (*Bucket, error) {
	name, prefix, _ := strings.Cut(strings.TrimPrefix(location, BucketScheme), "/")
	if err := s3utils.CheckValidBucketNameStrict(name); err != nil {
		return nil, fmt.Errorf("invalid location: expected %sBUCKET/PREFIX: %w", BucketScheme, err) // It may have a credential.
	}
	if prefix = strings.Trim(prefix, "/"); prefix != "" {
		if !fs.ValidPath(prefix) || prefix == "." {
			return nil, fmt.Errorf("invalid prefix %q: expected no empty, . or .. element", prefix)
		}
		prefix += "/"
	}

	endpoint, err := url.Parse(cmp.Or(os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"), defaultEndpoint))
	if err != nil || !slices.Contains([]string{"http", "https"}, endpoint.Scheme) || path.Clean("/"+endpoint.Path) != "/" {
		return nil, errors.New("invalid AWS_ENDPOINT_URL: expected https://HOST[:PORT]")
	}
	keys, err := loadCredentials()
	if err != nil {
		return nil, err
	}
	transport, err := minio.DefaultTransport(endpoint.Scheme == "https")
	if err != nil {
		return nil, err
	}
	client, err := newBucketClient(endpoint, transport, keys, cmp.Or(os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION")))
	return &Bucket{client: client, name: name, prefix: prefix}, err
}

type abortKey struct{}

// WithAbort returns a context that a Bucket cancels when it is unavailable. finish replaces the caller's result with that cause.
func WithAbort(ctx context.Context) (_ context.Context, finish func(result *error)) {
	ctx, cancel := context.WithCancelCause(ctx)
	return context.WithValue(ctx, abortKey{}, cancel), func(result *error) {
		if cause := context.Cause(ctx); errors.Is(cause, errUnavailable) {
			*result = cause
		}
		cancel(nil)
	}
}

var errUnavailable = errors.New("the request to S3 failed")

// convertReadError is convertError for a read, which alone can show that a blob is absent or short.
func (b *Bucket) convertReadError(ctx, requestContext context.Context, name string, err error) error {
	switch response := minio.ToErrorResponse(err); {
	case response.Code == minio.InvalidRange:
		return io.ErrUnexpectedEOF
	case response.Code != minio.NoSuchKey:
		return b.convertError(ctx, name, err)
	case response.XMLName.Local != "":
		return fs.ErrNotExist
	}

	// The library makes up that code for any status 404 without an error document of S3, such as that of a proxy without a route.
	listed, err := b.listObjects(requestContext, name)
	if err == nil && !slices.ContainsFunc(listed, func(info Info) bool { return info.Name == name }) {
		return fs.ErrNotExist
	}
	return b.convertError(ctx, name, cmp.Or(err, errors.New("status 404 for an object that the bucket lists")))
}

// convertError returns the error of a Storage for that of a request which ran within ctx, and says nothing about a blob.
func (b *Bucket) convertError(ctx context.Context, name string, err error) error {
	if err == nil || ctx.Err() != nil {
		return cmp.Or(ctx.Err(), err)
	}
	err = fmt.Errorf("%w for %s%s/%s%s: %w", errUnavailable, BucketScheme, b.name, b.prefix, name, err)
	if cancel, found := ctx.Value(abortKey{}).(context.CancelCauseFunc); found {
		cancel(err)
	}
	return err
}

// PutBlob implements Storage. The server checks the content against its MD5. One request leaves no parts behind if it is interrupted.
func (b *Bucket) PutBlob(ctx context.Context, name string, content []byte) error {
	requestContext, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	options := minio.PutObjectOptions{SendContentMd5: true, DisableMultipart: true, DisableContentSha256: true}
	err := b.client.sendRequest(requestContext, func(client *minio.Client) error {
		_, err := client.PutObject(requestContext, b.name, b.prefix+name, bytes.NewReader(content), int64(len(content)), options)
		return err
	})
	return b.convertError(ctx, name, err)
}

// ReadBlob implements Storage.
func (b *Bucket) ReadBlob(ctx context.Context, name string) ([]byte, error) {
	return b.readObject(ctx, name, minio.GetObjectOptions{})
}

// ReadRange implements Storage.
func (b *Bucket) ReadRange(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	if length == 0 {
		return nil, nil // HTTP has no empty range.
	}
	var options minio.GetObjectOptions
	if err := options.SetRange(offset, offset+length-1); err != nil {
		return nil, err
	}
	content, err := b.readObject(ctx, name, options)
	if err == nil && int64(len(content)) != length {
		err = io.ErrUnexpectedEOF
	}
	return content, err
}

func (b *Bucket) readObject(ctx context.Context, name string, options minio.GetObjectOptions) (content []byte, err error) {
	requestContext, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	for range readAttemptCount {
		var body io.ReadCloser
		var info minio.ObjectInfo
		var header http.Header
		requestErr := b.client.sendRequest(requestContext, func(client *minio.Client) (err error) {
			body, info, header, err = minio.Core{Client: client}.GetObject(requestContext, b.name, b.prefix+name, options)
			return err
		})
		if requestErr != nil {
			return nil, b.convertReadError(ctx, requestContext, name, requestErr)
		}
		if requested := options.Header().Get("Range"); requested != "" && header.Get("Content-Range") == "" && requested != fmt.Sprint("bytes=0-", info.Size-1) {
			_ = body.Close() // It is not read.
			return nil, b.convertError(ctx, name, fmt.Errorf("the server has ignored the range %s", requested))
		}
		buffer := bytes.NewBuffer(make([]byte, 0, max(info.Size, 0)+bytes.MinRead))
		_, err = buffer.ReadFrom(body)
		if _ = body.Close(); err == nil {
			return buffer.Bytes(), nil
		}
		if ctx.Err() == nil {
			slog.Warn("a response of S3 has broken off", "name", name, "error", err)
		}
	}
	return nil, b.convertError(ctx, name, err)
}

// ListBlobs implements Storage.
func (b *Bucket) ListBlobs(ctx context.Context, directory string) ([]Info, error) {
	requestContext, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	listed, err := b.listObjects(requestContext, directory+"/")
	return listed, b.convertError(ctx, directory, err)
}

func (b *Bucket) listObjects(ctx context.Context, namePrefix string) (listed []Info, err error) {
	err = b.client.sendRequest(ctx, func(client *minio.Client) error {
		listed = nil
		for entry := range client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: b.prefix + namePrefix, Recursive: true}) {
			if entry.Err != nil {
				return entry.Err
			}
			listed = append(listed, Info{Name: strings.TrimPrefix(entry.Key, b.prefix), Size: entry.Size})
		}
		return ctx.Err() // A timeout ends the list without an error.
	})
	if err != nil {
		return nil, err
	}
	slices.SortFunc(listed, func(left, right Info) int { return cmp.Compare(left.Name, right.Name) }) // Directory buckets do not sort.
	return listed, nil
}
