package kubernetes

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/wisp-registry/wisp/internal/transport"
)

const (
	// ServiceAccountDirectory is where a kubelet mounts the files ca.crt, namespace and token.
	ServiceAccountDirectory = "/var/run/secrets/kubernetes.io/serviceaccount"

	requestTimeout     = 30 * time.Second
	maxErrorBodyLength = 4096
)

// Client calls the Kubernetes API within one namespace. client-go would add its types for all resources to the binary, for three calls.
type Client struct {
	httpClient                     *http.Client
	endpoint, namespace, tokenPath string
}

// StatusError is a response of the API server other than a success.
type StatusError struct {
	StatusCode int
	Body       string
}

func (e *StatusError) Error() string { return fmt.Sprintf("status %d: %s", e.StatusCode, e.Body) }

// NewPodClient returns the client of the pod in which this process runs.
func NewPodClient() (*Client, error) {
	host, port := os.Getenv("KUBERNETES_SERVICE_HOST"), os.Getenv("KUBERNETES_SERVICE_PORT")
	if host == "" || port == "" {
		return nil, errors.New("this command runs only in a pod: KUBERNETES_SERVICE_HOST or KUBERNETES_SERVICE_PORT is not set")
	}
	return NewClient("https://"+net.JoinHostPort(host, port), ServiceAccountDirectory)
}

// NewClient returns a client with the files of accountDirectory, which are those of ServiceAccountDirectory.
func NewClient(endpoint, accountDirectory string) (*Client, error) {
	authorities, authoritiesErr := os.ReadFile(filepath.Join(accountDirectory, "ca.crt"))
	namespace, namespaceErr := os.ReadFile(filepath.Join(accountDirectory, "namespace"))
	if err := errors.Join(authoritiesErr, namespaceErr); err != nil {
		return nil, err
	}
	roots, err := transport.ParseAuthorities(authorities)
	if err != nil {
		return nil, err
	}
	return &Client{
		httpClient: &http.Client{Timeout: requestTimeout, Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}}},
		endpoint:   endpoint, namespace: strings.TrimSpace(string(namespace)), tokenPath: filepath.Join(accountDirectory, "token"),
	}, nil
}

// Call replaces {namespace} in path. request and response are JSON bodies, and either may be nil.
func (c *Client) Call(ctx context.Context, method, path string, request, response any) error {
	if err := c.sendRequest(ctx, method, strings.Replace(path, "{namespace}", c.namespace, 1), request, response); err != nil {
		return fmt.Errorf("%s %s: %w", method, path, err)
	}
	return nil
}

func (c *Client) sendRequest(ctx context.Context, method, path string, request, response any) error {
	token, err := os.ReadFile(c.tokenPath) // The kubelet replaces it before it expires.
	var body []byte
	if err == nil && request != nil {
		body, err = json.Marshal(request)
	}
	if err != nil {
		return err
	}
	httpRequest, err := http.NewRequestWithContext(ctx, method, c.endpoint+path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	httpRequest.Header.Set("Authorization", "Bearer "+strings.TrimSpace(string(token)))
	httpRequest.Header.Set("Content-Type", "application/json")
	httpResponse, err := c.httpClient.Do(httpRequest)
	if err != nil {
		return err
	}
	defer httpResponse.Body.Close()
	if httpResponse.StatusCode >= http.StatusMultipleChoices {
		text, _ := io.ReadAll(io.LimitReader(httpResponse.Body, maxErrorBodyLength)) // The status code is enough.
		return &StatusError{StatusCode: httpResponse.StatusCode, Body: strings.TrimSpace(string(text))}
	}
	if response == nil {
		return nil
	}
	return json.NewDecoder(httpResponse.Body).Decode(response)
}
