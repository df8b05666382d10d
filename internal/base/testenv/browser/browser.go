// Package browser drives a headless Chromium that can reach only loopback addresses.
package browser

import (
	"context"
	"flag"
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
)

const timeout = 2 * time.Minute

var screenshotDirectory = flag.String("screenshots", "", "directory that receives screenshots of pages")

// Browser has one tab, and closes when its test ends.
type Browser struct {
	// Context is the argument of chromedp's functions.
	Context context.Context
	t       *testing.T
}

// Start returns a Browser that accepts any TLS certificate.
func Start(t *testing.T) *Browser {
	t.Helper()
	allocator, stopAllocator := chromedp.NewExecAllocator(context.WithoutCancel(t.Context()), append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.ExecPath(testenv.RequireProgram(t, "chromium")), chromedp.IgnoreCertErrors, chromedp.WSURLReadTimeout(timeout),
		chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true), chromedp.Flag("no-proxy-server", true),
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"), chromedp.WindowSize(1280, 900))...)
	t.Cleanup(stopAllocator)
	ctx, closeTab := chromedp.NewContext(allocator)
	t.Cleanup(closeTab)

	require.NoError(t, chromedp.Do(ctx))
	return &Browser{ctx, t}
}

// RunActions requires that actions succeed.
func (b *Browser) RunActions(actions ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	ctx, cancel := context.WithTimeout(b.Context, timeout)
	defer cancel()
	require.NoError(b.t, chromedp.Do(ctx, actions...))
}

// Evaluate returns the value of a JavaScript expression.
func (b *Browser) Evaluate(expression string) any {
	b.t.Helper()
	value, err := chromedp.Run(b.Context, chromedp.Evaluate[any](expression))
	require.NoError(b.t, err)
	return value
}

// WaitForText returns the visible text of the page once it matches pattern. Each run of white space is one space.
func (b *Browser) WaitForText(pattern string) (text string) {
	b.t.Helper()
	require.EventuallyWithT(b.t, func(t *assert.CollectT) {
		var err error
		text, err = chromedp.Run(b.Context, chromedp.Evaluate[string](`document.body.innerText.replace(/\s+/g, " ")`))
		require.NoError(t, err)
		require.Regexp(t, regexp.MustCompile(pattern), text)
	}, timeout, 100*time.Millisecond)
	return text
}

// SaveScreenshot does nothing without the flag -screenshots.
func (b *Browser) SaveScreenshot(name string) {
	if *screenshotDirectory != "" {
		image, err := chromedp.Run(b.Context, chromedp.CaptureScreenshot())
		require.NoError(b.t, err)
		require.NoError(b.t, os.WriteFile(filepath.Join(*screenshotDirectory, name+".png"), image, 0o644))
	}
}
