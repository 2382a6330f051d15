package wire

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/object"
)

func mock(t *testing.T, handle http.HandlerFunc) *Client {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		w.Header().Set(HeaderProtocol, Protocol)
		handle(w, r)
	}))
	t.Cleanup(server.Close)
	return patient(server.URL+"/", server.Client())
}

// patient returns a client that takes no slow machine for a stalled server.
func patient(baseURL string, hc *http.Client) *Client {
	c := NewClient(baseURL, hc)
	c.stall = 3 * time.Minute
	return c
}

func ignore(object.Record) error { return nil }

func TestBadRepliesAreToldApart(t *testing.T) {
	a, b := object.New([]byte("a")), object.New([]byte("b"))
	status := func(code int) http.HandlerFunc {
		return func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(code) }
	}
	body := func(p []byte) http.HandlerFunc {
		return func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(p) }
	}
	for name, test := range map[string]struct {
		reply http.HandlerFunc
		want  error
	}{
		"not held":    {status(http.StatusConflict), ErrNotHeld},
		"expired":     {status(http.StatusGone), fail.ErrExpired},
		"absent":      {status(http.StatusNotFound), fail.ErrNotFound},
		"bad gateway": {status(http.StatusBadGateway), fail.ErrUnavailable},
		"no records":  {body(nil), fail.ErrUnavailable},
		"cut short":   {body(a.Append(nil)[:20]), fail.ErrUnavailable},
		"not asked":   {body(b.Append(nil)), fail.ErrCorrupt},
		"too many":    {body(a.Append(a.Append(nil))), fail.ErrCorrupt},
		"garbage":     {body(bytes.Repeat([]byte{0xfe}, 100)), fail.ErrCorrupt},
		"another site": {func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Del(HeaderProtocol)
			_, _ = w.Write(a.Append(nil))
		}, fail.ErrUnavailable},
	} {
		if err := mock(t, test.reply).Objects(t.Context(), []object.ID{a.ID}, 0, ignore); !errors.Is(err, test.want) {
			t.Errorf("%s: got %v, want %v", name, err, test.want)
		}
	}
}

func TestAServersWordsAreQuoted(t *testing.T) {
	c := mock(t, func(w http.ResponseWriter, _ *http.Request) { http.Error(w, "\x1b[2Jgone", http.StatusBadRequest) })
	if _, err := c.Head(t.Context(), false); err == nil || !strings.Contains(err.Error(), `\x1b[2Jgone`) {
		t.Errorf("got %q", err)
	}
}

func TestEndlessRepliesAreRefused(t *testing.T) {
	record := object.New(make([]byte, 64<<10)).Append(nil)
	c := mock(t, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == PathWatch {
			_, _ = w.Write([]byte("{}\n"))
		}
		for err := error(nil); err == nil; {
			_, err = w.Write(record)
		}
	})
	_, errWatch := c.Watch(t.Context(), Watch{})
	_, errHead := c.Head(t.Context(), false)
	_, errRoot := c.Root(t.Context(), 1)
	for i, err := range []error{errWatch, errHead, errRoot, c.Lookup(t.Context(), Lookup{Paths: []string{"a"}}, ignore)} {
		if !errors.Is(err, fail.ErrCorrupt) {
			t.Errorf("request %d: got %v", i, err)
		}
	}
}

func TestOnlyTheServersSilenceIsAStall(t *testing.T) {
	a, b := object.New([]byte("a")), object.New([]byte("b"))
	c := mock(t, func(w http.ResponseWriter, r *http.Request) {
		_, _ = w.Write(a.Append(nil))
		w.(http.Flusher).Flush()
		<-r.Context().Done()
	})
	c.stall = 50 * time.Millisecond
	if err := c.Objects(t.Context(), []object.ID{a.ID, b.ID}, 0, ignore); !errors.Is(err, errStalled) || !errors.Is(err, fail.ErrUnavailable) {
		t.Errorf("got %v", err)
	}

	body := &watchedBody{r: strings.NewReader("ab"), patience: time.Hour, timer: time.NewTimer(time.Hour)}
	if _, _ = body.Read(make([]byte, 1)); body.timer.Stop() {
		t.Error("the timer runs while the caller is busy")
	}
}

func TestTheCallersErrorsComeBackUnchanged(t *testing.T) {
	a := object.New([]byte("a"))
	c := mock(t, func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(a.Append(nil)) })
	err := c.Objects(t.Context(), []object.ID{a.ID}, 0, func(object.Record) error { return io.ErrShortWrite })
	if !errors.Is(err, io.ErrShortWrite) || errors.Is(err, fail.ErrUnavailable) || errors.Is(err, fail.ErrCorrupt) {
		t.Errorf("got %v", err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := c.Status(ctx); !errors.Is(err, context.Canceled) || errors.Is(err, fail.ErrUnavailable) {
		t.Errorf("got %v", err)
	}
}

func TestALargeLookupIsSplitWithinTheLimits(t *testing.T) {
	for _, length := range []int{1, 127, 4096} {
		l := Lookup{Have: make([]object.ID, 2*MaxBatch), Paths: slices.Repeat([]string{strings.Repeat("p", length)}, 2*MaxBatch+1)}
		var paths []string
		for _, part := range l.split() {
			got, err := ParseLookup(part.body())
			if err != nil || len(part.body()) > MaxLookupBytes {
				t.Fatalf("a part of %d bytes: %v", len(part.body()), err)
			}
			paths = append(paths, got.Paths...)
		}
		if !slices.Equal(paths, l.Paths) {
			t.Errorf("paths of %d bytes: got %d of %d", length, len(paths), len(l.Paths))
		}
	}
}

func FuzzLookup(f *testing.F) {
	f.Add(Lookup{Tree: object.Sum(nil), Have: []object.ID{{1}}, Paths: []string{"", "a/\xff"}}.body())
	f.Fuzz(func(t *testing.T, body []byte) {
		if l, err := ParseLookup(body); err == nil && !bytes.Equal(l.body(), body) {
			t.Errorf("%q encodes back as %q", body, l.body())
		}
	})
}

func FuzzWatch(f *testing.F) {
	f.Add(Watch{After: 3, Nodes: true, KeySeq: 1, Whole: 2, Wait: time.Hour}.query().Encode())
	f.Fuzz(func(t *testing.T, raw string) {
		q, _ := url.ParseQuery(raw)
		w, err := ParseWatch(q)
		if err != nil {
			return
		}
		if again, err := ParseWatch(w.query()); err != nil || again != w || w.Wait <= 0 || w.Wait > MaxWait {
			t.Errorf("%+v comes back as %+v, %v", w, again, err)
		}
	})
}
