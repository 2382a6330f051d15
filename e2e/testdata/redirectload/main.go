// Redirectload is the load of BenchmarkRedirects. It asks at random times, whether or not earlier requests have been answered,
// and times each from when it was due. It polls on one thread, so give it a core.
package main

import (
	"bytes"
	"flag"
	"fmt"
	"log"
	"math"
	"math/rand/v2"
	"net/netip"
	"runtime/debug"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

const (
	clients = 100_000
	index   = "/dists/InRelease"
)

var (
	address     = flag.String("address", "", "the redirector's, on IPv4")
	files       = flag.Int("files", 2_000_000, "how many the tree has")
	rate        = flag.Float64("rate", 25_000, "requests a second; with 0, each connection asks as soon as it is answered")
	updates     = flag.Float64("updates", 0.01, "the share of requests that are for an index")
	connections = flag.Int("connections", 1000, "how many take turns")
	length      = flag.Duration("for", 10*time.Second, "how long requests come")
	step        = flag.Duration("step", 0, "also print a line for each period of this length")
)

// An asking is a connection's open request.
type asking struct {
	due  time.Duration
	file int
	path []byte
}

type load struct {
	epoll  int
	idle   chan int // sockets, longest idle first
	open   map[int]*asking
	began  time.Time
	buffer []byte
	// took has the latencies of the requests that were due in each step.
	took          [][]time.Duration
	served, wrong int
}

func check[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func main() {
	flag.Parse()
	debug.SetGCPercent(-1)
	l := load{epoll: check(unix.EpollCreate1(0)), idle: make(chan int, *connections), open: map[int]*asking{}, buffer: make([]byte, 4096)}
	l.took = make([][]time.Duration, 1+*length/period())
	to := netip.MustParseAddrPort(*address)
	for range *connections {
		socket := check(unix.Socket(unix.AF_INET, unix.SOCK_STREAM, 0))
		check(0, unix.Connect(socket, &unix.SockaddrInet4{Port: int(to.Port()), Addr: to.Addr().As4()}))
		check(0, unix.EpollCtl(l.epoll, unix.EPOLL_CTL_ADD, socket, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(socket)}))
		l.open[socket] = &asking{}
		l.idle <- socket
	}
	l.run()
	for i, took := range l.took {
		if *step > 0 && len(took) > 0 {
			fmt.Printf("from %v: %s\n", time.Duration(i)**step, describe(took))
		}
	}
	all := slices.Concat(l.took...)
	fmt.Printf("all: %s, %.0f a second, %d served by the redirector, %d wrong\n", describe(all), float64(len(all))/time.Since(l.began).Seconds(), l.served, l.wrong)
}

func period() time.Duration {
	if *step == 0 {
		return *length
	}
	return *step
}

func describe(took []time.Duration) string {
	slices.Sort(took)
	at := func(share float64) float64 { return took[int(share*float64(len(took)-1))].Seconds() * 1e3 }
	return fmt.Sprintf("p50 %.2f p90 %.2f p99 %.2f p99.9 %.2f max %.2f ms", at(0.5), at(0.9), at(0.99), at(0.999), at(1))
}

func (l *load) run() {
	events := make([]unix.EpollEvent, 64)
	l.began = time.Now()
	for due := time.Duration(0); due < *length || len(l.idle) < *connections; {
		if *rate == 0 {
			due = time.Since(l.began)
		}
		if due < *length && due <= time.Since(l.began) && len(l.idle) > 0 {
			l.ask(<-l.idle, due)
			if *rate > 0 {
				due += time.Duration(rand.ExpFloat64() / *rate * 1e9)
			}
		}
		n, _ := unix.EpollWait(l.epoll, events, 0) // an interruption gives none
		for _, event := range events[:max(n, 0)] {
			l.hear(int(event.Fd))
		}
	}
}

// ask draws a file by Zipf popularity, and any client.
func (l *load) ask(socket int, due time.Duration) {
	a, client := l.open[socket], rand.IntN(clients)
	a.due, a.file = due, int(math.Pow(float64(*files), rand.Float64()))*7919%*files
	a.path = fmt.Appendf(a.path[:0], "/pool/%03d/source%d/package%d_1.0-1_amd64.deb", a.file%400, a.file%80_000, a.file)
	if rand.Float64() < *updates {
		a.path = append(a.path[:0], index...)
	}
	check(unix.Write(socket, fmt.Appendf(l.buffer[:0], "GET %s HTTP/1.1\r\nHost: dl\r\nUser-Agent: Debian APT-HTTP/1.3\r\nX-Forwarded-For: 10.%d.%d.%d\r\n\r\n",
		a.path, client>>16, client>>8&255, client&255)))
}

// hear checks an answer, which is small enough to come whole. A client that asks again may be given the file itself.
func (l *load) hear(socket int) {
	a, answer := l.open[socket], l.buffer[:check(unix.Read(socket, l.buffer))]
	l.took[a.due/period()] = append(l.took[a.due/period()], time.Since(l.began)-a.due)
	head, body, whole := bytes.Cut(answer, []byte("\r\n\r\n"))
	if !whole {
		log.Fatalf("%s gave %q", a.path, answer)
	}
	content, since := strconv.Itoa(a.file%1000), 1
	if a.file%199 < 2 {
		content, since = "rebuilt", 2+a.file%199
	}
	_, target, _ := bytes.Cut(head, []byte("/v/"))
	number, _, samePath := bytes.Cut(target, append(a.path, "\r\n"...))
	version, _ := strconv.Atoi(string(number)) // 0 is wrong too
	switch {
	case bytes.HasPrefix(head, []byte("HTTP/1.1 302")) && samePath && version >= since:
	case bytes.HasPrefix(head, []byte("HTTP/1.1 200")) && string(a.path) == index && len(body) > 0:
	case bytes.HasPrefix(head, []byte("HTTP/1.1 200")) && string(body) == content:
		l.served++
	default:
		if l.wrong++; l.wrong == 1 {
			log.Printf("%s gave %q", a.path, answer)
		}
	}
	l.idle <- socket
}
