package dockerimport

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/agent/layerdiff"
	"github.com/wisp-registry/wisp/internal/agent/rootfs"
	"github.com/wisp-registry/wisp/internal/base/durable"
	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/manifest"
)

const (
	// requestTimeout limits every request. A load gets a second more for every minLoadRate bytes.
	requestTimeout = 10 * time.Minute
	// responseTimeout is the time after which an update reports that the engine does not answer.
	responseTimeout = 30 * time.Second
	// pingTimeout is longer, because it cancels an import that may be nearly complete.
	pingTimeout  = time.Minute
	minLoadRate  = 500_000
	maxErrorSize = 4 << 10
)

func computeTransferTimeout(byteCount int64) time.Duration {
	return requestTimeout + time.Duration(byteCount/minLoadRate)*time.Second
}

var (
	// errInUse reports that a container uses an image.
	errInUse = errors.New("conflict")
	// errEngineFailure reports that a running engine has failed at a valid request.
	errEngineFailure = errors.New("500 Internal Server Error")
)

// engine is a client of the Docker Engine API, which podman also serves. Its requests have no version prefix, because
// no version is accepted by both Docker 20.10 and 29, and the fields used here are the same in all.
type engine struct {
	client     *http.Client
	socketPath string
	loads      *loadMonitor
	// containerd is Config.Containerd.
	containerd ContainerdStore
}

func newEngine(socketPath string) engine {
	return engine{client: &http.Client{Transport: &http.Transport{
		DisableKeepAlives: true,
		DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
			return (&net.Dialer{}).DialContext(ctx, "unix", socketPath)
		},
	}}, socketPath: socketPath, loads: &loadMonitor{}}
}

// sendRequest passes the body of a successful response to consume. A body that is a bytes.Reader must be JSON.
func (e engine) sendRequest(ctx context.Context, method, path string, body io.Reader, consume func(io.Reader) error) error {
	request, err := http.NewRequestWithContext(ctx, method, "http://engine"+path, body)
	if err != nil {
		return err
	}
	if _, isJSON := body.(*bytes.Reader); isJSON {
		request.Header.Set("Content-Type", "application/json")
	}
	response, err := e.client.Do(request)
	if err != nil {
		return err
	}
	return readResponse(response, consume)
}

func readResponse(response *http.Response, consume func(io.Reader) error) error {
	defer response.Body.Close()
	if response.StatusCode < http.StatusMultipleChoices || response.StatusCode == http.StatusNotModified { // A container may be running already.
		return consume(response.Body)
	}
	message, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorSize)) // The status alone is an error too.
	status := errors.New(response.Status)
	switch response.StatusCode {
	case http.StatusConflict:
		status = errInUse
	case http.StatusInternalServerError:
		status = errEngineFailure
	}
	return fmt.Errorf("%s %s: %w: %s", response.Request.Method, response.Request.URL.RequestURI(), status, bytes.TrimSpace(message))
}

// callEndpoint sends a request without a body, and decodes the response into result unless that is nil.
func (e engine) callEndpoint(ctx context.Context, method, path string, result any) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	return e.sendRequest(ctx, method, path, nil, func(body io.Reader) error {
		if result == nil {
			return nil
		}
		return json.NewDecoder(body).Decode(result)
	})
}

// postJSON sends value, and ignores the body of a successful response.
func (e engine) postJSON(ctx context.Context, path string, value any) error {
	content, err := json.Marshal(value)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	return e.sendRequest(ctx, http.MethodPost, path, bytes.NewReader(content), func(io.Reader) error { return nil })
}

// listTags returns the image ID of each "repository:tag". It also maps each ID to itself.
func (e engine) listTags(ctx context.Context) (map[string]string, error) {
	var images []struct {
		ID       string
		RepoTags []string
	}
	// podman fails a listing during which any client removes an image.
	const maxAttemptCount = 4
	var err error
	for range maxAttemptCount {
		if err = e.callEndpoint(ctx, http.MethodGet, "/images/json", &images); !errors.Is(err, errEngineFailure) {
			break
		}
	}

	imageIDs := map[string]string{}
	for _, image := range images {
		imageIDs[image.ID] = image.ID
		for _, name := range image.RepoTags {
			imageIDs[name] = image.ID
		}
	}
	return imageIDs, err
}

// checkResponse fails if the engine hangs, which other requests tolerate for requestTimeout.
func (e engine) checkResponse(ctx context.Context) error {
	ctx, cancel := context.WithTimeoutCause(ctx, responseTimeout, fmt.Errorf("no answer within %s", responseTimeout))
	defer cancel()
	_, err := e.listTags(ctx)
	return err
}

// cancelOnHang returns a context that ends when a ping gets no answer. An engine answers pings during a load, however long that takes.
func (e engine) cancelOnHang(ctx context.Context) (_ context.Context, stop func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		for notify.Sleep(ctx, retryInterval) == nil {
			pingContext, cancelPing := context.WithTimeout(ctx, pingTimeout)
			if errors.Is(e.callEndpoint(pingContext, http.MethodGet, "/_ping", nil), context.DeadlineExceeded) {
				cancel(fmt.Errorf("no answer to a ping within %s", pingTimeout))
			}
			cancelPing()
		}
	}()
	return ctx, func() { cancel(nil) }
}

// tagChange gives name to the image of source, or removes name if source is empty.
type tagChange struct{ name, source string }

func (c tagChange) buildRequest(ctx context.Context) (*http.Request, error) {
	if c.source == "" {
		return http.NewRequestWithContext(ctx, http.MethodDelete, "http://engine/images/"+c.name, nil)
	}
	repository, tag, _ := strings.Cut(c.name, ":")
	return http.NewRequestWithContext(ctx, http.MethodPost, "http://engine/images/"+c.source+"/tag?"+url.Values{"repo": {repository}, "tag": {tag}}.Encode(), nil)
}

