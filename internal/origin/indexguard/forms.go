package indexguard

import (
	"context"
	"path"
	"runtime"
	"slices"
	"sync"

	"github.com/harborline/slipway/internal/distro/indexfile"
)

// A share bounds the large files that one request reads at once.
type share chan struct{}

func newShare() share { return make(share, runtime.GOMAXPROCS(0)) }

// A readForm has a form's list, or else the reason why the store can't give it.
type readForm struct {
	form
	list *parsed
	err  error
}

// readForms reads an index's forms side by side, since clients differ in which they take.
// It leaves out each for which read returns nothing, and each that means the same as a quicker one.
func (s share) readForms(index *index, read func(form) (*parsed, error)) (distinct []readForm) {
	forms := index.needed()
	all := make([]readForm, len(forms))
	var reading sync.WaitGroup
	for i, f := range slices.Backward(forms) { // the slowest first
		isLarge := f.Size > smallFile
		if isLarge {
			s <- struct{}{}
		}
		reading.Go(func() {
			list, err := read(f)
			all[i] = readForm{f, list, err}
			if isLarge {
				<-s
			}
		})
	}
	reading.Wait()
	for _, f := range all {
		isRepeated := func(other readForm) bool { return other.err == nil && other.list.meaning == f.list.meaning }
		if f.err != nil || (f.list != nil && !slices.ContainsFunc(distinct, isRepeated)) {
			distinct = append(distinct, f)
		}
	}
	return distinct
}

// formLists are those of an index's forms that were still in memory.
type formLists []readForm

func (v view) listsAt(ctx context.Context, at place) (lists formLists) {
	index := v.byPlace[at]
	if index == nil {
		return nil
	}
	for _, f := range index.forms {
		if list, found := v.knownList(index.format, f); found && list.Recognized && !v.isWithdrawn(ctx, f.Item) {
			lists = append(lists, readForm{form: f, list: list})
		}
	}
	return lists
}

// of returns the one that a form's next version shares most with, or nil.
func (l formLists) of(next form) *indexfile.List {
	if len(l) == 0 {
		return nil
	}
	return l[max(slices.IndexFunc(l, func(f readForm) bool { return path.Ext(f.readAt) == path.Ext(next.readAt) }), 0)].list.List
}
