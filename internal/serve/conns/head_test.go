package conns

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/harborline/slipway/internal/serve/uplink"
)

func shortLines(n int) string { return strings.Repeat("ab:\r\n", n) }

func TestAHeadIsChargedBeforeItIsFinished(t *testing.T) {
	const start = "GET /latest HTTP/1.1\r\nHost: x\r\n"
	for name, stream := range map[string]string{
		"short lines":        start + shortLines(1000),
		"bare line feeds":    start + strings.Repeat("a:\n", 1000),
		"after empty lines":  "\r\n\r\n" + start + shortLines(1000),
		"behind another one": start + "\r\n" + start + shortLines(700),
		"one long line":      start + "a: " + strings.Repeat("x", 30_000),
	} {
		h := &headReader{socket: strings.NewReader(stream), memory: semaphore.NewWeighted(32 << 10)}
		if _, err := io.ReadAll(h); !errors.Is(err, errHeadMemory) {
			t.Errorf("%s: got %v", name, err)
		}
		h.release()
		if !h.memory.TryAcquire(32 << 10) {
			t.Errorf("%s: memory was not given back", name)
		}
	}
}

func TestOrdinaryHeadsAndAnyBodiesNeedNoMemory(t *testing.T) {
	body := strings.Repeat("x\n", 5000)
	request := fmt.Sprintf("POST /lookup HTTP/1.1\r\nHost: x\r\n%sContent-Length: %d\r\n\r\n%s", shortLines(30), len(body), body)
	for _, wrap := range []func(io.Reader) io.Reader{iotest.OneByteReader, iotest.HalfReader, bufioReader} {
		h := &headReader{socket: wrap(strings.NewReader(strings.Repeat(request, 20))), memory: semaphore.NewWeighted(0)}
		in := bufio.NewReader(h)
		for range 20 {
			r := must(http.ReadRequest(in))
			h.expectBody(r.ContentLength)
			if got := must(io.ReadAll(r.Body)); string(got) != body {
				t.Fatalf("the body became %.40q", got)
			}
		}
	}
}

func bufioReader(r io.Reader) io.Reader { return bufio.NewReader(r) }

func TestUnfinishedHeadsShutOutOnlyLargeHeads(t *testing.T) {
	const all = 4 << 20
	port := NewPort(Options{Connections: 100, HeadMemory: all, Logger: slog.New(slog.DiscardHandler)})
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	handler := http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		Of(r.Context()).Admit(r, hostNumber(1), uplink.Reading, false)
	})
	go func() { _ = port.Serve(t.Context(), listener, handler, func() time.Duration { return 0 }) }()
	dial := func() net.Conn { return must(net.Dial("tcp", listener.Addr().String())) }
	wantAnswer := func(fields string) {
		c := dial()
		defer c.Close()
		fmt.Fprint(c, "GET / HTTP/1.0\r\n", fields, "\r\n")
		if answer, _ := io.ReadAll(c); !strings.HasPrefix(string(answer), "HTTP/1.0 200") {
			t.Errorf("got %q", answer)
		}
	}
	padding := "X-Padding: " + strings.Repeat("x", 30_000)
	wantAnswer(padding + "\r\n")

	heads := port.heads
	must(0, heads.Acquire(t.Context(), all)) // so the answered head gave its share back
	c := dial()
	// The head is finished, or it would go unanswered even if it were let in.
	fmt.Fprint(c, "GET /latest HTTP/1.1\r\nHost: x\r\nConnection: close\r\n", shortLines(500), "\r\n")
	if answer, _ := io.ReadAll(c); len(answer) > 0 {
		t.Errorf("got %q", answer)
	}
	wantAnswer("")

	heads.Release(all)
	c = dial()
	fmt.Fprint(c, "GET /latest HTTP/1.1\r\nHost: x\r\n", shortLines(500))
	for heads.TryAcquire(all) {
		heads.Release(all)
		time.Sleep(time.Millisecond)
	}
	must(0, c.Close())
	must(0, heads.Acquire(t.Context(), all))
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
