package login

import (
	"cmp"
	"context"
	"crypto"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/go-jose/go-jose/v4"
	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/oauth2"
	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/transport"
)

const (
	requestTimeout  = 10 * time.Second
	maxResponseSize = 256 << 10
	// The documents of an issuer are fetched again after refreshInterval, and for an unknown key after minFetchInterval. While
	// that fails, they serve up to maxDocumentAge.
	minFetchInterval, refreshInterval, maxDocumentAge = 5 * time.Second, 5 * time.Minute, time.Hour
	// redemptionRate, per second, and redemptionBurst limit the codes that a node sends to one issuer.
	redemptionRate, redemptionBurst = 5, 50
	// A client whose code was refused within refusalMemory can use only the upper half of redemptionBurst.
	refusalMemory, maxRefusedClientCount = time.Minute, 4096
)

// issuerSet has an issuer for each URL that a rule has had since the node started.
type issuerSet struct {
	transport *http.Transport
	issuers   sync.Map
}

func newIssuerSet() *issuerSet {
	shared := transport.NewExternalTransport()
	shared.MaxResponseHeaderBytes = maxResponseSize
	return &issuerSet{transport: shared}
}

// getIssuer takes the issuer of a rule.
func (s *issuerSet) getIssuer(issuerURL string) *issuer {
	client := &http.Client{
		Transport: limitedTransport{s.transport, issuerURL}, Timeout: requestTimeout,
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
	refusalTimes, _ := lru.New[netip.Prefix, time.Time](maxRefusedClientCount) // It fails only for a size below 1.
	stored, _ := s.issuers.LoadOrStore(issuerURL, &issuer{url: issuerURL, client: client, redemptions: rate.NewLimiter(redemptionRate, redemptionBurst), refusalTimes: refusalTimes})
	return stored.(*issuer)
}

// limitedTransport applies checkEndpoint and maxResponseSize.
type limitedTransport struct {
	transport *http.Transport
	issuerURL string
}

func (t limitedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if err := checkEndpoint(t.issuerURL, request.URL.String()); err != nil {
		return nil, err
	}
	response, err := t.transport.RoundTrip(request)
	if err == nil {
		response.Body = http.MaxBytesReader(nil, response.Body, maxResponseSize)
	}
	return response, err
}

// checkEndpoint requires TLS of an endpoint that an issuer names, unless both are on the node's machine.
func checkEndpoint(issuerURL, endpointURL string) error {
	issuer, issuerErr := url.Parse(issuerURL)
	endpoint, err := url.Parse(endpointURL)
	if issuerErr != nil || err != nil || !protocol.IsSecureURL(endpoint) || (protocol.IsLoopbackURL(endpoint) && !protocol.IsLoopbackURL(issuer)) {
		return fmt.Errorf("invalid endpoint %.100q: expected an https URL", endpointURL)
	}
	return nil
}

// issuer is safe for concurrent use. At most one fetch of its documents runs, and the next starts at least minFetchInterval
// after it. The key set of go-oidc would instead fetch for every forged signature.
type issuer struct {
	url         string
	client      *http.Client
	redemptions *rate.Limiter
	// refusalTimes has the latest refusal of a code, by access.GetClientNetwork.
	refusalTimes *lru.Cache[netip.Prefix, time.Time]
	fetches      singleflight.Group
	// latest is nil before the first fetch has ended.
	latest atomic.Pointer[fetchResult]
}

// fetchResult has the documents of the latest successful fetch, if any, and the time and error of the latest one.
type fetchResult struct {
	documents
	endTime time.Time
	err     error
}

// documents is the content of an issuer's discovery document and key set.
type documents struct {
	fetchTime       time.Time
	endpoint        oauth2.Endpoint
	supportedScopes []string
	keyIDs          []string
	keys            []crypto.PublicKey
}

// hasKey is true for the empty ID, with which every key is tried.
func (d documents) hasKey(keyID string) bool { return keyID == "" || slices.Contains(d.keyIDs, keyID) }

// getDocuments returns documents that have the key with keyID.
func (i *issuer) getDocuments(ctx context.Context, keyID string) (documents, error) {
	if latest := i.latest.Load(); latest != nil && time.Since(latest.fetchTime) < refreshInterval && latest.hasKey(keyID) {
		return latest.documents, nil
	}
	startTime := time.Now()
	if err := i.waitForRefresh(ctx); err != nil {
		return documents{}, err
	}

	switch latest := i.latest.Load(); {
	case time.Since(latest.fetchTime) < maxDocumentAge && latest.hasKey(keyID):
		return latest.documents, nil
	case latest.err != nil:
		return documents{}, protocol.Errorf(protocol.CodeUnavailable, "read the configuration of issuer %s: %.300s", i.url, latest.err.Error())
	case latest.endTime.Before(startTime): // The client's next attempt may find a key that the issuer has just added.
		return documents{}, protocol.Errorf(protocol.CodeUnavailable, "issuer %s had no key %.100q a moment ago", i.url, keyID)
	default:
		return documents{}, newRefusal("issuer %s has no key %.100q", i.url, keyID)
	}
}

func (i *issuer) waitForRefresh(ctx context.Context) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-i.fetches.DoChan("", func() (any, error) { i.refreshDocuments(); return nil, nil }):
		return nil
	}
}

