package transport

import "golang.org/x/sys/unix"

// RestartAfterIdle prepares a connection that was idle for a short response. BBR would otherwise find its minimum round
// trip expired, and interrupt that response for two round trips to measure it. On an uplink it also limits the rate to
// minLinkRate, as an idle pacer does, because the congestion window may be that of a faster link. s may be nil.
func (s *Socket) RestartAfterIdle() {
	if s == nil {
		return
	}
	s.mutex.Lock()
	if !s.hasDownloaded && IsUplink(s.TCPConn) {
		s.hasIdleLimit = SetSocketOption(s.TCPConn, unix.SOL_SOCKET, unix.SO_MAX_PACING_RATE, minLinkRate) == nil
	}
	s.mutex.Unlock()
	new(pacedSocket).restartBBR(s.TCPConn, 0)
}

// beginDownload leaves the rate of s to its pacer or, on a local network, to the kernel.
func (s *Socket) beginDownload() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.hasIdleLimit {
		_ = SetSocketOption(s.TCPConn, unix.SOL_SOCKET, unix.SO_MAX_PACING_RATE, maxSocketRate) // It fails only if the socket is closed.
	}
	s.hasDownloaded, s.hasIdleLimit = true, false
}
