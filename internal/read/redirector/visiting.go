package redirector

import (
	"context"
	"errors"
	"net/http"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/format/filename"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/read/redirector/peers"
	"github.com/harborline/slipway/internal/read/redirector/visit"
	"github.com/harborline/slipway/internal/serve"
)

const (
	// compareWithin bounds the comparisons for one request. Whatever is left counts as changed.
	compareWithin = time.Second
	// mostCompared bounds the names that one [visit.Wildcard] is compared by.
	mostCompared = 1000
	// lookEvery is how often a held request looks whether its visit has moved.
	lookEvery = 10 * time.Millisecond
)

var (
	errVisitGone = serve.Refusal(http.StatusGone, "the version with which this update began is gone: run the update again")
	errShards    = serve.Refusal(http.StatusNotFound, "mamba would keep this index for a day, beside newer ones: it gets repodata.json instead")
)

// readInVisit answers from the version of the client's visit.
func (t *treeHandler) readInVisit(r *request) error {
	if r.keepsShards() && t.hasWholeIndex(r) {
		return errShards
	}
	asked := r.forVisit()
	connection := new(visit.Connection)
	if r.hasOwnConnection() {
		connection = serve.OfConnection[visit.Connection](r.Exchange)
	}
	asked = connection.Place(asked)
	from, err := t.findInVisit(r, asked, connection)
	if errors.Is(err, errVisitGone) && r.isPackage() {
		from, err = t.findWriteOnce(r)
	}
	if err == nil {
		err = r.CheckLostRelease(from.root, r.path)
	}
	if err != nil {
		t.noteSent(r, errors.Is(err, serve.ErrUseRelease))
		return err
	}
	if err = t.answer(r, from); err == nil {
		connection.Gave(asked)
	}
	return err
}

// hasWholeIndex reports whether a sharded index has a plain one beside it.
func (t *treeHandler) hasWholeIndex(r *request) bool {
	return slices.ContainsFunc([]string{"repodata.json.zst", "repodata.json"}, func(name string) bool {
		entry, err := t.entryIn(r.Context(), t.offer.version(), path.Join(path.Dir(r.path), name))
		return err == nil && entry.Kind == manifest.File
	})
}

func (t *treeHandler) findInVisit(r *request, asked visit.Request, connection *visit.Connection) (source, error) {
	ctx := r.Context()
	v, err := t.enter(ctx, r.key, asked, func(v visit.Visit, offer visit.Offer) visit.Visit {
		v = v.Ask(asked, offer, time.Now())
		// A new project's page may move a visit only as a command's first, before another has been given old.
		if v.Version < offer.Version && serve.IsPythonInstaller(r.Request) && v.Rounds.BeginWithMissing(asked) && t.isAdded(ctx, r.path, v.Version, offer.Version) {
			return v.MovedTo(offer.Version)
		}
		return v
	})
	if err != nil {
		return source{}, err
	}
	offer := t.offerOf(ctx, v.Version)
	version := connection.Choose(asked, offer)
	named := version
	if version == v.Version {
		named = v.Named(r.path, offer)
	}
	from, err := t.findIn(ctx, named, r)
	switch {
	case errors.Is(err, errExpired) && version == v.Version:
		// A recovery has given the version up, or the retention is of minutes.
		v, err = t.enter(ctx, r.key, asked, func(v visit.Visit, offer visit.Offer) visit.Visit {
			if v.Version == version {
				return v.Lost(asked, offer, time.Now())
			}
			return v
		})
		if err != nil {
			return source{}, err
		}
		if next := connection.Choose(asked, t.offerOf(ctx, v.Version)); next != version {
			return t.findIn(ctx, next, r)
		}
		return source{}, errVisitGone
	case errors.Is(err, errExpired):
		return source{}, errVisitGone
	case err != nil, from.entry.Kind != manifest.Absent:
		return from, err
	case filename.IsVersioned(r.path):
		from, err = t.findVersioned(ctx, r)
	case t.offer.version() > version:
		return t.findNew(r, asked, v, from)
	}
	if err == nil && from.entry.Kind != manifest.Absent && from.root.Version > version {
		// A file that is new has a signature that is new.
		_, err = t.enter(ctx, r.key, asked, func(v visit.Visit, _ visit.Offer) visit.Visit { return v.MovedTo(from.root.Version) })
	}
	return from, err
}

