package serve

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/wire"
)

// received is the objects that a client has been sent.
type received map[object.ID]object.Object

func (r received) add(rec object.Record) (err error) {
	r[rec.ID], err = rec.Verify()
	return err
}

func (r received) Get(_ context.Context, id object.ID) (object.Object, error) {
	if o, ok := r[id]; ok {
		return o, nil
	}
	return object.Object{}, fmt.Errorf("%s was never sent", id)
}

func TestSignedDocumentsComeBackAsSigned(t *testing.T) {
	s, ctx := newSite(t), t.Context()
	if _, err := s.client.Head(ctx, false); !errors.Is(err, fail.ErrUnavailable) || !strings.Contains(err.Error(), "no version") {
		t.Errorf("with no version: %v", err)
	}
	root := s.publish(files{"a": "1"}, "<b>ünïcode\u2028\n")
	now := time.Now().Truncate(time.Second)
	beat := must(s.signer.SignHeartbeat(trust.Heartbeat{Repository: "harborline", Version: 1, KeySeq: 1, Time: now}))
	list := must(s.signer.SignMirrors(trust.MirrorList{Repository: "harborline", Time: now, Origins: []string{s.url}}))
	check(errors.Join(s.board.PostHeartbeat(beat), s.board.PostMirrors(list)))
	head := must(s.client.Head(ctx, false))
	for i, pair := range [][2][]byte{
		{head.Root, root.Note}, {head.Heartbeat, beat}, {must(s.client.Root(ctx, 1)), root.Note}, {[]byte(s.want(s.do("GET /heartbeat"), 200).body), beat},
		{must(s.client.Mirrors(ctx)), list}, {must(s.client.KeyList(ctx, head.KeySeq)), s.board.Chain().Note(1)},
	} {
		if !slices.Equal(pair[0], pair[1]) {
			t.Errorf("document %d: got %q, want %q", i, pair[0], pair[1])
		}
	}
	if !head.MirrorsAt.Equal(now) {
		t.Errorf("the mirror list's time is %v", head.MirrorsAt)
	}
}

func TestAnAnnouncementCarriesTheNewNodes(t *testing.T) {
	s, ctx := newSite(t), t.Context()
	old := s.publish(files{"a/b/c": "1", "d/e": "2", "index": indexText(5000)})
	announced := make(chan wire.Announcement)
	go func() { announced <- must(s.client.Watch(ctx, wire.Watch{After: 1, Nodes: true})) }()
	root := s.publish(files{"a/b/c": "3", "index": indexText(5001)})
	a := <-announced
	var got, want []object.ID
	for _, rec := range a.Nodes {
		got = append(got, must(rec.Verify()).ID)
	}
	for id, err := range manifest.NewNodes(ctx, s.store.Nodes(), old.Tree, root.Tree) {
		want = append(want, must(id, err))
	}
	if !slices.Equal(a.Root, root.Note) || a.Whole != 2 || len(want) < 4 || !slices.Equal(got, want) {
		t.Errorf("got whole %d and nodes %v, want %v", a.Whole, got, want)
	}
	if a := must(s.client.Watch(ctx, wire.Watch{After: 1})); a.Nodes != nil || a.Root == nil {
		t.Errorf("a watcher of roots got %+v", a)
	}
}

func TestObjectsAreRelayedAsTheyArrive(t *testing.T) {
	s := newSite(t)
	var objects []object.Object
	var ids []object.ID
	for i := range 3 {
		objects = append(objects, object.New(fmt.Append(nil, "object ", i)))
		ids = append(ids, objects[i].ID)
	}
	// Each is put only once the one after it has been received, so the request
	// finishes only if none waits behind another, or in a buffer.
	check(s.put(objects[2]))
	var order []int
	check(s.client.Objects(t.Context(), ids, wire.MaxWait, func(rec object.Record) error {
		i := slices.Index(ids, must(rec.Verify()).ID)
		if order = append(order, i); i > 0 {
			return s.put(objects[i-1])
		}
		return nil
	}))
	if !slices.Equal(order, []int{2, 1, 0}) {
		t.Errorf("got %v", order)
	}
}

func TestEveryIDIsAnsweredOnce(t *testing.T) {
	s := newSite(t, func(c *Config) { c.MaxConnections = 8 }) // so that few may be awaited
	held := object.New([]byte("held"))
	check(s.put(held))
	ids := []object.ID{held.ID, held.ID}
	for i := range wire.MaxBatch {
		ids = append(ids, object.Sum(fmt.Append(nil, i)))
	}
	for _, wait := range []time.Duration{0, time.Millisecond} {
		codecs := map[object.Codec]int{}
		check(s.client.Objects(t.Context(), ids, wait, func(rec object.Record) error { codecs[rec.Codec]++; return nil }))
		if codecs[object.Raw] != 2 || codecs[object.Missing] != wire.MaxBatch {
			t.Errorf("waiting %v: got %v", wait, codecs)
		}
	}
}

func TestOneLookupProvesItsPaths(t *testing.T) {
	s, ctx := newSite(t), t.Context()
	tree := files{"index": indexText(40000), "link": "-> wide", "unrelated/f": "x"}
	for i := range 3000 {
		tree[fmt.Sprint("wide/", i)] = "same"
	}
	root := s.publish(tree)
	got := received{}
	lookup := wire.Lookup{Version: 1, Tree: root.Tree, Paths: []string{"link/17", "wide/absent", "index"}}
	check(s.client.Lookup(ctx, lookup, got.add))

	proven := manifest.Tree{Nodes: manifest.NewCache(got, 1<<20), Root: root.Tree}
	if _, e, err := proven.Resolve(ctx, "link/17"); err != nil || e.Size != 4 {
		t.Errorf("got %+v, %v", e, err)
	}
	if _, _, err := proven.Resolve(ctx, "wide/absent"); !errors.Is(err, fail.ErrNotFound) {
		t.Errorf("got %v", err)
	}
	for chunk, err := range manifest.Chunks(ctx, proven.Nodes, must(proven.Lookup(ctx, "index")), 0) {
		must(chunk, err)
	}
	if _, err := proven.Lookup(ctx, "unrelated/f"); err == nil {
		t.Error("the reply held nodes that no path needs")
	}

	for id := range got {
		lookup.Have = append(lookup.Have, id)
	}
	again := received{}
	if check(s.client.Lookup(ctx, lookup, again.add)); len(again) > 0 {
		t.Errorf("%d nodes that the client has were sent again", len(again))
	}
}

func TestBadRequestsAreRefused(t *testing.T) {
	s := newSite(t)
	for _, test := range []struct {
		path, body string
		code       int
	}{
		{"/objects", "short", 400},
		{"/objects?wait=-1s", "", 400},
		{"/objects", strings.Repeat("x", (wire.MaxBatch+1)*wire.IDSize), 413},
		{"/lookup", "short", 400},
	} {
		s.want(send(must(http.NewRequest(http.MethodPost, s.url+test.path, strings.NewReader(test.body)))), test.code)
	}
	s.want(s.do("/head", "Slipway-Protocol: 2"), 400)
	s.want(s.do("/status", "Cookie: "+strings.Repeat("x", 64<<10)), 431)
}
