package index

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/harborline/slipway/internal/format/object"
)

// A cursor stores the next item of a sequence sorted by ID, if there is more.
type cursor func(*Item) (more bool, err error)

func compareIDs(a, b *object.ID) int {
	pa := prefix(a)
	pb := prefix(b)
	if pa != pb {
		return cmp.Compare(pa, pb)
	}
	return bytes.Compare(a[:], b[:])
}

// tableCursor reads the table, sorting a shard at a time. items appends the
// contents of one shard, each ID once.
func (x *Index) tableCursor(items func(*shard, []Item) []Item) cursor {
	var sorted []Item
	var next, shardsRead int
	return func(item *Item) (bool, error) {
		for ; next == len(sorted); shardsRead++ {
			if shardsRead == len(x.shards) {
				return false, nil
			}
			sh := &x.shards[shardsRead]
			sh.mu.Lock()
			sorted = items(sh, sorted[:0])
			next = 0
			sh.mu.Unlock()
			slices.SortFunc(sorted, func(a, b Item) int { return compareIDs(&a.ID, &b.ID) })
		}
		*item = sorted[next]
		next++
		return true, nil
	}
}

// overlay merges two sequences. Where both have an ID, newer is laid over older.
func overlay(newer, older cursor) cursor {
	var a, b Item
	var moreA, moreB bool
	order := 0 // of the last a and b; says which of them were used up
	return func(item *Item) (more bool, err error) {
		if order <= 0 {
			if moreA, err = newer(&a); err != nil {
				return false, err
			}
		}
		if order >= 0 {
			if moreB, err = older(&b); err != nil {
				return false, err
			}
		}
		switch {
		case !moreB:
			order = -1
		case !moreA:
			order = 1
		default:
			order = compareIDs(&a.ID, &b.ID)
		}
		*item = a
		if order > 0 {
			*item = b
		} else if order == 0 {
			item.Entry = a.over(b.Entry)
		}
		return moreA || moreB, nil
	}
}

// overlayRuns lays newest over runs, which are ordered newest first. Since runs
// grow with age, most items pass through few merges.
func overlayRuns(newest cursor, runs []*run) cursor {
	for _, r := range runs {
		newest = overlay(newest, r.cursor())
	}
	return newest
}

// withoutDeletions drops deletions, which only matter above older runs.
func withoutDeletions(next cursor) cursor {
	return func(item *Item) (bool, error) {
		for {
			if more, err := next(item); !more || item.Exists() {
				return more, err
			}
		}
	}
}
