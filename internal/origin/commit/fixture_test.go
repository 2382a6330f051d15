package commit

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/origin/indexguard"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/credential"
)

// A memory is a [Store].
type memory struct {
	t       testing.TB
	objects map[object.ID]object.Object
	decoded map[object.ID]*manifest.Node
	stamp   int64
	loads   int
	undated []object.ID
	indexes *indexguard.Guard
	mu      sync.Mutex // for loads and decoded, since indexes are checked in parallel
}

func newMemory(t testing.TB) *memory {
	return &memory{t: t, indexes: indexguard.New(""), objects: map[object.ID]object.Object{}, decoded: map[object.ID]*manifest.Node{}}
}

func (m *memory) Nodes() manifest.Loader                            { return m }
func (m *memory) Files() Files                                      { return m }
func (m *memory) NewWriter(context.Context) Writer                  { return m }
func (m *memory) Close() error                                      { return nil }
func (m *memory) Withdrawn(manifest.Entry) bool                     { return false }
func (m *memory) NeverFilled(context.Context, string) (bool, error) { return true, nil }

func (m *memory) Undated() []object.ID       { return m.undated }
func (m *memory) Indexes() *indexguard.Guard { return m.indexes }

func (m *memory) Holds(file manifest.Entry) (bool, error) {
	_, held := m.objects[file.Sum]
	return held, nil
}

func (m *memory) Put(o object.Object) error {
	m.objects[o.ID] = o
	return nil
}

func (m *memory) Get(_ context.Context, id object.ID) (object.Object, error) {
	o, held := m.objects[id]
	if !held {
		return o, fail.ErrNotFound
	}
	return o, nil
}

func (m *memory) Load(ctx context.Context, id object.ID) (*manifest.Node, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.loads++
	o, err := m.Get(ctx, id)
	if err != nil {
		return nil, err
	}
	if m.decoded[id] == nil {
		m.decoded[id], err = manifest.Decode(o.Plain)
	}
	return m.decoded[id], err
}

func (m *memory) check(err error) {
	m.t.Helper()
	if err != nil {
		m.t.Fatal(err)
	}
}

// parse reads changes such as "file=content dir/ link>target -deleted", and stores their content.
// There "," is a line's end, "_" a space, and OLD and NEW are a Release file's fields.
func (m *memory) parse(text string) (changes []manifest.Change) {
	for word := range strings.FieldsSeq(text) {
		c := manifest.Change{Path: strings.TrimPrefix(word, "-")}
		if path, content, isFile := strings.Cut(word, "="); isFile {
			c = manifest.Change{Path: path, New: m.putFile(content)}
		} else if path, target, isLink := strings.Cut(word, ">"); isLink {
			c = manifest.Change{Path: path, New: manifest.Entry{Kind: manifest.Symlink, Target: target}}
		} else if path, isDir := strings.CutSuffix(word, "/"); isDir {
			c = manifest.Change{Path: path, New: manifest.Entry{Kind: manifest.Dir}}
		}
		changes = append(changes, c)
	}
	slices.SortFunc(changes, func(a, b manifest.Change) int { return manifest.ComparePaths(a.Path, b.Path) })
	return changes
}

var expand = strings.NewReplacer(",", "\n", "_", " ",
	"OLD", "Suite: s\nDate: Mon, 04 Jan 2027 10:00:00 UTC\n", "NEW", "Suite: s\nDate: Tue, 05 Jan 2027 10:00:00 UTC\n")

type builtFile struct {
	entry   manifest.Entry
	objects map[object.ID]object.Object
}

// builtFiles has a builtFile for each content. The race detector drops pooled buffers, which makes building one slow.
var builtFiles sync.Map

func (m *memory) putFile(content string) manifest.Entry {
	file, built := builtFiles.Load(content)
	if !built {
		alone := newMemory(m.t)
		entry, err := manifest.BuildFile(strings.NewReader(expand.Replace(content)), alone.Put)
		m.check(err)
		file = builtFile{entry, alone.objects}
		builtFiles.Store(content, file)
	}
	maps.Copy(m.objects, file.(builtFile).objects)
	return file.(builtFile).entry
}

