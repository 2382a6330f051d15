package origin

import (
	"context"
	"slices"
	"time"

	"github.com/harborline/slipway/internal/consensus"
	"github.com/harborline/slipway/internal/delay"
	"github.com/harborline/slipway/internal/origin/peer"
	"github.com/harborline/slipway/internal/wire"
)

// A sole voter that starts with no mark can't tell its disk from an old snapshot.
// Its mirrors can, since they have what it signed.

const corroborateEvery = 2 * time.Second

// A diskVerdict is what mirrors' answers say of this node's disk.
type diskVerdict int

const (
	inconclusive diskVerdict = iota
	nothingMore
	hasMore
)

// weigh sums up the mirrors that were asked. One that has more proves it with a signature. One that
// hasn't may have been cut off, so it takes three in four, which still leaves room for dead ones.
func weigh(answers []diskVerdict) diskVerdict {
	if slices.Contains(answers, hasMore) {
		return hasMore
	}
	agreeing := 0
	for _, answer := range answers {
		if answer == nothingMore {
			agreeing++
		}
	}
	if agreeing > 0 && 4*agreeing >= 3*len(answers) {
		return nothingMore
	}
	return inconclusive
}

// corroborate asks the mirrors for as long as the log waits for them.
func (l *leadership) corroborate(ctx context.Context) {
	for {
		status := l.members.Await(ctx, func(s consensus.Status) bool { return s.AwaitsMirrors || s.Proven })
		if !status.AwaitsMirrors {
			return
		}
		switch weigh(l.hearMirrors(ctx)) {
		case hasMore:
			l.replica.log.Error("a mirror has something that this origin signed and its disk lacks: start it on its current disk, or run slipway recover")
			l.raft.Dispute()
		case nothingMore:
			l.replica.log.Info("the mirrors have nothing that this disk lacks, so the origin goes on")
			l.raft.Corroborate()
		case inconclusive:
		}
		if !delay.For(ctx, corroborateEvery) {
			return
		}
	}
}

func (l *leadership) hearMirrors(ctx context.Context) []diskVerdict {
	ctx, cancel := context.WithTimeout(ctx, peer.Timeout)
	defer cancel()
	return askMirrors(l, func(mirror *wire.Client) diskVerdict { return l.replica.hearMirror(ctx, mirror) })
}

// hearMirror compares the applied state with all that a mirror has heard of. One that gives
// no head, as after its own reboot, can only speak against the disk.
func (r *replica) hearMirror(ctx context.Context, mirror *wire.Client) diskVerdict {
	held, err := r.askMirror(ctx, mirror)
	if r.compare(held).any() || held.keyList != nil {
		return hasMore
	}
	if err != nil {
		return inconclusive
	}
	news, err := mirror.Watch(ctx, wire.Watch{Wait: time.Millisecond}) // for a version that it is still fetching
	if err != nil {
		return inconclusive
	}
	if r.compare(evidence{root: news.Root}).any() {
		return hasMore
	}
	if _, err := r.keys().OpenRoot(news.Root); err != nil { // it may follow another repository
		return inconclusive
	}
	return nothingMore
}
