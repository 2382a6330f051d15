package pool

import (
	"context"
	"net/netip"
	"slices"
	"strconv"
	"time"

	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/read/symlinks"
	"github.com/harborline/slipway/internal/serve/pages"
)

const (
	// chooseWithin bounds a reader's wait for probes and manifests. The redirector then serves the file itself.
	chooseWithin = 2 * time.Second
	// A stale mirror's manifest gets lookupWithin, and is left alone for unreadableFor if that isn't enough.
	lookupWithin  = time.Second
	unreadableFor = 5 * time.Second
	// returnedFor is how long a server that has been down is the last choice for a client that holds that against it.
	returnedFor = time.Minute
)

// A Download is a file that somebody wants.
type Download struct {
	// Root is a version in which Path leads to File.
	Root trust.SignedRoot
	Path string
	File manifest.Entry
	// Signature, unless it is nil, is what the path with ".sig" leads to there, if anything. The client will ask the mirror for it.
	Signature *manifest.Entry
	// Dated says that the client may go by the file's time, which a recovery in Checkpoint raises.
	Dated      bool
	Checkpoint *checkpoint.Checkpoint

	Client netip.Addr
	// Seed decides the order in which mirrors are tried, so that a client can keep to one.
	Seed uint64
	// Scheme is that of the only mirrors that will do.
	Scheme Scheme
	Avoid  *Mirror
	// Recency is how lately the mirror must have answered.
	Recency Recency
	// After makes [WithinRoundTrip] stricter: no probe that began before it will do.
	After time.Time
	// Unforgiving says that the client never tries an address again that has refused it.
	Unforgiving bool
	// Whole asks for a server that refuses a resume of its [Holder.WholeLink].
	Whole bool
	// MayCache says that one cache will do. The download is then counted towards its file's popularity.
	MayCache bool
}

// A Scheme is what a mirror's URL begins with.
type Scheme int

// The schemes.
const (
	AnyScheme Scheme = iota
	HTTP
	HTTPS
)

func (s Scheme) allows(m *Mirror) bool { return s == AnyScheme || m.https == (s == HTTPS) }

// suits reports whether the client can use a mirror.
func (d *Download) suits(m *Mirror) bool {
	return d.Scheme.allows(m) && m.isReachedFrom(d.Client) && m != d.Avoid
}

// A Holder is a mirror, and a version there that has a download.
type Holder struct {
	*Mirror
	Version uint64
}

// Link returns the pinned URL of a path.
func (h Holder) Link(path string) string { return h.link("", path) }

func (h Holder) link(mark, path string) string {
	return h.URL + "/v/" + strconv.FormatUint(h.Version, 10) + mark + "/" + pages.EscapePath(path)
}

func (h Holder) admits(ctx context.Context, d Download) bool {
	return h.samples.admit(h, d) && (!d.Whole || h.refusesResumes(ctx, d))
}

// Choose returns up to n live holders of a download, nearest regions first, and by weight within each.
func (p *Pool) Choose(ctx context.Context, d Download, n int) (holders []Holder) {
	requested := time.Now()
	s := search{Pool: p, Download: d, requested: requested, serial: p.Reader.KnownTakedowns().Serial}
	want, deadline := need{p.budget.grant(d.Recency, requested), requested, d.After}, requested.Add(chooseWithin)
	if d.MayCache {
		if cache, found := s.chooseCache(ctx); found && cache.probes.alive(ctx, cache.Version, want) && cache.admits(ctx, d) {
			return []Holder{cache}
		}
	}
	var tried []*Mirror
	for m := range s.candidates {
		version := s.versionOn(ctx, m)
		if version == 0 || slices.Contains(tried, m) {
			continue
		}
		tried = append(tried, m)
		if h, found := s.confirm(ctx, Holder{m, version}, want); found && h.admits(ctx, d) {
			holders = append(holders, h)
		}
		if len(holders) == n || time.Now().After(deadline) || ctx.Err() != nil {
			break
		}
	}
	return holders
}

