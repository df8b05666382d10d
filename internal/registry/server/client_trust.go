package server

// What a core node adds to its responses for clients that have no enrollment, and so can verify only certificates.

import (
	"bytes"
	"context"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/wisp-registry/wisp/internal/protocol"
)

// bufferedResponse withholds the status and the body, but not the header.
type bufferedResponse struct {
	http.ResponseWriter
	status int
	body   bytes.Buffer
}

func (r *bufferedResponse) WriteHeader(status int)         { r.status = status }
func (r *bufferedResponse) Write(data []byte) (int, error) { return r.body.Write(data) }

// Unwrap serves http.ResponseController.
func (r *bufferedResponse) Unwrap() http.ResponseWriter { return r.ResponseWriter }

// addTrustHeaders adds protocol.RevokedNodesHeader and protocol.AttestationHeader to the responses of next, on request.
func (n *Node) addTrustHeaders(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		// If this node has a revoked number itself, so may the others, and the operator must still reach them.
		if request.Header.Get(protocol.RevokedNodesHeader) != "" && n.checkOwnKey() == nil {
			var numbers []string
			for _, number := range n.Metadata.Nodes.ListRevokedNumbers() {
				numbers = append(numbers, strconv.Itoa(number))
			}
			writer.Header().Set(protocol.RevokedNodesHeader, strings.Join(numbers, ","))
		}
		if request.Header.Get(protocol.AttestationNonceHeader) != "" && protocol.NeedsAttestation(request.URL.Path) {
			n.serveAttested(next, writer, request)
		} else {
			next.ServeHTTP(writer, request)
		}
	})
}

// classifyCredential implements protocol.ClassifyCredential. It needs a quorum, so a node that is cut off from a removal does not deny it.
func (n *Node) classifyCredential(ctx context.Context, query protocol.CredentialQuery) (protocol.CredentialClass, error) {
	if err := n.Metadata.Nodes.SyncRevokedKeys(ctx); err != nil {
		return protocol.CredentialClass{}, err
	}
	class, err := n.Metadata.Tokens.ClassifyCredential(ctx, query)
	if class.HasRevokedNumbers = n.checkOwnKey() == nil; class.HasRevokedNumbers {
		class.RevokedNumbers = n.Metadata.Nodes.ListRevokedNumbers()
	}
	return class, err
}

func (n *Node) serveAttested(next http.Handler, writer http.ResponseWriter, request *http.Request) {
	response := &bufferedResponse{ResponseWriter: writer, status: http.StatusOK}
	next.ServeHTTP(response, request)
	if response.status == http.StatusOK {
		attested := protocol.AttestedResponse{Path: request.URL.Path, Nonce: request.Header.Get(protocol.AttestationNonceHeader), Body: response.body.Bytes()}
		header, err := n.credentials.AttestResponse(attested)
		if err != nil {
			protocol.WriteError(writer, err)
			return
		}
		writer.Header().Set(protocol.AttestationHeader, header)
	}
	writer.WriteHeader(response.status)
	_, _ = writer.Write(response.body.Bytes()) // A failure means that the client has disconnected.
}

// removeNodeAndListKeys reads the key numbers first, because a node that has removed itself can read nothing.
func (n *Node) removeNodeAndListKeys(ctx context.Context, request protocol.RemoveNodeRequest) (protocol.NodeRevocation, error) {
	numbers, err := n.Metadata.Nodes.ListKeyNumbers(ctx, request.Name)
	if err != nil {
		return protocol.NodeRevocation{}, err
	}
	revocation, err := n.removeNode(ctx, request)
	revocation.KeyNumbers = numbers
	return revocation, err
}

func (n *Node) replaceNodeAndListKeys(ctx context.Context, request protocol.ReplaceNodeRequest) (protocol.NodeRevocation, error) {
	revocation, err := n.replaceNode(ctx, request)
	if err != nil {
		return revocation, err
	}
	numbers, err := n.Metadata.Nodes.ListKeyNumbers(ctx, request.Name)
	revocation.KeyNumbers = slices.DeleteFunc(numbers, func(number int) bool { return number >= request.KeyNumber })
	return revocation, err
}
