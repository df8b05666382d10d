// Package dashboard renders the fleet's status as read-only HTML pages. One script refreshes them.
package dashboard

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	_ "embed"
	"encoding/base64"
	"fmt"
	"html/template"
	"net/http"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
	"github.com/klauspost/compress/gzhttp"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
)

// logoutPassword replaces the token that a browser has cached. page.js has the same value.
const logoutPassword = "logout"

var (
	//go:embed page.html
	pageSource string
	//go:embed page.css
	styleSource string
	//go:embed page.js
	scriptSource string
)

var pageTemplate = template.Must(template.New("page").Funcs(template.FuncMap{
	"formatBytes":  func(size int64) string { return humanize.Bytes(uint64(size)) },
	"formatCount":  func(count int) string { return humanize.Comma(int64(count)) },
	"formatDigest": func(digest object.Digest) string { return digest.Hex()[:12] },
	"formatDate":   func(seconds int64) string { return time.Unix(seconds, 0).UTC().Format(time.DateTime + " MST") },
	"formatPlural": func(count int, noun string) string { return english.Plural(count, noun, "") },
	"getScript":    func() template.JS { return template.JS(scriptSource) },
	"getStyle":     func() template.CSS { return template.CSS(styleSource) },
}).Parse(pageSource))

var contentSecurityPolicy = fmt.Sprintf("default-src 'none'; script-src %s; style-src %s; connect-src 'self'; form-action 'self'; frame-ancestors 'none'",
	formatSourceHash(scriptSource), formatSourceHash(styleSource))

func formatSourceHash(source string) string {
	hash := sha256.Sum256([]byte(source))
	return "'sha256-" + base64.StdEncoding.EncodeToString(hash[:]) + "'"
}

// StatusSource implements protocol.GetFleetStatus.
type StatusSource func(context.Context, protocol.FleetQuery) (protocol.FleetStatus, error)

type handler struct {
	router    *access.Router
	getStatus StatusSource
}

// RegisterRoutes serves the pages at /fleet. The handler checks the scope itself, because a failure needs a page too.
func RegisterRoutes(router *access.Router, getStatus StatusSource) {
	router.Handle("GET /fleet", protocol.ScopePublic, gzhttp.GzipHandler(handler{router, getStatus}))
	router.Handle("GET /{$}", protocol.ScopePublic, http.RedirectHandler("fleet", http.StatusFound))
}

// ServeHTTP shows the rollout of the query's tag, for all sites or for the query's site, or the result of a search.
func (h handler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	writer.Header().Set("Cache-Control", "no-store")
	if _, password, _ := request.BasicAuth(); password == logoutPassword && request.URL.Query().Has("logout") {
		writer.WriteHeader(http.StatusNoContent)
		return
	}

	selection := query{Tag: request.FormValue("tag"), Site: request.FormValue("site"), Search: strings.TrimSpace(request.FormValue("search"))}
	content, err := h.loadPage(request, selection)
	status := http.StatusOK
	if err != nil {
		content, status = &page{Query: selection, Failure: err.Error()}, protocol.ConvertError(err).Status()
	}
	if status == http.StatusUnauthorized {
		writer.Header().Set("WWW-Authenticate", `Basic realm="Wisp"`) // A browser then asks for the token.
	}
	writePage(writer, content, status)
}

func (h handler) loadPage(request *http.Request, selection query) (*page, error) {
	caller, err := h.router.Authorize(request, protocol.ScopeSiteStatus)
	if request.URL.Query().Has("logout") || protocol.HasCode(err, protocol.CodeUnauthenticated) || protocol.HasCode(err, protocol.CodeForbidden) {
		// After status 403, a browser would send the same token for good.
		return nil, protocol.Errorf(protocol.CodeUnauthenticated, "Log in with any user name, and a status, pull, push or admin token as the password (%v)", err)
	}
	if err != nil {
		return nil, err
	}
	selection.Site = cmp.Or(selection.Site, caller.VisibleSite)
	return loadPage(access.WithPrincipal(request.Context(), caller), h.getStatus, selection)
}

func writePage(writer http.ResponseWriter, content *page, status int) {
	var body bytes.Buffer
	if err := pageTemplate.Execute(&body, content); err != nil {
		http.Error(writer, err.Error(), http.StatusInternalServerError)
		return
	}

	writer.Header().Set("Content-Type", "text/html; charset=utf-8")
	writer.Header().Set("Content-Security-Policy", contentSecurityPolicy)
	writer.WriteHeader(status)
	_, _ = body.WriteTo(writer) // A failure means that the browser has disconnected.
}

// WriteFailure answers a request for a page, which the node cannot serve yet, with one that retries by itself.
// It reports whether request is for a page.
func WriteFailure(writer http.ResponseWriter, request *http.Request, err error) bool {
	if request.URL.Path == "/fleet" {
		writePage(writer, &page{Failure: err.Error()}, protocol.ConvertError(err).Status())
	}
	return request.URL.Path == "/fleet"
}
