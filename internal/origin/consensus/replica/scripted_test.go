package replica

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
)

const second = time.Second

// found starts a cluster, and returns its nodes, all proven, with the leader first.
func (w *world) found() []*node {
	w.heal(10 * second)
	w.wait(tick)
	nodes := w.members()
	leader := slices.Index(nodes, w.leader())
	nodes[0], nodes[leader] = nodes[leader], nodes[0]
	return nodes
}

// withhold keeps matching envelopes off the wire, in place of any earlier test.
// release delivers those that it has kept.
func (w *world) withhold(match func(from, to *node, kind pb.MessageType) bool) (release func()) {
	var kept []func()
	w.intercept = func(to uint64, e Envelope) bool {
		if e.Message == nil || !match(w.nodes[e.From-1], w.nodes[to-1], e.Message.GetType()) {
			return false
		}
		kept = append(kept, func() { w.deliver(to, e) })
		return true
	}
	return func() {
		for _, deliver := range kept {
			deliver()
		}
	}
}

func (n *node) restartEmpty() {
	n.wipe()
	n.start()
}

// run plays a script on several seeds. With stockLoses, it also checks that the
// script is a real threat: Raft without the rule must lose a committed entry.
func run(t *testing.T, size int, stockLoses bool, script func(*world)) {
	t.Parallel()
	problems, _ := forSeeds(10, size, script)
	report(t, problems)
	if !stockLoses {
		return
	}
	problems, _ = forSeeds(10, size, func(w *world) {
		w.stock = true
		script(w)
	})
	if !slices.ContainsFunc(problems, func(p string) bool { return strings.Contains(p, "lost:") }) {
		t.Errorf("stock Raft lost nothing: %q", problems)
	}
}

func (w *world) expectWaiting(n *node, words string) {
	if got := n.replica.Status().Waiting; !w.stock && !strings.Contains(got, words) {
		violated("node %d says %q, want %q", n.ID, got, words)
	}
}

func TestOldDiskAndLaggardElectNobody(t *testing.T) {
	run(t, 3, true, func(w *world) {
		n := w.found()
		leader, laggard, restored := n[0], n[1], n[2]
		restored.backUp()
		laggard.crash()
		w.commit(second)
		leader.crash()
		restored.rollBack(restored.backups[0])
		restored.start()
		laggard.start()
		w.wait(10 * second)
		w.expectWaiting(laggard, "waiting for "+describe(leader.Member))
		w.heal(5 * second)
	})
}

// Hearing from the leader once is no proof, and neither is a second start.
func TestEmptyNodeDoesNotElectALaggard(t *testing.T) {
	run(t, 3, true, func(w *world) {
		n := w.found()
		leader, laggard, empty := n[0], n[1], n[2]
		w.withhold(func(_, to *node, kind pb.MessageType) bool { return to == laggard && kind == pb.MsgApp })
		w.commit(second)
		w.withhold(func(from, _ *node, kind pb.MessageType) bool {
			return from == leader && (kind == pb.MsgApp || kind == pb.MsgSnap)
		})
		empty.restartEmpty()
		w.wait(second)
		empty.crash()
		empty.start()
		leader.crash()
		w.intercept = nil
		w.wait(10 * second)
		w.heal(5 * second)
	})
}

// B votes for C, forgets it, and rejoins the old leader A, whom D and E still
// confirm. Then D elects C. {A, B, E} and {C, D, E} must not both commit.
func TestForgottenVoteDoesNotMakeTwoQuorums(t *testing.T) {
	run(t, 5, true, func(w *world) {
		n := w.found()
		a, b, c, d, e := n[0], n[1], n[2], n[3], n[4]
		a.paused, e.paused = true, true
		w.isolate(a, e)
		w.withhold(func(from, _ *node, kind pb.MessageType) bool { return kind == pb.MsgPreVote && from != c })
		w.await(10*second, "C to stand", func() bool { return c.replica.hard.Vote == c.ID && c.replica.hard.Term > a.replica.hard.Term })
		d.crash() // with the request on its way
		c.replica.election.due += 1000
		w.wait(tick)
		c.paused = true

		clear(w.cut)
		w.isolate(c)
		b.restartEmpty()
		d.start()
		a.resume()
		e.resume()
		w.withhold(func(_, to *node, kind pb.MessageType) bool {
			return kind == pb.MsgPreVote || to == d && kind == pb.MsgApp
		})
		acknowledged := a.propose()
		w.wait(second)
		if *acknowledged && !w.stock {
			violated("B's acknowledgement counted")
		}

		clear(w.cut)
		w.isolate(c, d)
		c.resume()
		w.wait(2 * second)
		last := c.replica.lastIndex()
		c.replica.send(c.replica.peer(d.ID), d.replica.boot, &pb.Message{
			Type: pb.MsgVote.Enum(), From: &c.ID, To: &d.ID, Term: new(c.replica.hard.Term), Index: &last, LogTerm: new(value(c.replica.log.Term(last))),
		})
		w.await(second, "C to lead", func() bool { return c.replica.leaderState != nil })
		clear(w.cut)
		w.isolate(a, b)
		w.wait(5 * second)
		w.heal(10 * second)
	})
}

