package consensus

import "time"

// warnAfter is how long a wait lasts before it is worth a warning.
const warnAfter = 5 * time.Second

// report logs each change of leader, and any wait that lasts. It runs apart from
// the clock, since a write to the logger may wait for a busy disk.
func (n *Node) report() {
	var last Status
	var warned string
	quiet := time.Now()
	for n.ctx.Err() == nil {
		changed := n.Changed()
		now := n.Status()
		if n.ctx.Err() != nil {
			return
		}
		n.reportLeader(last, now)
		last = now
		switch {
		case now.Waiting == warned:
			quiet = time.Now()
		case now.Waiting == "":
			warned = ""
			n.logger.Info("consensus is back to normal")
		case time.Since(quiet) > warnAfter:
			warned = now.Waiting
			quiet = time.Now()
			n.logger.Warn("consensus is held up", "reason", now.Waiting)
		}
		select {
		case <-changed:
		case <-n.ctx.Done():
		case <-time.After(warnAfter / 10):
		}
	}
}

func (n *Node) reportLeader(before, now Status) {
	if len(now.Members) == 1 || (before.Leader.ID == now.Leader.ID && before.Term == now.Term) {
		return
	}
	if before.Leader.ID == n.id {
		n.logger.Warn("this node no longer leads", "term", before.Term, "reason", now.LastLoss)
	} else if before.Leader.ID != 0 {
		n.logger.Warn("lost the leader", "leader", before.Leader.Addr, "term", before.Term, "reason", now.LastLoss)
	}
	if now.Leader.ID != 0 {
		n.logger.Info("the origin has a leader", "leader", now.Leader.Addr, "term", now.Term)
	}
}
