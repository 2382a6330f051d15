package watch

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/standin"
)

// offer is what a mock mirror serves.
type offer struct {
	version uint64
	serial  standin.State
	payload standin.Change
}

func (o *offer) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	files := map[string][]byte{"/latest": fmt.Appendln(nil, o.version)}
	files[fmt.Sprintf("/v/%d/serial", o.version)] = []byte(o.serial.String())
	for _, f := range o.payload.Payload {
		if r.URL.Path == fmt.Sprintf("/v/%d/%s", o.version, f.Path) {
			files[r.URL.Path] = f.Bytes()
		}
	}
	content, ok := files[r.URL.Path]
	if !ok {
		w.WriteHeader(http.StatusNotFound)
		return
	}
	http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(content))
}

func TestOnlyRightBytesCount(t *testing.T) {
	first := standin.State{Seed: 1}.Next(standin.Routine)
	second := first.After.Next(standin.Routine)
	var offered atomic.Pointer[offer]
	offered.Store(&offer{version: 2, serial: first.After, payload: first})
	mirror := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { offered.Load().ServeHTTP(w, r) }))
	t.Cleanup(mirror.Close)
	watcher := &Watcher{Server: mirror.URL, Log: io.Discard}
	go watcher.Run(t.Context())
	record := httptest.NewServer(watcher)
	t.Cleanup(record.Close)

	remote := &Remote{url: record.URL, client: record.Client(), cursor: time.Unix(0, 0)}
	var unread []Event
	next := func() Event {
		for len(unread) == 0 {
			var err error
			if unread, err = remote.Events(t.Context()); err != nil {
				t.Fatal(err)
			}
		}
		e := unread[0]
		unread = unread[1:]
		return e
	}
	if e := next(); e.Version != 2 || e.Tree != first.After || e.Wrong != "" {
		t.Errorf("a right version: %+v", e)
	}
	offered.Store(&offer{version: 3, serial: second.After, payload: first})
	if e := next(); !strings.Contains(e.Wrong, "wrong bytes") {
		t.Errorf("a new serial with the old payload: %+v", e)
	}
	offered.Store(&offer{version: 2, serial: first.After, payload: first})
	if e := next(); !strings.Contains(e.Wrong, "went back from version 3 to 2") {
		t.Errorf("an older version: %+v", e)
	}
}

func TestClocksAreComparedByTheBestExchange(t *testing.T) {
	const ms, ahead = time.Millisecond, 40 * time.Millisecond
	exchange := func(start, out, wait, back time.Duration) clockSample {
		sent := time.Unix(1, 0).Add(start)
		asked := sent.Add(out + ahead)
		return compareClocks(sent, reply{Asked: asked, Answered: asked.Add(wait)}, sent.Add(out+wait+back))
	}
	clean := exchange(0, 75*ms, 5*time.Second, 75*ms)
	if clean.offset != ahead || !clean.beats(clockSample{}) {
		t.Errorf("over an even path: %+v", clean)
	}
	if exchange(10*time.Second, 75*ms, 0, 125*ms).beats(clean) {
		t.Error("an answer that was queued for 50 ms set the clock")
	}
	if !exchange(2*time.Minute, 76*ms, 0, 76*ms).beats(clean) {
		t.Error("an exchange was believed for two minutes of drift")
	}
}

func TestUsageSpansARestartAndAFreeze(t *testing.T) {
	at := func(second int64) time.Time { return time.Unix(second, 0) }
	link := func(bytes uint64) map[string]counters {
		return map[string]counters{"tunnel": {Received: bytes, Sent: 2 * bytes}, "under": {Received: 9 * bytes}}
	}
	readings := []reading{
		{At: at(0), PID: 1, RSS: 99},
		{At: at(1), PID: 1, CPU: 5, Links: link(10)},
		{At: at(3), PID: 1, CPU: 6, RSS: 7, Files: 3, HostBusy: 1},
		{At: at(4), Down: true},
		{At: at(5), PID: 2, CPU: 1},
		{At: at(6), PID: 2, CPU: 2},
		{At: at(16), PID: 2, CPU: 2, Links: link(30)},
	}
	want := Usage{Seconds: 15, Received: 20, Sent: 40, CPU: 3, HostPeak: 0.5, PeakRSS: 7, PeakFiles: 3,
		Outages: []Span{{at(3), at(5)}, {at(6), at(16)}}}
	if diff := cmp.Diff(want, summarize(readings, at(2), "tunnel")); diff != "" {
		t.Error(diff)
	}
}

func TestBytesToPeersAreCounted(t *testing.T) {
	const peer, size = "127.83.41.7", 1 << 20
	listener, err := net.Listen("tcp", peer+":0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	sender, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer sender.Close()
	receiver, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer receiver.Close()
	go func() {
		_, _ = io.CopyN(io.Discard, receiver, size)
		_, _ = receiver.Write([]byte{0}) // acknowledges it all
	}()
	if _, err := sender.Write(make([]byte, size)); err != nil {
		t.Fatal(err)
	}
	if _, err := sender.Read(make([]byte, 1)); err != nil {
		t.Fatal(err)
	}
	counter := peerCounter{peers: []netip.Addr{netip.MustParseAddr(peer)}}
	for range 2 {
		if sent := counter.sent(); sent != size+1 { // TCP counts the SYN
			t.Errorf("counted %d bytes of %d", sent, size)
		}
	}
}

func TestAReleaseIsSeenWholeAndNotEarly(t *testing.T) {
	before := standin.State{Seed: 1}
	release := before.NextRelease(1)
	for name, test := range map[string]struct {
		offer
		right bool
	}{
		"landed":            {offer{2, release.After, release}, true},
		"its file too soon": {offer{2, before, release}, false},
		"its index alone":   {offer{2, release.After, standin.Change{}}, false},
	} {
		mirror := httptest.NewServer(&test.offer)
		if _, err := check(t.Context(), mirror.Client(), mirror.URL, 2, before); (err == nil) != test.right {
			t.Errorf("%s: %v", name, err)
		}
		mirror.Close()
	}
}
