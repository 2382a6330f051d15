package replica

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"time"
)

// A node is a simulated machine, and the Host of the replica that runs on it.
// Each entry is a number, which also names the one object that the entry needs.
type node struct {
	*world
	Member
	troubles

	replica *Replica // nil while down
	stops   int
	checked uint64 // the commit index up to which it agrees with the history
	state   state
	paused  bool
	backlog []func() // what happened while it was paused

	disk                 Image
	synced               Image  // what a power cut leaves of disk
	writing              *Write // under way
	objects              map[uint64]bool
	mark                 *Mark
	stoppedAt            time.Duration // when the mark was last renewed, while the node is down
	moved, trusted       bool          // see [Evidence]
	voided               []uint32
	uptimeAhead          time.Duration // of the world's clock
	backups              []backup
	rolledBack           bool   // and not yet proven again
	owedProof            bool   // it was proven when it stopped, and has lost nothing
	everHeld, heldProven uint64 // the highest index in any boot, and while proven
	shown                uint64 // the highest index that readers could see, in any boot
	mandateDue           int64  // at the last check
	fetches              int
}

type troubles struct {
	slowDisk, slowFetch time.Duration
	stuckFetch          bool
	diskFails           bool
	diskFull            bool
	applyFails          bool
}

type backup struct {
	disk    Image
	objects map[uint64]bool
}

// state is the state machine: a hash of all its entries, and the last few.
type state struct {
	Hash     uint64
	Retained []version
}

type version struct{ Index, Object uint64 }

var errInjected = errors.New("injected failure")

func (n *node) start() {
	if n.replica != nil {
		return
	}
	var evidence Evidence
	if n.mark != nil {
		mark := *n.mark
		if n.now-n.stoppedAt > MarkLifetime || slices.Contains(n.voided, mark.Lineage.ID) {
			mark.Void, n.owedProof = true, false
		}
		evidence, mark = mark.Check(n.disk)
		n.mark = &mark
	}
	evidence.Moved, evidence.Trusted = n.moved, n.trusted
	if n.stock {
		evidence = Evidence{Marked: true}
	}
	if n.owedProof && !evidence.Marked {
		violated("node %d only crashed, but its mark does not match", n.ID)
	}
	n.logf("start %d: %+v, at %+v", n.ID, evidence, n.disk.Position())
	n.state, n.checked = state{}, 0
	r := value(New(Config{
		ID: n.ID, Boot: n.random.Uint64() | 1, Members: n.listed, Disk: n.disk,
		Evidence: evidence, KeepEntries: 16,
	}, n))
	n.replica = r
	if n.acknowledged == 0 { // the admin has yet to spend the token
		r.Found()
	}
	period := tick - tick/20 + n.upTo(tick/10)
	var ticker func()
	ticker = func() {
		if n.replica == r {
			n.after(period, ticker)
			if !n.paused {
				n.call(r, r.Tick)
			}
		}
	}
	n.after(n.upTo(tick), ticker)
}

// call runs f on behalf of a replica, if that still runs, and checks the result.
func (n *node) call(r *Replica, f func()) {
	switch {
	case r == nil || n.replica != r:
	case n.paused:
		n.backlog = append(n.backlog, func() { n.call(r, f) })
	default:
		members := r.members()
		r.SetUptime(time.Hour + n.now + n.uptimeAhead)
		f()
		if n.replica == r {
			n.check(members)
		}
	}
}

// soon runs f within limit, unless the node stops first.
func (n *node) soon(limit time.Duration, f func()) {
	stops := n.stops
	n.after(n.upTo(limit), func() {
		if n.stops == stops {
			n.call(n.replica, f)
		}
	})
}

func (n *node) resume() {
	backlog := n.backlog
	n.paused, n.backlog = false, nil
	for _, f := range backlog {
		f()
	}
}

// crash kills the process. A write under way may or may not have happened.
func (n *node) crash() {
	if n.replica == nil {
		return
	}
	n.logf("crash %d", n.ID)
	n.owedProof = n.replica.proven() && n.replica.proof.marked && n.replica.disk.err == nil && n.mark != nil
	if n.writing != nil && n.chance(0.5) {
		n.write(*n.writing)
	}
	n.replica, n.writing, n.paused, n.backlog = nil, nil, false, nil
	n.stops++
	n.stoppedAt = n.now
}

// stop ends the process on purpose, and backs the disk up as an operator might.
func (n *node) stop() {
	n.crash()
	n.backUp()
}

// vouch is an honest admin: the disk was not rolled back.
func (n *node) vouch() {
	if n.replica == nil || n.paused || n.rolledBack {
		return
	}
	n.logf("vouch for %d", n.ID)
	n.call(n.replica, func() { _ = n.replica.Vouch() })
}

// reboot cuts the power, which takes the mark and what was not synced.
func (n *node) reboot() {
	n.crash()
	n.logf("reboot %d", n.ID)
	n.mark, n.owedProof, n.disk = nil, false, n.synced
}

func (n *node) backUp() { n.backups = append(n.backups, backup{n.disk, maps.Clone(n.objects)}) }

// rollBack swaps the disk for an older one. The mark stays.
func (n *node) rollBack(to backup) {
	n.crash()
	n.logf("roll back %d to %+v", n.ID, to.disk.Position())
	n.disk, n.synced, n.objects = to.disk, to.disk, map[uint64]bool{}
	maps.Copy(n.objects, to.objects)
	n.rolledBack, n.owedProof = true, false
}

func (n *node) wipe() { n.rollBack(backup{}) }

