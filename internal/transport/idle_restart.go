package transport

// RestartAfterIdle prepares a connection that was idle for a short response. BBR would otherwise find its minimum round
// trip expired, and interrupt that response for two round trips to measure it. s may be nil.
func (s *Socket) RestartAfterIdle() {
	if s != nil {
		new(pacedSocket).restartBBR(s.TCPConn, 0)
	}
}
