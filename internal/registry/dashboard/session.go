package dashboard

// Authentication of the page by single sign-on, with a token in a cookie.

import (
	"crypto/rand"
	"net/http"
	"net/url"
	"time"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
	"github.com/wisp-registry/wisp/internal/registry/login"
)

const (
	// A browser accepts a cookie with the prefix __Host- only from the host itself, over TLS.
	sessionCookieName, pendingLoginCookieName = "__Host-wisp-session", "__Host-wisp-login"
	pendingLoginLifetime                      = 10 * time.Minute
	maxReturnQueryLength                      = 1024
	callbackPath                              = "/login/callback"
)

// GetSessionToken returns the token in the session cookie of request, or "". The caller checks access.IsCrossOriginWrite.
func GetSessionToken(request *http.Request) string {
	cookie, err := request.Cookie(sessionCookieName)
	if err != nil {
		return ""
	}
	return cookie.Value
}

// setCookie deletes the cookie if lifetime is negative. SameSite=Strict would withhold it after the issuer's redirect.
func setCookie(writer http.ResponseWriter, name, value string, lifetime time.Duration) {
	http.SetCookie(writer, &http.Cookie{Name: name, Value: value, Path: "/", MaxAge: int(lifetime.Seconds()), Secure: true, HttpOnly: true, SameSite: http.SameSiteLaxMode})
}

// loginHandler gives a browser the token of a login as a cookie. A pending login exists only in another cookie.
type loginHandler struct {
	router *access.Router
	logins *login.Service
}

// registerLoginRoutes returns fleetPage with single sign-on, unless logins is nil.
func registerLoginRoutes(router *access.Router, logins *login.Service, fleetPage http.Handler) http.Handler {
	if logins == nil {
		return fleetPage
	}
	h := loginHandler{router, logins}
	router.Handle("GET /login", protocol.ScopePublic, access.LimitAnonymousRequests(http.HandlerFunc(h.beginLogin)))
	router.Handle("GET "+callbackPath, protocol.ScopePublic, access.LimitAnonymousRequests(http.HandlerFunc(h.finishLogin)))
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		switch query := request.URL.Query(); {
		case query.Has("logout"):
			h.endSession(writer, request, fleetPage)
		case query.Has("token") && GetSessionToken(request) == "":
			fleetPage.ServeHTTP(writer, request)
		default:
			h.requireLogin(writer, request, fleetPage)
		}
	})
}

// requireLogin offers single sign-on, if a rule allows it, where fleetPage would make the browser ask for a token.
func (h loginHandler) requireLogin(writer http.ResponseWriter, request *http.Request, fleetPage http.Handler) {
	hasSession := GetSessionToken(request) != ""
	if !hasSession && len(h.logins.ListCachedClientRules()) == 0 {
		fleetPage.ServeHTTP(writer, request)
		return
	}
	_, err := h.router.Authorize(request, protocol.ScopeSiteStatus)
	if !protocol.HasCode(err, protocol.CodeUnauthenticated) && !protocol.HasCode(err, protocol.CodeForbidden) {
		fleetPage.ServeHTTP(writer, request)
		return
	}
	var failure string
	if hasSession {
		failure = "Log in again: " + err.Error()
		setCookie(writer, sessionCookieName, "", -time.Second) // It would hide a token that the person enters.
	}
	h.writeLoginPage(writer, http.StatusUnauthorized, failure, request.URL.RawQuery)
}

// endSession precedes the logout of fleetPage. A link on another site must not end a session.
func (h loginHandler) endSession(writer http.ResponseWriter, request *http.Request, fleetPage http.Handler) {
	asWrite := *request
	asWrite.Method = http.MethodPost
	if token := GetSessionToken(request); token != "" && !access.IsCrossOriginWrite(&asWrite) {
		setCookie(writer, sessionCookieName, "", -time.Second)
		if err := h.logins.EndLogin(request.Context(), token); err != nil {
			protocol.WriteError(writer, err)
			return
		}
	}
	fleetPage.ServeHTTP(writer, request)
}

