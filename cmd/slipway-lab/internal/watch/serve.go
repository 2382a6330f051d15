package watch

import (
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	// PortOffset is how far above its server's port a watcher listens.
	PortOffset = 1000
	// longestWait is how long a request for events waits for one.
	longestWait = 5 * time.Second
)

// Address returns the host and the port of the watcher of the server at a URL.
func Address(server string) (host, port string, err error) {
	u, err := url.Parse(server)
	if err != nil {
		return "", "", err
	}
	number, err := strconv.Atoi(u.Port())
	if err != nil {
		return "", "", fmt.Errorf("%s: write a server with its port, like http://host:8080", server)
	}
	return u.Hostname(), strconv.Itoa(number + PortOffset), nil
}

// reply is every answer. Its two times let the caller compare clocks.
type reply struct {
	Asked    time.Time `json:"asked"`
	Answered time.Time `json:"answered"`
	Events   []Event   `json:"events,omitempty"`
	Usage    Usage     `json:"usage,omitzero"`
}

// ServeHTTP answers /clock, /events?since=T, which waits a while for one, and
// /usage?since=T. T is in Unix nanoseconds by the watcher's clock, and 0 if absent.
func (w *Watcher) ServeHTTP(out http.ResponseWriter, r *http.Request) {
	answer := reply{Asked: time.Now()}
	nanoseconds, _ := strconv.ParseInt(r.URL.Query().Get("since"), 10, 64)
	since := time.Unix(0, nanoseconds)
	switch r.URL.Path {
	case "/clock":
	case "/events":
		events, noted := w.eventsAfter(since)
		if len(events) == 0 {
			select {
			case <-noted:
			case <-time.After(longestWait):
			case <-r.Context().Done():
			}
		}
		answer.Events, _ = w.eventsAfter(since)
	case "/usage":
		link := linkOf(r)
		w.mu.Lock()
		readings := w.readings
		w.mu.Unlock()
		answer.Usage = summarize(readings, since, link.Name)
		congestion, _ := os.ReadFile("/proc/sys/net/ipv4/tcp_congestion_control") // a blank shows in the report
		answer.Usage.TCP = fmt.Sprintf("%s with an MTU of %d", strings.TrimSpace(string(congestion)), link.MTU)
	default:
		http.NotFound(out, r)
		return
	}
	answer.Answered = time.Now()
	_ = json.NewEncoder(out).Encode(answer) // the caller asks again
}

// linkOf returns the device that has the address to which a request came. A host
// may have others, such as the one under a tunnel, that count the same bytes again.
func linkOf(r *http.Request) net.Interface {
	local, _ := r.Context().Value(http.LocalAddrContextKey).(*net.TCPAddr)
	isLocal := func(a net.Addr) bool {
		network, ok := a.(*net.IPNet)
		return ok && local != nil && network.IP.Equal(local.IP)
	}
	devices, _ := net.Interfaces() // with none, the report shows no bytes
	for _, device := range devices {
		addresses, _ := device.Addrs()
		if slices.ContainsFunc(addresses, isLocal) {
			return device
		}
	}
	return net.Interface{}
}