// A search is one download's.
type search struct {
	*Pool
	Download
	requested time.Time
	serial    uint64
	// same says, for each version that has been looked at, whether it has the file.
	same map[uint64]bool
}

// candidates yields those last that may have refused the client.
func (s *search) candidates(yield func(*Mirror) bool) {
	regions, client := s.members.Load().regions, s.GeoIP.find(s.Client)
	for _, last := range [...]bool{false, true} {
		for m := range regions.candidates(client, s.Seed) {
			if s.mayHaveRefused(m) == last && !yield(m) {
				return
			}
		}
	}
}

func (s *search) mayHaveRefused(m *Mirror) bool {
	return s.Unforgiving && s.requested.UnixNano()-m.returned.Load() < int64(returnedFor)
}

// versionOn returns the version in which a mirror may have the file, or 0. Its newest is best, since it may have skipped any other.
func (s *search) versionOn(ctx context.Context, m *Mirror) uint64 {
	state := m.state.Load()
	switch {
	case state == nil, state.takedowns < s.serial, !s.suits(m):
		return 0
	case s.hasFile(ctx, state):
		return state.root.Version
	case state.root.Version > s.Root.Version:
		return s.Root.Version
	}
	return 0
}

// confirm probes a holder. If it has skipped that version, as all do in a burst, the one that it took before may have the file.
func (s *search) confirm(ctx context.Context, h Holder, want need) (_ Holder, found bool) {
	if h.probes.alive(ctx, h.Version, want) {
		return h, true
	}
	earlier := h.probes.before(ctx, h.Version)
	if earlier == nil || !s.hasFile(ctx, earlier) {
		return h, false
	}
	h.Version = earlier.root.Version
	return h, h.probes.alive(ctx, h.Version, want)
}

// hasFile reports whether a server's version gives the client all that the download's own would.
func (s *search) hasFile(ctx context.Context, state *state) bool {
	root := state.root
	if root.Tree == s.Root.Tree {
		return s.isSame(root, s.File)
	}
	if same, known := s.same[root.Version]; known || time.Now().UnixNano() < state.unreadableUntil.Load() {
		return same
	}
	if entry, found := s.Manifests.FindAtHand(root, s.Path); found && s.Signature == nil && s.isSame(root, entry) {
		return true
	}
	brief, cancel := context.WithTimeout(ctx, lookupWithin)
	defer cancel()
	entry, err := s.Manifests.Find(brief, root, s.Path)
	same := err == nil && s.isSame(root, entry)
	if same && s.Signature != nil {
		entry, err = s.Manifests.Find(brief, root, s.Path+".sig")
		same = err == nil && entry.Kind == s.Signature.Kind && entry.Sum == s.Signature.Sum
	}
	if err != nil && ctx.Err() == nil {
		state.unreadableUntil.Store(time.Now().Add(unreadableFor).UnixNano())
	}
	if s.same == nil {
		s.same = map[uint64]bool{}
	}
	s.same[root.Version] = same
	return same
}

// isSame reports whether an entry of some version is the download's file, with its time if that matters.
func (d *Download) isSame(root trust.SignedRoot, entry manifest.Entry) bool {
	timeIn := func(root trust.SignedRoot, file manifest.Entry) int64 {
		return symlinks.FileTime(manifest.Item{Entry: file}, nil, d.Checkpoint.RecoveredAt(root.Version))
	}
	return entry.Kind == manifest.File && entry.Sum == d.File.Sum && (!d.Dated || timeIn(root, entry) == timeIn(d.Root, d.File))
}

// FailedSince reports whether the mirror has been seen to fail since a time.
func (m *Mirror) FailedSince(t time.Time) bool {
	return m.state.Load() == nil || m.probes.failedSince(t) || m.samples.failing()
}
