package capacity

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/slipway/client"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/standin"
)

// Describe returns a line about each kind of session.
func Describe() string {
	return `  verified   Slipway's client, with the index in its cache and none of the packages
  unchanged  a stock tool that is told its index is current
  catalog    a stock tool that fetches a compressed index of 10 MB
  index      a stock tool that fetches the 32 MB text index
Each then reads 1 to 400 files, mostly a few, by Zipf popularity.`
}

// record runs and checks the sessions that are to be repeated.
func (m mirror) record(ctx context.Context, kind string) ([]session, error) {
	one, err := m.recorder(ctx, kind)
	if err != nil {
		return nil, err
	}
	sessions := make([]session, m.Sessions)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(atOnce)
	for i := range sessions {
		group.Go(func() (err error) {
			sessions[i], err = one(ctx, m.draw(uint64(i)))
			return err
		})
	}
	return sessions, group.Wait()
}

// draw returns the files of one session. Half read one file, and nine in ten under ten.
func (m mirror) draw(seed uint64) []standin.File {
	random := rand.New(rand.NewPCG(m.tree.Seed, seed))
	files := make([]standin.File, int(min(1/(1-random.Float64()), 400)))
	for i := range files {
		files[i] = m.tree.Popular(random)
	}
	return files
}

type recorder func(context.Context, []standin.File) (session, error)

func (m mirror) recorder(ctx context.Context, kind string) (recorder, error) {
	path := standin.IndexPath
	switch kind {
	case "verified":
		return m.verified, nil
	case "catalog":
		path = standin.CatalogPath
	case "index", "unchanged":
	default:
		return nil, fmt.Errorf("the kinds of session are:\n%s", Describe())
	}
	body, header, err := get(ctx, m.url(path))
	if err != nil {
		return nil, err
	}
	index := plainGet(m.url(path), int64(len(body)))
	if kind == "unchanged" {
		index.header.Set("If-Modified-Since", header.Get("Last-Modified"))
		index.status = http.StatusNotModified
		index.length = 0
	}
	return func(ctx context.Context, files []standin.File) (session, error) {
		s := session{plainGet(m.Mirror+"/latest", anyLength), index}
		for _, f := range files {
			content, _, err := get(ctx, m.url(f.Path))
			if err != nil {
				return nil, err
			}
			if !bytes.Equal(content, f.Bytes()) {
				return nil, fmt.Errorf("%s is wrong", f.Path)
			}
			s = append(s, plainGet(m.url(f.Path), f.Size))
		}
		return s, nil
	}, nil
}

func plainGet(url string, length int64) exchange {
	return exchange{method: http.MethodGet, url: url, header: http.Header{}, status: http.StatusOK, length: length}
}

// verified records a client that looks the index up, as one with a current copy
// does, and reads the files.
func (m mirror) verified(ctx context.Context, files []standin.File) (session, error) {
	state, err := os.MkdirTemp("", "slipway-lab-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(state)
	tap := new(tap)
	c, err := client.Open(m.Repo, client.Options{StateDir: state, Mirrors: []string{m.Mirror}, HTTPClient: &http.Client{Transport: tap}})
	if err != nil {
		return nil, err
	}
	defer c.Close()
	s, err := c.Pin(ctx)
	if err != nil {
		return nil, err
	}
	defer s.Close()
	if _, err := s.Stat(standin.IndexPath); err != nil {
		return nil, err
	}
	var paths []string
	for _, f := range files {
		paths = append(paths, f.Path)
	}
	if err := s.Prefetch(paths...); err != nil {
		return nil, err
	}
	for _, f := range files {
		content, err := s.ReadFile(f.Path)
		if err != nil {
			return nil, err
		}
		if !bytes.Equal(content, f.Bytes()) {
			return nil, fmt.Errorf("%s is wrong", f.Path)
		}
	}
	tap.mu.Lock()
	defer tap.mu.Unlock()
	return tap.seen, nil
}

// tap is a transport that notes the requests of one session.
type tap struct {
	mu   sync.Mutex
	seen session
}

func (t *tap) RoundTrip(request *http.Request) (*http.Response, error) {
	e := exchange{method: request.Method, url: request.URL.String(), header: request.Header.Clone(), length: anyLength}
	response, err := checking.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	reply, err := io.ReadAll(response.Body)
	_ = response.Body.Close()
	if err != nil {
		return nil, err
	}
	response.Body = io.NopCloser(bytes.NewReader(reply))
	e.status = response.StatusCode
	if request.Method == http.MethodPost {
		body, _ := request.GetBody() // it is in memory
		e.body, _ = io.ReadAll(body)
		e.length = int64(len(reply))
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.seen = append(t.seen, e)
	return response, nil
}