func (h loginHandler) beginLogin(writer http.ResponseWriter, request *http.Request) {
	verifier, query := protocol.GenerateCodeVerifier(), request.URL.Query()
	begun, err := h.logins.BeginLogin(request.Context(), protocol.BeginLoginRequest{
		Rule: query.Get("rule"), RedirectURL: "https://" + request.Host + callbackPath, Challenge: verifier.ComputeChallenge(),
	})
	if err != nil {
		h.writeLoginPage(writer, protocol.ConvertError(err).Status(), err.Error(), query.Get("query"))
		return
	}
	pending := url.Values{"rule": {begun.ClientRule}, "verifier": {string(verifier)}}
	if len(query.Get("query")) <= maxReturnQueryLength {
		pending.Set("query", query.Get("query"))
	}
	setCookie(writer, pendingLoginCookieName, pending.Encode(), pendingLoginLifetime)
	writer.Header().Set("Cache-Control", "no-store")
	http.Redirect(writer, request, begun.URL, http.StatusFound)
}

func (h loginHandler) finishLogin(writer http.ResponseWriter, request *http.Request) {
	var pending url.Values
	if cookie, err := request.Cookie(pendingLoginCookieName); err == nil {
		pending, _ = url.ParseQuery(cookie.Value) // An invalid cookie has no verifier.
	}
	token, err := h.exchangeCode(request, pending)
	if err != nil {
		h.writeLoginPage(writer, protocol.ConvertError(err).Status(), err.Error(), pending.Get("query"))
		return
	}
	setCookie(writer, pendingLoginCookieName, "", -time.Second)
	setCookie(writer, sessionCookieName, token, protocol.MaxLoginLifetime)
	returnQuery, _ := url.ParseQuery(pending.Get("query")) // The valid parameters remain.
	returnQuery.Del("logout")
	writer.Header().Set("Cache-Control", "no-store")
	http.Redirect(writer, request, (&url.URL{Path: "/fleet", RawQuery: returnQuery.Encode()}).String(), http.StatusFound)
}

// exchangeCode accepts only the result of the login that this browser has begun, so no link can log it in as someone else.
func (h loginHandler) exchangeCode(request *http.Request, pending url.Values) (token string, err error) {
	code := protocol.AuthorizationCode{ClientRule: pending.Get("rule"), Verifier: protocol.CodeVerifier(pending.Get("verifier")), RedirectURL: "https://" + request.Host + callbackPath}
	if code.Verifier == "" || request.URL.Query().Get("state") != code.Verifier.ComputeChallenge() {
		return "", protocol.Errorf(protocol.CodeInvalid, "this browser has not begun that login within the last %s", pendingLoginLifetime)
	}
	if err := code.ParseResult(request.URL.Query()); err != nil {
		return "", err
	}
	token = protocol.DeriveLoginToken(rand.Text()) // Nobody keeps the secret, so nobody can renew a session.
	exchange := protocol.ExchangeLoginRequest{Hash: protocol.HashToken(token), Code: &code, Lifetime: protocol.MaxLoginLifetime}
	_, err = h.logins.ExchangeLoginForScope(request.Context(), exchange, protocol.ScopeSiteStatus)
	return token, err
}

// writeLoginPage sends no WWW-Authenticate, with which a browser would cover the page with its dialog. A login returns to returnQuery.
func (h loginHandler) writeLoginPage(writer http.ResponseWriter, status int, failure, returnQuery string) {
	writer.Header().Set("Cache-Control", "no-store")
	writer.Header().Set("Content-Type", "text/html; charset=utf-8")
	writer.Header().Set("Content-Security-Policy", contentSecurityPolicy)
	writer.WriteHeader(status)
	content := map[string]any{"Failure": failure, "Query": returnQuery, "ClientRules": h.logins.ListCachedClientRules()}
	_ = pageTemplate.ExecuteTemplate(writer, "session.html", content) // A failure means that the browser has disconnected.
}
