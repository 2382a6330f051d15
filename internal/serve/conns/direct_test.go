package conns

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"reflect"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/serve/uplink"
)

func FuzzAPlainHeadIsReadAsNetHTTPReadsIt(f *testing.F) {
	for _, rest := range []string{
		"", "User-Agent: Debian APT-HTTP/1.3 (2.6.1)\r\nRange: bytes=1-\r\n", "Connection: Keep-Alive\r\n", "Connection: close\r\n", "Host: y\r\n",
		"Content-Length: 5\r\n", "Transfer-Encoding: chunked\r\n", "Accept: a\r\n b\r\n", "Accept: a\nContent-Length: 5\r\n", "Accept:  a \r\n", "\r\nGET",
	} {
		f.Add("GET /a%2bb/../c?d HTTP/1.1\r\nHost: x:80\r\n" + rest + "\r\n")
	}
	f.Add("GET //a/%zz HTTP/1.1\r\nHost: x\r\n\r\n")
	f.Fuzz(func(t *testing.T, head string) {
		got := &http.Request{Header: http.Header{}}
		if !parsePlainHead(head, got, make([]string, len(plainFields))) {
			return
		}
		in := bufio.NewReaderSize(strings.NewReader(head), len(head))
		want, err := http.ReadRequest(in)
		if err != nil || in.Buffered() > 0 || !reflect.DeepEqual(got, want) {
			t.Errorf("%q is read as %+v; want %+v, %v", head, got, want, err)
		}
	})
}

// A directSite is a port whose handler answers in the way that the path names.
type directSite struct {
	address string
	stop    func()
	direct  atomic.Int32 // how many requests net/http didn't see
}

func newDirectSite(t *testing.T, direct bool, finish <-chan struct{}) *directSite {
	port := NewPort(Options{Connections: 100, Logger: slog.New(slog.DiscardHandler)})
	if direct {
		port.AnswerDirectly()
	}
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	ctx, stop := context.WithCancel(context.Background())
	s := &directSite{address: listener.Addr().String(), stop: stop}
	handler := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		Of(r.Context()).Admit(r, hostNumber(1), uplink.Reading, false)
		if _, isDirect := w.(*exchange); isDirect {
			s.direct.Add(1)
		}
		w.Header().Set("Content-Type", "text/plain")
		switch r.URL.Path {
		case "/redirect":
			w.Header().Set("Location", "/a\r\nSet-Cookie: "+r.UserAgent())
			w.WriteHeader(http.StatusFound)
		case "/unchanged":
			w.Header().Del("Content-Type")
			w.WriteHeader(http.StatusNotModified)
		case "/sized", "/short":
			w.Header().Set("Content-Length", "100000")
			_, _ = w.Write(make([]byte, map[string]int{"/sized": 100_000, "/short": 90_000}[r.URL.Path]))
		case "/last":
			w.Header().Set("Connection", "close")
		default:
			_, _ = io.Copy(w, r.Body)
			fmt.Fprint(w, "begun")
			_ = http.NewResponseController(w).Flush()
			if r.URL.Path == "/cut" {
				panic(http.ErrAbortHandler)
			}
			<-finish
			fmt.Fprint(w, " and ended")
		}
	})
	ended := make(chan error)
	go func() { ended <- port.Serve(ctx, listener, handler, func() time.Duration { return time.Hour }) }()
	t.Cleanup(func() { stop(); must(0, <-ended) })
	return s
}

func plainGet(path string) string { return "GET " + path + " HTTP/1.1\r\nHost: x\r\n\r\n" }

// transcript sends requests at once, and describes the responses until the server hangs up.
func (s *directSite) transcript(requests string) (lines []string) {
	client := must(net.Dial("tcp", s.address))
	defer client.Close()
	fmt.Fprint(client, requests)
	for in := bufio.NewReader(client); ; {
		response, err := http.ReadResponse(in, nil) //nolint:bodyclose // its connection is closed
		if err != nil {
			return lines
		}
		body, err := io.ReadAll(response.Body)
		dated := response.Header.Get("Date") != ""
		response.Header.Del("Date")
		lines = append(lines, fmt.Sprintf("%s %v %v %d %.99q %v", response.Status, dated, response.Header, len(body), body, err))
	}
}

