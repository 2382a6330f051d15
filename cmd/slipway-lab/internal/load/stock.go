package load

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/standin"
	"github.com/harborline/slipway/internal/protocol/wire"
)

const (
	// These follow apt's defaults: a request is given up after so much silence, and made again three times.
	stockPatience = 30 * time.Second
	stockTries    = 4
	// stockLanes is how many archives are asked for at once. apt has as many requests in its pipeline.
	stockLanes = 10
	// indexDiff is how much of the index a stock client reads. It stands for the diff that a returning apt fetches.
	indexDiff = 64 << 10
	// A stand-in reuses an archive's name for other bytes, so a redirector may give those of a few changes later.
	laterRebuilds = 20
)

var errAbsent = errors.New("not found")

// A stockClient is a package manager that has only the redirectors' one name.
type stockClient struct {
	http        *http.Client
	agent       string
	redirectors []string // the name's addresses; the first is in use
}

// stockSession reads two indexes and then archives. It knows nothing of versions, which only the checks look at.
func (r *runner) stockSession(ctx context.Context, p plan, result *Session) error {
	links := &links{dialer: r.dialer(p)}
	defer func() { result.Bytes = links.close() }()
	random := rand.New(rand.NewPCG(p.seed, 0))
	c := stockClient{
		http:  &http.Client{Transport: &http.Transport{DialContext: links.dial, DisableCompression: true, MaxIdleConnsPerHost: stockLanes}},
		agent: fmt.Sprintf("Debian APT-HTTP/1.3 (slipway-lab %x)", p.seed), // each session is another machine's
	}
	for _, i := range random.Perm(len(r.Redirectors)) {
		c.redirectors = append(c.redirectors, r.Redirectors[i])
	}
	result.Mirror = c.redirectors[0]

	floor := r.stockUsers.see(0)
	serial, version, err := c.read(ctx, standin.SerialPath, indexDiff)
	if err != nil {
		return err
	}
	if result.Version = version; version < floor {
		return fmt.Errorf("%w from version %d to %d", errWentBack, floor, version)
	}
	r.stockUsers.see(version)
	tree, err := r.truth.tree(version, digest{start: serial})
	if err != nil {
		return err
	}
	index, _, err := c.read(ctx, standin.IndexPath, indexDiff)
	if err != nil {
		return err
	}
	if !bytes.HasPrefix(index, serial) {
		return fmt.Errorf("%w: the index is not that of version %d", errMixed, version)
	}
	var lanes errgroup.Group
	for lane := range min(p.files, stockLanes) {
		own, random := c, rand.New(rand.NewPCG(p.seed, uint64(1+lane)))
		lanes.Go(func() (err error) {
			for file := lane; file < p.files && err == nil; file += stockLanes {
				err = own.install(ctx, tree, random.Uint64())
			}
			return err
		})
	}
	return lanes.Wait()
}

// install downloads the archive that a seed draws, and checks it.
func (c *stockClient) install(ctx context.Context, tree *standin.Tree, seed uint64) error {
	draw := func(t *standin.Tree) standin.File { return t.PopularArchive(rand.New(rand.NewPCG(seed, 0))) }
	path, got := draw(tree).Path, crc32.NewIEEE()
	err := c.get(ctx, path, 0, func(_ http.Header, body io.Reader) error {
		got.Reset()
		_, err := io.Copy(got, body)
		return err
	})
	if err != nil {
		return err
	}
	for range laterRebuilds {
		want := crc32.NewIEEE()
		_, _ = draw(tree).WriteTo(want) // a hash takes everything
		if want.Sum32() == got.Sum32() {
			return nil
		}
		tree = tree.Next(standin.Small).After.Tree()
	}
	return fmt.Errorf("%w: %s is not the one that the index names", errMixed, path)
}

// read returns the start of a file, and the version that it came from.
func (c *stockClient) read(ctx context.Context, path string, most int) (content []byte, version uint64, err error) {
	err = c.get(ctx, path, most, func(h http.Header, body io.Reader) (err error) {
		if version, err = strconv.ParseUint(h.Get(wire.HeaderVersion), 10, 64); err == nil {
			content, err = io.ReadAll(io.LimitReader(body, int64(most)))
		}
		return err
	})
	return content, version, err
}

// get fetches a file, or its first bytes if most is positive. After a failure it turns to the name's next address.
func (c *stockClient) get(ctx context.Context, path string, most int, take func(http.Header, io.Reader) error) (err error) {
	for range stockTries {
		if err = c.try(ctx, path, most, take); err == nil || errors.Is(err, errAbsent) {
			break
		}
		c.redirectors = slices.Concat(c.redirectors[1:], c.redirectors[:1])
	}
	return err
}

func (c *stockClient) try(ctx context.Context, path string, most int, take func(http.Header, io.Reader) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	silence := time.AfterFunc(stockPatience, cancel)
	defer silence.Stop()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, c.redirectors[0]+"/"+path, nil)
	if err != nil {
		return err
	}
	request.Header.Set("User-Agent", c.agent)
	if most > 0 {
		request.Header.Set("Range", fmt.Sprint("bytes=0-", most-1))
	}
	reply, err := c.http.Do(request)
	if err != nil {
		return err
	}
	defer reply.Body.Close()
	switch status := reply.StatusCode; {
	case status >= http.StatusInternalServerError:
		return fmt.Errorf("%s: %s", reply.Request.URL, reply.Status)
	case status >= http.StatusMultipleChoices:
		return fmt.Errorf("%w: %s: %s", errAbsent, reply.Request.URL, reply.Status)
	}
	return take(reply.Header, livelyBody{reply.Body, silence})
}

// A livelyBody puts off a timeout for as long as bytes come.
type livelyBody struct {
	io.Reader
	silence *time.Timer
}

func (b livelyBody) Read(p []byte) (int, error) {
	b.silence.Reset(stockPatience)
	return b.Reader.Read(p)
}
