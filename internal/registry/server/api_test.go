package server_test

import (
	"crypto/tls"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/api"
	"github.com/wisp-registry/wisp/internal/registry/server/servertest"
)

// callAPI sends a POST request if body is not empty. REPOSITORY in both arguments stands for that of f.
func (f *writeFixture) callAPI(path, body string, headers ...string) *httptest.ResponseRecorder {
	method, replacer := http.MethodPost, strings.NewReplacer("REPOSITORY", f.getTag("stable").Repository)
	if body == "" {
		method = http.MethodGet
	}
	request := httptest.NewRequestWithContext(f.t.Context(), method, api.PathPrefix+replacer.Replace(path), nil)
	request.TLS, request.Header = &tls.ConnectionState{}, http.Header{"Authorization": {"Bearer " + f.token}, "Content-Type": {"application/json"}}
	for index := 0; index < len(headers); index += 2 {
		request.Header.Set(headers[index], headers[index+1])
	}
	response := httptest.NewRecorder()
	f.serveRequest(response, &capturedRequest{request, []byte(replacer.Replace(body))})
	return response
}

func TestAPIAppliesARequestWithAnIdempotencyKeyOnce(t *testing.T) {
	t.Parallel()
	f := newWriteFixture(t, servertest.Start(t, 1))
	for _, content := range []string{"one", "two", "three"} {
		f.pushImage(content, "stable")
	}
	f.CreateToken(protocol.ScopeSite, "depot")
	writes := map[string]string{"rollouts": `{"action": "rollback", "tag": "REPOSITORY:stable"}`, "uplinks": `{"site": "depot", "is_paused": true}`}
	responses := map[string]string{}
	for path, body := range writes {
		response := f.callAPI(path, body, "Idempotency-Key", "key")
		require.Equal(t, http.StatusOK, response.Code, response.Body)
		responses[path] = response.Body.String()
	}
	require.Equal(t, http.StatusOK, f.callAPI("uplinks", `{"site": "depot", "is_paused": false}`).Code)

	expected := f.readState()
	for path, body := range writes {
		require.Equal(t, responses[path], f.callAPI(path, body, "Idempotency-Key", "key").Body.String())
	}
	require.Equal(t, expected, f.readState())

	f.afterAuthentication.Store(new(bindChange(f, protocol.RevokeToken, newRevokeRequest(f.token))))
	require.Equal(t, http.StatusUnauthorized, f.callAPI("uplinks", writes["uplinks"]).Code)
}

func TestAPIRefusesBadInputWithoutAChange(t *testing.T) {
	t.Parallel()
	f := newWriteFixture(t, servertest.Start(t, 1))
	f.pushImage("one", "stable")
	f.pushImage("two", "next")
	f.CreateToken(protocol.ScopeSite, "depot")
	expected := f.readState()

	const start = `{"action": "start", "tag": "REPOSITORY:stable", "source": "REPOSITORY:next", "sites": ["depot"]`
	for _, test := range []struct{ path, body, expected string }{
		{"rollouts", start + `, "robot_per_site": 1}`, "unknown field"},
		{"rollouts", start + `, "selector": ""}`, "invalid --selector"},
		{"rollouts", start + `, "robots": ["picker"]}`, "does not accept --robot"},
		{"rollouts", start + `} {}`, "expected one JSON object"},
		{"rollouts?percent=1", start + `}`, "no query"},
		{"rollouts", `{"action": "set", "tag": "REPOSITORY:stable"}`, "invalid action"},
		{"rollouts", `{"action": "pause"}`, "expected"},
		{"tags", `{"target": "REPOSITORY:stable"}`, "expected"},
		{"labels", `{"site": "` + strings.Repeat("x", 1<<20) + `"}`, "too large"},
		{"fleet?sites=depot", "", "sites"},
		{"rollouts", `{"action": "pin", "tag": "REPOSITORY:stable", "source": "REPOSITORY:next", "sites": ["depot"], "robots": null}`, "is null"},
		{"rollouts", start + `, "percent": 1, "Percent": 100}`, "occurs twice"},
		{"tags", `{"source": "REPOSITORY:next", "target": "REPOSITORY:stable", "if_sequence": null}`, "is null"},
		{"labels", `{"site": "depot", "robot": "", "add": {"canary": "true"}}`, "invalid robot name"},
		{"usage?site=", "", "is empty"},
		{"usage?site=depot&site=lab", "", "has 2 values"},
		{"fleet?selector=", "", "is empty"},
		{"events?limit=-1", "", "invalid limit"},
	} {
		response := f.callAPI(test.path, test.body)
		require.Equal(t, http.StatusBadRequest, response.Code, "%.100s: %s", test.body, response.Body)
		require.Contains(t, response.Body.String(), test.expected)
	}
	require.Equal(t, http.StatusBadRequest, f.callAPI("rollouts", start+"}", "Content-Type", "text/plain").Code)
	require.Equal(t, expected, f.readState())
}

func TestAPIAppliesTheRepositoriesOfAToken(t *testing.T) {
	t.Parallel()
	f := newWriteFixture(t, servertest.Start(t, 1))
	f.pushImage("one", "stable")
	f.token = f.CreateLimitedToken(protocol.CreateTokenRequest{Scope: protocol.ScopePush, Repositories: protocol.RepositoryPatterns{"other"}})

	for path, body := range map[string]string{
		"tags/history?tag=REPOSITORY:stable": "", "rollouts?tag=REPOSITORY:stable": "", "images?repository=REPOSITORY": "", "fleet": "", "usage": "",
		"tags": `{"source": "REPOSITORY:stable", "target": "other:stable"}`, "rollouts": `{"action": "rollback", "tag": "REPOSITORY:stable"}`,
	} {
		require.Equal(t, http.StatusForbidden, f.callAPI(path, body).Code, path)
	}
	for path, expected := range map[string]string{"tags": `[]`, "images": `[]`, "events": `{"events": [], "has_gap": false}`} {
		require.JSONEq(t, expected, f.callAPI(path, "").Body.String())
	}
}

func TestEventCursorReportsAGap(t *testing.T) {
	t.Parallel()
	f := newWriteFixture(t, servertest.Start(t, 1))
	readPage := func(query string) (page protocol.EventPage) {
		require.NoError(t, json.Unmarshal(f.callAPI("events?"+query, "").Body.Bytes(), &page))
		return page
	}
	f.pushImage("one", "stable")
	f.pushImage("two", "stable")
	bindChange(f, protocol.DeleteTag, newDeletion(f.getTag("stable")))()

	all := readPage("").Events
	require.Len(t, all, 3)
	require.Equal(t, protocol.EventTagDeleted, all[2].Type)
	require.Equal(t, protocol.EventPage{Events: all[1:2]}, readPage("limit=1&after="+all[0].ID))

	require.NoError(t, f.Nodes[0].Metadata.Events.PruneEvents(t.Context(), 1))
	require.Equal(t, protocol.EventPage{Events: all[2:], HasGap: true}, readPage("after="+all[0].ID))
}
