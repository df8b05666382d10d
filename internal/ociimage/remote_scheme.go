package ociimage

import (
	"fmt"
	"net"
	"net/http"
	"net/url"

	"github.com/google/go-containerregistry/pkg/name"
)

func isLoopbackHost(hostname string) bool {
	return hostname == "localhost" || net.ParseIP(hostname).IsLoopback()
}

// parseRemoteReference returns a reference for which the registry client tries plain HTTP wherever plainHTTPFilter allows it.
func parseRemoteReference(text string, allowsPlainHTTP bool) (name.Reference, error) {
	reference, err := name.ParseReference(text)
	if err != nil {
		return nil, err
	}
	registryURL := url.URL{Host: reference.Context().RegistryStr()}
	if allowsPlainHTTP || isLoopbackHost(registryURL.Hostname()) {
		return name.ParseReference(text, name.Insecure)
	}
	return reference, nil
}

// plainHTTPFilter sees every request of the registry client, which on its own falls back to plain HTTP for private
// addresses, and follows redirects to it. The registry would sign whatever such a request returns.
type plainHTTPFilter struct {
	http.RoundTripper
	// allowsPlainHTTP admits requests without TLS and without credentials to hosts other than loopback.
	allowsPlainHTTP bool
}

func (f plainHTTPFilter) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Scheme == "https" || isLoopbackHost(request.URL.Hostname()) {
		return f.RoundTripper.RoundTrip(request)
	}
	if !f.allowsPlainHTTP {
		return nil, newPlainHTTPError(request.URL.Host)
	}
	// The registry client uses POST only to exchange a password for a token.
	if request.Header.Get("Authorization") != "" || request.Method == http.MethodPost {
		return nil, fmt.Errorf("refusing to send credentials to %s over plain HTTP: serve the registry with TLS, or copy the image to an archive first", request.URL.Host)
	}
	return f.RoundTripper.RoundTrip(request)
}

func newPlainHTTPError(host string) error {
	return fmt.Errorf("refusing to read from %s over plain HTTP: serve it with TLS, or pass --plain-http if you trust the network", host)
}