func (n *node) write(w Write) {
	if w.Whole {
		n.disk = Image{}
	}
	n.disk.Entries = slices.Clip(n.disk.Entries) // backups share it
	must(n.disk.Add(w.Image))
	if n.disk.Position() != w.To {
		violated("node %d's disk is at %+v, not %+v", n.ID, n.disk.Position(), w.To)
	}
}

// propose does what a publisher's request does. It reports the acknowledgement.
func (n *node) propose() (acknowledged *bool) {
	acknowledged = new(bool)
	n.proposed++
	object := n.proposed
	n.call(n.replica, func() {
		n.objects[object] = true
		_ = n.replica.Propose(binary.LittleEndian.AppendUint64(nil, object), func(result any, err error) {
			if *acknowledged = err == nil; err == nil {
				n.acknowledge(object, result.(version))
			}
		})
	})
	return acknowledged
}

func (n *node) read() (passed *bool) {
	passed = new(bool)
	r, floor := n.replica, n.newestApplied
	n.call(r, func() {
		r.Read(func() {
			if *passed = true; r.machine.applied < floor {
				violated("stale read: node %d answered at %d after %d was applied", n.ID, r.machine.applied, floor)
			}
			n.reads++
		})
	})
	return passed
}

func (n *node) Send(to Member, e Envelope) { n.carry(to.ID, e) }

func (n *node) VoidMark(l Lineage) { n.voided = append(n.voided, l.ID) }

func (n *node) Save(w Write, done func(error)) {
	if n.writing != nil {
		violated("node %d has two writes under way", n.ID)
	}
	if !w.Whole {
		for _, e := range w.Entries {
			if data, ok := payload(e); ok {
				n.requireObject("stores", binary.LittleEndian.Uint64(data))
			}
		}
	}
	if w.Marked {
		n.mark = new(w.MarkBefore())
	}
	n.writing = &w
	n.soon(2*time.Millisecond+n.slowDisk, func() {
		n.writing = nil
		if n.diskFull {
			done(ErrFull)
			return
		}
		if n.diskFails {
			if n.chance(0.3) {
				n.write(w) // as far as the cache
			}
			done(errInjected)
			return
		}
		n.write(w)
		n.synced = n.disk
		if w.Marked {
			n.mark, n.moved = new(w.MarkAfter()), false
		}
		done(nil)
	})
}

func (n *node) Apply(index uint64, data []byte, done func(any, error)) {
	n.soon(time.Millisecond+n.slowDisk/4, func() {
		if n.applyFails {
			done(nil, errInjected)
			return
		}
		v, s := version{index, binary.LittleEndian.Uint64(data)}, &n.state
		s.Hash, s.Retained = s.Hash*1000003+v.Object, append(s.Retained, v)
		n.checkState(index, s.Hash)
		if len(s.Retained) > n.retained {
			if n.synced.Commit < index {
				violated("node %d frees an object at entry %d, whose commit a power cut would undo", n.ID, index)
			}
			gone := s.Retained[0]
			s.Retained, n.expired[gone.Object] = s.Retained[1:], true
			delete(n.objects, gone.Object)
			n.replica.Compact(gone.Index)
		}
		done(v, nil)
	})
}

func (n *node) Snapshot(done func([]byte, error)) {
	n.soon(time.Millisecond+n.slowDisk/4, func() {
		encoded, err := json.Marshal(n.state)
		done(append(encoded, bytes.Repeat([]byte(" "), n.padding)...), err)
	})
}

func (n *node) Restore(_ uint64, snapshot []byte, done func(error)) {
	n.soon(time.Millisecond+n.slowDisk/4, func() {
		if n.applyFails {
			done(errInjected)
			return
		}
		n.state = state{}
		done(json.Unmarshal(snapshot, &n.state))
	})
}

// Fetch copies objects from whoever can be reached. For an entry whose object
// has expired it waits for ever, so the replica has to cancel it.
func (n *node) Fetch(f Fetch, done func(error)) func() {
	n.fetches++
	wanted := n.state
	switch f.Kind {
	case FetchEntries:
		wanted = state{}
		for _, e := range f.Entries {
			wanted.Retained = append(wanted.Retained, version{Object: binary.LittleEndian.Uint64(e.Data)})
		}
	case FetchLogged:
		wanted = state{Retained: []version{{Object: binary.LittleEndian.Uint64(f.Data)}}}
	case FetchSnapshot:
		wanted = state{}
		must(json.Unmarshal(f.Data, &wanted))
		n.snapshots++
	}
	var cancelled bool
	var try func()
	try = func() {
		if cancelled {
			done(errInjected)
			return
		}
		if n.stuckFetch {
			n.soon(3*tick, try)
			return
		}
		complete := true
		for _, v := range wanted.Retained {
			complete = n.copyObject(v.Object) && complete
		}
		switch {
		case complete:
			done(nil)
		case f.Kind == FetchLogged && n.reachesAll(f.From):
			done(ErrLost)
		case f.Kind == FetchEntries && n.chance(0.9):
			n.soon(3*tick, try)
		default:
			done(errInjected)
		}
	}
	n.soon(time.Millisecond+n.slowFetch, try)
	return func() { cancelled = true }
}

func (n *node) reachesAll(peers []Member) bool {
	for _, m := range peers {
		if n.nodes[m.ID-1].replica == nil || n.cut[[2]uint64{m.ID, n.ID}] {
			return false
		}
	}
	return len(peers) > 0
}

func (n *node) copyObject(object uint64) bool {
	for _, source := range n.nodes {
		if n.objects[object] {
			break
		}
		if source.replica != nil && source.objects[object] && !n.cut[[2]uint64{source.ID, n.ID}] {
			n.objects[object] = true
		}
	}
	return n.objects[object]
}
