package client

// How far a client trusts a node whose certificate is valid.

import (
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"io"
	"net/http"
	"strconv"
	"strings"

	"github.com/wisp-registry/wisp/internal/protocol"
)

func isEdgeConnection(state *tls.ConnectionState) bool {
	return len(state.PeerCertificates) > 0 && protocol.ParseNodeRole(state.PeerCertificates[0]) == protocol.RoleEdge
}

// sendCheckedRequest accepts the registry's keys from an edge only with an attestation, and revocations of nodes not at all.
func (c *connection) sendCheckedRequest(request *http.Request) (*http.Response, error) {
	config := &c.options.config
	switch isEdge := isEdgeConnection(c.tlsState); {
	case isEdge && protocol.NeedsAttestation(request.URL.Path):
		return c.sendAttestedRequest(request)
	case isEdge || config.RecordRevokedNodes == nil:
		return c.http.RoundTrip(request)
	}

	request.Header.Set(protocol.RevokedNodesHeader, "?")
	response, err := c.http.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	var keyNumbers []int
	for text := range strings.SplitSeq(response.Header.Get(protocol.RevokedNodesHeader), ",") {
		if number, err := strconv.Atoi(text); err == nil {
			keyNumbers = append(keyNumbers, number)
		}
	}
	config.RecordRevokedNodes(keyNumbers)
	return response, nil
}

func (c *connection) sendAttestedRequest(request *http.Request) (*http.Response, error) {
	attested := protocol.AttestedResponse{Path: request.URL.Path, Nonce: rand.Text()}
	request.Header.Set(protocol.AttestationNonceHeader, attested.Nonce)
	response, err := c.http.RoundTrip(request)
	if err != nil || response.StatusCode != http.StatusOK {
		return response, err
	}
	defer response.Body.Close()
	if attested.Body, err = io.ReadAll(io.LimitReader(response.Body, protocol.MaxMessageSize)); err != nil {
		return nil, err
	}
	if err := attested.Verify(response.Header.Get(protocol.AttestationHeader), c.options.config.verifyChain); err != nil {
		return nil, protocol.Errorf(protocol.CodeUnavailable, "refused the registry's keys from the edge at %s: %v", c.target, err)
	}
	response.Body = io.NopCloser(bytes.NewReader(attested.Body))
	return response, nil
}
