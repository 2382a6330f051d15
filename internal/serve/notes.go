package serve

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strconv"

	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/transfer/bulletin"
)

// The noteHandler passes on what the origin has signed, and says which versions this server holds.
type noteHandler struct {
	store       Store
	board       *bulletin.Board
	versions    *versionGate
	gate        *objectGate
	limits      *limits
	fence       func() []byte                       // [Config.Fence]
	onFence     func([]byte) error                  // [Config.OnFence]
	onWarrants  func(context.Context, []byte) error // [Config.OnWarrants]
	settleDates func(context.Context, int64) error  // [Config.SettleDates]
	stopping    context.Context
}

func (n *noteHandler) root(w *reply, r *http.Request, number string) error {
	root, release, err := n.versions.acquireNamed(r.Context(), number)
	if err != nil {
		return err
	}
	release()
	pinned(w.Header(), root)
	// An open session asks again to keep its hold alive, which a cache must let through.
	w.Header().Set("Cache-Control", "no-cache")
	return w.send(plainText, root.Note)
}

func (n *noteHandler) keyList(w *reply, r *http.Request, number string) error {
	seq, err := parseNumber(number)
	if err != nil {
		return err
	}
	note := n.board.Chain().Note(seq)
	if note == nil && n.fence != nil && r.URL.Query().Has(wire.QueryFence) {
		if fence := n.fence(); fence != nil {
			return w.send(plainText, fence)
		}
	}
	if note == nil {
		return refusal{http.StatusNotFound, "this server has no such key list"}
	}
	w.Header()["Cache-Control"] = forever
	return w.send(plainText, note)
}

func (n *noteHandler) heartbeat(w *reply, _ *http.Request, _ string) error {
	note := n.board.State().HeartbeatNote
	if note == nil {
		return unavailable{errors.New("no heartbeat has been heard yet")}
	}
	return w.send(plainText, note)
}

func (n *noteHandler) mirrors(w *reply, r *http.Request, _ string) error {
	note := n.board.State().MirrorsNote
	if note == nil {
		return unavailable{errors.New("no mirror list has been heard yet")}
	}
	defer n.limits.lists.hold(note, w)()
	return w.sendText(r, plainText, note)
}

func (n *noteHandler) head(w *reply, r *http.Request, _ string) error {
	fresh := r.URL.Query().Has("fresh")
	if second, err := strconv.ParseInt(r.URL.Query().Get("after"), 10, 64); err == nil && n.settleDates != nil {
		if err := n.settleDates(r.Context(), second); err != nil {
			return unavailable{err}
		}
	}
	root, release, err := n.versions.acquireLatest(r.Context(), fresh)
	if err != nil {
		return err
	}
	release()
	state := n.board.State()
	head := wire.Head{Root: root.Note, Heartbeat: state.HeartbeatNote, KeySeq: state.Chain.Seq(), MirrorsAt: state.MirrorsAt()}
	head.Behind = state.Newest.Version > root.Version
	head.Takedowns = state.Takedowns.Serial
	head.Checkpoint = state.Checkpoint.Position()
	if fresh || r.URL.Query().Has("patch") {
		head.PatchNote = n.board.PatchNote(r.Context(), 0)
	}
	return w.sendJSON(r, head)
}

func (n *noteHandler) watch(w *reply, r *http.Request, _ string) error {
	watch, err := wire.ParseWatch(r.URL.Query())
	if err != nil {
		return badRequest(err)
	}
	ctx, cancel := untilStopping(n.stopping, r)
	defer cancel()
	announcement, nodes := n.board.Watch(ctx, watch)
	if n.stopping.Err() != nil {
		return errStopping
	}
	if n.limits.nodeSets.reserve(nodes) {
		defer n.limits.nodeSets.release(nodes)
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

func (n *noteHandler) latest(w *reply, r *http.Request, _ string) error {
	root, release, err := n.versions.acquireForStockClient(r.Context())
	if err != nil {
		return err
	}
	release()
	w.Header().Set(wire.HeaderVersion, strconv.FormatUint(root.Version, 10))
	return w.send(plainText, fmt.Appendln(nil, root.Version))
}

func (n *noteHandler) takedowns(w *reply, r *http.Request, _ string) error {
	note := n.board.State().Takedowns.Note
	if note == nil {
		return refusal{http.StatusNotFound, "this server knows of no takedown"}
	}
	return w.sendText(r, plainText, note)
}

func (n *noteHandler) tagProof(w *reply, r *http.Request, name string) error {
	_, signed, err := n.versions.findTag(r.Context(), name)
	if err != nil {
		return err
	}
	return w.send(octetStream, signed.ProveTag(name))
}

func (n *noteHandler) gaps(w *reply, r *http.Request, _ string) error {
	return w.sendJSON(r, wire.GapsIn(n.store.VersionNumbers()))
}

// offers answers GET /offers with a stream that says what this server holds.
func (n *noteHandler) offers(w *reply, r *http.Request, _ string) error {
	ctx, cancel := untilStopping(n.stopping, r)
	defer cancel()
	w.speakProtocol()
	if r.Method == http.MethodHead {
		return nil
	}
	err := n.board.Offers(ctx, func(offer wire.Offer) error {
		if _, err := w.Write(offer.Append(nil)); err != nil {
			return err
		}
		return w.flush()
	})
	if ctx.Err() != nil {
		return nil // this is how the stream ends
	}
	return err
}
