package stripe

import (
	"cmp"
	"time"
)

// sparesAtOnce bounds the handshakes of lanes that nothing waits for. Hundreds together would hold up a new leader's first publishes.
const sparesAtOnce = 16

// spares paces the lanes that [Sender.KeepOpen] opens. Handshakes are late when either host is short of CPU, and
// publishes need that more. So fewer go at once after a late one, as packets do after a loss.
type spares struct {
	wanted  int // still to be opened
	atOnce  int
	fastest time.Duration // of all handshakes
}

func (s *spares) noteHandshake(took time.Duration) {
	s.fastest = min(cmp.Or(s.fastest, took), took)
	if took > s.fastest*9/8 {
		s.atOnce = max(s.atOnce/2, 1)
	} else {
		s.atOnce = min(s.atOnce+1, sparesAtOnce)
	}
}