// B acknowledges x, forgets it, and hears C, D and E. A commits x with C and
// B's old acknowledgement, and forgets it too. {B, D, E} must elect nobody.
func TestHearingEveryMemberIsNoProof(t *testing.T) {
	run(t, 5, true, func(w *world) {
		n := w.found()
		a, b, c, d, e := n[0], n[1], n[2], n[3], n[4]
		release := w.withhold(func(from, _ *node, kind pb.MessageType) bool { return kind == pb.MsgAppResp && from == b })
		w.isolate(d, e)
		acknowledged := a.propose()
		w.wait(tick)
		clear(w.cut)
		w.isolate(a)
		b.restartEmpty()
		w.wait(3 * tick)
		release()
		w.await(tick, "x to commit", func() bool { return *acknowledged })
		a.restartEmpty()
		clear(w.cut)
		w.intercept = nil
		w.isolate(c)
		w.wait(10 * second)
		w.expectWaiting(d, "waiting for "+describe(c.Member))
		w.heal(5 * second)
	})
}

// A deposed leader hears from a node that elected its successor and forgot.
func TestUnprovenNodeConfirmsNoRead(t *testing.T) {
	run(t, 3, false, func(w *world) {
		n := w.found()
		deposed := n[0]
		deposed.paused = true
		w.isolate(deposed)
		w.commit(5 * second)
		n[1].restartEmpty()
		clear(w.cut)
		w.isolate(n[2])
		deposed.resume()
		w.wait(3 * tick)
		deposed.read() // which checks what it is told
		w.wait(second)
		w.heal(5 * second)
	})
}

func TestReadIgnoresTheAnswerToAnEarlierBoot(t *testing.T) {
	run(t, 3, false, func(w *world) {
		asker := w.found()[1]
		release := w.withhold(func(_, _ *node, kind pb.MessageType) bool { return kind == pb.MsgHeartbeatResp })
		asker.read()
		asker.read()
		w.wait(3 * tick)
		asker.crash()
		w.commit(second)
		w.withhold(func(from, to *node, kind pb.MessageType) bool {
			return kind == pb.MsgHeartbeatResp || from == asker && kind == pb.MsgReadIndex || to == asker && kind == pb.MsgApp
		})
		asker.start()
		w.wait(2 * tick)
		asker.read()
		release()
		w.wait(tick)
		w.heal(5 * second)
	})
}

// If the survivors forgot the commit that expired an object, they would offer the
// empty node its entry, and could commit nothing without that node.
func TestPowerCutJustAfterAnExpiry(t *testing.T) {
	run(t, 3, false, func(w *world) {
		w.retained = 1
		n := w.found()
		for _, each := range n {
			each.slowDisk = tick
		}
		w.wait(2 * second)
		n[0].propose()
		w.wait(second)
		object := w.proposed
		n[0].propose()
		w.await(2*second, "the expiry", func() bool { return !n[0].objects[object] })
		if commit := n[0].synced.Commit; commit < n[0].state.Retained[0].Index {
			violated("an object was freed with commit index %d on disk", commit)
		}
		for _, each := range n {
			each.reboot()
		}
		n[2].wipe()
		w.heal(20 * second)
	})
}

func TestTermIsNeverLedTwice(t *testing.T) {
	run(t, 3, false, func(w *world) {
		n := w.found()
		old, candidate := n[0], n[1]
		candidate.backUp()
		old.crash()
		w.withhold(func(from, _ *node, kind pb.MessageType) bool {
			return kind == pb.MsgApp || kind == pb.MsgPreVote && from != candidate
		})
		w.await(5*second, "a new leader", func() bool { return candidate.replica.leaderState != nil })
		candidate.rollBack(candidate.backups[0])
		candidate.start()
		old.start()
		w.wait(5 * second)
		w.heal(5 * second)
	})
}

