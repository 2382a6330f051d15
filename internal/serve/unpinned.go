package serve

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/harborline/slipway/internal/format/filename"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/wire"
)

// The unpinnedHandler chooses a version for a URL that names none.
type unpinnedHandler struct {
	store    Store
	versions *versionGate
	reader   *storeReader
	limits   *limits
	files    *fileHandler
	visits   *lru.Cache[object.ID, visit]
}

func newUnpinnedHandler(f *fileHandler) *unpinnedHandler {
	visits, _ := lru.New[object.ID, visit](maxVisits) // fails only for a size below 1
	return &unpinnedHandler{store: f.store, versions: f.versions, reader: f.reader, limits: f.limits, files: f, visits: visits}
}

// A visit is a run of requests on one client's connection. It reads one version,
// so that a tool's indexes match the signed file that lists them.
type visit struct {
	version     uint64
	first       object.ID // the hash of its first path; asking for that again begins a new visit
	began, last time.Time
}

const (
	// visitPause is the longest pause in a visit, in which apt checks a signature.
	visitPause = 15 * time.Second
	// visitLength bounds how stale a proxy's ever-busy connection can be.
	visitLength = 10 * time.Minute
	maxVisits   = 4096
)

// headerConnection lets a proxy name the client's connection.
const headerConnection = "Slipway-Connection"

// visitKey names a client's connection in a fixed number of bytes.
func visitKey(w *reply, r *http.Request) object.ID {
	connection := r.Header.Get(headerConnection)
	if connection == "" && w.conn != nil {
		connection = "direct " + strconv.FormatUint(w.conn.Number, 10) // an address and port come round again
	}
	return object.Sum([]byte(w.client.String() + " " + connection))
}

// readUnpinned answers from the visit's version, or else from the one that [unpinnedHandler.lookBack] chooses.
func (u *unpinnedHandler) readUnpinned(w *reply, r *http.Request, path string) error {
	if err := checkPathLength(path); err != nil {
		return err
	}
	newest, release, err := u.versions.acquireForStockClient(r.Context())
	if err != nil {
		return err
	}
	defer release()

	key := visitKey(w, r)
	pathSum := object.Sum([]byte(path))
	v, ok := u.visits.Get(key)
	if !ok || v.first == pathSum || w.asked.Sub(v.last) > visitPause || w.asked.Sub(v.began) > visitLength {
		v = visit{version: newest.Version, first: pathSum, began: w.asked}
	}
	defer func() {
		v.last = time.Now()
		u.visits.Add(key, v)
	}()

	version := v.version
	if held, err := u.hasPath(r.Context(), version, path); err != nil {
		return err
	} else if !held {
		if version, err = u.lookBack(r.Context(), newest.Version, path); err != nil {
			return err
		}
	}
	root, release, err := u.versions.acquire(version)
	if err != nil {
		return unavailable{err} // it has expired this very moment
	}
	defer release()
	if err := u.checkResume(r, root, newest.Version, path); err != nil {
		return err
	}
	if err := u.files.checkLostRelease(r, root, path); err != nil {
		return err
	}
	w.Header().Set(wire.HeaderVersion, strconv.FormatUint(version, 10))
	w.Header().Set("Cache-Control", "no-cache")
	w.releaseVersion = release
	return u.files.sendPath(w, r, root, path)
}

// entryIn returns what a path leads to in a version, which is absent if the
// server no longer has the version.
func (u *unpinnedHandler) entryIn(ctx context.Context, version uint64, path string) (manifest.Entry, error) {
	root, release, err := u.versions.acquireHeld(version)
	if _, gone := errors.AsType[refusal](err); gone {
		return manifest.Entry{}, nil
	} else if err != nil {
		return manifest.Entry{}, err
	}
	defer release()
	return u.reader.find(ctx, root, path)
}

func (u *unpinnedHandler) hasPath(ctx context.Context, version uint64, path string) (bool, error) {
	entry, err := u.entryIn(ctx, version, path)
	return entry.Kind != manifest.Absent && u.versions.offersFiles(version), err
}

// lookBack returns the newest retained version that has a file which an old index may name, or
// else the newest of all. Any other deleted file could be an index itself, and keep a tool on old packages.
func (u *unpinnedHandler) lookBack(ctx context.Context, newest uint64, path string) (uint64, error) {
	if !filename.IsVersioned(path) {
		return newest, nil
	}
	version, err := u.findOther(ctx, newest, path, object.ID{})
	return cmp.Or(version, newest), err
}

// findOther returns the newest retained version in which a path is a file that hasn't
// a given hash, or 0. Stock tools keep asking the same, so it remembers up to which
// version it has searched in vain.
func (u *unpinnedHandler) findOther(ctx context.Context, newest uint64, path string, sum object.ID) (uint64, error) {
	key := keyOf(object.Sum(append(sum[:], path...)), keptSearched)
	var searched uint64
	if kept, ok := u.reader.cache.get(key); ok {
		searched = binary.LittleEndian.Uint64(kept)
	}
	if searched >= newest {
		return 0, nil
	}
	release, err := u.limits.acquireScan(ctx)
	if err != nil {
		return 0, err
	}
	defer release()
	for _, version := range slices.Backward(u.store.VersionNumbers()) {
		// A version that a key list has voided supplies no file, but a download may have begun in it.
		if version > newest || u.versions.onlyTagged(version) || (sum.IsZero() && !u.versions.offersFiles(version)) {
			continue
		}
		if version <= searched {
			break
		}
		entry, err := u.entryIn(ctx, version, path)
		if err != nil {
			return version, err
		}
		if entry.Kind == manifest.File && entry.Sum != sum {
			return version, nil
		}
	}
	u.reader.cache.put(key, binary.LittleEndian.AppendUint64(nil, newest))
	return 0, nil
}

var errChanged = refusal{http.StatusPreconditionFailed, "this file has changed, so a resumed download could mix versions: fetch it whole"}

// ResumesBlindly reports whether a request resumes a file without saying which content it began with.
func ResumesBlindly(r *http.Request) bool {
	span := r.Header.Get("Range")
	fromStart := span == "" || (strings.HasPrefix(span, "bytes=0-") && !strings.Contains(span, ","))
	return !fromStart && r.Header["If-Range"] == nil && r.Header["If-Match"] == nil
}

// checkResume refuses a blind resume when any retained version has other content at that path.
func (u *unpinnedHandler) checkResume(r *http.Request, root trust.SignedRoot, newest uint64, path string) error {
	if !ResumesBlindly(r) {
		return nil
	}
	file, err := u.entryIn(r.Context(), root.Version, path)
	if err != nil {
		return err
	}
	if file.Kind != manifest.File {
		return nil
	}
	other, err := u.findOther(r.Context(), newest, path, file.Sum)
	if err != nil {
		return err
	}
	if other != 0 {
		return errChanged
	}
	return nil
}