// changeTags writes all requests before it reads a response, so that the engine finishes them even if this process
// dies. No two may affect one image, because podman rewrites the list of an image's names without a lock.
func (e engine) changeTags(ctx context.Context, changes []tagChange) (err error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel() // It closes the connections.
	connections, requests := make([]net.Conn, len(changes)), make([]*http.Request, len(changes))
	for index, change := range changes {
		if requests[index], err = change.buildRequest(ctx); err != nil {
			return err
		}
		if connections[index], err = (&net.Dialer{}).DialContext(ctx, "unix", e.socketPath); err != nil {
			return err
		}
		context.AfterFunc(ctx, func() { connections[index].Close() })
	}
	for index, request := range requests {
		err = errors.Join(err, request.Write(connections[index]))
	}

	for index, request := range requests {
		response, responseErr := http.ReadResponse(bufio.NewReader(connections[index]), request)
		if responseErr == nil {
			responseErr = readResponse(response, func(io.Reader) error { return nil })
		}
		if changes[index].source != "" || !errors.Is(responseErr, errInUse) {
			err = errors.Join(err, responseErr)
		}
	}
	return err
}

// removeTag also removes the image if that was its last tag. The error then wraps errInUse if a container uses it.
func (e engine) removeTag(ctx context.Context, name string) error {
	return e.callEndpoint(ctx, http.MethodDelete, "/images/"+name, nil)
}

// loadArchive sends what writeArchive writes, in the format of "docker save".
func (e engine) loadArchive(ctx context.Context, writeArchive func(io.Writer) error) error {
	reader, writer := io.Pipe()
	writeResult := make(chan error, 1)
	defer e.loads.clearDeadline()
	go func() {
		output := &monitoredWriter{output: writer, monitor: e.loads}
		err := writeArchive(output)
		e.loads.setDeadline(output.byteCount)
		writer.CloseWithError(err)
		writeResult <- err
	}()

	err := e.sendRequest(ctx, http.MethodPost, "/images/load?quiet=1", reader, func(body io.Reader) error {
		for decoder := json.NewDecoder(body); decoder.More(); { // Docker reports a failure in the body of a successful response.
			var message struct {
				Stream      string
				ErrorDetail *struct{ Message string }
			}
			if err := decoder.Decode(&message); err != nil {
				return err
			}
			if message.ErrorDetail != nil {
				return errors.New(message.ErrorDetail.Message)
			}
			if strings.HasPrefix(message.Stream, "Error unpacking image") { // Docker 29 keeps that image, and reports no other error.
				return errors.New(strings.TrimSpace(message.Stream))
			}
		}
		return nil
	})
	reader.Close()
	if writeErr := <-writeResult; writeErr != nil && !errors.Is(writeErr, io.ErrClosedPipe) {
		return writeErr
	}
	return err
}

// storage describes where an engine keeps its images.
type storage struct {
	DockerRootDir   string
	Driver          string
	DriverStatus    [][2]string
	SecurityOptions []string
	// BuildahVersion is set only by podman.
	BuildahVersion string
	containerd     ContainerdStore
}

func (e engine) getStorage(ctx context.Context) (result storage, err error) {
	err = e.callEndpoint(ctx, http.MethodGet, "/info", &result)
	if err != nil || !result.usesContainerd() {
		return result, err
	}
	imageIDs, err := e.listTags(ctx)
	if err == nil {
		result.containerd, err = findContainerdStore(ctx, e.containerd, imageIDs)
	}
	return result, err
}

// getImageDirectory returns the directory of the layers and tags.
func (s storage) getImageDirectory() string { return cmp.Or(s.containerd.Directory, s.DockerRootDir) }

func (s storage) measureSpace() (spaceLimit, error) {
	var filesystem, temporary unix.Statfs_t
	if err := unix.Statfs(s.getImageDirectory(), &filesystem); err != nil {
		return spaceLimit{}, fmt.Errorf("get free space of %s: %w", s.getImageDirectory(), err)
	}
	limit := spaceLimit{freeBytes: int64(filesystem.Bavail) * filesystem.Frsize, peakFactor: 2}
	// Docker keeps one temporary copy beside its layers, and podman two in /var/tmp.
	if s.BuildahVersion != "" && unix.Statfs(defaultTemporaryDirectory, &temporary) == nil && temporary.Fsid == filesystem.Fsid {
		limit.peakFactor = 3
	}
	return limit, nil
}

// omitOversizedXattrs returns entries without the xattrs that the engine's filesystem cannot store, as a mount omits them.
func (s storage) omitOversizedXattrs(entries []manifest.Entry) []manifest.Entry {
	entries = slices.Clone(entries)
	for index := range entries {
		entries[index].Xattrs = rootfs.SelectStorableXattrs(s.getImageDirectory(), &entries[index])
	}
	return entries
}

func (s storage) usesContainerd() bool {
	return slices.Contains(s.DriverStatus, [2]string{"driver-type", "io.containerd.snapshotter.v1"})
}

// newStackReader returns a reader that merges layers as the engine's mounts do. An engine in a user namespace uses userxattr.
func (s storage) newStackReader() *layerdiff.StackReader {
	return &layerdiff.StackReader{HasUserXattrs: slices.Contains(s.DriverStatus, [2]string{"userxattr", "true"}) || slices.Contains(s.SecurityOptions, "name=rootless")}
}

// syncImages makes the engine's layers and tags durable, which the engine does not do.
func (s storage) syncImages() error {
	if s.usesContainerd() {
		unix.Sync() // The snapshots may be on another filesystem.
	}
	return durable.SyncFilesystem(s.DockerRootDir)
}
