package serve

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/iotest"

	"golang.org/x/sync/semaphore"
)

func (s *site) dial() net.Conn {
	c := must(net.Dial("tcp", strings.TrimPrefix(s.url, "http://")))
	s.t.Cleanup(func() { _ = c.Close() })
	return c
}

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
	s := newSite(t)
	s.publish(files{"f": "content"})
	padding := "X-Padding: " + strings.Repeat("x", 30_000)
	s.wantBody(s.do("/v/1/f", padding), 200, "content")

	const all = 4 << 20
	heads := s.server.limits.heads
	check(heads.Acquire(t.Context(), all)) // so the answered head gave its share back
	c := s.dial()
	// The head is finished, or it would go unanswered even if it were let in.
	fmt.Fprint(c, "GET /latest HTTP/1.1\r\nHost: x\r\nConnection: close\r\n", shortLines(500), "\r\n")
	if answer, _ := io.ReadAll(c); len(answer) > 0 {
		t.Errorf("got %q", answer)
	}
	s.wantBody(s.do("/v/1/f"), 200, "content")

	heads.Release(all)
	c = s.dial()
	fmt.Fprint(c, "GET /latest HTTP/1.1\r\nHost: x\r\n", shortLines(500))
	eventually(t, func() bool {
		free := heads.TryAcquire(all)
		if free {
			heads.Release(all)
		}
		return !free
	})
	check(c.Close())
	check(heads.Acquire(t.Context(), all))
}

func TestPipelinedRequestsAreAllAnswered(t *testing.T) {
	s := newSite(t)
	s.publish(files{"f": "content"})
	const pair = "GET /v/1/f HTTP/1.1\r\nHost: x\r\n\r\nGET /v/1/f HTTP/1.1\r\nHost: x\r\nContent-Length: 4\r\n\r\n\r\n\r\n"
	c := s.dial()
	go fmt.Fprint(c, strings.Repeat(pair, 200))
	in := bufio.NewReader(c)
	for range 400 {
		resp, err := http.ReadResponse(in, nil)
		check(err)
		if got := must(io.ReadAll(resp.Body)); string(got) != "content" {
			t.Fatalf("got %s, %q", resp.Status, got)
		}
		check(resp.Body.Close())
	}
}
