package link

import (
	"context"
	"io"
	"time"
)

// MeasurePlainDownload returns how long one established BBR connection needs to carry byteCount bytes from server to
// siteHost.
func MeasurePlainDownload(ctx context.Context, siteHost, server *Host, byteCount int64) (time.Duration, error) {
	listener, err := server.listenTCP(ctx, 0)
	if err != nil {
		return 0, err
	}
	defer listener.Close()
	defer context.AfterFunc(ctx, func() { _ = listener.Close() })()

	receiver, sender, err := connectSockets(ctx, siteHost, listener)
	if err != nil {
		return 0, err
	}
	ctx, closeSockets := context.WithCancel(ctx)
	defer closeSockets()
	context.AfterFunc(ctx, func() { _, _ = sender.Close(), receiver.Close() })
	if err := selectCongestionControl(sender, "bbr"); err != nil {
		return 0, err
	}

	startTime := time.Now()
	go sendZeros(sender, byteCount)
	_, err = io.CopyN(io.Discard, receiver, byteCount)
	return time.Since(startTime), err
}
