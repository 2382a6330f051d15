package control

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"sync"
	"time"
)

// A client looks for the leader, has it confirmed, and watches for its successor. All three ask the nodes who
// leads, and on a long path each question costs up to three round trips. So they share their questions and answers.

// statementLife is how long what a node has said can confirm a leader.
const statementLife = time.Second

// A statement is what a node has said about the lead, in a handshake or in its reply to a probe.
type statement struct {
	vote
	at     time.Time
	serial int // among that node's
	// These are set if it has answered [Leads] as the leader.
	leadership *Leadership
	doubt      *Doubt
}

func (s statement) isRecent() bool { return s.serial > 0 && time.Since(s.at) < statementLife }

// A canvass has each node's latest statement, and counts the probes that are on their way to it. The zero value is ready.
type canvass struct {
	mu      sync.Mutex
	said    map[string]statement
	probes  map[string]int
	changed chan struct{} // closed at the next change
}

// update makes a change, or none, and returns the channel for the next.
func (c *canvass) update(change func() (changed bool)) <-chan struct{} {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.said == nil {
		c.said, c.probes, c.changed = map[string]statement{}, map[string]int{}, make(chan struct{})
	}
	if change() {
		close(c.changed)
		c.changed = make(chan struct{})
	}
	return c.changed
}

func (c *canvass) note(node string, said statement) {
	c.update(func() bool {
		last := c.said[node]
		if said.at = time.Now(); said.leadership == nil && last.leadership != nil && last.isRecent() && said.agrees(last.vote) {
			said = last // which says more, and would have to be asked for again
		}
		said.serial = last.serial + 1
		c.said[node] = said
		return true
	})
}

func (c *canvass) countProbe(node string, by int) {
	c.update(func() bool {
		c.probes[node] += by
		return true
	})
}

// look returns a node's latest statement, and whether a probe may bring another.
func (c *canvass) look(node string) (said statement, probing bool, changed <-chan struct{}) {
	changed = c.update(func() bool {
		said, probing = c.said[node], c.probes[node] > 0
		return false
	})
	return said, probing, changed
}

func (c *canvass) latest(node string) statement {
	said, _, _ := c.look(node)
	return said
}

// A probeResult is the end of one probe.
type probeResult struct {
	reply json.RawMessage
	err   error
}

// startProbe posts the search's probe, and notes what the reply says about the lead. The attempt may be read once the result has come.
func (s *leaderSearch) startProbe(try *attempt) <-chan probeResult {
	canvass := &s.client.canvass
	ended := make(chan probeResult, 1)
	direct := try.via == ""
	if direct {
		canvass.countProbe(try.node, 1)
	}
	go func() {
		var r probeResult
		r.err = try.post(s.probe, bytes.NewReader(s.fields), &r.reply)
		if _, elsewhere := errors.AsType[*RetryError](r.err); elsewhere && direct && try.ctx.Err() == nil {
			s.noteFailure(try, r.err)
		}
		if direct {
			if said, counts := s.statementIn(try, r); counts {
				canvass.note(try.node, said)
			}
			canvass.countProbe(try.node, -1)
		}
		ended <- r
	}()
	return ended
}

// statementIn returns a blank vote for a node that has had its time, and named nobody.
func (s *leaderSearch) statementIn(try *attempt, r probeResult) (said statement, counts bool) {
	asksWhoLeads := s.probe == string(Leads)
	if retry, elsewhere := errors.AsType[*RetryError](r.err); elsewhere {
		said.vote = vote{address: retry.Leader, id: retry.LeaderID}
		// In its replies to other calls, release 0.7.0 gives only an address, which a removed node may have had.
		return said, try.ctx.Err() == nil && (asksWhoLeads || !try.answered || said.id != "")
	}
	if r.err != nil {
		return said, asksWhoLeads
	}
	said.vote = s.client.voteFor(try.node)
	if !asksWhoLeads {
		return said, s.probe == string(Begin)
	}
	if json.Unmarshal(r.reply, &said.leadership) != nil || said.leadership == nil {
		return statement{}, true
	}
	s.client.Learn(said.leadership.KeyList)
	proof, genuine := s.client.news.open(said.leadership.KeyList)
	said.recovered, said.joining, said.doubt = genuine && proof.Epoch() > 0, said.leadership.Joining, try.doubt
	return said, true
}

// askForVote returns a node's next vote after its statement with that serial, or a blank one when ctx ends. It asks
// only if no probe is on its way. That call runs on, since to cancel it would close a connection that is about to be needed.
func (s *leaderSearch) askForVote(ctx context.Context, node string, after int) statement {
	running := s.client.news.running
	for ctx.Err() == nil && running.Err() == nil {
		said, probing, changed := s.client.canvass.look(node)
		if said.serial > after {
			return said
		}
		if !probing {
			s.startProbe(s.attempt(running, route{node: node}))
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
	return statement{serial: after}
}
