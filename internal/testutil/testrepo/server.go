package testrepo

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/serve"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/transfer/bulletin"
)

// Fault stands between a server and its clients.
type Fault func(w http.ResponseWriter, r *http.Request, honest http.Handler)

// Server is an origin node or a mirror.
type Server struct {
	URL string
	// Sent counts the bytes of its replies' bodies.
	Sent atomic.Int64

	repo  *Repo
	store *store.Store
	board *bulletin.Board
	http  *httptest.Server

	mu       sync.Mutex
	fault    Fault
	requests []string
}

// NewMirror starts a server that holds nothing.
func (r *Repo) NewMirror() *Server {
	s := &Server{repo: r, store: Must(store.Open(r.t.TempDir(), store.Options{}))}
	check(s.store.Lease("test"))
	s.board = Must(bulletin.Open(s.store, Must(r.Config.Chain())))
	honest := serve.New(serve.Config{Store: s.store, Board: s.board, Node: node{s}, Logger: slog.New(slog.DiscardHandler)})
	handler := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		s.mu.Lock()
		s.requests = append(s.requests, r.URL.Path)
		fault := s.fault
		s.mu.Unlock()
		w = Tap(w, func(p []byte) []byte { s.Sent.Add(int64(len(p))); return p })
		if fault != nil {
			fault(w, r, honest)
		} else {
			honest.ServeHTTP(w, r)
		}
	})
	s.http = &httptest.Server{Listener: r.listen(), Config: &http.Server{Handler: handler}}
	s.http.Start()
	s.URL = s.http.URL
	r.t.Cleanup(func() {
		s.Stop()
		check(s.store.Close())
	})
	return s
}

// Take gives the server a version, with the current keys and a heartbeat.
func (s *Server) Take(root trust.SignedRoot) {
	r := s.repo
	for _, note := range r.keyNotes[s.board.Chain().Seq():] {
		check(s.board.PostKeyList(note))
	}
	var copyFrom func(id object.ID, isNode bool)
	copyFrom = func(id object.ID, isNode bool) {
		check(s.store.Put(Must(r.Origin.store.Get(r.t.Context(), id))))
		if isNode {
			for ref := range Must(r.Origin.store.Nodes().Load(r.t.Context(), id)).Refs() {
				if !Must(s.store.Has(ref.ID)) {
					copyFrom(ref.ID, ref.Node)
				}
			}
		}
	}
	if s != r.Origin && !root.Tree.IsZero() {
		copyFrom(root.Tree, true)
	}
	check(s.store.Commit(root))
	s.board.PostWhole(root)
	s.Beat()
}

// HearOf tells the server of a version, without giving it that.
func (s *Server) HearOf(root trust.SignedRoot) { Must(s.board.PostRoot(root.Note)) }

// Beat gives the server a heartbeat for the repository's head.
func (s *Server) Beat() {
	r := s.repo
	check(s.board.PostHeartbeat(Must(r.Signer.SignHeartbeat(trust.Heartbeat{Repository: name, Version: r.Head.Version, KeySeq: r.keys.Seq, Time: r.Now()}))))
}

// Expire ends a version on this server and frees what only it used.
func (s *Server) Expire(version uint64) {
	check(s.store.Release("test"))
	check(s.store.Expire(version))
	check(s.store.Collect(s.repo.t.Context()))
	check(s.store.Lease("test"))
}

// Stop cuts every connection and refuses new ones.
func (s *Server) Stop() {
	s.http.CloseClientConnections()
	s.http.Close()
}

// ServeHTTP lets the server answer in another's place.
func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	s.http.Config.Handler.ServeHTTP(w, r)
}

// Break puts a fault in front of the server; nil takes it away.
func (s *Server) Break(fault Fault) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.fault = fault
}

// Requests counts the requests so far whose path has this prefix.
func (s *Server) Requests(prefix string) (n int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, path := range s.requests {
		if strings.HasPrefix(path, prefix) {
			n++
		}
	}
	return n
}

// Tap returns a writer that passes each piece of a body through change.
func Tap(w http.ResponseWriter, change func([]byte) []byte) http.ResponseWriter {
	return tap{w, change}
}

type tap struct {
	http.ResponseWriter
	change func([]byte) []byte
}

func (t tap) Unwrap() http.ResponseWriter { return t.ResponseWriter }

func (t tap) Write(p []byte) (int, error) {
	_, err := t.ResponseWriter.Write(t.change(p))
	return len(p), err
}

type node struct{ *Server }

func (node) Ready() error                                   { return nil }
func (n node) Latest(context.Context, bool) (uint64, error) { return n.board.State().Whole, nil }
func (node) Hold(uint64)                                    {}
func (node) Status() wire.Status                            { return wire.Status{} }
