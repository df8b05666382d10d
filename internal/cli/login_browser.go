package cli

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"time"

	"github.com/spf13/cobra"

	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/protocol"
)

const (
	browserLoginTimeout = 10 * time.Minute
	callbackPath        = "/callback"
)

// browserLogin receives an issuer's code on a loopback port (RFC 8252). The registry redeems it.
type browserLogin struct {
	port          uint16
	printsURLOnly bool
}

func (l browserLogin) requestCode(command *cobra.Command, registry *client.Client, rule string) (*protocol.AuthorizationCode, error) {
	listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", l.port))
	if err != nil {
		return nil, err
	}
	defer listener.Close()
	code := &protocol.AuthorizationCode{Verifier: protocol.GenerateCodeVerifier(), RedirectURL: "http://" + listener.Addr().String() + callbackPath}
	challenge := code.Verifier.ComputeChallenge()
	begun, err := client.Call(command.Context(), registry, protocol.BeginLogin, protocol.BeginLoginRequest{Rule: rule, RedirectURL: code.RedirectURL, Challenge: challenge})
	if err != nil {
		return nil, err
	}
	if location, err := url.Parse(begun.URL); err != nil || !protocol.IsSecureURL(location) {
		return nil, fmt.Errorf("invalid login URL %.100q: expected https", begun.URL)
	}

	fmt.Fprintln(command.ErrOrStderr(), "Log in at", escapeControlCharacters(begun.URL))
	if browser := exec.Command(cmp.Or(os.Getenv("BROWSER"), "xdg-open"), begun.URL); !l.printsURLOnly {
		go func() { _ = browser.Run() }() // After a failure, the person opens the URL.
	}
	result, err := waitForCallback(command.Context(), listener, challenge)
	if err == nil {
		code.ClientRule = begun.ClientRule
		err = code.ParseResult(result)
	}
	return code, err
}

// waitForCallback returns the query of the first request on listener that has the login's state.
func waitForCallback(ctx context.Context, listener net.Listener, state string) (url.Values, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, browserLoginTimeout, fmt.Errorf("no login within %s", browserLoginTimeout))
	defer cancel()
	results := make(chan url.Values, 1)
	server := http.Server{ReadHeaderTimeout: time.Minute, Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path != callbackPath || request.URL.Query().Get("state") != state {
			http.Error(writer, "This request does not belong to the running wisp login.", http.StatusBadRequest)
			return
		}
		const text = "Return to the terminal, where wisp login shows the result.\n"
		writer.Header().Set("Content-Length", fmt.Sprint(len(text))) // The response is complete before the server closes.
		fmt.Fprint(writer, text)
		_ = http.NewResponseController(writer).Flush() // The login does not need the browser any more.
		select {
		case results <- request.URL.Query():
		default:
		}
	})}
	defer server.Close()
	go func() { _ = server.Serve(listener) }() // It ends with Close.

	select {
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	case result := <-results:
		return result, nil
	}
}
