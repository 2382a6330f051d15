package admin

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/mod/semver"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/credential"
	"github.com/harborline/slipway/internal/protocol/wire"
)

const (
	// mirrorsAsked are polled at once, every mirroredPoll.
	mirrorsAsked = 16
	mirroredPoll = 100 * time.Millisecond
	// oldMirrorSaves is twice as long as a mirror on release 0.7.0 puts off saving a checkpoint.
	oldMirrorSaves = 2 * time.Second
)

// AwaitMirrored waits until a listed mirror has saved the origin's checkpoint, so that what the admin has
// just done would outlast the origin's disks. It returns that mirror's name, or none after wait.
// listed is false only if the origin has said that there is no mirror to wait for.
func (a *Admin) AwaitMirrored(ctx context.Context, wait time.Duration) (name string, listed bool) {
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	origins := a.repo.OriginURLs()
	client := wire.Guard{Origins: origins, Trusted: origins}.Client()
	defer client.CloseIdleConnections()
	grants, err := a.findGrants(ctx, control.GrantQuery{Role: credential.Mirror})
	if err != nil || len(grants) == 0 {
		return "", err != nil
	}
	newest := firstOf(ctx, origins, func(ctx context.Context, url string) (originNews, error) {
		return a.readNews(ctx, wire.NewClient(url, client))
	})
	if newest.at.Seq == 0 {
		return "", true
	}
	revoked := func(m trust.Mirror) bool { // a follower's list may still have it
		return !slices.ContainsFunc(grants, func(g control.Grant) bool { return g.Name == m.Name })
	}
	mirrors := trust.Shuffle(slices.DeleteFunc(newest.mirrors, revoked), rand.ExpFloat64)
	return firstOf(ctx, mirrors[:min(len(mirrors), mirrorsAsked)], func(ctx context.Context, m trust.Mirror) (string, error) {
		for mirror := wire.NewClient(m.URL, client); !hasSaved(ctx, mirror, newest); {
			if !delay.For(ctx, mirroredPoll) {
				return "", ctx.Err()
			}
		}
		return m.Name, nil
	}), len(mirrors) > 0
}

// originNews is what the origin has announced last.
type originNews struct {
	chain   *trust.Chain
	at      checkpoint.Position
	mirrors []trust.Mirror
}

func (a *Admin) readNews(ctx context.Context, node *wire.Client) (originNews, error) {
	head, err := node.Head(ctx, true)
	if err != nil {
		return originNews{}, err
	}
	chain, err := a.repo.Chain()
	if err != nil {
		return originNews{}, err
	}
	note, err := node.KeyList(ctx, head.KeySeq)
	if err != nil {
		return originNews{}, err
	}
	keys, err := chain.OpenKeyList(note)
	if err != nil {
		return originNews{}, err
	}
	chain = chain.Under(keys)
	if head.MirrorsAt.IsZero() {
		return originNews{chain: chain, at: head.Checkpoint}, nil
	}
	note, err = node.Mirrors(ctx)
	if err != nil {
		return originNews{}, err
	}
	list, err := chain.OpenMirrors(note)
	return originNews{chain, head.Checkpoint, list.Mirrors}, err
}

// hasSaved reports whether a mirror has saved the origin's checkpoint. One from before release 0.8.0
// also shows what it has yet to save, and so must still have that once it has had time to.
func hasSaved(ctx context.Context, mirror *wire.Client, newest originNews) bool {
	if !hasCheckpoint(ctx, mirror, newest.chain, newest.at) {
		return false
	}
	if status, _ := mirror.Status(ctx); semver.Compare("v"+status.Release, "v0.8.0") >= 0 { // or it may be older
		return true
	}
	return delay.For(ctx, oldMirrorSaves) && hasCheckpoint(ctx, mirror, newest.chain, newest.at)
}

// hasCheckpoint reports whether a mirror shows the checkpoint at a position, or a later one, when it is asked for its saved one.
func hasCheckpoint(ctx context.Context, mirror *wire.Client, chain *trust.Chain, at checkpoint.Position) bool {
	note, err := mirror.SavedCheckpointNote(ctx)
	if err != nil {
		return false
	}
	theirs, err := chain.OpenCheckpoint(note)
	if err != nil {
		return false
	}
	return !at.After(checkpoint.PositionOf(theirs.Checkpoint))
}

// firstOf asks about all the items at once, and returns the first answer, or the zero value if all fail.
func firstOf[Item, Answer any](ctx context.Context, items []Item, ask func(context.Context, Item) (Answer, error)) Answer {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers := make(chan Answer, len(items))
	var asking sync.WaitGroup
	for _, item := range items {
		asking.Go(func() {
			if answer, err := ask(ctx, item); err == nil {
				answers <- answer
				cancel()
			}
		})
	}
	asking.Wait()
	close(answers)
	return <-answers
}
