package server

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"

	"golang.org/x/time/rate"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
	"github.com/wisp-registry/wisp/internal/registry/api"
	"github.com/wisp-registry/wisp/internal/registry/cluster"
	"github.com/wisp-registry/wisp/internal/registry/dashboard"
	"github.com/wisp-registry/wisp/internal/registry/kv"
)

const maxLoggedPathLength = 200

// refusalLogLimiter keeps callers without a valid token from filling the log.
var refusalLogLimiter = rate.NewLimiter(1, 60)

// authenticateRequest identifies a node by its TLS client certificate, and any other caller by its token.
func (n *Node) authenticateRequest(request *http.Request) (access.Principal, error) {
	if len(request.TLS.VerifiedChains) == 0 {
		return n.authenticateToken(request)
	}
	certificate := request.TLS.PeerCertificates[0]
	switch {
	case protocol.ParseNodeRole(certificate) == protocol.RoleEdge:
		return n.authenticateEdgeRequest(request)
	case cluster.IsOpenToRemovedNodes(request.URL.Path):
		return access.Principal{Scope: protocol.ScopeNode}, nil
	default:
		return access.Principal{Scope: protocol.ScopeNode}, n.member.AuthorizeNode(certificate.Subject.CommonName, protocol.ParseKeyNumber(certificate))
	}
}

func (n *Node) authenticateToken(request *http.Request) (access.Principal, error) {
	token := getToken(request)
	if token == "" && access.IsCrossOriginWrite(request) {
		return access.Principal{}, protocol.Errorf(protocol.CodeUnauthenticated, "authentication failed: a %s request of another origin needs a bearer token", request.Method)
	} else if token == "" {
		return access.Principal{}, protocol.Errorf(protocol.CodeUnauthenticated, "authentication failed: the request has no token")
	}

	// A revocation cancels the request, but must be reported as such.
	ctx, cancel := context.WithCancel(context.WithoutCancel(request.Context()))
	defer cancel()
	defer context.AfterFunc(request.Context(), func() {
		if errors.Is(context.Cause(request.Context()), errSlowNode) {
			cancel()
		}
	})()

	info, err := n.Metadata.Tokens.AuthenticateToken(ctx, token)
	if errors.Is(err, kv.ErrUnavailable) && slices.Contains([]string{protocol.GetClusterStatus.Path, api.PathPrefix + "cluster"}, request.URL.Path) {
		// The status must be able to report a lost quorum.
		info, err = n.Metadata.Tokens.AuthenticateCachedToken(token)
	}
	if err == nil && info.Scope != protocol.ScopeAdmin {
		err = n.checkOwnKey()
	}
	if protocol.HasCode(err, protocol.CodeUnauthenticated) && refusalLogLimiter.Allow() {
		n.logger.Warn("refused a token", "address", request.RemoteAddr, "path", protocol.TruncateText(request.URL.Path, maxLoggedPathLength), "error", err)
	}
	if err != nil {
		return access.Principal{}, err
	}
	patterns, err := n.Metadata.Sites.GetRepositories(ctx, info)
	// A pull token's patterns change with the first site data, which its open streams of credits must not read.
	if isCreditStream := request.URL.Path == protocol.StreamSegments.Path || request.URL.Path == protocol.OpenChannel.Path; info.Site != "" || (info.Scope == protocol.ScopePull && isCreditStream) {
		n.cancelOnAccessChange(request.Context(), info, patterns)
	}
	return access.Principal{
		Scope: info.Scope, Site: info.Site, Robot: info.Robot, TokenID: info.ID, IsSuspended: info.IsSuspended, VisibleSite: info.VisibleSite, Repositories: patterns,
		StatedRepositories: n.Metadata.Sites.GetCachedRepositories(info), Identity: info.Identity,
	}, err
}

// authenticateStartupRequest is authenticateRequest for the routes that are served also while the services are closed.
func (n *Node) authenticateStartupRequest(request *http.Request) (principal access.Principal, err error) {
	if getToken(request) == "" {
		return n.authenticateRequest(request)
	}
	err = n.useServices(request.Context(), func(ctx context.Context) (err error) {
		principal, err = n.authenticateRequest(request.WithContext(ctx))
		return err
	})
	return principal, err
}

// getToken returns the bearer token, or else the session of a browser, or else the password of basic authentication.
// It is the only source of a request's token.
func getToken(request *http.Request) string {
	if scheme, token, _ := strings.Cut(request.Header.Get("Authorization"), " "); strings.EqualFold(scheme, "Bearer") {
		return token
	}
	if access.IsCrossOriginWrite(request) {
		return ""
	}
	_, password, _ := request.BasicAuth()
	if request.URL.Path == "/fleet" || strings.HasPrefix(request.URL.Path, api.PathPrefix) {
		return cmp.Or(dashboard.GetSessionToken(request), password)
	}
	return password
}

// revokingPaths are the routes that can disable the caller's own token.
var revokingPaths = []string{protocol.RevokeToken.Path, protocol.ConfirmTokens.Path, protocol.ApplyRestoreStep.Path, protocol.SetLoginRule.Path, protocol.DeleteLoginRule.Path}

// cancelOnRevocation returns a context that also ends when the request's token is revoked, so that
// revocation ends site sessions and downloads.
func (n *Node) cancelOnRevocation(ctx context.Context, request *http.Request) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	// A request that revokes its own token must still report its success.
	if token := getToken(request); token != "" && !slices.Contains(revokingPaths, request.URL.Path) {
		notify.StartWatcher(ctx, cancel, n.Metadata.Tokens.NewRevocationCheck(token))
	}
	return context.WithValue(ctx, cancelRequestKey{}, cancel), func() { cancel(nil) }
}

type cancelRequestKey struct{}

// cancelOnAccessChange cancels ctx, which descends from a result of cancelOnRevocation, once the site of token no longer
// has patterns. The robot then repeats its request.
func (n *Node) cancelOnAccessChange(ctx context.Context, token protocol.TokenInfo, patterns protocol.RepositoryPatterns) {
	if cancel, isCancellable := ctx.Value(cancelRequestKey{}).(context.CancelCauseFunc); isCancellable {
		notify.StartWatcher(ctx, cancel, n.Metadata.Sites.NewAccessCheck(token, patterns))
	}
}
