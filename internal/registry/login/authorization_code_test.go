package login

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/oauth2"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

const validCode = "valid"

// tokenEndpoint is an issuer in memory that redeems only validCode.
type tokenEndpoint struct{}

func (tokenEndpoint) RoundTrip(request *http.Request) (*http.Response, error) {
	recorder := httptest.NewRecorder()
	recorder.Header().Set("Content-Type", "application/json")
	body := `{"access_token": "access", "id_token": "identity"}`
	if request.FormValue("code") != validCode {
		recorder.WriteHeader(http.StatusBadRequest)
		body = `{"error": "invalid_grant"}`
	}
	_, err := recorder.WriteString(body)
	return recorder.Result(), err
}

func TestInvalidAuthorizationCodesDelayNoOtherClient(t *testing.T) {
	t.Parallel()
	const issuerURL = "https://issuer.invalid"
	synctest.Test(t, func(t *testing.T) {
		provider := newIssuerSet().getIssuer(issuerURL)
		provider.client.Transport = tokenEndpoint{}
		provider.latest.Store(&fetchResult{documents: documents{fetchTime: time.Now(), endpoint: oauth2.Endpoint{AuthURL: issuerURL, TokenURL: issuerURL}}})
		redeemCode := func(address, code string) error {
			_, err := provider.redeemCode(access.WithClientAddress(t.Context(), address), []metadata.LoginRule{{}}, protocol.AuthorizationCode{Code: code})
			return err
		}

		require.Error(t, redeemCode("192.0.2.1:1", "invalid"))
		require.NoError(t, redeemCode("192.0.2.1:1", validCode))
		for index := range 2 * redemptionBurst {
			require.Error(t, redeemCode(fmt.Sprintf("[2001:db8::%d]:1", index), "invalid"))
		}
		require.True(t, protocol.HasCode(redeemCode("[2001:db8::]:2", "invalid"), protocol.CodeOverloaded))
		require.NoError(t, redeemCode("192.0.2.2:1", validCode))
	})
}
