package control

import (
	"context"
	"errors"
	"sync"

	"github.com/harborline/slipway/internal/base/fail"
)

// A removed node keeps a credential that an old repo.toml accepts, and whoever has its disk can
// have it say that it leads. It can't have the other nodes say so.

// Leadership is the leader's reply to [Leads].
type Leadership struct {
	Epoch uint64 `json:"epoch,omitempty"`
	// Recovered says that a recovery has left this node as the only voter. The other
	// nodes of a repo.toml from before that will never name it. KeyList is the proof.
	Recovered bool   `json:"recovered,omitempty"`
	KeyList   []byte `json:"key_list,omitempty"`
	// Joining counts the members that have no vote yet, and may never have been started.
	Joining int `json:"joining,omitempty"`
	// CutOff says why the leader can't tell whether a recovery has left it behind, if it can't.
	CutOff string `json:"cut_off,omitempty"`
}

// A vote is the leader that a node names, by its address, or its ID, or both. A
// client may know a node by another address than its peers do.
type vote struct {
	address, id string
	// These are a leader's own reasons why few others name it.
	recovered bool
	joining   int
	// ownWord is set by count if under half name this leader.
	ownWord bool
}

func (v vote) isBlank() bool { return v.address == "" && v.id == "" }

func (v vote) agrees(other vote) bool {
	if v.id != "" && other.id != "" { // a new member may have a removed one's address
		return v.id == other.id
	}
	return v.address != "" && v.address == other.address
}

// votes are what each node last said. One that has had its time and named nobody has a blank one.
type votes map[string]vote

// count returns the leader that most of the listed nodes name, or nil. Fewer will do once all have had their time
// and none has dissented: a recovered node alone, or half if the leader accounts for a node as still joining.
func (v votes) count(listed int, trustJoining bool) *vote {
	for _, leader := range v {
		var ayes, noes int
		for _, other := range v {
			if leader.agrees(other) {
				ayes++
			} else if !other.isBlank() {
				noes++
			}
		}
		unopposed := len(v) == listed && noes == 0
		restAreJoining := 2*ayes > listed-leader.joining && (trustJoining || 2*ayes == listed)
		if 2*ayes > listed || (unopposed && (leader.recovered || restAreJoining)) {
			leader.ownWord = 2*ayes < listed
			return &leader
		}
	}
	return nil
}

// TrustJoining has the client take an unopposed leader's word for how many nodes have yet to join. It is for the
// admin, whose repo.toml is the newest, and who must be able to remove such nodes again.
func (c *Client) TrustJoining() { c.trustJoining.Store(true) }

// confirm returns a [RetryError] if the origins name another leader than the attempt's node.
func (c *Client) confirm(try *attempt) (*vote, error) {
	if len(*c.origins.Load()) == 1 { // that node has named this one, or is it
		return &vote{address: try.node}, nil
	}
	leader, err := c.poll(try.ctx, try.node)
	if err != nil {
		return nil, err
	}
	if leader.agrees(c.voteFor(try.node)) {
		return leader, nil
	}
	c.turnTo(leader)
	return nil, &RetryError{Reason: errReplaced.Error()}
}

func (c *Client) unconfirmed(why error) error {
	return fail.As(fail.ErrUnavailable, "no majority of the %d origin nodes in repo.toml names one leader (%v): "+
		"start the others or, if the members have changed, use today's repo.toml", len(*c.origins.Load()), why)
}

// turnTo sends the client's next call to a leader, or has it look for one.
func (c *Client) turnTo(leader *vote) {
	if leader.address == "" {
		c.leader.Store(nil)
		return
	}
	c.leader.Store(&route{node: leader.address})
}

// poll asks all the origins at once, and returns as soon as most of them agree. So a silent one costs nothing.
// A node that has just named the likely leader need not be asked.
func (c *Client) poll(parent context.Context, likely string) (*vote, error) {
	origins := *c.origins.Load()
	ctx, done := context.WithTimeout(parent, c.scaled(c.timeout))
	defer done()
	search := c.newLeaderSearch(string(Leads))
	var mu sync.Mutex
	named := votes{}
	var leader *vote
	// A likely leader that has named itself is left alone, with its connection idle, unless the others don't bear it out.
	inDoubt, doubt := context.WithCancel(ctx)
	defer doubt()
	note := func(node string, said vote) {
		mu.Lock()
		defer mu.Unlock()
		if leader != nil {
			return
		}
		named[node] = said
		leader = named.count(len(origins), c.trustJoining.Load())
		if leader != nil {
			done()
		} else if len(named) == len(origins) || (!said.isBlank() && !said.agrees(c.voteFor(likely))) {
			doubt()
		}
	}
	var asking sync.WaitGroup
	for _, node := range origins {
		asking.Go(func() {
			said := c.canvass.latest(node)
			if !said.isRecent() || !said.agrees(c.voteFor(likely)) {
				said = search.askForVote(ctx, node, said.serial)
			}
			for ctx.Err() == nil {
				note(node, said.vote)
				if node == likely && said.agrees(c.voteFor(likely)) {
					<-inDoubt.Done()
				}
				search.pause(ctx, shortestPause)
				said = search.askForVote(ctx, node, said.serial)
			}
		})
	}
	asking.Wait()
	if cause := context.Cause(parent); cause != nil && !errors.Is(cause, errStalled) {
		return nil, parent.Err()
	}
	if leader == nil {
		return nil, c.unconfirmed(search.lastReason())
	}
	return leader, nil
}

func (c *Client) voteFor(node string) vote { return vote{address: node, id: c.idOf(node)} }

// idOf returns the name in the credential that last answered at an address, or "".
func (c *Client) idOf(node string) string {
	id, _ := c.ids.Load(node)
	name, _ := id.(string)
	return name
}
