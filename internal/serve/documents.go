package serve

import (
	"errors"
	"net"
	"net/http"
	"strconv"
	"time"

	"github.com/harborline/slipway/internal/serve/uplink"
	"github.com/harborline/slipway/internal/wire"
)

var jsonType = []string{"application/json"}

func (s *Server) root(w *reply, r *http.Request, number string) error {
	root, release, err := s.acquireNamed(r.Context(), number)
	if err != nil {
		return err
	}
	release()
	pinned(w.Header(), root)
	// An open session asks again to keep its hold alive, which a cache must let through.
	w.Header().Set("Cache-Control", "no-cache")
	return w.send(plainText, root.Note)
}

func (s *Server) keyList(w *reply, r *http.Request, number string) error {
	seq, err := parseNumber(number)
	if err != nil {
		return err
	}
	note := s.Board.Chain().Note(seq)
	if note == nil && s.Fence != nil && r.URL.Query().Has(wire.QueryFence) {
		if fence := s.Fence(); fence != nil {
			return w.send(plainText, fence)
		}
	}
	if note == nil {
		return refusal{http.StatusNotFound, "this server has no such key list"}
	}
	w.Header()["Cache-Control"] = forever
	return w.send(plainText, note)
}

func (s *Server) heartbeat(w *reply, _ *http.Request, _ string) error {
	note := s.Board.State().HeartbeatNote
	if note == nil {
		return unavailable{errors.New("no heartbeat has been heard yet")}
	}
	return w.send(plainText, note)
}

func (s *Server) mirrors(w *reply, r *http.Request, _ string) error {
	note := s.Board.State().MirrorsNote
	if note == nil {
		return unavailable{errors.New("no mirror list has been heard yet")}
	}
	if s.limits.lists.hold(note) {
		defer s.limits.lists.release(note)
	} else if w.conn != nil {
		// Readers who never finish are keeping earlier lists, and this one must not join them.
		defer time.AfterFunc(uplink.WritePatience, w.conn.Reset).Stop()
	}
	return s.sendText(w, r, plainText, note)
}

func (s *Server) head(w *reply, r *http.Request, _ string) error {
	fresh := r.URL.Query().Has("fresh")
	root, release, err := s.acquireLatest(r.Context(), fresh)
	if err != nil {
		return err
	}
	release()
	state := s.Board.State()
	head := wire.Head{Root: root.Note, Heartbeat: state.HeartbeatNote, KeySeq: state.Chain.Seq(), MirrorsAt: state.MirrorsAt()}
	head.Takedowns = state.Takedowns.Serial
	head.Checkpoint = state.Checkpoint.Position()
	if fresh {
		head.PatchNote = s.Board.PatchNote(r.Context(), 0)
	}
	return s.sendJSON(w, r, head)
}

func (s *Server) watch(w *reply, r *http.Request, _ string) error {
	watch, err := wire.ParseWatch(r.URL.Query())
	if err != nil {
		return badRequest(err)
	}
	ctx, cancel := s.untilStopping(r)
	defer cancel()
	announcement, nodes := s.Board.Watch(ctx, watch)
	if s.stopping.Err() != nil {
		return errStopping
	}
	if s.limits.nodeSets.hold(nodes) {
		defer s.limits.nodeSets.release(nodes)
	} else { // the watcher fetches them by hash
		nodes = nil
		announcement.Patched = false
	}
	line, err := announcement.Line()
	if err != nil {
		return err
	}
	w.speakProtocol()
	w.Header().Set("Content-Length", strconv.Itoa(len(line)+len(nodes)))
	_, err = (&net.Buffers{line, nodes}).WriteTo(w)
	return err
}

var errStopping = unavailable{errors.New("the server is stopping")}
