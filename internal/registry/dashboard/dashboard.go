// Package dashboard renders the fleet's status as read-only HTML pages without scripts.
package dashboard

import (
	"bytes"
	"context"
	_ "embed"
	"html/template"
	"net/http"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
	"github.com/klauspost/compress/gzhttp"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
)

//go:embed page.html
var pageSource string

var pageTemplate = template.Must(template.New("page").Funcs(template.FuncMap{
	"formatBytes":  func(size int64) string { return humanize.Bytes(uint64(size)) },
	"formatCount":  func(count int) string { return humanize.Comma(int64(count)) },
	"formatDigest": func(digest object.Digest) string { return digest.Hex()[:12] },
	"formatDate":   func(seconds int64) string { return time.Unix(seconds, 0).UTC().Format(time.DateTime + " MST") },
	"formatPlural": func(count int, noun string) string { return english.Plural(count, noun, "") },
}).Parse(pageSource))

// Handler serves the pages.
type Handler struct {
	GetStatus func(context.Context, protocol.FleetQuery) (protocol.FleetStatus, error)
}

// RegisterRoutes serves the pages at /fleet.
func (h Handler) RegisterRoutes(router *access.Router) {
	router.Handle("GET /fleet", protocol.ScopeFleet, gzhttp.GzipHandler(h))
	router.Handle("GET /{$}", protocol.ScopePublic, http.RedirectHandler("fleet", http.StatusFound))
}

// ServeHTTP shows the rollout of the query's tag, for all sites or for the robots of the query's site.
func (h Handler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	var body bytes.Buffer
	content, err := h.loadPage(request.Context(), query{Tag: request.FormValue("tag"), Site: request.FormValue("site")})
	if err == nil {
		err = pageTemplate.Execute(&body, content)
	}
	if err != nil {
		http.Error(writer, err.Error(), protocol.ConvertError(err).Status())
		return
	}
	writer.Header().Set("Content-Type", "text/html; charset=utf-8")
	writer.Header().Set("Content-Security-Policy", "default-src 'none'; style-src 'unsafe-inline'; frame-ancestors 'none'")
	writer.Header().Set("Cache-Control", "no-store")
	_, _ = body.WriteTo(writer) // A failure means that the browser has disconnected.
}

func (h Handler) loadPage(ctx context.Context, selection query) (*page, error) {
	var fleetQuery protocol.FleetQuery
	if selection.Site != "" {
		fleetQuery.Sites = []string{selection.Site}
	}
	status, err := h.GetStatus(ctx, fleetQuery)
	if err != nil {
		return nil, err
	}
	return buildPage(status, selection)
}