// isAdded reports whether a path is known to be missing from one version, and to be in a newer one.
func (t *treeHandler) isAdded(ctx context.Context, file string, older, newer uint64) bool {
	ctx, cancel := context.WithTimeout(ctx, compareWithin)
	defer cancel()
	if had, err := t.entryIn(ctx, older, file); err != nil || had.Kind != manifest.Absent {
		return false
	}
	has, err := t.entryIn(ctx, newer, file)
	return err == nil && has.Kind != manifest.Absent
}

// findNew moves a plain client's visit to the newest version, if that has a file which is missing from its own.
func (t *treeHandler) findNew(r *request, asked visit.Request, v visit.Visit, missing source) (source, error) {
	isPlain := !serve.IsPythonInstaller(r.Request) && r.client != packageManager && !asked.Continues
	mayMove := func(v visit.Visit) bool { return isPlain && !v.HasEntry() }
	if !mayMove(v) {
		return missing, nil
	}
	from, err := t.findIn(r.Context(), t.offer.version(), r)
	if err != nil || from.entry.Kind == manifest.Absent {
		return from, err
	}
	v, err = t.enter(r.Context(), r.key, asked, func(v visit.Visit, _ visit.Offer) visit.Visit {
		if mayMove(v) {
			return v.MovedTo(from.root.Version)
		}
		return v
	})
	if v.Version < from.root.Version {
		return missing, err
	}
	return from, err
}

// enter changes a visit for a request, and holds that for as long as the visit says.
func (t *treeHandler) enter(ctx context.Context, key peers.Key, asked visit.Request, change func(visit.Visit, visit.Offer) visit.Visit) (visit.Visit, error) {
	v, err := t.group.Update(ctx, key, func(v visit.Visit, newest uint64) visit.Visit { return change(v, t.offerOf(ctx, newest)) })
	if err == nil && v.Holds(asked) {
		for began := time.Now(); time.Since(began) < visit.Moment && t.group.Peek(key).Version <= v.Version; {
			if !delay.For(ctx, lookEvery) {
				break
			}
		}
		v, err = t.group.Update(ctx, key, func(v visit.Visit, _ uint64) visit.Visit { return v.Take(asked, time.Now()) })
	}
	if err != nil {
		return v, serve.Unavailable(err)
	}
	return v, nil
}

// offerOf lets a visit compare what it has read with a version.
func (t *treeHandler) offerOf(ctx context.Context, version uint64) visit.Offer {
	deadline := time.Now().Add(compareWithin)
	return visit.Offer{Version: version, Differs: func(file string, older, newer uint64) bool {
		ctx, cancel := context.WithDeadline(ctx, deadline)
		defer cancel()
		if start, isMany := strings.CutSuffix(file, visit.Wildcard); isMany {
			return t.compareAll(ctx, start, older, newer)
		}
		entry, differs := t.compare(ctx, file, older, newer)
		// A Release needn't give the hashes of its lists, and apt does without one.
		if folder, name := path.Split(file); !differs && (name == "Release" || name == "InRelease" && entry.Kind == manifest.File) {
			_, differs = t.compare(ctx, folder, older, newer)
		}
		return differs
	}}
}

// compare returns what a path leads to in one version, and reports whether that may differ in another.
func (t *treeHandler) compare(ctx context.Context, file string, one, other uint64) (_ manifest.Entry, differs bool) {
	a, errA := t.entryIn(ctx, one, file)
	b, errB := t.entryIn(ctx, other, file)
	return a, errA != nil || errB != nil || a.Kind != b.Kind || a.Sum != b.Sum || a.Kind == manifest.Dir && a.Tree != b.Tree
}

