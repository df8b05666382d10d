package server_test

import (
	"crypto/tls"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/server/servertest"
)

func TestNoRouteAcceptsABrowsersCredentialsForAWriteOfAnotherOrigin(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 1)
	transport := http.Transport{TLSClientConfig: &tls.Config{RootCAs: cluster.Roots}}
	defer transport.CloseIdleConnections()

	for _, endpoint := range []string{cluster.Endpoints[0], cluster.AddEdge("edge1").Endpoint} {
		sendWrite := func(pattern string, header http.Header) (status int) {
			method, path, _ := strings.Cut(pattern, " ")
			request, err := http.NewRequestWithContext(t.Context(), method, endpoint+path, nil)
			require.NoError(t, err)
			request.SetBasicAuth("user", cluster.AdminToken)
			request.AddCookie(&http.Cookie{Name: "__Host-wisp-session", Value: cluster.AdminToken})
			for name := range header {
				request.Header.Set(name, header.Get(name))
			}
			response, err := transport.RoundTrip(request)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			return response.StatusCode
		}

		for pattern, cells := range readCredentialTable(t) {
			isPublic, isRead := strings.TrimSpace(cells[0]) != "", strings.HasPrefix(pattern, "GET ") || strings.HasPrefix(pattern, "HEAD ")
			if isPublic || isRead {
				continue
			}
			for _, header := range []http.Header{{"Sec-Fetch-Site": {"same-site"}}, {"Origin": {"https://wiki.example"}}} {
				assert.Equal(t, http.StatusUnauthorized, sendWrite(pattern, header), "%s%s with %v", endpoint, pattern, header)
			}
		}
		for _, header := range []http.Header{
			nil, {"Sec-Fetch-Site": {"same-origin"}}, {"Origin": {endpoint}}, {"Sec-Fetch-Site": {"cross-site"}, "Authorization": {"Bearer " + cluster.AdminToken}},
		} {
			assert.Equal(t, http.StatusBadRequest, sendWrite(protocol.SetTag.Pattern(), header), "%s with %v", endpoint, header)
		}
	}
}