// refreshDocuments sets latest, unless that is more recent than minFetchInterval. No caller can cancel it for the others.
func (i *issuer) refreshDocuments() {
	result := *cmp.Or(i.latest.Load(), &fetchResult{})
	if time.Since(result.endTime) < minFetchInterval {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), requestTimeout)
	defer cancel()
	fetched, err := i.fetchDocuments(ctx)
	if result.endTime, result.err = time.Now(), err; err == nil {
		result.documents = fetched
	}
	i.latest.Store(&result)
}

func (i *issuer) fetchDocuments(ctx context.Context) (documents, error) {
	provider, err := oidc.NewProvider(oidc.ClientContext(ctx, i.client), i.url)
	if err != nil {
		return documents{}, err
	}
	var discovery struct {
		KeySetURL       string   `json:"jwks_uri"`
		SupportedScopes []string `json:"scopes_supported"`
	}
	if err := provider.Claims(&discovery); err != nil {
		return documents{}, err
	}
	encodedKeys, err := i.fetchKeySet(ctx, discovery.KeySetURL)
	if err != nil {
		return documents{}, fmt.Errorf("read the key set: %w", err)
	}

	fetched := documents{fetchTime: time.Now(), endpoint: provider.Endpoint(), supportedScopes: discovery.SupportedScopes}
	for _, encoded := range encodedKeys {
		// A key of an unknown type must not disable the others.
		if key := new(jose.JSONWebKey); key.UnmarshalJSON(encoded) == nil && key.IsPublic() && key.Use != "enc" {
			fetched.keyIDs, fetched.keys = append(fetched.keyIDs, key.KeyID), append(fetched.keys, key.Key)
		}
	}
	return fetched, nil
}

func (i *issuer) fetchKeySet(ctx context.Context, keySetURL string) ([]json.RawMessage, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, keySetURL, nil)
	if err != nil {
		return nil, err
	}
	response, err := i.client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, errors.New(response.Status)
	}
	var keySet struct {
		Keys []json.RawMessage `json:"keys"`
	}
	err = json.NewDecoder(response.Body).Decode(&keySet)
	return keySet.Keys, err
}

// verifyIDToken checks the signature, the issuer and the validity period of idToken, but not its audience.
func (i *issuer) verifyIDToken(ctx context.Context, idToken, keyID string, getTime func() time.Time) (claims, error) {
	current, err := i.getDocuments(ctx, keyID)
	if err != nil {
		return nil, err
	}
	config := oidc.Config{SkipClientIDCheck: true, Now: getTime}
	for _, algorithm := range signatureAlgorithms {
		config.SupportedSigningAlgs = append(config.SupportedSigningAlgs, string(algorithm))
	}
	keys := &oidc.StaticKeySet{PublicKeys: current.keys}
	if _, err := keys.VerifySignature(ctx, idToken); err != nil && i.waitForRefresh(ctx) == nil { // A new key may have the former ID, or none.
		keys.PublicKeys = i.latest.Load().keys
	}
	verified, err := oidc.NewVerifier(i.url, keys, &config).Verify(ctx, idToken)
	if err != nil {
		return nil, newRefusal("invalid ID token: %v", err)
	}
	var payload json.RawMessage
	if err := verified.Claims(&payload); err != nil {
		return nil, err
	}
	return decodeClaims(payload)
}
