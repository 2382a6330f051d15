package control

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
)

// Two kinds of node can pass for the origin: one that was removed, which the other nodes give away
// (confirm.go), and one that a recovery left behind, which its key list stops (inquiry.go).
// Every call that changes or uploads anything rules both out first.

// changingCalls change the repository, or copy it for good. Publishing, settling and tagging have methods of their own.
var changingCalls = []string{
	string(SpreadStage), string(DropStage), string(ResumeStage), string(OpenStage), string(ReadInventory), string(Tag), string(Settle),
	string(AddGrant), string(AddGrant2), string(Revoke), string(RevokeKey), string(Rotate),
	string(TakeDown), string(LiftTakedown), string(DeclareImmutable), string(AddMember), string(RemoveMember), string(Countersign),
}

// uploadingCalls disclose content, or its hashes.
var uploadingCalls = []string{uploadPath, missingPath, unpublishedPath, leafHintsPath, string(Rebuild)}

// vettingLife is how long a node is taken for the leader before the others are asked again.
const vettingLife = 10 * time.Second

// A vetting is a confirmed leader, with what it then said of itself.
type vetting struct {
	node    string
	at      time.Time
	epoch   uint64
	doubt   *Doubt
	ownWord bool // see [vote]
}

// guard runs send, which makes the call at path, with the checks that such a call needs.
func (c *Client) guard(try *attempt, path string, send func() error) error {
	call, query, _ := strings.Cut(path, "?")
	if call == string(Rotate) { // which hands over a secret
		leader, err := c.vet(try)
		if err != nil {
			return err
		}
		if leader.ownWord {
			return c.unconfirmed(errors.New("only that node says so"))
		}
	}
	switch {
	case slices.Contains(changingCalls, call):
		return c.change(try, heedAll, send)
	case slices.Contains(uploadingCalls, call):
		if _, err := c.vet(try); err != nil {
			return err
		}
		err := send()
		if err == nil || call != missingPath {
			fields, _ := url.ParseQuery(query) // this package wrote it
			c.noteUpload(fields.Get("id"), try.node)
		}
		return err
	}
	return send()
}

// A heed returns the doubt that a call must look into before it goes on, or nil.
type heed func(*Doubt) *Doubt

func heedAll(doubt *Doubt) *Doubt { return doubt }

// heedUnexcused is for a call that makes a version or a revision, since a recovered origin gets that back from the nodes that it left behind.
func heedUnexcused(doubt *Doubt) *Doubt {
	if doubt != nil && doubt.Excused {
		return nil
	}
	return doubt
}

// change runs send only on the true origin. If the reply shows that the node may
// have ceased to be that, it returns a [RetryError] in its place.
func (c *Client) change(try *attempt, heeded heed, send func() error) error {
	if err := c.requireTrueOrigin(try, heeded); err != nil {
		return err
	}
	before := c.news.newest()
	err := send()
	if _, again := errors.AsType[*RetryError](err); again {
		return err
	}
	if !c.news.await(try, heeded(try.doubt), untilEnded) || c.news.newest() != before {
		return &RetryError{Reason: "a recovery may have left this node behind", Proposed: true}
	}
	return err
}

// FindTrueOrigin returns once the client's calls go to the true origin. It is for reads on which a change will be based.
func (c *Client) FindTrueOrigin(ctx context.Context) error {
	if _, err := c.begin(ctx, Opening{}); errors.Is(err, fail.ErrUnavailable) { // one that has stopped publishing still takes other changes
		return err
	}
	return c.newLeaderSearch(string(Leads)).retry(ctx, func(try *attempt) error { return c.requireTrueOrigin(try, heedAll) })
}

// requireTrueOrigin is vet that also hears out the servers which the leader misses.
func (c *Client) requireTrueOrigin(try *attempt, heeded heed) error {
	leader, err := c.vet(try)
	if err != nil {
		return err
	}
	if !c.news.await(try, heeded(leader.doubt), untilOverdue) {
		return &RetryError{Reason: "the servers that might know of a recovery have not had their time"}
	}
	return c.fenceIfBehind(try, leader.epoch)
}

// vet returns a [RetryError] unless the attempt's node is the leader, by all that is known without waiting for absent members.
func (c *Client) vet(try *attempt) (*vetting, error) {
	if err := c.vetting.Acquire(try.ctx, 1); err != nil { // one poll serves all of an upload's connections
		return nil, &RetryError{Reason: "the other origin nodes have yet to confirm the leader"}
	}
	defer c.vetting.Release(1)
	if last := c.vetted.Load(); last != nil && last.node == try.node && time.Since(last.at) < vettingLife {
		return last, nil
	}
	named, err := c.confirm(try)
	if err != nil {
		return nil, err
	}
	if said := c.canvass.latest(try.node); said.isRecent() && said.leadership != nil {
		return c.accept(try, named, said.leadership.Epoch, said.doubt)
	}
	var reply Leadership
	if err := try.post(string(Leads), noFields(), &reply); err != nil {
		return nil, err
	}
	return c.accept(try, named, reply.Epoch, try.doubt)
}

// accept ends the vetting of a confirmed leader, and begins to look into its doubt.
func (c *Client) accept(try *attempt, named *vote, epoch uint64, doubt *Doubt) (*vetting, error) {
	if err := c.fenceIfBehind(try, epoch); err != nil {
		return nil, err
	}
	c.news.inquire(try, doubt)
	leader := &vetting{node: try.node, at: time.Now(), epoch: epoch, doubt: doubt, ownWord: named.ownWord}
	c.vetted.Store(leader)
	return leader, nil
}

// fenceIfBehind shows a node the proof of a recovery after its epoch, if there is one, and returns a [RetryError] if that stops it.
func (c *Client) fenceIfBehind(try *attempt, epoch uint64) error {
	known := c.news.newest()
	if known == nil || known.Epoch() <= epoch {
		return nil
	}
	proof, err := json.Marshal(known.note)
	if err != nil {
		return err
	}
	if err := try.post(string(Fence), bytes.NewReader(proof), &None{}); err != nil {
		return err
	}
	return try.post(string(Leads), noFields(), &Leadership{})
}
