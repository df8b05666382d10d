package webhook

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/dustin/go-humanize/english"
	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/transport"
)

const attemptTimeout = 15 * time.Second

var receiverTransport = transport.NewExternalTransport()

// slackEscaper keeps text from becoming a link or a mention.
var slackEscaper = strings.NewReplacer("&", "&amp;", "<", "&lt;", ">", "&gt;")

// summaries has the text that follows the tag's name in a chat message.
var summaries = map[protocol.EventType]string{
	protocol.EventTagMoved:          "the tag has moved",
	protocol.EventTagDeleted:        "the tag was deleted",
	protocol.EventRolloutStarted:    "a rollout has started",
	protocol.EventRolloutExpanded:   "the rollout was expanded",
	protocol.EventStagesPassed:      "the last stage has passed, and the rollout waits for a command",
	protocol.EventRolloutCompleted:  "the rollout is complete",
	protocol.EventRolloutPaused:     "the rollout is paused",
	protocol.EventRolloutResumed:    "the rollout was resumed",
	protocol.EventRolloutRolledBack: "rolled back",
	protocol.EventRolloutPinned:     "sites or robots were pinned",
	protocol.EventRolloutUnpinned:   "sites or robots were unpinned",
}

func describeEvent(event protocol.Event) string {
	summary := summaries[event.Type]
	if event.Type == protocol.EventRobotFailed {
		summary = english.Plural(event.FailedCount, "robot has", "robots have") + " failed"
		if !event.FailedVersion.IsZero() {
			summary += fmt.Sprintf(" with %.12s", event.FailedVersion.Hex())
		}
	}
	text := fmt.Sprintf("%s: %s. Version %.12s", event.Tag, summary, event.Version.Hex())
	if !event.Candidate.IsZero() {
		text += fmt.Sprintf(", candidate %.12s", event.Candidate.Hex())
	}
	if event.Stage > 0 {
		text += fmt.Sprint(", stage ", event.Stage)
	}
	if event.Actor.TokenID != "" {
		text += fmt.Sprint(", by ", event.Actor)
	}
	return strings.TrimSpace(text + ".\n" + event.Reason)
}

func encodeBody(format protocol.WebhookFormat, event protocol.Event) ([]byte, error) {
	if format == protocol.WebhookSlack {
		return json.Marshal(map[string]any{"text": slackEscaper.Replace(describeEvent(event)), "mrkdwn": false, "unfurl_links": false, "unfurl_media": false})
	}
	return json.Marshal(map[string]any{"type": event.Type, "timestamp": time.Unix(event.UnixTime, 0).UTC(), "data": event})
}

// sendEvent makes one attempt. Its error omits the URL.
func sendEvent(ctx context.Context, webhook settings, event protocol.Event, now time.Time) error {
	body, encodingErr := encodeBody(webhook.Format, event)
	signer, secretErr := standardwebhooks.NewWebhookRaw(webhook.Secret)
	if err := errors.Join(encodingErr, secretErr); err != nil {
		return err
	}
	signature, err := signer.Sign(event.ID, now, body)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, webhook.URL, bytes.NewReader(body))
	if err != nil {
		return errors.New("the URL is invalid")
	}
	if user := request.URL.User; user != nil {
		password, _ := user.Password()
		request.SetBasicAuth(user.Username(), password)
	}
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set(standardwebhooks.HeaderWebhookID, event.ID)
	request.Header.Set(standardwebhooks.HeaderWebhookTimestamp, strconv.FormatInt(now.Unix(), 10))
	request.Header.Set(standardwebhooks.HeaderWebhookSignature, signature)

	// A transport follows no redirect, with which the signed event would go to a URL that no admin has set.
	response, err := receiverTransport.RoundTrip(request)
	if err != nil {
		return errors.New(classifyFailure(err))
	}
	defer response.Body.Close()
	if response.StatusCode/100 != 2 {
		return fmt.Errorf("the receiver answered with status %d", response.StatusCode)
	}
	return nil
}

// classifyFailure quotes nothing of err, which can have the host, or any part of the response. Either may be the URL's secret.
func classifyFailure(err error) string {
	var timeout net.Error
	var errno syscall.Errno
	switch {
	case errors.As(err, new(*net.DNSError)):
		return "the DNS lookup of the receiver or proxy failed"
	case errors.As(err, &timeout) && timeout.Timeout():
		return "the request timed out"
	case errors.As(err, new(*tls.CertificateVerificationError)):
		return "the TLS certificate of the receiver or proxy is not trusted for its host"
	case errors.As(err, &errno):
		return "the connection failed: " + errno.Error()
	default:
		return "the receiver or proxy sent no valid TLS or HTTP response"
	}
}