func sequence(changes []manifest.Change) func(context.Context) Changes {
	return func(context.Context) Changes {
		return func(yield func(manifest.Change, error) bool) {
			for _, c := range changes {
				if !yield(c, nil) {
					return
				}
			}
		}
	}
}

// force applies changes under no rules.
func (m *memory) force(head Head, text string) Head {
	m.stamp++
	ctx := m.t.Context()
	result, err := manifest.Tree{Nodes: m, Root: head.Tree}.Apply(ctx, sequence(m.parse(text))(ctx), manifest.ApplyOptions{Stamp: m.stamp, Overwrite: true, Put: m.Put})
	m.check(err)
	m.check(m.indexes.Warm(ctx, indexguard.Source{Nodes: m, Files: m, Withdrawn: m.Withdrawn}, result.Root.Tree)) // as each node does
	return Head{Tree: result.Root.Tree, Count: result.Root.Count, Stamp: m.stamp}
}

// diff gives "+added ~changed -deleted".
func (m *memory) diff(from, to object.ID) string {
	var words []string
	for c, err := range manifest.Diff(m.t.Context(), m, from, to) {
		m.check(err)
		switch {
		case c.Old.Kind == manifest.Absent:
			words = append(words, "+"+c.Path)
		case c.New.Kind == manifest.Absent:
			words = append(words, "-"+c.Path)
		default:
			words = append(words, "~"+c.Path)
		}
	}
	return strings.Join(words, " ")
}

// request reads flags such as "base exclude=*.tmp". Among the changes, "!dir/.slipwayignore=text"
// is an ignore file that the source has and doesn't send.
func (m *memory) request(base Head, text, flags string) Request {
	x := new(control.Exclusions)
	r := Request{Request: control.Request{AllowMassDelete: true, Intent: &control.Intent{Exclusions: x}}, Grant: control.Grant{Role: credential.Publisher}}
	var sent []string
	for word := range strings.FieldsSeq(text) {
		word, unsent := strings.CutPrefix(word, "!")
		if dir, rules, found := strings.Cut(word, ".slipwayignore="); found {
			x.Files = append(x.Files, control.IgnoreFile{Dir: control.Path(strings.TrimSuffix(dir, "/")), Text: control.Path(strings.ReplaceAll(rules, ",", "\n"))})
		}
		if !unsent {
			sent = append(sent, word)
		}
	}
	r.Changes = sequence(m.parse(strings.Join(sent, " ")))
	switches := map[string]*bool{"overwrite": &r.Overwrite, "sync": &r.Sync, "intact": &r.Intact, "older": &r.AllowOlderIndex, "addonly": &r.Grant.AddOnly}
	lists := map[string]*[]control.Path{"delete": &r.Intent.Delete, "unlink": &r.Intent.Unlink, "depends": &r.Intent.Depends, "grant": &r.Grant.Prefixes, "changed": &x.Changed}
	for flag := range strings.FieldsSeq(flags) {
		switch name, value, _ := strings.Cut(flag, "="); name {
		case "base":
			r.BaseTree = &base.Tree
		case "expect":
			r.Expect = &base.Tree
		case "prefix":
			r.Scope = control.Path(value)
		case "exclude":
			x.Patterns = append(x.Patterns, value)
		case "guarded":
			r.AllowMassDelete = false
		case "undoes":
			r.Undoes = strings.ReplaceAll(value, ":", " ")
			r.Intent.Exclusions = nil
		case "spelling":
			listed, meant, _ := strings.Cut(value, ":")
			r.Intent.Spellings = []control.Spelling{{Listed: control.Path(listed), Meant: control.Path(meant)}}
		default:
			if list := lists[name]; list != nil {
				*list = append(*list, control.Path(value))
			} else {
				*switches[name] = true
			}
		}
	}
	return r
}

// wantRefusal checks an error's kind, and a part of its message.
func wantRefusal(t *testing.T, err, kind error, says string) {
	t.Helper()
	if _, refused := errors.AsType[Refusal](err); !refused || !errors.Is(err, kind) || !strings.Contains(err.Error(), says) {
		t.Errorf("got %v; want a refusal of kind %q that says %s", err, kind, says)
	}
}
