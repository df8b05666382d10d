package login

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/go-jose/go-jose/v4"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

const (
	// maxSubjectLength is twice the limit of OpenID Connect, because some CI systems put a path and a branch into a subject.
	maxSubjectLength     = 512
	maxDisplayNameLength = 128
)

// signatureAlgorithms are those with public keys.
var signatureAlgorithms = []jose.SignatureAlgorithm{jose.RS256, jose.RS384, jose.RS512, jose.PS256, jose.PS384, jose.PS512, jose.ES256, jose.ES384, jose.ES512, jose.EdDSA}

// claims is the payload of an ID token. Its numbers are json.Number, because a float would round a large ID.
type claims map[string]any

// parseIDToken returns the unverified claims of idToken, and the ID of the key that it names.
func parseIDToken(idToken string) (parsed claims, keyID string, err error) {
	signed, err := jose.ParseSignedCompact(idToken, signatureAlgorithms)
	if err == nil {
		parsed, err = decodeClaims(signed.UnsafePayloadWithoutVerification())
	}
	if err != nil {
		return nil, "", protocol.Errorf(protocol.CodeInvalid, "invalid ID token: expected a JWT with a public-key signature: %.200s", err.Error())
	}
	return parsed, signed.Signatures[0].Header.KeyID, nil
}

func decodeClaims(payload []byte) (decoded claims, err error) {
	decoder := json.NewDecoder(bytes.NewReader(payload))
	decoder.UseNumber()
	err = decoder.Decode(&decoded)
	return decoded, err
}

// formatScalar returns "" unless value is a string, a number or a Boolean.
func formatScalar(value any) string {
	switch value := value.(type) {
	case string:
		return value
	case json.Number:
		return value.String()
	case bool:
		return strconv.FormatBool(value)
	default:
		return ""
	}
}

func (c claims) getText(name string) string { return formatScalar(c[name]) }

// hasValue reports whether the claim name is expected, which is not empty, or is a list with that element.
func (c claims) hasValue(name, expected string) bool {
	list, _ := c[name].([]any)
	return c.getText(name) == expected || slices.ContainsFunc(list, func(element any) bool { return formatScalar(element) == expected })
}

// getDisplayName omits an unverified email address, which could be another person's.
func (c claims) getDisplayName() string {
	var email string
	if c.hasValue("email_verified", "true") {
		email = c.getText("email")
	}
	return protocol.TruncateText(cmp.Or(email, c.getText("preferred_username")), maxDisplayNameLength)
}

// clientClaimNames state the client to which a token was issued: in OpenID Connect, in RFC 9068, at Okta and at Microsoft Entra.
var clientClaimNames = []string{"azp", "client_id", "cid", "appid"}

// findClientMismatch returns the name of a claim by which c is no ID token of the client clientID, or "". An issuer also lists
// that client in the aud of tokens that it gives to other clients. See OpenID Connect Core 1.0, section 3.1.3.7.
func (c claims) findClientMismatch(clientID string) string {
	for _, name := range clientClaimNames {
		if c[name] != nil && c.getText(name) != clientID {
			return name
		}
	}
	if audiences, _ := c["aud"].([]any); len(audiences) > 1 && c["azp"] == nil {
		return "azp"
	}
	if c["events"] != nil { // A logout token or another security event.
		return "events"
	}
	return ""
}

// findMismatch returns the name of a claim that rule does not accept, or "".
func (c claims) findMismatch(rule metadata.LoginRule) string {
	if !c.hasValue("aud", rule.Audience) {
		return "aud"
	}
	// The audience of any other rule is no client ID. CI issuers put the requesting service account into azp.
	if name := c.findClientMismatch(rule.Audience); name != "" && rule.AllowsBrowser {
		return name
	}
	for _, claim := range rule.Claims {
		name, expected, _ := strings.Cut(claim, "=")
		if !c.hasValue(name, expected) {
			return name
		}
		if name == "email" && !c.hasValue("email_verified", "true") {
			return "email_verified"
		}
	}
	return ""
}

// selectAcceptingRules returns at least one rule that accepts c. A requiredName excludes all other rules. The
// error states no expected value, because every user of the issuer can get it.
func (c claims) selectAcceptingRules(rules []metadata.LoginRule, requiredName string) ([]metadata.LoginRule, error) {
	subject := c.getText("sub")
	if subject == "" || len(subject) > maxSubjectLength {
		return nil, newRefusal("the claim sub has %d bytes, expected 1 to %d", len(subject), maxSubjectLength)
	}

	var accepting []metadata.LoginRule
	var mismatches []string
	for _, rule := range rules {
		if rule.Issuer != c.getText("iss") || rule.Name != cmp.Or(requiredName, rule.Name) {
			continue
		}
		if name := c.findMismatch(rule); name == "" {
			accepting = append(accepting, rule)
		} else {
			mismatches = append(mismatches, fmt.Sprintf("rule %s needs another value of the claim %s", rule.Name, name))
		}
	}
	if len(accepting) == 0 {
		reason := cmp.Or(strings.Join(mismatches, "; "), fmt.Sprintf("its issuer has no rule %.64q", requiredName))
		return nil, newRefusal("no OIDC rule accepts the subject %.200q: %s", subject, reason)
	}
	return accepting, nil
}
