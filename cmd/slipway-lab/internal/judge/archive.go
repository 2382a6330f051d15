package judge

import (
	"slices"
	"strings"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/history"
)

// An archive is what the origin's guards must know of the apt repository.
type archive struct {
	lists map[string]history.Files // what each package list names, by its digest
	first map[string]*version      // the first version to have each write-once path
}

// checkArchive holds each change by a job's key to the guards: it lands only if it breaks none, and is refused only if it would.
func (t *trial) checkArchive() {
	a := archive{map[string]history.Files{}, map[string]*version{}}
	for _, p := range t.Publishes {
		if p.Lists != nil {
			a.lists[p.New[history.PackageList]] = p.Lists
		}
	}
	for i, v := range t.versions.list[1:] {
		p := v.madeBy
		if p == nil || p.Key == "" {
			continue
		}
		if broken, path := a.breaks(p, t.versions.list[i]); broken != "" {
			t.fail(p.End, broken, "%s made version %d, in spite of %s", p.Tag, v.Version, path)
		}
		for path := range p.New {
			if a.first[path] == nil && v.files[path] != "" && strings.HasSuffix(path, history.PackageSuffix) {
				a.first[path] = v
			}
		}
	}
	landed := t.landings()
	for i := range t.Publishes {
		p := &t.Publishes[i]
		if p.Outcome != history.Refused || t.diskTrouble(p.Span) {
			continue
		}
		justifies := func(head *version) bool {
			broken, _ := a.breaks(p, head)
			return broken != "" && head.Version >= p.Base && (head.madeBy == nil || head.madeBy.Start <= p.End)
		}
		if own := landed[p.Change]; own != nil {
			t.fail(p.End, AppliesOnce, "%s was refused, though its change is version %d: %s", p.Tag, own.Version, p.Error)
		} else if !slices.ContainsFunc(t.versions.list, justifies) {
			t.fail(p.End, ClearErrors, "%s was refused, though it breaks no rule: %s", p.Tag, p.Error)
		}
	}
}

// breaks returns a promise that an attempt would break on a head, and the path that shows it.
func (a archive) breaks(p *history.Publish, head *version) (_ Promise, path string) {
	after := func(path string) string {
		if digest, changed := p.New[path]; changed {
			return digest
		}
		return head.files[path]
	}
	for path, digest := range p.New {
		held, first := head.files[path], a.first[path]
		switch {
		case p.Key == history.RevokedKey, p.Key == history.AddOnlyKey && held != "" && held != digest:
			return JobKeys, path
		case digest != "" && first != nil && first.Version <= head.Version && first.files[path] != digest:
			return WriteOnce, path
		}
	}
	for path, digest := range a.lists[after(history.PackageList)] {
		if after(path) != digest {
			return Indexes, path
		}
	}
	return "", ""
}
