package dashboard

// Authentication of the page by HTTP Basic, with a token as the password.

import (
	"net/http"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
)

// logoutPassword replaces the token that a browser has cached. login.js has the same value.
const logoutPassword = "logout"

// isLogout reports whether request is the login with which a browser forgets its token.
func isLogout(request *http.Request) bool {
	_, password, _ := request.BasicAuth()
	return password == logoutPassword && request.URL.Query().Has("logout")
}

// authenticateViewer returns the caller of request if it may see the page. Otherwise it makes the browser ask for a token.
func authenticateViewer(router *access.Router, header http.Header, request *http.Request) (access.Principal, error) {
	caller, err := router.Authorize(request, protocol.ScopeSiteStatus)
	if request.URL.Query().Has("logout") || protocol.HasCode(err, protocol.CodeUnauthenticated) || protocol.HasCode(err, protocol.CodeForbidden) {
		// After status 403, a browser would send the same token for good.
		header.Set("WWW-Authenticate", `Basic realm="Wisp"`)
		return caller, protocol.Errorf(protocol.CodeUnauthenticated, "Log in with any user name, and a status, pull, push or admin token as the password (%v)", err)
	}
	return caller, err
}
