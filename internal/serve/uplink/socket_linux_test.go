package uplink

import (
	"io"
	"net"
	"os"
	"testing"
	"time"
)

// backedUpFlow has filled its client's window, and has more to send.
func backedUpFlow(t *testing.T) (f *Flow, client net.Conn) {
	socket, client := narrowSockets(t)
	f = New(Options{Crowded: func() bool { return false }}).Open(socket)
	f.link.Stop()
	f.Begin(hostNumber(1), Reading, false)
	must(f.Write(make([]byte, 256<<10)))
	for state := (tcpState{inFlight: true}); state.inFlight; state, _ = readTCPState(socket) {
		time.Sleep(time.Millisecond)
	}
	return f, client
}

func TestASlowReaderIsNoSignOfAQueue(t *testing.T) {
	f, _ := backedUpFlow(t)
	if waits := f.link.sampleWaits(true).all; len(waits) > 0 {
		t.Errorf("its waits count: %v", waits)
	}
}

func TestAClientThatTakesWhatItsSocketHoldsIsNotCut(t *testing.T) {
	f, client := backedUpFlow(t)
	f.silence = WritePatience - writeCheck
	must(io.CopyN(io.Discard, client, 64<<10))
	if !f.staysPatient(0, os.ErrDeadlineExceeded) {
		t.Error("it was cut")
	}
}
