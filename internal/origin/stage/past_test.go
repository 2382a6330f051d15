package stage

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/origin/commit"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

// A new file is staged after version 1. Version 2 publishes it, and 3 takes it away. The audit log may tell only a part of that.
func TestARevertIsFoundWhateverTheAuditLogHasLost(t *testing.T) {
	o := Objects{Store: testrepo.Must(store.Open(t.TempDir(), store.Options{NoReserve: true}))}
	defer o.Store.Close()
	var roots []trust.SignedRoot
	var parent trust.SignedRoot
	for i, c := range []manifest.Change{link("other", "1"), link("f", "bad"), {Path: "f"}, link("other", "2")} {
		tree := testrepo.Must(manifest.Tree{Nodes: o.nodes(), Root: parent.Tree}.Place(t.Context(), listed([]manifest.Change{c}), 1, o.Store.Put))
		root := trust.SignedRoot{Root: trust.Root{Version: uint64(i + 1), Tree: tree.Tree}, Note: []byte{byte(i)}}
		if i > 0 {
			root.Parent = parent.ID()
		}
		roots, parent = append(roots, root), root
	}
	staged := time.Unix(1e9, 0)
	act := func(action control.Action, version uint64, path control.Path) control.Act {
		return control.Act{Time: staged.Add(-time.Minute), Action: action, Version: version, Paths: []control.Path{path}} // the clock was set back
	}
	first, own := act(control.Published, 1, "other"), control.Act{Time: staged, Action: control.Staged, Subject: "s@1"}
	published, reverted, deleted := act(control.Published, 2, "f"), act(control.Reverted, 3, "f"), act(control.Published, 3, "f")
	last, recovered := act(control.Published, 4, "other"), act(control.Recovered, trust.EpochSize+1, "")
	lost, skipping := control.Act{Action: control.ActsLost}, control.Act{Action: control.Published, Version: 4, PathsUnknown: true}
	sure, unsure := commit.Unseen{Revert: 3}, commit.Unseen{Revert: 3, Unsure: true}
	for name, c := range map[string]struct {
		acts     []control.Act
		before   uint64 // 0 as release 0.8.0 stored it
		retained []trust.SignedRoot
		want     commit.Unseen
	}{
		"reverted":                 {[]control.Act{first, own, published, reverted, last}, 2, nil, sure},
		"reverted, on 0.8.0":       {[]control.Act{first, own, published, reverted, last}, 0, nil, sure},
		"reverted first, on 0.8.0": {[]control.Act{first, published, reverted, own, last}, 0, nil, commit.Unseen{}},
		"deleted":                  {[]control.Act{first, own, published, deleted, last}, 2, nil, commit.Unseen{}},
		"adopted":                  {[]control.Act{first, own, published, deleted, last, recovered}, 2, nil, unsure},
		"adopted with a gap":       {[]control.Act{first, own, skipping, recovered}, 2, roots[3:], commit.Unseen{}},
		"adopted with no paths":    {[]control.Act{first, own, skipping, recovered}, 2, roots, unsure},
		"damaged":                  {[]control.Act{lost, last}, 2, roots, unsure},
		"damaged to its end":       {[]control.Act{first, lost}, 2, roots, unsure},
		"damaged, on 0.8.0":        {[]control.Act{lost, last}, 0, roots, unsure},
		"damaged and expired":      {[]control.Act{lost, last}, 2, roots[2:], commit.Unseen{Lost: true}},
		"damaged before":           {[]control.Act{lost, last}, 4, roots[3:], commit.Unseen{}},
	} {
		revision := state.Revision{Number: 1, Time: staged, Before: c.before}
		p := newPast(o, state.Stage{Name: "s", Opened: 1, Last: 1, Revisions: []state.Revision{revision}})
		var now state.Record
		for _, act := range c.acts {
			now.Pending = append(now.Pending, state.Entry{Act: act})
		}
		if err := p.read(t.Context(), now, func() Versions { return Versions{Retained: c.retained} }); err != nil {
			t.Fatal(err)
		}
		if got := p.unseenBy(history{Change: link("f", "bad"), accepted: acceptanceOf(revision)}); got != c.want {
			t.Errorf("%s: got %+v, want %+v", name, got, c.want)
		}
	}
}

