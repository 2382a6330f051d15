package redirector

import (
	"context"
	"encoding/base64"
	"errors"
	"math/rand/v2"
	"net/http"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/format/filename"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/read/redirector/peers"
	"github.com/harborline/slipway/internal/read/redirector/pool"
	"github.com/harborline/slipway/internal/read/writeonce"
	"github.com/harborline/slipway/internal/serve"
	"github.com/harborline/slipway/internal/serve/conns"
	"github.com/harborline/slipway/internal/transfer/bulletin"
)

const (
	// stickFor is how long a client's packages go to one mirror, so that it needs one connection.
	stickFor = time.Hour
	// checkpointWait is how long a request waits for its version's checkpoint, which a peer's floor may have overtaken.
	checkpointWait = 3 * time.Second
)

var errOldCheckpoint = errors.New("the checkpoint that shows whether this file is write-once has yet to arrive")

// revalidate keeps an index out of caches. With no-cache alone, micromamba keeps its old one.
var revalidate = []string{"no-cache, max-age=0"}

// These are for nginx. It keeps a file that has expired already, and asks before each use, so it hears of a takedown.
// It neither keeps nor reads ahead an unbuffered one, so the redirector sees how long the client takes over its lists.
var expiredAlready, unbuffered = []string{"@1"}, []string{"no"}

// The deliverer answers a request whose version has been chosen: with a redirect if that is safe, and otherwise itself.
type deliverer struct {
	server    *serve.Server
	mirrors   *pool.Pool
	visits    *peers.Group
	retries   *retries
	downloads *downloads
	httpsOnly bool
	hasPeers  bool
	patterns  atomic.Pointer[compiled]
}

// compiled is the write-once patterns that one checkpoint has for one version.
type compiled struct {
	writeonce.Patterns
	checkpoint *checkpoint.Checkpoint
	version    uint64
}

func (d *deliverer) deliver(r *request, from source) error {
	h := r.Reply().Header()
	h[wire.HeaderVersion] = []string{strconv.FormatUint(from.root.Version, 10)}
	if from.entry.Kind != manifest.File {
		return d.send(r, from, from.pinned)
	}
	if err := d.server.Board.State().Takedowns.Check(from.entry.Sum); err != nil {
		return err
	}
	if r.URL.RawQuery != "" && r.URL.Query().Has("metalink") {
		return d.sendMetalink(r, from)
	}
	blind := serve.ResumesBlindly(r.Request) && !r.checksHash()
	if blind {
		if err := d.checkResume(r, from); err != nil {
			return err
		}
	}
	lasting := blind || (r.mayResumeElsewhere() || r.fromCDN()) && d.isLasting(r, from)
	// A client that is redirected takes a hidden range to the mirror, which can then refuse it.
	whole := from.entry.Size > 0 && r.mayHideRange() && !d.isLasting(r, from)
	var holder pool.Holder
	found := r.isDownload() && !r.skipsRedirects() && (whole || lasting && !r.fromCDN() || !lasting && !r.mayResumeElsewhere())
	if found {
		holder, found = d.choose(r, from, whole)
	}
	if !found {
		if whole && r.refusesWholeAsPart() {
			r.CallPartial()
		}
		return d.send(r, from, lasting || from.pinned)
	}
	h["Digest"] = []string{string(base64.StdEncoding.AppendEncode(append(make([]byte, 0, 64), "SHA-256="...), from.entry.Sum[:]))}
	link := holder.Link(r.path)
	if whole {
		link = holder.WholeLink(r.path)
	}
	h["Location"] = []string{link}
	r.Reply().WriteHeader(http.StatusFound)
	d.downloads.count(r, holder.Name, from.entry.Size)
	return nil
}

// isLasting reports whether a request's URL never gives other bytes. If that can't be shown now, it doesn't.
func (d *deliverer) isLasting(r *request, from source) bool {
	lasting, _ := d.proveLasting(r, from, from.root.Version)
	return lasting
}

// proveLasting is isLasting with an error for what can't be told now. It goes by the patterns that bind a version, which is the source's or a later one.
func (d *deliverer) proveLasting(r *request, from source, version uint64) (bool, error) {
	if from.pinned || r.kind == filename.HashedIndex {
		return true, nil
	}
	signed := d.server.Board.State().Checkpoint
	if signed.Signed().Version < version {
		return false, errOldCheckpoint
	}
	patterns := d.patterns.Load()
	if patterns == nil || patterns.checkpoint != signed || patterns.version != version {
		patterns = &compiled{checkpoint: signed, version: version}
		patterns.Patterns, _ = writeonce.InForce(signed.Immutable(), version) // the origin has checked them
		d.patterns.Store(patterns)
	}
	return patterns.Holds(r.Context(), d.server.Tree(from.root), signed, r.path)
}

