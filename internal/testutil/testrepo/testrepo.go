// Package testrepo gives readers' tests a repository whose servers they direct:
// real stores behind the real HTTP reader, with no consensus and no syncing. A
// test says which server holds which version, and how each one misbehaves.
package testrepo

import (
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/config"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/testutil/testnet"
)

const name = "harborline"

// Files maps paths to contents. "-> TARGET" is a symlink, and content that
// starts with "#!" is executable.
type Files map[string]string

// Contents that stand for something else.
const (
	Folder  = "(folder)"
	Deleted = "(deleted)"
)

// Repo is a repository with one origin node, which holds every version.
type Repo struct {
	Origin *Server
	Config config.Repo
	Head   trust.SignedRoot
	// Retention and Now go into the next root or heartbeat.
	Retention time.Duration
	Now       func() time.Time
	// Signer is the current online key.
	Signer trust.Signer
	// HTTPClient reaches the servers.
	HTTPClient *http.Client

	listen   func() net.Listener
	t        testing.TB
	rootKey  trust.Signer
	keys     trust.KeyList
	keyNotes [][]byte
	// takedowns counts the notes of orders so far.
	takedowns uint32
}

// Must returns value, or panics with err.
func Must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

// NewSigner returns a fresh key.
func NewSigner() trust.Signer {
	secret, _, err := trust.GenerateKey(name)
	check(err)
	return Must(trust.NewSigner(secret))
}

// Simulate runs a test on an empty repository, with a simulated clock and network.
// Time passes only while every goroutine waits, so no reader's timer races a server.
func Simulate(t *testing.T, test func(*testing.T, *Repo)) {
	testnet.Bubble(t, func(t *testing.T) {
		network := new(testnet.Network)
		client := wire.NewHTTPClient()
		client.Transport.(*http.Transport).DialContext = network.Dial
		test(t, newRepo(t, network.Listen, client))
	})
}

// New returns an empty repository on real sockets, for tests that can't use [Simulate].
func New(t testing.TB) *Repo {
	return newRepo(t, func() net.Listener { return Must(net.Listen("tcp", "127.0.0.1:0")) }, wire.NewHTTPClient())
}

func newRepo(t testing.TB, listen func() net.Listener, client *http.Client) *Repo {
	r := &Repo{t: t, listen: listen, HTTPClient: client, Retention: 48 * time.Hour, Now: time.Now, Signer: NewSigner(), rootKey: NewSigner()}
	r.keys = trust.FirstKeyList(name, r.Signer.Public())
	r.keyNotes = [][]byte{Must(r.rootKey.SignKeyList(r.keys))}
	r.Config = config.Repo{Name: name, RootKey: r.rootKey.Public(), KeyList: string(r.keyNotes[0])}
	r.Origin = r.NewMirror()
	r.Config.Origins = []string{strings.TrimPrefix(r.Origin.URL, "http://")}
	return r
}

// File saves a repo.toml and returns its path.
func (r *Repo) File() string {
	path := filepath.Join(r.t.TempDir(), "repo.toml")
	check(r.Config.Save(path))
	return path
}

// Publish makes the next version, and gives it to the origin and these mirrors.
func (r *Repo) Publish(changed Files, mirrors ...*Server) trust.SignedRoot {
	store := r.Origin.store
	var compressor object.Compressor // a pooled one would carry its channel out of the bubble
	put := func(o object.Object) error { return store.Put(compressor.Compress(o).Clone()) }
	changes := func(yield func(manifest.Change, error) bool) {
		for _, path := range slices.SortedFunc(maps.Keys(changed), manifest.ComparePaths) {
			change := manifest.Change{Path: path}
			content := changed[path]
			if target, ok := strings.CutPrefix(content, "-> "); ok {
				change.New = manifest.Entry{Kind: manifest.Symlink, Target: target}
			} else if content == Folder {
				change.New.Kind = manifest.Dir
			} else if content != Deleted {
				change.New = Must(manifest.BuildFile(strings.NewReader(content), put))
				change.New.Exec = strings.HasPrefix(content, "#!")
			}
			if !yield(change, nil) {
				return
			}
		}
	}
	root := trust.Root{Repository: name, Version: r.Head.Version + 1, Stamp: max(r.Now().Unix(), r.Head.Stamp+1), Retention: r.Retention, Publisher: "ci"}
	top := Must(r.Tree(r.Head).Apply(r.t.Context(), changes, manifest.ApplyOptions{Stamp: root.Stamp, Overwrite: true, Put: put})).Root
	root.Tree = top.Tree
	root.Size = top.Size
	root.Count = top.Count
	if root.Version > 1 {
		root.Parent = r.Head.ID()
	}
	r.Head = Must(r.Signer.SignRoot(root))
	for _, s := range append(mirrors, r.Origin) {
		s.Take(r.Head)
	}
	return r.Head
}

// Tree reads a version straight from the origin's store.
func (r *Repo) Tree(root trust.SignedRoot) manifest.Tree {
	return manifest.Tree{Nodes: r.Origin.store.Nodes(), Root: root.Tree}
}

// Rotate retires the online key. Servers learn of it with their next version.
func (r *Repo) Rotate() {
	r.Signer = NewSigner()
	r.keys = r.keys.Rotate(r.Signer.Public(), r.Head.Version)
	r.keyNotes = append(r.keyNotes, Must(r.rootKey.SignKeyList(r.keys)))
}

// List signs a list of the mirrors, and posts it on them and on the origin.
func (r *Repo) List(mirrors ...*Server) {
	list := trust.MirrorList{Repository: name, Time: time.Now(), Origins: r.Config.OriginURLs()}
	for i, m := range mirrors {
		list.Mirrors = append(list.Mirrors, trust.Mirror{Name: "m" + strconv.Itoa(i), URL: m.URL, Fresh: true})
	}
	note := Must(r.Signer.SignMirrors(list))
	for _, s := range append(mirrors, r.Origin) {
		check(s.board.PostMirrors(note))
	}
}

// Text returns size bytes of lines like an index's, the same for the same seed.
func Text(seed uint64, size int) string {
	random := rand.New(rand.NewPCG(seed, 0))
	text := make([]byte, 0, size+64)
	for len(text) < size {
		text = append(strconv.AppendUint(append(text, "package-"...), random.Uint64(), 16), '\n')
	}
	return string(text[:size])
}

// Binary returns size incompressible bytes, the same for the same seed.
func Binary(seed byte, size int) string {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return string(data)
}
