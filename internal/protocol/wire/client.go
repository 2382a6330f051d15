package wire

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/harborline/slipway/internal/format/object"
)

const maxFleetView = 16 << 20

// Client talks to one server. Its methods are safe for concurrent use.
//
// A failure Is fail.ErrUnavailable, except that a 404 Is fail.ErrNotFound, a
// 410 Is fail.ErrExpired and a reply that breaks the protocol Is
// fail.ErrCorrupt. Each is only this server's word. The error of a callback or
// of the context is returned as it is.
type Client struct {
	base   string
	http   *http.Client
	stall  time.Duration
	mirror bool
	moved  atomic.Pointer[string] // where base redirects to for good, if anywhere

	getOnlyUntil atomic.Pointer[time.Time]
	capped       chan struct{} // holds one
}

// NewClient returns a client for the server at baseURL, path prefix included.
// A nil hc means one shared client made by NewHTTPClient.
func NewClient(baseURL string, hc *http.Client) *Client {
	if hc == nil {
		hc = sharedHTTPClient()
	}
	return &Client{base: strings.TrimRight(baseURL, "/"), http: hc, stall: stallTimeout, capped: make(chan struct{}, 1)}
}

// String returns the server's base URL.
func (c *Client) String() string { return c.base }

// Head returns the server's newest whole version. With fresh, an origin node
// first makes sure that it is the newest acknowledged one; a mirror refuses.
func (c *Client) Head(ctx context.Context, fresh bool) (Head, error) {
	return c.head(ctx, fresh, url.Values{})
}

// HeadWithPatch is [Client.Head] for a caller that will fetch the version, and so needs [Head.PatchNote].
func (c *Client) HeadWithPatch(ctx context.Context, fresh bool) (Head, error) {
	return c.head(ctx, fresh, url.Values{"patch": {""}})
}

// HeadAfter is a fresh [Client.Head] that an origin node gives only once the version of some second is final.
func (c *Client) HeadAfter(ctx context.Context, second time.Time) (Head, error) {
	return c.head(ctx, true, url.Values{"after": {strconv.FormatInt(second.Unix(), 10)}})
}

func (c *Client) head(ctx context.Context, fresh bool, query url.Values) (Head, error) {
	if fresh {
		query.Set("fresh", "")
	}
	req := request{path: PathHead, query: query, versioned: true}
	var head Head
	err := c.do(ctx, req, decodeJSON(&head, MaxDocument))
	return head, err
}

// CheckLatest fails unless the server offers a current version to readers that remember nothing.
func (c *Client) CheckLatest(ctx context.Context) error {
	_, err := c.document(ctx, "/latest")
	return err
}

// Status returns what the server says of itself.
func (c *Client) Status(ctx context.Context) (Status, error) {
	var status Status
	err := c.do(ctx, request{path: PathStatus, versioned: true}, decodeJSON(&status, MaxDocument))
	return status, err
}

// Fleet decodes into view an origin node's copy of the leader's view of the
// mirrors. The caller brings the type, a fleet.View, so that clients needn't
// import that package.
func (c *Client) Fleet(ctx context.Context, view any) error {
	return c.do(ctx, request{path: PathFleet, versioned: true}, decodeJSON(view, maxFleetView))
}

// Root returns a version's signed root. It counts as a read of that version,
// which extends its retention. A server without it returns ErrNotHeld.
func (c *Client) Root(ctx context.Context, version uint64) ([]byte, error) {
	return c.document(ctx, PathRoot+strconv.FormatUint(version, 10))
}

// Hold is [Client.Root] without the root, which is most of the reply.
func (c *Client) Hold(ctx context.Context, version uint64) error {
	return c.do(ctx, request{path: PathRoot + strconv.FormatUint(version, 10), head: true}, func(io.Reader) error { return nil })
}

// KeyList returns the signed key list numbered seq.
func (c *Client) KeyList(ctx context.Context, seq uint64) ([]byte, error) {
	return c.document(ctx, PathKeyList+strconv.FormatUint(seq, 10))
}

// Mirrors returns the server's newest signed mirror list.
func (c *Client) Mirrors(ctx context.Context) ([]byte, error) {
	return c.document(ctx, PathMirrors)
}

// Caches returns the signed cache list, which only an origin node gives.
func (c *Client) Caches(ctx context.Context) ([]byte, error) { return c.document(ctx, PathCaches) }

