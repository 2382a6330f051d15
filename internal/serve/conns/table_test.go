package conns

import (
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/serve/uplink"
)

func hostNumber(n int) netip.Addr { return netip.AddrFrom4([4]byte{10, 0, byte(n >> 8), byte(n)}) }

// lobby drives a table on a clock that moves a millisecond a step.
type lobby struct {
	*table
	now time.Time
}

func newLobby(size int) *lobby { return &lobby{table: newTable(size)} }

func (l *lobby) connect(host int) *Conn {
	l.now = l.now.Add(time.Millisecond)
	c := &Conn{peer: hostNumber(host)}
	l.add(c, l.now)
	return c
}

// ask sends requests on new connections, and returns how many were admitted.
func (l *lobby) ask(host, requests int, class uplink.Class) (admitted int) {
	for range requests {
		c := l.connect(host)
		if h, _ := l.begin(c, c.peer, class, l.now); h != nil {
			admitted++
		} else {
			l.remove(c)
		}
	}
	return admitted
}

func (l *lobby) busyOf(host int) int { return l.hosts[hostNumber(host)].counts[reading] }

func TestOneHostMayUseAllThatIsFreeAndNoMore(t *testing.T) {
	l := newLobby(160)
	if got := l.ask(1, 1000, uplink.Reading); got != 130 {
		t.Errorf("a lone host got %d of the readers' 130 places", got)
	}
	if got := l.ask(2, 10, uplink.Reading); got != 10 || l.busyOf(1) != 120 {
		t.Errorf("a newcomer got %d, and left the first %d", got, l.busyOf(1))
	}
	if l.ask(1, 1000, uplink.Reading) != 0 || l.ask(2, 1000, uplink.Reading) != 55 || l.busyOf(1) != 65 {
		t.Errorf("two greedy hosts have %d and %d", l.busyOf(1), l.busyOf(2))
	}
}

func TestAnHonestCrowdIsNotCutAndLeavesRoomForMirrors(t *testing.T) {
	l := newLobby(160)
	admitted := 0
	for host := range 500 {
		admitted += l.ask(host, 1, uplink.Reading)
	}
	if admitted != 130 || l.busyOf(0) != 1 || l.busyOf(129) != 1 {
		t.Errorf("%d were admitted", admitted)
	}
	if got := l.ask(1000, 20, uplink.Relaying); got != 20 || l.count(reading) != 130 {
		t.Errorf("a mirror got %d places, and left readers %d", got, l.count(reading))
	}
	if got := l.ask(1000, 12, uplink.Relaying); got != 12 {
		t.Errorf("it got %d more", got)
	}
	if l.ask(1001, 1, uplink.Reading) != 0 || l.count(urgent) != 32 {
		t.Errorf("a reader took a mirror's place")
	}
}

func TestTheLinkIsToldWhenThePortIsCrowded(t *testing.T) {
	port := NewPort(Options{Connections: 160})
	l := &lobby{table: port.table}
	if l.ask(1, 100, uplink.Reading); port.Link.Crowded() {
		t.Error("it is crowded with 30 places free")
	}
	if l.ask(1, 20, uplink.Reading); !port.Link.Crowded() {
		t.Error("it isn't with 10")
	}
}

func TestWaitingConnectionsGiveWayByWaste(t *testing.T) {
	l := newLobby(100)
	for range connsPerMirror {
		c := l.connect(1)
		l.begin(c, c.peer, uplink.Relaying, l.now)
		l.end(c, l.now)
	}
	l.connect(2) // a quiet client
	l.now = l.now.Add(time.Second)
	for range 2000 {
		l.connect(3)
	}
	if len(l.all()) != 100 {
		t.Fatalf("it holds %d connections", len(l.all()))
	}
	if l.hosts[hostNumber(1)].counts[waiting] != connsPerMirror || l.hosts[hostNumber(2)].counts[waiting] != 1 {
		t.Error("a flood of connections closed the others'")
	}
	for _, c := range l.all() {
		l.remove(c)
	}
	if len(l.hosts) != 0 || l.busy() != 0 {
		t.Errorf("%d hosts are left", len(l.hosts))
	}
}

