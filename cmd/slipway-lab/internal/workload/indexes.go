package workload

import (
	"bytes"
	"compress/gzip"
	"context"
	"fmt"
	"time"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/history"
)

// A list of packages is edited in so many places that it travels as a patch, both plain and compressed.
const (
	listPath     = "lists/Packages"
	gzipListPath = "lists/Packages.gz"
	listStanzas  = 8000
	listEdits    = 40

	listEvery = 1500 * time.Millisecond
)

// packageList holds the revision of each stanza.
type packageList [listStanzas]uint64

func (l *packageList) files() tree {
	var text []byte
	for stanza, revision := range l {
		sum := history.Digest(fmt.Append(nil, stanza, " ", revision))
		text = fmt.Appendf(text, "Package: tool-%d\nVersion: %d\nSHA256: %s%s\n\n", stanza, revision, sum, history.Digest([]byte(sum)))
	}
	var compressed bytes.Buffer
	w := gzip.NewWriter(&compressed) // writing to memory can't fail
	_, _ = w.Write(text)
	_ = w.Close()
	return tree{listPath: text, gzipListPath: compressed.Bytes()}
}

// reviseLists keeps publishing the list, with edits all over it.
func (a *actor) reviseLists(ctx context.Context) {
	for list := new(packageList); a.carryOn(ctx, listEvery); {
		for range listEdits {
			list[a.IntN(listStanzas)]++
		}
		change := list.files()
		archive, _ := change.tar()
		p := history.Publish{Client: a.name, Change: a.newChange(), New: change.digests()}
		p.Base = a.pin(ctx, history.Head, "--origin")
		if p.Base != 0 {
			a.insist(ctx, p, archive, "publish", "--tar", "-", "--prefix", a.Recorder.Folder, "--base", fmt.Sprint(p.Base))
			a.listsIn.Store(a.Acked())
		}
	}
}

func (a *actor) anyListPath() string { return []string{listPath, gzipListPath}[a.IntN(2)] }
