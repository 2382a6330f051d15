package chaos

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/history"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/network"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/workload"
)

var (
	// outages leave a node's disk as it is.
	outages = []history.FaultKind{history.Kill, history.Stop, history.Reboot, history.Pause, history.Cut, history.OneWay, history.Isolate, history.Fill}
	// losses are for a minority only.
	losses = []history.FaultKind{history.Wipe, history.RollBack}
	// anyFault leans towards the losses, since they test the most.
	anyFault = slices.Concat(outages, losses, losses)
)

// strike starts a fault. The function that it returns ends and records it.
func (l *lane) strike(n *node, kind history.FaultKind) (heal func()) {
	f := history.Fault{Span: history.Span{Start: l.recorder.Now()}, Kind: kind, Server: n.URL}
	undo, err := l.inflict(n, &f)
	l.check(n, err)
	return func() {
		l.check(n, undo())
		f.End = l.recorder.Now()
		l.recorder.Fault(f)
	}
}

func (l *lane) check(n *node, err error) {
	if err != nil && l.ctx.Err() == nil {
		l.recorder.Incident("the lab failed to break or mend %s: %v", n.Name, err)
	}
}

func (l *lane) inflict(n *node, f *history.Fault) (undo func() error, err error) {
	switch f.Kind {
	case history.Pause:
		n.Pause()
		return func() error { n.Resume(); return nil }, nil
	case history.Isolate:
		return n.host.Mute(l.ctx)
	case history.Cut, history.OneWay:
		return network.Drop(l.ctx, l.flows(n, f)...)
	case history.Fill:
		return l.fill(n, f)
	case history.Stop:
		l.stop(n)
	default:
		n.Kill()
	}
	if f.Kind == history.RollBack && len(n.backups) == 0 { // this one makes the first
		f.Kind = history.Kill
	}
	restore := n.restore
	if slices.Contains(losses, f.Kind) && l.oneIn(3) {
		restore = n.restoreStore
		f.Detail = onlyStore + " "
	}
	switch f.Kind {
	case history.Wipe:
		err = restore("")
	case history.RollBack:
		err = restore(pick(l, n.backups))
	default:
		if len(n.backups) < 3 {
			err = n.backUp()
		}
	}
	if f.Kind == history.Reboot || (slices.Contains(losses, f.Kind) && l.oneIn(2)) {
		f.Detail += "without its mark"
		err = errors.Join(err, os.RemoveAll(n.Marks))
	}
	return n.Start, err
}

// flows chooses what a partition drops: between the node and all other servers, or some.
func (l *lane) flows(n *node, f *history.Fault) (flows []network.Flow) {
	inward := true
	outward := true
	only := ""
	if f.Kind == history.OneWay {
		inward = l.oneIn(2)
		outward = !inward
		only = pick(l, []string{"", ports, ports})
	}
	var others []string
	partial := l.oneIn(3)
	for _, other := range slices.Concat(l.nodes, []*node{l.liar}) {
		if other == n || (partial && l.oneIn(2)) {
			continue
		}
		others = append(others, other.Name)
		if inward {
			flows = append(flows, network.Flow{From: other.host, To: n.host, Ports: only})
		}
		if outward {
			flows = append(flows, network.Flow{From: n.host, To: other.host, Ports: only})
		}
	}
	f.Detail = fmt.Sprintf("in %t, out %t, ports %q: %s", inward, outward, only, strings.Join(others, " "))
	return flows
}

// fill sometimes restarts the node too. It may refuse to start until there is room.
func (l *lane) fill(n *node, f *history.Fault) (undo func() error, err error) {
	err = n.fill(pick(l, []int64{0, 0, 16 << 10, 256 << 10}))
	makeRoom := func() error { return n.resize(diskSize) }
	if l.oneIn(2) { // otherwise expiry makes room within seconds, which in real life takes days
		f.Detail = "kept full"
		makeRoom = n.keepFull(l.ctx)
	}
	if !l.oneIn(4) {
		return makeRoom, err
	}
	killed := history.Fault{Span: f.Span, Kind: history.Kill, Server: n.URL}
	crashes := n.Crashes()
	n.Kill()
	return func() error {
		err := makeRoom()
		n.Kill()
		n.fairCrashes += n.Crashes() - crashes
		killed.End = l.recorder.Now()
		l.recorder.Fault(killed)
		return errors.Join(err, n.Start())
	}, errors.Join(err, n.Start())
}

// damage harms a node's store, and leaves it running.
func (l *lane) damage(n *node) {
	f := history.Fault{Span: history.Span{Start: l.recorder.Now()}, Kind: history.Flip, Server: n.URL}
	where := workload.Choices(l.Uint64(), "damage") // so that the packs' sizes don't shift the lane's choices
	f.Detail = pick(l, []string{"bits", "bits", "cut packs", "lost index"})
	if f.Detail == "bits" {
		l.check(n, n.flipBits(where))
	} else {
		restart := l.strike(n, history.Kill)
		if f.Detail == "cut packs" {
			l.check(n, n.cutPacks(where))
		} else {
			l.check(n, n.loseIndex())
		}
		restart()
	}
	f.End = l.recorder.Now()
	l.recorder.Fault(f)
}