func TestStagesGiveWayToEverything(t *testing.T) {
	l := newLobby(160)
	if got := l.ask(1, 200, uplink.Staging); got != 130 {
		t.Fatalf("stages got %d free places", got)
	}
	if l.ask(2, 130, uplink.Reading) != 130 || l.count(staging) != 0 || l.ask(3, 1, uplink.Staging) != 0 {
		t.Errorf("stages have %d places, and readers %d", l.count(staging), l.count(reading))
	}
}

func TestPosingAsAMirrorShutsNobodyOut(t *testing.T) {
	l := newLobby(1600)
	for host := range 1300 {
		l.ask(host, 1, uplink.Reading)
	}
	if l.ask(5000, 2000, uplink.Relaying); l.count(reading) != 1300 {
		t.Errorf("one host left %d of the downloads", l.count(reading))
	}
	for host := range 100 {
		l.ask(6000+host, 60, uplink.Relaying)
	}
	if l.count(reading) < 700 || l.ask(7000, 2, uplink.Relaying) != 2 || l.ask(7001, 1, uplink.Monitoring) != 1 {
		t.Errorf("a hundred hosts left %d downloads, or shut a mirror or the monitor out", l.count(reading))
	}
	l = newLobby(1600)
	l.ask(1, 2000, uplink.Relaying)
	if got := l.ask(2, 600, uplink.Reading); got != 600 {
		t.Errorf("readers who came later got %d places", got)
	}
}

func TestAGreedyHostIsFoundInALargeTableAndACampusIsSpared(t *testing.T) {
	l := newLobby(20_384)
	l.ask(1, 8000, uplink.Reading)
	l.ask(2, 2000, uplink.Reading)
	admitted := 0
	for host := range 13_000 {
		admitted += l.ask(10+host, 1, uplink.Reading)
	}
	if admitted != 13_000 || l.busyOf(1) != 5000 || l.busyOf(2) != 2000 {
		t.Errorf("%d were admitted, and the two hosts kept %d and %d", admitted, l.busyOf(1), l.busyOf(2))
	}
}

func TestAHostIsAnAddressOrASlash64(t *testing.T) {
	if hostOf(AddressOf("2001:db8::1")) != hostOf(AddressOf("2001:db8::ffff:2")) || hostOf(hostNumber(1)) == hostOf(hostNumber(2)) {
		t.Error("a host is an IPv6 /64 or an IPv4 address")
	}
}

func TestARequestOnAClosedConnectionIsNoOverload(t *testing.T) {
	port := NewPort(Options{Connections: 100, Logger: slog.New(slog.DiscardHandler)})
	near, _ := net.Pipe()
	c := port.newConn(near)
	port.table.add(c, time.Now())
	c.Reset()
	if c.Admit(new(http.Request), hostNumber(1), uplink.Reading, false) || port.Problem() != "" {
		t.Errorf("it was admitted, or the port says %q", port.Problem())
	}
}

// A takedown or an eviction takes a connection out of the table a moment before it closes that.
func TestAConnectionThatIsBeingClosedIsNotToldThatTheServerIsBusy(t *testing.T) {
	p := NewPort(Options{Connections: 100, Logger: slog.New(slog.DiscardHandler)})
	defer p.Link.Stop()
	near, far := net.Pipe()
	defer far.Close()
	go func() { _, _ = far.Read(make([]byte, 10)) }()
	c := p.newConn(near)
	p.table.add(c, time.Now())
	p.table.remove(c)
	if c.Admit(&http.Request{}, hostNumber(1), uplink.Reading, false) {
		t.Error("it was admitted")
	}
	if _, err := c.Write([]byte("503")); err == nil {
		t.Error("the refusal was sent")
	}
}

func TestWhoeverOnlyClaimsToBeAMirrorDisplacesNoReader(t *testing.T) {
	l := newLobby(160)
	admitted := 0
	for host := range 130 {
		l.ask(host, 1, uplink.Reading)
	}
	for host := range 100 {
		admitted += l.ask(1000+host, 1, uplink.Unproven)
	}
	if admitted != 20 || l.count(reading) != 130 {
		t.Errorf("%d were admitted, and left readers %d places", admitted, l.count(reading))
	}
	if got := l.ask(2000, 10, uplink.Relaying); got != 10 {
		t.Errorf("a mirror then got %d", got)
	}
}