func TestDirectResponsesAreThoseOfNetHTTP(t *testing.T) {
	finish := make(chan struct{})
	close(finish)
	direct, usual := newDirectSite(t, true, finish), newDirectSite(t, false, finish)
	inBody := plainGet("/redirect")
	post := fmt.Sprintf("POST /echo HTTP/1.1\r\nHost: x\r\nContent-Length: %d\r\n\r\n%s", len(inBody), inBody)
	first := "GET /redirect HTTP/1.1\r\nHost: x\r\nUser-Agent: first\r\n\r\n" + plainGet("/redirect") + plainGet("/unchanged") + "\r\n" + plainGet("/sized") + plainGet("/stream")
	for _, last := range []string{plainGet("/last"), plainGet("/short"), plainGet("/cut"), "GET /bad\r\n\r\n", post + plainGet("/stream") + plainGet("/last")} {
		before := direct.direct.Load()
		got, want := direct.transcript(first+last), usual.transcript(first+last)
		if !reflect.DeepEqual(got, want) || len(got) < 6 || direct.direct.Load() < before+5 {
			t.Errorf("ending with %q, %d were direct, and gave\n%s\nwant\n%s", last, direct.direct.Load()-before, strings.Join(got, "\n"), strings.Join(want, "\n"))
		}
	}
}

func TestAStopLetsADirectResponseFinish(t *testing.T) {
	finish := make(chan struct{})
	s := newDirectSite(t, true, finish)
	client := must(net.Dial("tcp", s.address))
	defer client.Close()
	in := bufio.NewReader(client)
	fmt.Fprint(client, "HEAD /redirect HTTP/1.1\r\nHost: x\r\n\r\n")    // after which net/http takes the connection for idle
	must(http.ReadResponse(in, &http.Request{Method: http.MethodHead})) //nolint:bodyclose // it has no body
	for s.direct.Load() == 0 {                                          // net/http may take the first byte of a request
		time.Sleep(time.Millisecond)
		fmt.Fprint(client, plainGet("/redirect"))
		must(http.ReadResponse(in, nil)) //nolint:bodyclose // it has no body
	}
	fmt.Fprint(client, plainGet("/stream"))
	response := must(http.ReadResponse(in, nil)) //nolint:bodyclose // its connection is closed
	s.stop()
	time.AfterFunc(50*time.Millisecond, func() { close(finish) })
	if body, err := io.ReadAll(response.Body); string(body) != "begun and ended" || err != nil {
		t.Errorf("%q came: %v", body, err)
	}
}

func TestADirectRequestEndsWhenItsClientHasGone(t *testing.T) {
	port := NewPort(Options{Connections: 10, Logger: slog.New(slog.DiscardHandler)})
	port.AnswerDirectly()
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	began, ended := make(chan bool), make(chan struct{})
	go func() {
		_ = port.Serve(t.Context(), listener, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			Of(r.Context()).Admit(r, hostNumber(1), uplink.Reading, false)
			_, isDirect := w.(*exchange)
			began <- isDirect
			<-r.Context().Done()
			close(ended)
		}), func() time.Duration { return 0 })
	}()
	client := must(net.Dial("tcp", listener.Addr().String())).(*net.TCPConn)
	must(io.WriteString(client, "GET / HTTP/1.1\r\nHost: x\r\n\r\n"))
	if !<-began {
		t.Fatal("net/http has the request")
	}
	must(0, client.SetLinger(0))
	must(0, client.Close())
	select {
	case <-ended:
	case <-time.After(time.Minute):
		t.Error("it goes on")
	}
}
