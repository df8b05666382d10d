package api

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/protocol"
)

func decodeBody(body string, input any) error {
	request := httptest.NewRequest(http.MethodPost, PathPrefix, strings.NewReader(body))
	request.Header.Set("Content-Type", "application/json")
	return decodeInput(request, input, len(body))
}

func TestRolloutRefusesValuesThatItWouldIgnore(t *testing.T) {
	t.Parallel()
	buildChange := func(fields string) error {
		var input protocol.RolloutRequest
		err := decodeBody(`{"tag": "app:stable", `+fields+"}", &input)
		if err == nil {
			_, err = input.BuildChange(protocol.GenerateRequestID())
		}
		return err
	}
	require.NoError(t, buildChange(`"action": "pin", "sites": ["depot"], "source": "app:build1"`))
	require.ErrorContains(t, buildChange(`"action": "pin", "sites": ["depot"], "source": ""`), "is empty")
	require.ErrorContains(t, buildChange(`"action": "resume", "min_active_percent": 0`), "expected 1 to 100")
	require.ErrorContains(t, buildChange(`"action": "start", "source": "app:build1", "percent": 5, "stages": []`), "at least one stage")
}

func TestMapsAndQueriesRefuseValuesThatTheyWouldIgnore(t *testing.T) {
	t.Parallel()
	var input struct {
		Add  map[string]string `json:"add"`
		Site string            `json:"site"`
	}
	require.NoError(t, decodeBody(`{"add": {"region": "eu", "Region": ""}}`, &input))
	require.ErrorContains(t, decodeBody(`{"add": {"region": null}}`, &input), "is null")
	require.ErrorContains(t, decodeBody(`{"add": {"region": "eu", "region": "us"}}`, &input), "occurs twice")
	require.ErrorContains(t, decodeQuery("site=depot&Site=harbor", &input), "one spelling")
}