// Watch waits until the server has news for w, or w.Wait has passed.
func (c *Client) Watch(ctx context.Context, w Watch) (Announcement, error) {
	var a Announcement
	req := request{path: PathWatch, query: w.query(), silence: MaxWait, versioned: true}
	if w.Wait > 0 {
		req.silence = min(w.Wait, MaxWait)
	}
	err := c.do(ctx, req, func(body io.Reader) error {
		r := bufio.NewReader(io.LimitReader(body, MaxDocument+MaxAnnouncedBytes))
		line, err := r.ReadBytes('\n')
		if err != nil {
			return err
		}
		if err := json.Unmarshal(line, &a); err != nil {
			return err
		}
		if a.Patched && !w.Patch {
			return errors.New("a patch wasn't asked for")
		} else if a.Patched {
			a.Patch, err = io.ReadAll(io.LimitReader(r, MaxAnnouncedBytes))
			return err
		}
		return readRecords(r, MaxAnnouncedBytes, func(rec object.Record) error {
			a.Nodes = append(a.Nodes, rec)
			return nil
		})
	})
	return a, err
}

// Objects calls each exactly once for every id, with its record or one whose
// Codec is object.Missing. The record's data is valid only during the call.
// Without wait they come in order. With it, the server sends what it has, then the others as they reach
// it, and gives up on the rest when none has come for that long.
//
// From a server that takes only GET it gives the first id, and ErrGetOnly if there are more.
func (c *Client) Objects(ctx context.Context, ids []object.ID, wait time.Duration, each func(object.Record) error) error {
	for batch := range slices.Chunk(ids, MaxBatch) {
		req := request{path: PathObjects, query: c.relayQuery(ctx), body: appendIDs(nil, batch...), silence: min(wait, MaxWait), records: true, versioned: true, once: true}
		if wait > 0 {
			req.query.Set("wait", wait.String())
		}
		err := c.do(ctx, req, func(body io.Reader) error { return readBatch(body, batch, each) })
		if errors.Is(err, ErrGetOnly) {
			err = c.getFirst(ctx, batch, each)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// recordBuffer is the size of the buffer through which a batch is read.
const recordBuffer = 16 << 10

func readBatch(body io.Reader, ids []object.ID, each func(object.Record) error) error {
	owed := make(map[object.ID]int, len(ids))
	for _, id := range ids {
		owed[id]++
	}
	r := bufio.NewReaderSize(body, recordBuffer)
	take := func(rec object.Record) error {
		if owed[rec.ID] == 0 {
			return fmt.Errorf("object %s wasn't asked for", rec.ID)
		}
		owed[rec.ID]--
		if err := each(rec); err != nil {
			return callerError{err}
		}
		return nil
	}
	for range ids {
		if err := lendRecord(r, take); err != nil {
			return err
		}
	}
	return expectEnd(r)
}

// expectEnd reaches the end of a reply, which frees its connection for the next request.
func expectEnd(r *bufio.Reader) error {
	if _, err := r.ReadByte(); err == nil {
		return errors.New("sent more than was asked for")
	}
	return nil
}

// lendRecord reads one record for the length of a call. Only one that r doesn't
// hold whole takes a large buffer, so many requests at once need few of those.
func lendRecord(r *bufio.Reader, use func(object.Record) error) error {
	if _, err := r.Peek(1); err != nil {
		return err
	}
	ahead, _ := r.Peek(r.Buffered())
	if rec, rest, err := object.ParseRecord(ahead); err == nil {
		_, _ = r.Discard(len(ahead) - len(rest)) // it is buffered
		return use(rec)
	}
	buffer := object.BorrowBuffer()
	defer buffer.Return()
	rec, err := object.ReadRecordInto(r, buffer[:])
	if err != nil {
		return err
	}
	return use(rec)
}

// readRecords reads records to the end of r. Together they may take limit bytes.
func readRecords(r *bufio.Reader, limit int, each func(object.Record) error) error {
	for {
		rec, err := object.ReadRecord(r)
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		limit -= IDSize + len(rec.Data)
		if limit < 0 {
			return errors.New("too many manifest nodes")
		}
		if err := each(rec); err != nil {
			return callerError{err}
		}
	}
}

func (c *Client) document(ctx context.Context, path string) ([]byte, error) {
	return c.documentWithin(ctx, request{path: path}, MaxDocument)
}

func (c *Client) documentWithin(ctx context.Context, req request, limit int) (doc []byte, err error) {
	err = c.do(ctx, req, func(body io.Reader) (err error) {
		doc, err = io.ReadAll(io.LimitReader(body, int64(limit)+1))
		if len(doc) > limit {
			return errors.New("the document is too long")
		}
		return err
	})
	return doc, err
}

func decodeJSON(v any, limit int64) func(io.Reader) error {
	return func(body io.Reader) error {
		doc, err := io.ReadAll(io.LimitReader(body, limit))
		if err != nil {
			return err
		}
		return json.Unmarshal(doc, v)
	}
}