func TestRestartsResume(t *testing.T) {
	for _, size := range []int{1, 3, 5} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			run(t, size, false, func(w *world) {
				w.nodes[0].trusted = size == 1 // or it would need an outsider's word
				for _, n := range w.found() {  // rolling, the leader first
					n.reboot()
					w.heal(5 * second)
				}
				for i, n := range w.found() { // all at once, a minority empty
					if n.reboot(); i < size/2 {
						n.wipe()
					}
				}
				w.heal(5 * second)
				for _, n := range w.nodes {
					n.crash()
				}
				for _, n := range w.nodes[:size/2+1] { // with their marks, a majority is enough
					n.start()
				}
				w.commit(5 * second)
			})
		})
	}
}

func TestMarkCoversTermAndVote(t *testing.T) {
	disk := Image{HardState: HardState{Term: 3, Vote: 2}, Entries: []*pb.Entry{{Index: new(uint64(1)), Term: new(uint64(2))}}}
	mark := Mark{From: disk.Position(), To: disk.Position()}
	matches := func(m Mark, disk Image) bool {
		evidence, _ := m.Check(disk)
		return evidence.Marked
	}
	if !matches(mark, disk) {
		t.Error("a disk does not match its own mark")
	}
	for _, older := range []Image{
		{HardState: HardState{Term: 2, Vote: 2}, Entries: disk.Entries},
		{HardState: HardState{Term: 3}, Entries: disk.Entries},
		{HardState: disk.HardState},
		{},
	} {
		if matches(mark, older) || matches(Mark{}, older) {
			t.Errorf("%+v passes for current", older.Position())
		}
		if _, kept := mark.Check(older); matches(kept, disk) {
			t.Errorf("the mark outlived a start on %+v", older.Position())
		}
	}
}

// The founder's old disk says that it is the only member.
func TestOldMembershipDoesNotActAlone(t *testing.T) {
	run(t, 1, true, func(w *world) {
		founder := w.found()[0]
		founder.backUp()
		for range 2 {
			joiner := w.addNode()
			joiner.start()
			must(founder.replica.AddMember(joiner.Member, nil))
			w.await(5*second, "its vote", func() bool { return founder.replica.isVoter(joiner.ID) })
		}
		w.commit(second)
		founder.rollBack(founder.backups[0])
		w.isolate(founder)
		founder.start()
		w.wait(5 * second)
		w.expectWaiting(founder, "waiting for node 2")
		w.heal(5 * second)
	})
}

// The removed node has the longest log, so it votes for nobody, and it alone
// knows that it has no vote.
func TestRemovedNodeDoesNotBlockAnElection(t *testing.T) {
	run(t, 5, false, func(w *world) {
		n := w.found()
		leader, leaver := n[0], n[1]
		must(leader.replica.RemoveMember(leaver.ID, func(any, error) {}))
		removal := leader.replica.lastIndex()
		w.intercept = func(to uint64, e Envelope) bool { return to != leaver.ID && e.From == leader.ID && e.Commit >= removal }
		w.await(second, "the commit", func() bool { return leader.replica.hard.Commit >= removal })
		leader.propose()
		w.wait(tick / 2)
		w.listed = slices.DeleteFunc(slices.Clone(w.listed), func(m Member) bool { return m == leaver.Member })
		for _, each := range n {
			each.reboot()
		}
		leader.wipe()
		leaver.start()
		w.heal(5 * second)
	})
}

// A node that was down while another joined doesn't greet it, so it depends on
// the newcomer to finish a handshake whose last message was lost.
func TestHandshakeWithAnUnlistedNodeSurvivesLoss(t *testing.T) {
	run(t, 3, false, func(w *world) {
		old := w.found()[1]
		joiner := w.addNode()
		w.intercept = func(to uint64, e Envelope) bool { return to == old.ID && e.From == joiner.ID && e.ToBoot != 0 }
		joiner.start()
		w.wait(second)
		w.intercept = nil
		w.await(second, "the handshake", func() bool { return old.replica.peer(joiner.ID).boot != 0 })
	})
}

func TestRemovalMustLeaveAQuorum(t *testing.T) {
	run(t, 3, false, func(w *world) {
		n := w.found()
		n[1].crash()
		w.wait(2 * second)
		if err := n[0].replica.RemoveMember(n[2].ID, nil); err == nil {
			violated("removed the only other live voter")
		}
		var removed bool
		must(n[0].replica.RemoveMember(n[1].ID, func(_ any, err error) { removed = err == nil }))
		w.await(second, "the removal", func() bool { return removed })
		n[0].reboot()
		n[2].reboot()
		n[0].start()
		n[2].start()
		w.commit(5 * second)
		n[1].start()
		w.await(second, "it to be told", func() bool { return n[1].replica.Status().Removed })
		n[0].replica.Receive(Envelope{Header: Header{From: n[1].ID, FromBoot: 1, Removed: true}})
		if n[0].replica.Status().Removed {
			violated("a removed node dismissed a member")
		}
	})
}
