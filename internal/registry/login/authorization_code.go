package login

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/oauth2"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

// buildClientConfig takes the rules of one client, of which any may have its secret. It requests each supported scope that has
// the name of a rule's claim, such as groups.
func (i *issuer) buildClientConfig(ctx context.Context, rules []metadata.LoginRule, redirectURL string) (*oauth2.Config, error) {
	current, err := i.getDocuments(ctx, "")
	if err != nil {
		return nil, err
	}
	if err := checkEndpoint(i.url, current.endpoint.AuthURL); err != nil {
		return nil, protocol.Errorf(protocol.CodeInvalid, "issuer %s allows no login with a browser: %v", i.url, err)
	}

	config := &oauth2.Config{ClientID: rules[0].Audience, Endpoint: current.endpoint, RedirectURL: redirectURL, Scopes: []string{oidc.ScopeOpenID}}
	optionalScopes := []string{"email", "profile"}
	for _, rule := range rules {
		config.ClientSecret = cmp.Or(config.ClientSecret, rule.ClientSecret)
		for _, claim := range rule.Claims {
			name, _, _ := strings.Cut(claim, "=")
			optionalScopes = append(optionalScopes, name)
		}
	}
	for _, scope := range optionalScopes {
		if slices.Contains(current.supportedScopes, scope) && !slices.Contains(config.Scopes, scope) {
			config.Scopes = append(config.Scopes, scope)
		}
	}
	if config.ClientSecret == "" {
		config.Endpoint.AuthStyle = oauth2.AuthStyleInParams
	}
	return config, nil
}

func (i *issuer) buildAuthorizationURL(ctx context.Context, rules []metadata.LoginRule, request protocol.BeginLoginRequest) (string, error) {
	config, err := i.buildClientConfig(ctx, rules, request.RedirectURL)
	if err != nil {
		return "", err
	}
	return config.AuthCodeURL(request.Challenge, oidc.Nonce(request.Challenge),
		oauth2.SetAuthURLParam("code_challenge", request.Challenge), oauth2.SetAuthURLParam("code_challenge_method", "S256")), nil
}

// redeemCode returns the unverified ID token that the issuer gives for code.
func (i *issuer) redeemCode(ctx context.Context, rules []metadata.LoginRule, code protocol.AuthorizationCode) (idToken string, err error) {
	config, err := i.buildClientConfig(ctx, rules, code.RedirectURL)
	if err != nil {
		return "", err
	}
	network := access.GetClientNetwork(ctx)
	refusalTime, _ := i.refusalTimes.Peek(network)
	if isReserved := time.Since(refusalTime) < refusalMemory && i.redemptions.Tokens() < redemptionBurst/2; isReserved || !i.redemptions.Allow() {
		return "", &protocol.Error{Code: protocol.CodeOverloaded, Message: "too many logins with a browser", RetryAfter: time.Second}
	}

	token, err := config.Exchange(oidc.ClientContext(ctx, i.client), code.Code, oauth2.VerifierOption(string(code.Verifier)))
	if err != nil { // A caller can also cancel its request.
		i.refusalTimes.Add(network, time.Now())
	}
	if refusal, isRefusal := errors.AsType[*oauth2.RetrieveError](err); isRefusal {
		// The description is omitted, because an issuer may quote the client secret in it.
		reason := cmp.Or(refusal.ErrorCode, refusal.Response.Status)
		if refusal.Response.StatusCode >= http.StatusInternalServerError {
			return "", protocol.Errorf(protocol.CodeUnavailable, "issuer %s has failed with %.100q", i.url, reason)
		}
		return "", newRefusal("issuer %s has answered the authorization code with %.100q", i.url, reason)
	} else if err != nil {
		return "", protocol.Errorf(protocol.CodeUnavailable, "redeem the authorization code at issuer %s: %.300s", i.url, err.Error())
	}
	idToken, _ = token.Extra("id_token").(string)
	return idToken, nil
}
