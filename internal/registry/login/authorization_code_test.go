package login

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/oauth2"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/protocol"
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

func TestKnownIssueInvalidAuthorizationCodesDelayAValidOne(t *testing.T) {
	t.Parallel()
	const issuerURL = "https://issuer.invalid"
	var err error
	synctest.Test(t, func(t *testing.T) {
		provider := newIssuerSet().getIssuer(issuerURL)
		provider.client.Transport = tokenEndpoint{}
		provider.latest.Store(&fetchResult{documents: documents{fetchTime: time.Now(), endpoint: oauth2.Endpoint{AuthURL: issuerURL, TokenURL: issuerURL}}})
		redeemCode := func(code string) error {
			_, err := provider.redeemCode(t.Context(), []metadata.LoginRule{{}}, protocol.AuthorizationCode{Code: code})
			return err
		}

		require.NoError(t, redeemCode(validCode))
		for range redemptionBurst {
			require.Error(t, redeemCode("invalid"))
		}
		err = redeemCode(validCode)
	})
	require.True(t, err == nil || protocol.HasCode(err, protocol.CodeOverloaded), err)
	testenv.ExpectFailure(t, err == nil, err)
}
