package origin_test

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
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

// A tap is a lane at an origin node, which keeps all that it is sent. It is opened again when it breaks.
type tap struct {
	mu     sync.Mutex
	raw    []byte
	notes  []trust.SignedBundle
	shreds map[uint64]*shred.Set // by bundle
}

func newTap(t *testing.T, c *cluster, n *testcluster.Node, asked wire.Subscription) *tap {
	p := &tap{shreds: map[uint64]*shred.Set{}}
	chain := testrepo.Must(c.Repo.Chain())
	take := func(kind wire.FrameKind, body []byte) (err error) {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.raw = append(p.raw, body...)
		switch kind {
		case wire.FrameNote:
			note := testrepo.Must(chain.OpenBundle(body))
			if p.notes = append(p.notes, note); p.shreds[note.ID()] == nil {
				p.shreds[note.ID()] = shred.NewSet(int(note.Size), note.Shreds)
			}
		case wire.FrameShred:
			_, _, err = p.shreds[p.notes[len(p.notes)-1].ID()].Add(body)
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

// tapAll taps every node, once they all have the head.
func tapAll(t *testing.T, c *cluster) (taps []*tap) {
	time.Sleep(time.Second)
	for _, n := range c.Nodes {
		taps = append(taps, newTap(t, c, n, wire.Subscription{ID: 1, Slots: shred.AllSlots}))
	}
	time.Sleep(time.Second)
	return taps
}

func (p *tap) heard() []trust.SignedBundle {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.Clone(p.notes)
}

// open returns what a note's key makes of the start of a bundle that has come.
func (p *tap) open(b trust.Bundle, with trust.Bundle) (content []byte) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for len(content) < int(b.Size) {
		data, _ := p.shreds[b.ID()].From(len(content))
		if data == nil {
			break
		}
		content = append(content, data...)
	}
	with.Cipher().XORKeyStream(content, content)
	return content
}

// last returns the last bundle's note, and the records that have come of it in order.
func (p *tap) last() (note trust.Bundle, records []string) {
	notes := p.heard()
	if len(notes) == 0 {
		return note, nil
	}
	note = notes[len(notes)-1].Bundle
	for in := bufio.NewReader(bytes.NewReader(p.open(note, note))); ; {
		record, err := object.ReadRecord(in)
		if err != nil {
			return note, records
		}
		records = append(records, string(record.Data))
	}
}

// discloses reports whether some bytes have come, in the clear or under any key that has.
func (p *tap) discloses(secret string) bool {
	notes := p.heard()
	for _, b := range notes {
		for _, key := range notes {
			if bytes.Contains(p.open(b.Bundle, key.Bundle), []byte(secret)) {
				return true
			}
		}
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	return bytes.Contains(p.raw, []byte(secret))
}

func TestAllNodesBundleAlikeAndOnlyWhatMirrorsCouldNotHave(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		c.Publish(files{"f": "published"})
		client := c.Client(c.AdminKey)
		spread := stageFiles(t, client, "spread", files{"s": "spread"})
		secret := stageFiles(t, client, "secret", files{"e": "under embargo"})
		testrepo.Must(control.SpreadStage.Do(t.Context(), client, spread))
		taps := tapAll(t, c)
		want := func(records ...string) {
			t.Helper()
			time.Sleep(6 * time.Second) // a round of housekeeping
			first, _ := taps[0].last()
			for i, p := range taps {
				if note, got := p.last(); note != first || !slices.Equal(got, records) {
					t.Errorf("node %d pushed %q, want %q; its note is\n%v\nand the first node's\n%v", i, got, records, note, first)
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
		c.Publish(files{"bad": "malware"})
		askFor := func(id uint64, p *tap) []string {
			time.Sleep(time.Second)
			note, _ := p.last()
			check(t, node.Reader().AskForShreds(t.Context(), wire.Ask{Subscription: id, Bundle: note.ID(), More: []int{0, 9999}}))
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

// beginSlowCommit sends a change that the followers take ten seconds to copy, and returns once the leader has pushed it.
func beginSlowCommit(ctx context.Context, t *testing.T, c *cluster, slow files) (taps []*tap, outcome <-chan error) {
	taps = tapAll(t, c)
	leader := c.Leader()
	for _, n := range c.Nodes {
		if n != leader {
			n.ThrottleAll(100_000)
		}
	}
	ended := make(chan error, 1)
	go func() {
		_, err := change{Files: slow}.Send(ctx, c.Client(c.AdminKey))
		ended <- err
	}()
	time.Sleep(time.Second)
	p := taps[slices.Index(c.Nodes, leader)]
	if note, _ := p.last(); !note.IsSealed() || note.Size < 500_000 || len(p.open(note, note)) < int(note.Size) {
		t.Fatalf("during the commit the leader pushed %+v", note)
	}
	return taps, ended
}

func wantSecret(t *testing.T, taps []*tap, secrets ...string) {
	t.Helper()
	for i, p := range taps {
		for _, secret := range secrets {
			if p.discloses(secret) {
				t.Errorf("node %d disclosed %.20q", i, secret)
			}
		}
	}
}

func TestAPublishSpreadsDuringItsCommitAndOnlyItsKeyFollows(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		c.Publish(files{"f": "published"})
		content := noise(1, 600_000)
		taps, outcome := beginSlowCommit(t.Context(), t, c, files{"new": content})
		wantSecret(t, taps, content[:32])
		check(t, <-outcome)
		time.Sleep(10 * time.Second)
		for i, p := range taps {
			if !p.discloses(content[:32]) || len(p.shreds) != 1 {
				t.Errorf("node %d pushed %d bundles, or no key", i, len(p.shreds))
			}
		}
	})
}

func TestAPublishThatDoesNotLandDisclosesNothing(t *testing.T) {
	const path = "embargoed-name"
	shared, secret := noise(1, 50_000), noise(2, 900_000)
	for name, thwart := range map[string]func(c *cluster, killPublisher func()){
		// The rival takes its version's number, and has some of the same bytes.
		"it conflicts": func(c *cluster, _ func()) { c.Publish(files{"a": shared}) },
		"its leader and publisher are lost": func(c *cluster, killPublisher func()) {
			leader := c.Leader()
			leader.Stop()
			killPublisher()
			time.Sleep(time.Minute)
			leader.Start()
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 3, func(t *testing.T, c *cluster) {
				c.Publish(files{"f": "published"})
				publishing, killPublisher := context.WithCancel(t.Context())
				defer killPublisher()
				taps, outcome := beginSlowCommit(publishing, t, c, files{"a": shared + "!", "b": shared, path: secret})
				thwart(c, killPublisher)
				if err := <-outcome; err == nil {
					t.Fatal("it landed")
				}
				time.Sleep(time.Minute)
				c.Publish(files{"later": "a later version"})
				time.Sleep(time.Minute)
				if !taps[0].discloses("a later version") {
					t.Error("the tap heard nothing of a later version")
				}
				wantSecret(t, taps, path, secret[:32], secret[len(secret)-32:])
			})
		})
	}
}

func TestNothingIsPushedOfADryRunOrAStage(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		c.Publish(files{"f": "published"})
		taps, client := tapAll(t, c), c.Client(c.AdminKey)
		for i, size := range []int{100, 900_000} {
			testrepo.Must(change{Request: request{DryRun: true}, Files: files{"dry": noise(1, size)}}.Send(t.Context(), client))
			stageFiles(t, client, fmt.Sprint("stage-", i), files{"staged": noise(2, size)})
		}
		time.Sleep(time.Minute)
		for i, p := range taps {
			if notes := p.heard(); len(notes) > 0 {
				t.Errorf("node %d pushed %+v", i, notes[0].Bundle)
			}
		}
	})
}

func TestOnlyTheLeaderSendsTheLeaderSlotsUnasked(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		c.Publish(files{"f": "one"})
		taps := map[*testcluster.Node]*tap{}
		for _, n := range c.Nodes {
			taps[n] = newTap(t, c, n, wire.Subscription{ID: 1, LeaderSlots: shred.AllSlots})
		}
		for _, content := range []string{"under the first leader", "under the next"} {
			time.Sleep(5 * time.Second)
			version := c.Publish(files{"f": content})
			time.Sleep(time.Second)
			leader := c.Leader()
			for n, p := range taps {
				if note, records := p.last(); note.Version != version || slices.Contains(records, content) != (n == leader) {
					t.Errorf("%s, a node whose leading is %v told of version %d and sent %q", content, n == leader, note.Version, records)
				}
			}
			heal := c.Isolate(leader)
			time.Sleep(5 * time.Second)
			heal()
		}
	})
}