// awaitLasting is proveLasting that waits a little for the checkpoint. After an error the client should try again.
func (d *deliverer) awaitLasting(r *request, from source, version uint64) (bool, error) {
	lasting, err := d.proveLasting(r, from, version)
	if errors.Is(err, errOldCheckpoint) {
		ctx, cancel := context.WithTimeout(r.Context(), checkpointWait)
		defer cancel()
		_, _ = d.server.Board.Wait(ctx, func(s *bulletin.State) bool { return s.Checkpoint.Signed().Version >= version }) // the next try tells
		lasting, err = d.proveLasting(r, from, version)
	}
	if err != nil {
		return false, serve.Unavailable(err)
	}
	return lasting, nil
}

// checkResume refuses a blind resume that could mix two files.
func (d *deliverer) checkResume(r *request, from source) error {
	if lasting, err := d.awaitLasting(r, from, from.root.Version); lasting || err != nil {
		return err
	}
	return serve.RefuseResume(r.Request)
}

// send gives a file or a listing from the cache.
func (d *deliverer) send(r *request, from source, cacheable bool) error {
	h := r.Reply().Header()
	h["Cache-Control"] = revalidate
	if cacheable {
		r.MarkPinned(from.root)
		h["X-Accel-Expires"] = expiredAlready
	}
	if !from.pinned && !r.isDownload() {
		h["X-Accel-Buffering"] = unbuffered
	}
	err := r.SendPath(from.root, r.path)
	if !cacheable && r.isHead() && serve.IsWget2(r.Request) {
		// Given the length, "wget2 --chunk-size" keeps the chunks of any file that it has, and asks for a refused one for ever.
		r.Reply().Header().Del("Content-Length")
	}
	if from.entry.Kind == manifest.File && r.Sent() > 0 {
		d.downloads.count(r, self, uint64(r.Sent()))
	}
	return err
}

func (d *deliverer) download(r *request, from source) pool.Download {
	download := pool.Download{Root: from.root, Path: r.path, File: from.entry, Client: r.Client(), Seed: rand.Uint64()}
	switch {
	case d.httpsOnly, d.cameByHTTPS(r):
		download.Scheme = pool.HTTPS
	case r.isApt(): // a new system has no certificates until it has installed them
		download.Scheme = pool.HTTP
	}
	download.Dated, download.Checkpoint = !r.checksHash(), d.server.Board.State().Checkpoint
	if r.client == packageManager {
		download.Seed = uint64(r.key) + uint64(time.Now().UnixNano()/int64(stickFor))
	}
	return download
}

// cameByHTTPS reports whether the client would refuse a plain mirror, as apt and browsers then do.
func (d *deliverer) cameByHTTPS(r *request) bool {
	if scheme := r.Header["X-Forwarded-Proto"]; scheme != nil && d.server.IsProxy(conns.AddressOf(r.RemoteAddr)) {
		return scheme[0] == "https"
	}
	return r.IsSecure()
}

// choose returns the mirror for a download, unless there is none, or the client's last one seems to have failed it.
func (d *deliverer) choose(r *request, from source, whole bool) (_ pool.Holder, found bool) {
	download := d.download(r, from)
	download.Whole = whole
	download.MayCache = r.asksForAll()
	download.Unforgiving = r.isApt()
	if r.isPacman() {
		signature, err := d.mirrors.Manifests.Find(r.Context(), from.root, r.path+".sig")
		if err != nil {
			return pool.Holder{}, false
		}
		download.Signature = &signature
	}
	tracked := r.kind == filename.Package && !r.isHead()
	if earlier, again := d.retries.last(r.key, r.path); tracked && again {
		// After an update it is another install, or another machine's.
		if earlier.sum == from.entry.Sum && !d.visits.Peek(r.key).Last.After(earlier.at) {
			earlier.holder.Complain(download)
			if d.retries.isFailure(r.key, earlier) {
				return pool.Holder{}, false
			}
		}
		download.Avoid = earlier.holder.Mirror
	}
	switch run := d.retries.run(r.key); {
	case download.Avoid != nil && !r.isApt(), tracked && run == 0: // a mirror may just have failed it, by way of a peer
		download.Recency = pool.AfterRequest
	case r.isApt(): // it hangs if it is redirected to a mirror at which it has just failed
		download.Recency = pool.WithinRoundTrip
		// It takes its entries in a new order for each package, so any request may be the last try of one that a peer sent to a dead mirror.
		// Pipelined requests share a probe.
		if download.Avoid != nil || d.hasPeers && (r.hasOwnConnection() || run < carefulRun) {
			download.After = r.Arrived()
		}
	}
	holders := d.mirrors.Choose(r.Context(), download, 1)
	if len(holders) == 0 && download.Avoid != nil {
		download.Avoid, download.MayCache = nil, false
		holders = d.mirrors.Choose(r.Context(), download, 1)
	}
	if len(holders) == 0 {
		return pool.Holder{}, false
	}
	if tracked {
		d.retries.note(r.key, r.path, redirect{holders[0], from.entry.Sum, time.Now()})
	}
	return holders[0], true
}
