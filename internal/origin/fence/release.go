package fence

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/wire"
)

// A node that was left behind may have the only copies of versions that its cluster acknowledged, or of files that are
// damaged in the recovery. So it says that its folder may go only once the recovered origin has taken those, or they are in a tar.

const (
	rejoin = "stop it, and add it again with slipway member add and an empty folder"
	// mirrorsTried is how many are asked for the recovered origin's checkpoint, each for checkpointTimeout.
	mirrorsTried      = 8
	checkpointTimeout = 20 * time.Second
)

// A Release says what has become of all that a node could give.
type Release struct {
	// Stage, if set, has the node's newest version, which the recovery lacked. It has yet to land or be dropped.
	Stage string `json:"stage,omitempty"`
	// LeftOut counts the files and folders of such versions that nobody has given so far.
	LeftOut int `json:"left_out,omitempty"`
	// Inexact says that the stage may lack some of their deletions and reverts.
	Inexact bool `json:"inexact,omitempty"`
	// Staged says that it has stages, which only the recovered origin's call brings back.
	Staged bool `json:"-"`
	// Tar, if set, is where the node has saved their changes itself.
	Tar string `json:"-"`
}

// Release changes what the node tells its operator.
func (f *Fence) Release(r Release) { f.released.Store(&r) }

// IsReleased reports whether the node has nothing more to keep.
func (f *Fence) IsReleased() bool {
	r := f.released.Load()
	return r != nil && r.Stage == ""
}

func (f *Fence) advice() string {
	r := f.released.Load()
	if r == nil {
		return "keep it running at its address, until the recovered origin has taken what it lacks"
	}
	advice := rejoin
	if r.LeftOut > 0 {
		advice = fmt.Sprintf("it could not give %d damaged files or folders, so start any other old node too, and only then %s", r.LeftOut, advice)
	}
	if r.Staged {
		advice = "start it at another old node's address to give its stages back, or have them staged again, and only then " + advice
	}
	if r.Inexact {
		advice = "repeat any deletions and reverts that are missing, and only then " + advice
	}
	switch {
	case r.Tar != "":
		advice = fmt.Sprintf("the recovered origin doesn't call it, so what that lacks is in %s: publish that, and then %s", r.Tar, advice)
	case r.Stage != "":
		advice = fmt.Sprintf("what the recovery lacked is now in stage %q: once that has landed or been dropped, %s", r.Stage, advice)
	}
	return advice
}

// Recovered returns the latest key list and checkpoint that any server gives of the origin that has left this node behind.
// If none gives one, the checkpoint is nil.
func (f *Fence) Recovered(ctx context.Context) (keys trust.KeyList, latest *checkpoint.Checkpoint) {
	ctx, cancel := context.WithTimeout(ctx, checkpointTimeout)
	defer cancel()
	keys, _ = f.node.First.OpenKeyList(f.KeyList()) // it was verified when it came
	epoch := keys.Epoch()
	urls, listed := f.MemberURLs(), f.node.Board.State().Mirrors.Mirrors
	client := f.node.Peers.Public(urls)
	defer client.CloseIdleConnections()
	for _, i := range rand.Perm(len(listed))[:min(len(listed), mirrorsTried)] {
		urls = append(urls, listed[i].URL)
	}
	var mu sync.Mutex
	var asking sync.WaitGroup
	for _, url := range urls {
		asking.Go(func() {
			list, found := f.checkpointOf(ctx, wire.NewClient(url, client))
			mu.Lock()
			defer mu.Unlock()
			if trust.Epoch(found.Signed().Version) >= epoch && found.Position().After(latest.Position()) {
				keys, latest = list, found
			}
		})
	}
	asking.Wait()
	return keys, latest
}

// checkpointOf returns nil if a server gives none.
func (f *Fence) checkpointOf(ctx context.Context, server *wire.Client) (list trust.KeyList, _ *checkpoint.Checkpoint) {
	news, err := server.Watch(ctx, wire.Watch{Wait: time.Millisecond})
	if err != nil {
		return list, nil
	}
	note, _ := server.KeyList(ctx, news.KeySeq) // or it doesn't open
	if list, err = f.node.First.OpenKeyList(note); err != nil {
		return list, nil
	}
	found, _ := server.Checkpoint(ctx, f.node.First.Under(list), nil)
	return list, found
}

// Permits reports whether a permit is from the origin that has left this node behind, and for a credential.
func (f *Fence) Permits(permit []byte, credential string) bool {
	proof := f.notice.latest.Load()
	return proof != nil && f.Check() != nil && f.node.First.PermitsUnder(proof.KeyList, permit, credential)
}
