package api

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/protocol"
)

func TestKnownIssuePinAcceptsAnEmptySource(t *testing.T) {
	t.Parallel()
	buildPin := func(source string) error {
		body := fmt.Sprintf(`{"action": "pin", "tag": "app:stable", "sites": ["depot"], "source": %q}`, source)
		request := httptest.NewRequest(http.MethodPost, PathPrefix+"rollouts", strings.NewReader(body))
		request.Header.Set("Content-Type", "application/json")
		var input protocol.RolloutRequest
		err := decodeInput(request, &input, len(body))
		if err == nil {
			_, err = input.BuildChange(protocol.GenerateRequestID())
		}
		return err
	}
	require.NoError(t, buildPin("app:build1"))
	testenv.ExpectFailure(t, buildPin("") != nil, "an empty source counts as an absent one")
}
