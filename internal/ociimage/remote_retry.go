package ociimage

import (
	"errors"
	"io"
	"net"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/google/go-containerregistry/pkg/v1/remote"
	"github.com/google/go-containerregistry/pkg/v1/remote/transport"

	"github.com/wisp-registry/wisp/internal/base/notify"
)

const (
	// remoteRetryTimeout is how long one request is repeated while a source registry throttles it or restarts.
	remoteRetryTimeout                       = 2 * time.Minute
	minRemoteRetryDelay, maxRemoteRetryDelay = 250 * time.Millisecond, 8 * time.Second
)

// retryingTransport repeats the statuses in outageStatuses. The registry client repeats those in transientStatuses, for 4 s.
var (
	outageStatuses    = []int{http.StatusTooManyRequests, http.StatusBadGateway, http.StatusServiceUnavailable, http.StatusGatewayTimeout}
	transientStatuses = []int{http.StatusRequestTimeout, http.StatusInternalServerError}
)

// retryingTransport obeys Retry-After, which the registry client ignores.
type retryingTransport struct {
	inner http.RoundTripper
	// answeringOrigins has each scheme and host that has answered. A network failure of another is a wrong address.
	answeringOrigins sync.Map
}

func (t *retryingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	origin, deadline := request.URL.Scheme+"://"+request.URL.Host, time.Now().Add(remoteRetryTimeout)
	for delay := minRemoteRetryDelay; ; delay = min(2*delay, maxRemoteRetryDelay) {
		response, err := t.inner.RoundTrip(request)
		_, hasAnswered := t.answeringOrigins.Load(origin)
		isOutage, currentDelay := hasAnswered && isNetworkFailure(err), delay
		if err == nil {
			t.answeringOrigins.Store(origin, nil)
			isOutage, currentDelay = slices.Contains(outageStatuses, response.StatusCode), max(delay, parseRetryAfter(response.Header.Get("Retry-After")))
		}
		hasConsumedBody := request.Body != nil && request.Body != http.NoBody
		if !isOutage || hasConsumedBody || currentDelay > time.Until(deadline) {
			return response, err
		}

		if err == nil {
			response.Body.Close()
		}
		if err := notify.Sleep(request.Context(), currentDelay); err != nil {
			return nil, err
		}
	}
}

// isNetworkFailure includes the end of a connection that a proxy without a backend has accepted.
func isNetworkFailure(err error) bool {
	_, isNetworkError := errors.AsType[net.Error](err)
	return isNetworkError || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)
}

// parseRetryAfter takes seconds or a date. Its result is not positive for any other value.
func parseRetryAfter(value string) time.Duration {
	if seconds, err := strconv.ParseUint(value, 10, 32); err == nil {
		return time.Duration(seconds) * time.Second
	}
	date, _ := http.ParseTime(value)
	return time.Until(date)
}

// renewingPuller replaces its Puller, and thus its token, after the status 400. Some registries answer an expired token
// with that, and the registry client renews one only after a challenge. It is safe for concurrent use.
type renewingPuller struct {
	options []remote.Option
	mutex   sync.Mutex
	current *remote.Puller
}

// getPuller returns a Puller other than rejected, which may be nil.
func (r *renewingPuller) getPuller(rejected *remote.Puller) (_ *remote.Puller, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.current == nil || r.current == rejected {
		r.current, err = remote.NewPuller(r.options...)
	}
	return r.current, err
}

func callWithPuller[Result any](pullers *renewingPuller, call func(*remote.Puller) (Result, error)) (result Result, err error) {
	var puller *remote.Puller
	for range 2 {
		if puller, err = pullers.getPuller(puller); err != nil {
			break
		}
		result, err = call(puller)
		if refusal, isRefusal := errors.AsType[*transport.Error](err); !isRefusal || refusal.StatusCode != http.StatusBadRequest {
			break
		}
	}
	return result, err
}