// compareAll reports whether any file that one version has, of those in a folder whose paths begin alike, may differ in another.
func (t *treeHandler) compareAll(ctx context.Context, start string, one, other uint64) bool {
	name, prefix := path.Split(start)
	root, errRoot := t.offer.root(ctx, one)
	folder, err := t.entryIn(ctx, one, name)
	if errRoot != nil || err != nil || folder.Kind != manifest.Dir {
		return true
	}
	differsAt := func(file string) bool { _, differs := t.compare(ctx, file, one, other); return differs }
	seen := 0
	for entry, err := range t.manifests.Tree(root).List(serve.ForVersion(ctx, one), folder, prefix) {
		if err == nil && !strings.HasPrefix(entry.Name, prefix) {
			break
		}
		if seen++; err != nil || seen > mostCompared || entry.Kind != manifest.Dir && differsAt(name+entry.Name) {
			return true
		}
	}
	return prefix != "" && differsAt(start)
}

func (t *treeHandler) entryIn(ctx context.Context, version uint64, file string) (manifest.Entry, error) {
	root, err := t.offer.root(ctx, version)
	if err != nil {
		return manifest.Entry{}, err
	}
	return t.manifests.Find(ctx, root, file)
}

// answer delivers a file, and tells any visit of an answer that takes long or fails. Neither is a silence.
func (t *treeHandler) answer(r *request, from source) (err error) {
	key, file := r.key, r.path
	sending, stop := context.WithCancel(context.Background())
	var renewing sync.WaitGroup
	renewing.Add(1)
	long := time.AfterFunc(visit.Moment/2, func() {
		defer renewing.Done()
		for again := true; again; again = delay.For(sending, visit.Linger/2) {
			t.post(key, func(v visit.Visit) visit.Visit { return v.Sending(file, time.Now()) })
		}
	})
	whole := false // as it stays if the answer is cut off by a panic
	defer func() {
		stop()
		wasLong := !long.Stop()
		if wasLong {
			renewing.Wait()
		}
		if wasLong || !whole {
			t.noteSent(r, whole)
		}
		if sent := r.Sent(); sent >= visit.SlowestLink && r.isProxied() && !r.isDownload() {
			t.post(key, func(v visit.Visit) visit.Visit { return v.Proxied(sent, time.Now()) })
		}
	}()
	err = t.files.deliver(r, from)
	whole = err == nil || from.entry.Kind == manifest.Absent
	return err
}

// noteDownload tells a visit of a write-once file that was given outside it, since a list of hashes may follow. It doesn't wait for the peers.
func (t *treeHandler) noteDownload(r *request, from source) {
	if from.entry.Kind != manifest.File || r.isHead() {
		return
	}
	ctx, asked := context.Background(), visit.Request{Path: r.path, Role: visit.File}
	t.group.Post(r.key, func(v visit.Visit, newest uint64) visit.Visit {
		v = v.Ask(asked, t.offerOf(ctx, newest), time.Now())
		if v.Version < from.root.Version {
			ctx, cancel := context.WithTimeout(ctx, compareWithin)
			defer cancel()
			if had, err := t.entryIn(ctx, v.Version, asked.Path); err == nil && had.Sum != from.entry.Sum { // a file that is new has hashes that are new
				return v.MovedTo(from.root.Version)
			}
		}
		return v
	})
}

func (t *treeHandler) noteSent(r *request, whole bool) {
	file := r.path
	t.post(r.key, func(v visit.Visit) visit.Visit { return v.Sent(file, whole, time.Now()) })
}

// post changes a visit that lasts, and doesn't wait. Without a majority the visit's next index fails anyway.
func (t *treeHandler) post(key peers.Key, change func(visit.Visit) visit.Visit) {
	if t.group.Peek(key).Lasts(time.Now()) {
		t.group.Post(key, func(v visit.Visit, _ uint64) visit.Visit { return change(v) })
	}
}
