// Package dashboard renders the fleet's status as HTML pages. Their script refreshes them, and sends an admin's changes to the JSON API.
package dashboard

import (
	"bytes"
	"cmp"
	"context"
	"net/http"

	"github.com/klauspost/compress/gzhttp"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
	"github.com/wisp-registry/wisp/internal/registry/login"
)

// Source returns only what the caller of its context may see.
type Source interface {
	// GetVisibleStatus implements protocol.GetFleetStatus.
	GetVisibleStatus(context.Context, protocol.FleetQuery) (protocol.FleetStatus, error)
	// DescribeRollout takes an event of such a status.
	DescribeRollout(context.Context, protocol.TagEvent) (protocol.RolloutDetails, error)
}

type handler struct {
	router *access.Router
	source Source
}

// RegisterRoutes serves the pages at /fleet. The handler checks the scope itself, because a failure needs a page too.
func RegisterRoutes(router *access.Router, source Source, logins *login.Service) {
	router.Handle("GET /fleet", protocol.ScopePublic, gzhttp.GzipHandler(registerLoginRoutes(router, logins, handler{router, source})))
	router.Handle("GET /{$}", protocol.ScopePublic, http.RedirectHandler("fleet", http.StatusFound))
}

// ServeHTTP shows the rollout of the query's tag, for all robots or for some, or the result of a search.
func (h handler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	writer.Header().Set("Cache-Control", "no-store")
	if isLogout(request) {
		writer.WriteHeader(http.StatusNoContent)
		return
	}

	var content *page
	selection := parseQuery(request.URL.Query())
	caller, err := authenticateViewer(h.router, writer.Header(), request)
	if err == nil {
		selection.Site = cmp.Or(selection.Site, caller.VisibleSite)
		content, err = loadPage(access.WithPrincipal(request.Context(), caller), h.source, selection)
	}
	if err != nil {
		writeFailurePage(writer, selection, err)
		return
	}
	writePage(writer, content, http.StatusOK)
}

func writeFailurePage(writer http.ResponseWriter, selection query, err error) {
	writePage(writer, &page{Query: selection, Failure: err.Error()}, protocol.ConvertError(err).Status())
}

func writePage(writer http.ResponseWriter, content *page, status int) {
	var body bytes.Buffer
	if err := pageTemplate.ExecuteTemplate(&body, "page.html", content); err != nil {
		http.Error(writer, err.Error(), http.StatusInternalServerError)
		return
	}

	writer.Header().Set("Content-Type", "text/html; charset=utf-8")
	writer.Header().Set("Content-Security-Policy", contentSecurityPolicy)
	writer.WriteHeader(status)
	_, _ = writer.Write(bytes.Map(replaceControlCharacter, body.Bytes())) // A failure means that the browser has disconnected.
}

// WriteFailure answers a request for a page, which the node cannot serve yet, with one that retries by itself.
// It reports whether request is for a page.
func WriteFailure(writer http.ResponseWriter, request *http.Request, err error) bool {
	if request.URL.Path == "/fleet" {
		writeFailurePage(writer, query{}, err)
	}
	return request.URL.Path == "/fleet"
}
