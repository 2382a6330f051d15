package serve

import "time"

// Sent counts the bytes sent since the server was made, headers included.
func (s *Server) Sent() uint64 {
	sent, _ := s.uplink.meter.read(time.Now())
	return sent
}