// A recovery has found version 4, and neither of the two that came since the stage began.
func TestARevertThatOnlyTheCheckpointTellsOfIsNotUndone(t *testing.T) {
	o := Objects{Store: testrepo.Must(store.Open(t.TempDir(), store.Options{NoReserve: true}))}
	defer o.Store.Close()
	revision := state.Revision{Number: 1, Before: 2}
	now := state.Record{Pending: []state.Entry{
		{Act: control.Act{Action: control.Published, Version: 4, PathsUnknown: true}},
		{Act: control.Act{Action: control.Recovered, Version: trust.EpochSize + 1}},
	}}
	own, other := checkpoint.ShortHash("f"), checkpoint.ShortHash("other")
	for revert, want := range map[checkpoint.Reverted]commit.Unseen{
		{Version: 3, Path: own}: {Revert: 3}, {Version: 4, Path: own}: {Revert: 4}, {Version: 3, Path: checkpoint.AnyPath}: {Lost: true},
		{Version: 3, Path: other}: {}, {Version: 1, Path: own}: {}, {Version: 1}: {}, {Version: trust.EpochSize + 2}: {},
	} {
		p := newPast(o, state.Stage{Name: "s", Opened: 1, Last: 1, Revisions: []state.Revision{revision}})
		known := afterAGap(revert)
		if err := p.read(t.Context(), now, func() Versions { return known }); err != nil {
			t.Fatal(err)
		}
		if got := p.unseenBy(history{Change: link("f", "bad"), accepted: acceptanceOf(revision)}); got != want {
			t.Errorf("with %+v, got %+v", revert, got)
		}
	}
}

// afterAGap is what a recovery leaves that has kept version 4, and none of the trees before it.
func afterAGap(reverted ...checkpoint.Reverted) Versions {
	return Versions{
		Retained: []trust.SignedRoot{{Root: trust.Root{Version: 4, Parent: object.Sum(nil)}}}, Reverted: reverted,
		IsLost: func(uint64) bool { return false },
	}
}

func TestAGapWhoseRevertsTheCheckpointMayLackCountsAgainstEveryNewFile(t *testing.T) {
	o := Objects{Store: testrepo.Must(store.Open(t.TempDir(), store.Options{NoReserve: true}))}
	defer o.Store.Close()
	now := state.Record{Pending: []state.Entry{
		{Act: control.Act{Action: control.Staged, Subject: "s@1"}},
		{Act: control.Act{Action: control.Published, Version: 2, ID: "logged"}},
		{Act: control.Act{Action: control.Published, Version: 4, PathsUnknown: true}},
		{Act: control.Act{Action: control.Recovered, Version: trust.EpochSize + 1}},
	}}
	full := slices.Repeat([]checkpoint.Reverted{{Version: 4, Path: 1}}, checkpoint.Recent)
	for name, c := range map[string]struct {
		before   uint64
		reverted []checkpoint.Reverted
		wantLost bool
	}{
		"staged under 0.9.0":                 {before: 2},
		"staged under 0.8.0":                 {wantLost: true},
		"upgraded before the gap":            {reverted: []checkpoint.Reverted{{Version: 2, Path: 1}}},
		"upgraded within the gap":            {reverted: []checkpoint.Reverted{{Version: 4, Path: 1}}, wantLost: true},
		"later reverts have pushed some out": {before: 2, reverted: full, wantLost: true},
	} {
		revision := state.Revision{Number: 1, Before: c.before}
		p := newPast(o, state.Stage{Name: "s", Opened: 1, Last: 1, Revisions: []state.Revision{revision}})
		if err := p.read(t.Context(), now, func() Versions { return afterAGap(c.reverted...) }); err != nil {
			t.Fatal(err)
		}
		if got := p.unseenBy(history{Change: link("f", "bad"), accepted: acceptanceOf(revision)}); got != (commit.Unseen{Lost: c.wantLost}) {
			t.Errorf("%s: got %+v", name, got)
		}
	}
}
