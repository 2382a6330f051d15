package origin_test

import (
	"bufio"
	"bytes"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/shred"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/testutil/testcluster"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

// A tap is a lane at an origin node. It is opened again when it breaks.
type tap struct {
	mu     sync.Mutex
	note   trust.SignedBundle
	shreds *shred.Set
}

func newTap(t *testing.T, c *cluster, n *testcluster.Node, asked wire.Subscription) *tap {
	p := new(tap)
	chain := testrepo.Must(c.Repo.Chain())
	take := func(kind wire.FrameKind, body []byte) (err error) {
		p.mu.Lock()
		defer p.mu.Unlock()
		switch kind {
		case wire.FrameNote:
			p.note, err = chain.OpenBundle(body)
			p.shreds = shred.NewSet(int(p.note.Size), p.note.Shreds)
		case wire.FrameShred:
			_, _, err = p.shreds.Add(body)
		}
		return err
	}
	var running sync.WaitGroup
	running.Go(func() {
		for ; t.Context().Err() == nil; time.Sleep(100 * time.Millisecond) {
			_ = n.Reader().Shreds(t.Context(), asked, take)
		}
	})
	t.Cleanup(running.Wait)
	return p
}

// last returns the last bundle's note, and the records that have come of it in order.
func (p *tap) last() (note string, records []string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	var content []byte
	for len(content) < int(p.note.Size) {
		data, _ := p.shreds.From(len(content))
		if data == nil {
			break
		}
		content = append(content, data...)
	}
	for in := bufio.NewReader(bytes.NewReader(content)); ; {
		record, err := object.ReadRecord(in)
		if err != nil {
			return string(p.note.Note), records
		}
		records = append(records, string(record.Data))
	}
}

func TestAllNodesBundleAlikeAndOnlyWhatMirrorsCouldNotHave(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		c.Publish(files{"f": "published"})
		client := c.Client(c.AdminKey)
		spread := stageFiles(t, client, "spread", files{"s": "spread"})
		secret := stageFiles(t, client, "secret", files{"e": "under embargo"})
		testrepo.Must(control.SpreadStage.Do(t.Context(), client, spread))
		time.Sleep(time.Second) // for every node to have version 1
		var taps []*tap
		for _, n := range c.Nodes {
			taps = append(taps, newTap(t, c, n, wire.Subscription{ID: 1, Slots: shred.AllSlots}))
		}
		want := func(records ...string) {
			t.Helper()
			time.Sleep(6 * time.Second) // a round of housekeeping
			first, _ := taps[0].last()
			for i, p := range taps {
				if note, got := p.last(); note != first || !slices.Equal(got, records) {
					t.Errorf("node %d pushed %q, want %q; its note is\n%s\nand the first node's\n%s", i, got, records, note, first)
				}
			}
		}
		want()

		testrepo.Must(change{Request: request{FromStage: spread}, Files: files{"index": "index"}}.Send(t.Context(), client))
		want("index")
		testrepo.Must(landStage(t, client, secret))
		want("under embargo")
		c.Publish(files{"copy": "published", "new": "new"})
		want("new")
	})
}

func TestATakedownEndsTheBundlesBeforeIt(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		c.Publish(files{"f": "published"})
		node := c.Nodes[0]
		before := newTap(t, c, node, wire.Subscription{ID: 1})
		after := newTap(t, c, node, wire.Subscription{ID: 2})
		time.Sleep(time.Second)
		version := c.Publish(files{"bad": "malware"})
		askFor := func(id uint64, p *tap) []string {
			time.Sleep(time.Second)
			check(t, node.Reader().AskForShreds(t.Context(), wire.Ask{Subscription: id, Version: version, More: []int{0, 9999}}))
			time.Sleep(time.Second)
			_, got := p.last()
			return got
		}
		if got := askFor(1, before); !slices.Equal(got, []string{"malware"}) {
			t.Fatalf("before the order it gave %q", got)
		}
		testrepo.Must(c.Admin.TakeDown(t.Context(), control.Takedown{Path: "bad", Reason: "malware"}))
		if got := askFor(2, after); len(got) > 0 {
			t.Errorf("after the order it gave %q", got)
		}
	})
}
