package load

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"math/rand/v2"
	"net"
	"net/http"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/harborline/slipway/client"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/standin"
)

// The broken promises.
var (
	errMixed    = errors.New("mixed versions")
	errWentBack = errors.New("went back")
	errEarly    = errors.New("saw a staged file")
)

// session reads the index, then files that it names, on new connections.
func (r *runner) session(ctx context.Context, p plan, u *user, result *Session) error {
	links := &links{dialer: r.dialer(p)}
	defer func() { result.Bytes = links.close() }()
	options := client.Options{StateDir: u.state, HTTPClient: &http.Client{Transport: &http.Transport{
		DialContext: links.dial, MaxIdleConnsPerHost: 8,
	}}}
	if !r.OwnChoice {
		for _, m := range p.mirrors {
			options.Mirrors = append(options.Mirrors, m.URL)
		}
		options.Mirrors = append(options.Mirrors, r.origins...)
	}
	c, err := client.Open(r.Repo, options)
	if err != nil {
		return err
	}
	defer c.Close()
	floor := u.see(0)
	s, err := c.Pin(ctx)
	if err != nil {
		return err
	}
	defer s.Close()
	result.Version = s.Version()
	if result.Version < floor {
		return fmt.Errorf("%w from version %d to %d", errWentBack, floor, result.Version)
	}
	u.see(result.Version)

	result.index, err = readIndex(s)
	if err != nil {
		return err
	}
	tree, err := r.truth.tree(result.Version, result.index)
	if err != nil {
		return err
	}
	random := rand.New(rand.NewPCG(p.seed, 0))
	files := make([]standin.File, p.files, p.files+1)
	for i := range files {
		files[i] = tree.Popular(random)
	}
	files = append(files, tree.Serial()) // differs in every version, so any mix shows
	if p.loses {
		if err := readFiles(s, files[:p.files/2]); err != nil {
			return err
		}
		links.loseBusiest()
		files = files[p.files/2:]
	}
	if err := readFiles(s, files); err != nil {
		return err
	}
	return checkUnreleased(s, tree.Unreleased().Path)
}

// dialer connects from one of the clients' addresses.
func (r *runner) dialer(p plan) (d net.Dialer) {
	if len(r.From) > 0 {
		d.LocalAddr = &net.TCPAddr{IP: r.From[p.seed%uint64(len(r.From))]}
	}
	return d
}

// checkUnreleased wants a file to be absent that is at most staged.
func checkUnreleased(version fs.FS, path string) error {
	_, err := fs.Stat(version, path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return cmp.Or(err, fmt.Errorf("%w: %s", errEarly, path))
}

// digest is what is kept of an index.
type digest struct {
	start []byte // enough for its first line
	sum   uint32
}

func (d *digest) Write(p []byte) (int, error) {
	const kept = 256
	d.start = append(d.start, p[:min(len(p), kept-len(d.start))]...)
	d.sum = crc32.Update(d.sum, crc32.IEEETable, p)
	return len(p), nil
}

func readIndex(s *client.Session) (d digest, err error) {
	index, err := s.Open(standin.IndexPath)
	if err != nil {
		return d, err
	}
	defer index.Close()
	_, err = io.Copy(&d, index)
	return d, err
}

func readFiles(s *client.Session, files []standin.File) error {
	var paths []string
	for _, f := range files {
		paths = append(paths, f.Path)
	}
	if err := s.Prefetch(paths...); err != nil {
		return err
	}
	for _, f := range files {
		content, err := s.ReadFile(f.Path)
		if err != nil {
			return err
		}
		if !bytes.Equal(content, f.Bytes()) {
			return fmt.Errorf("%w: %s is not the one that the index of version %d names", errMixed, f.Path, s.Version())
		}
	}
	return nil
}

// truth knows what each version must hold, from the first index seen of it.
type truth struct {
	states   sync.Map                                 // version to standin.State
	expected *lru.Cache[standin.State, func() uint32] // the sum of its index
}

func newTruth() *truth {
	expected, _ := lru.New[standin.State, func() uint32](256) // fails only for a size below 1
	return &truth{expected: expected}
}

// tree returns the tree that an index's first line names, if the version has never been anything else.
func (t *truth) tree(version uint64, index digest) (*standin.Tree, error) {
	state, err := standin.ParseState(index.start)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errMixed, err)
	}
	if first, _ := t.states.LoadOrStore(version, state); first != state {
		return nil, fmt.Errorf("%w: version %d has held two different trees", errMixed, version)
	}
	return state.Tree(), nil
}

// checkWhole reports an index that is not wholly that of the version's tree.
func (t *truth) checkWhole(version uint64, index digest) error {
	tree, err := t.tree(version, index)
	if err != nil {
		return err
	}
	expected := sync.OnceValue(func() uint32 { return crc32.ChecksumIEEE(tree.Index().Bytes()) })
	if known, ok, _ := t.expected.PeekOrAdd(tree.State, expected); ok {
		expected = known
	}
	if index.sum != expected() {
		return fmt.Errorf("%w: the index of version %d is not the one that its first line names", errMixed, version)
	}
	return nil
}
